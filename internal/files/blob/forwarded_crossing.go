package blob

// A node that does not store a file would send it four times, and its partner three times. If a replica forwards its
// copy instead, to a partner that is a replica too, they send three, one and two copies. See journal/file-routing.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// methodAwaitCrossing takes the key of a write that asked for forwarding, and returns the peer site's writeStatus.
const methodAwaitCrossing = transport.MethodBlobAwaitCrossing

// forwardFlag, in the epoch of a write inside a site, asks the receiver to forward the file. It needs cluster version 5.
const forwardFlag = 1 << 63

// minForwardedSize is the size from which the saved copy takes longer than the added hop.
const minForwardedSize = 256 << 10

var errNotForwarded = errors.New("the file was not forwarded, or its write to the peer site has failed")

// selectForwarder returns the replica that should send a file of at most maxSize bytes to the peer site, or 0 for this node.
func (s *NodeSelector) selectForwarder(write *siteWrite, maxSize int64, ownPartner ids.NodeID) ids.NodeID {
	if maxSize < minForwardedSize || maxSize >= transfer.InitialWindow || !s.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
		return 0
	}
	replica, list := write.order.nodes[0], s.getFileNodes(write.key.GetGroup())
	if isReplica(list, s.self) || replica == s.self || !s.isPreferred(replica) {
		return 0
	}
	peerNodes, peerReplicas := s.options.GetPeerNodes(), s.peerReplicas.getReplicas(ownPartner, write.key.GetGroup())
	partner := peerNodes[placement.FindPartnerIndex(replica, s.options.GetSiteNodes(), peerNodes)]
	if slices.Contains(peerReplicas, ownPartner) || !slices.Contains(peerReplicas, partner) || !s.isPreferred(partner) {
		return 0
	}
	return replica
}

// delegateCrossing precedes the first segment. Behind a long queue the upload keeps its own stream, which Abandon can cancel.
func (u *Upload) delegateCrossing(write *siteWrite, maxSize int64) {
	if u.peerStream == nil {
		return
	}
	forwarder := u.peer.selector.selectForwarder(write, maxSize, u.peerStream.GetNode())
	if forwarder == 0 {
		return
	}
	// All routes share the link, so this node's estimate stands for that of the forwarder.
	if lag := u.peerStream.EstimateLag(int(maxSize)); lag <= maxEstimatedLag && !u.peer.links.IsWriteStalled(u.peerStream.GetNode()) {
		header := write.writeHeader
		header.stamp.epoch |= forwardFlag
		write.streams[0] = u.peer.links.OpenStream(forwarder, write.channel, header.encodeHeader())
		u.forwardingWrite, u.peerLag = write, lag
	}
}

// awaitForwardedCrossing precedes the commit of forwardingWrite. Its call follows the forwarder's reply, so it cannot overtake the file.
func (u *Upload) awaitForwardedCrossing(ctx context.Context) {
	forwarder := u.forwardingWrite.order.nodes[0]
	var finishCall func([]byte, error)
	u.peerWrite, finishCall = u.peer.links.NewPendingCall(forwarder)
	endCrossing := u.watchCrossing(ctx)
	u.forwardingWrite.onFirstTargetReply = func() {
		// The call bypasses links, which would take its latency for that of forwarder.
		u.peer.options.Transport.StartCall(forwarder, transport.ChannelRequest, methodAwaitCrossing, peerCallTimeout, func(reply []byte, err error) {
			endCrossing(err)
			finishCall(reply, err)
		}, u.Key[:])
	}
}

// crossingForwarder sends the files that other nodes of this site write to this node on to the peer site. It
// repeats no transfer: after a failure the uploading node does.
type crossingForwarder struct {
	peer *PeerReplicator
	// commits maps an ids.FileKey to the *transfer.Call of a running commit.
	commits sync.Map
}

// wrapSink removes forwardFlag from local. It returns local itself if that was not set, or this node cannot forward now.
func (f *crossingForwarder) wrapSink(local *localSink) transfer.Sink {
	if local.stamp.epoch&forwardFlag == 0 {
		return local
	}
	local.stamp.epoch &^= forwardFlag
	f.peer.peerPins.removeFile(local.key) // serveAwait must not report the confirmation of an earlier upload.
	partner, err := f.peer.selector.selectPartner(nil)
	if err != nil || f.peer.links.IsCongested(partner) {
		return local
	}
	stream := f.peer.links.OpenStream(partner, transport.ChannelBulk, writeHeader{key: local.key}.encodeHeader())
	return &forwardingSink{local, f, &Upload{FileInfo: ids.FileInfo{Key: local.key}, peer: f.peer, peerStream: stream}}
}

func (f *crossingForwarder) serveAwait(ctx context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
	if len(payload) != ids.FileKeyLength {
		return nil, fmt.Errorf("file key has invalid length %d", len(payload))
	}
	key := ids.FileKey(payload)
	if commit, isRunning := f.commits.Load(key); isRunning {
		return commit.(*transfer.Call).WaitForReply(ctx)
	}
	if _, isConfirmed := f.peer.peerPins.getSize(key, 0); isConfirmed {
		return encodeWriteResult(false, nil)
	}
	return nil, errNotForwarded
}

// forwardingSink gives each segment to the peer site, and then to the local Sink.
type forwardingSink struct {
	transfer.Sink
	forwarder *crossingForwarder
	crossing  *Upload
}

func (s *forwardingSink) WriteSegment(ctx context.Context, segment iobuffer.Shared) error {
	s.crossing.Size += int64(len(segment.Data))
	_ = s.crossing.peerStream.WriteSegment(ctx, segment) // The commit reports the failure.
	return s.Sink.WriteSegment(ctx, segment)
}

func (s *forwardingSink) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	u, commits := s.crossing, &s.forwarder.commits
	u.Size += int64(len(last.Data))
	u.peerWrite, _ = u.peerStream.BeginEstimatedCommit(ctx, last, u.watchCrossing(ctx))
	commits.Store(u.Key, u.peerWrite)
	err := u.peer.startTask(func(ctx context.Context) {
		_ = u.waitForFirstWrite(ctx) // It records a success in peerPins.
		commits.CompareAndDelete(u.Key, u.peerWrite)
	})
	if err != nil {
		commits.CompareAndDelete(u.Key, u.peerWrite)
	}
	s.Sink.Commit(ctx, last, done)
}

func (s *forwardingSink) Abort() {
	s.crossing.peerStream.Abort()
	s.Sink.Abort()
}
