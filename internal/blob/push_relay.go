package blob

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// methodRelayPush takes an ids.FileInfo, and succeeds once the file is durable at the peer site.
const methodRelayPush = transport.MethodBaseBlobRelay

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
	payload, _ := binary.Append(nil, binary.BigEndian, file) // The type has a fixed size.
	// No score takes a call on this channel, whose latency is that of the link.
	message := transfer.Message{Node: neighbors[rand.IntN(len(neighbors))], Channel: transport.ChannelBulkBacklog, Method: methodRelayPush, Timeout: peerCallTimeout}
	if _, relayErr := r.links.BeginCall(message, payload).WaitForReply(ctx); relayErr != nil {
		return errors.Join(err, relayErr)
	}
	return nil
}

func (r pushRelay) servePush(ctx context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
	var file ids.FileInfo
	switch err := binary.Read(bytes.NewReader(payload), binary.BigEndian, &file); {
	case err != nil || file.Size < 0:
		return nil, fmt.Errorf("relayed push of %d bytes describes no file", len(payload))
	case r.isCutFromPeerSite():
		return nil, errCutFromPeerSite
	}
	return nil, r.Push(ctx, []ids.FileInfo{file})
}
