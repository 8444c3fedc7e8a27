package blob

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// methodRelayPush takes an ids.FileInfo and relayPollFlag.
// An empty reply means that the file is durable at the peer site. If the transfer still runs after
// relayPollInterval, the reply is the chunkCount of its flight as a varint, and the caller repeats the call.
const methodRelayPush = transport.MethodBlobRelayPush

const (
	relayPollFlag     = 1
	relayPollInterval = 500 * time.Millisecond
)

var errCutFromPeerSite = errors.New("this node has lost its route to the peer site")

// pushRelay lets a neighbor send the files of a node that has lost its route to the peer site.
type pushRelay struct{ *PeerReplicator }

// pushOrRelay runs push, which fails at once without a route, and then asks a neighbor if necessary.
func (r pushRelay) pushOrRelay(ctx context.Context, file ids.FileInfo, push func(partner ids.NodeID) error) error {
	err := r.selector.tryPartners(ctx, push)
	if err == nil || errors.Is(err, ErrPeerGone) || !r.isCutFromPeerSite() {
		return err
	}
	neighbors := slices.DeleteFunc(slices.Clone(r.options.GetSiteNodes()), func(node ids.NodeID) bool { return node == r.self || !r.selector.isPreferred(node) })
	if len(neighbors) == 0 {
		return err
	}
	if relayErr := r.pushThroughNeighbor(ctx, neighbors[rand.IntN(len(neighbors))], file); relayErr != nil {
		return errors.Join(err, relayErr)
	}
	return nil
}

func encodeRelayedPush(file ids.FileInfo) []byte {
	payload, _ := binary.Append(nil, binary.BigEndian, file) // The type has a fixed size.
	return append(payload, relayPollFlag)
}

// pushThroughNeighbor counts the progress of the neighbor's flight as that of this node's flight.
func (r pushRelay) pushThroughNeighbor(ctx context.Context, neighbor ids.NodeID, file ids.FileInfo) error {
	payload := encodeRelayedPush(file)
	// No score takes a call on this channel, whose latency is that of the link.
	message := transfer.Message{Node: neighbor, Channel: transport.ChannelBulkBacklog, Method: methodRelayPush, Timeout: peerCallTimeout}
	state := r.pushes.findFlight(file.Key)
	for previousCount := int64(0); ; {
		reply, err := r.links.BeginCall(message, payload).WaitForReply(ctx)
		if err != nil || len(reply) == 0 {
			return err
		}
		chunkCount, _ := binary.Varint(reply)
		if increase := chunkCount - max(previousCount, 1); increase > 0 { // The first chunk is only read.
			state.chunkCount.Add(increase)
			watchdog.ReportProgress(ctx)
		}
		previousCount = chunkCount
	}
}

func (r pushRelay) servePush(ctx context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
	var file ids.FileInfo
	switch _, err := binary.Decode(payload, binary.BigEndian, &file); {
	case err != nil || file.Size < 0:
		return nil, fmt.Errorf("relayed push of %d bytes describes no file", len(payload))
	case r.isCutFromPeerSite():
		return nil, errCutFromPeerSite
	}
	r.peerPins.removeFile(file.Key) // The caller's upload may be later than that confirmation.
	pollContext, cancel := context.WithTimeout(ctx, relayPollInterval)
	defer cancel()
	if err := r.Push(pollContext, []ids.FileInfo{file}); err == nil || pollContext.Err() == nil || ctx.Err() != nil {
		return nil, err
	}
	var chunkCount int64
	if state := r.pushes.findFlight(file.Key); state != nil {
		chunkCount = state.chunkCount.Load()
	}
	return binary.AppendVarint(nil, chunkCount), nil
}
