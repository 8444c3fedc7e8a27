package security_test

import (
	"errors"
	"flag"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

var (
	payloadSeed  = flag.Uint64("payload-seed", 1, "seed of the malformed peer messages")
	payloadCount = flag.Int("payload-count", 200, "malformed peer messages per method and process")
)

// getTypePrefix selects the message types that are closest to what the handler of method expects.
func getTypePrefix(method transport.Method) string {
	return map[transport.Method]string{
		transport.MethodWitnessHeartbeat: "witness", transport.MethodRaftFrame: "multiraft", transport.MethodSiteMapGetNodeState: "sitemap",
		transport.MethodTransferSingleSegment: "blob", transport.MethodShardCall: "shard.v1.Call", transport.MethodGCCallNode: "gc",
	}[method&0xf0]
}

// TestMalformedPeerMessagesStopNoProcess stands for a peer with a bug. A member is trusted, so a message that
// happens to be valid may damage the data, which is not checked.
func TestMalformedPeerMessagesStopNoProcess(t *testing.T) {
	const callTimeout = 300 * time.Millisecond
	cluster := startCluster(t)
	senders := []*transport.Transport{startTransport(t, loadProcess(t, cluster, "a3")), startTransport(t, loadProcess(t, cluster, "b3"))}
	targets := []ids.NodeID{ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.Witness}
	requireRunning := func() {
		for _, sender := range senders {
			for _, target := range targets {
				cluster.WaitUntil(target.String()+" answers", func() error { return checkReachable(t, sender, target) })
			}
		}
	}
	requireRunning()
	var calls sync.WaitGroup
	var replyCount, failureCount atomic.Int64
	countOutcome := func(_ []byte, err error) {
		if err == nil {
			replyCount.Add(1)
		} else if errors.As(err, new(*transport.RemoteError)) {
			failureCount.Add(1)
		}
		calls.Done()
	}
	for index := range math.MaxUint8 {
		method := transport.Method(index + 1)
		generator := newPayloadGenerator(t, *payloadSeed<<8|uint64(method), getTypePrefix(method))
		for range *payloadCount {
			payload, sender := generator.generatePayload(), chooseValue(generator.random, senders...)
			calls.Add(len(targets))
			for _, target := range targets {
				sender.StartCall(target, transport.ChannelRequest, method, callTimeout, countOutcome, payload)
			}
		}
		calls.Wait()
	}
	requireRunning()
	for _, node := range cluster.File.Nodes {
		require.Equal(t, node.PID, cluster.GetNode(node.Name).PID, "%s has exited", node.Name)
	}
	t.Logf("handlers replied to %d messages and failed %d", replyCount.Load(), failureCount.Load())
	require.Positive(t, min(replyCount.Load(), failureCount.Load()))
}
