package witness

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

func TestWitnessWithSlowRepliesIsReachable(t *testing.T) {
	t.Parallel()
	const replyDelay = 1200 * time.Millisecond
	network := transporttest.NewNetwork(t)
	network.StartTransport(ids.Witness).Handle(methodHeartbeat, transport.ScopeCluster, func(request *transport.Request) {
		time.AfterFunc(replyDelay, func() { request.Reply() })
	})
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	client, err := NewClient(ClientOptions{Transport: network.StartTransport(a1), DB: db, SetSilent: func(bool) {}, SetPeerHeard: func(bool) {}})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.Eventually(t, client.IsReachable, 20*time.Second, 10*time.Millisecond)
}
