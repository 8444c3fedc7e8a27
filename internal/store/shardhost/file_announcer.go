package shardhost

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// Both methods are one-way, and start with the shard (4 bytes).
const (
	// methodAnnounceFile continues with a file key.
	methodAnnounceFile = transport.MethodShardAnnounceFile
	// methodCorrectLeader continues with a node id (4 bytes).
	methodCorrectLeader = transport.MethodShardCorrectLeader
)

// FileAnnouncer tells a shard's leader at the peer site of a file that precedes its step, so that the gate's
// lookup overlaps the transfer. A lost or misdirected announcement costs one round trip inside that site.
type FileAnnouncer struct {
	router *router
	// leaders holds the last correction for each shard. It is too uncertain for the router's own cache.
	leaders []atomic.Uint32
}

func newFileAnnouncer(router *router) *FileAnnouncer {
	a := &FileAnnouncer{router, make([]atomic.Uint32, router.host.options.ShardCount)}
	router.host.options.Transport.Handle(methodAnnounceFile, transport.ScopeCluster, a.handleAnnouncement)
	router.host.options.Transport.Handle(methodCorrectLeader, transport.ScopeCluster, a.handleCorrection)
	return a
}

// AnnounceFile does not block.
func (a *FileAnnouncer) AnnounceFile(id ids.Shard, key ids.FileKey) {
	leader := ids.NodeID(a.leaders[id].Load())
	if leader == 0 || !a.router.host.options.Liveness.IsUp(leader) {
		leader = a.router.chooseNode(a.router.self.GetSite().GetPeer(), id, 0)
	}
	if leader != 0 {
		a.sendMessage(leader, methodAnnounceFile, id, key[:])
	}
}

func (a *FileAnnouncer) sendMessage(to ids.NodeID, method transport.Method, id ids.Shard, rest []byte) {
	_ = a.router.host.options.Transport.Send(to, transport.ChannelRequest, method, binary.BigEndian.AppendUint32(nil, uint32(id)), rest)
}

func (a *FileAnnouncer) cutShard(payload []byte, restLength int) (id ids.Shard, rest []byte, isValid bool) {
	if len(payload) != 4+restLength || int(binary.BigEndian.Uint32(payload)) >= len(a.leaders) {
		return 0, nil, false
	}
	return ids.Shard(binary.BigEndian.Uint32(payload)), payload[4:], true
}

func (a *FileAnnouncer) handleAnnouncement(request *transport.Request) {
	id, key, isValid := a.cutShard(request.Payload, ids.FileKeyLength)
	if !isValid {
		return
	}
	switch leader := a.router.chooseNode(a.router.self.GetSite(), id, 0); leader {
	case 0:
	case a.router.self:
		a.router.host.options.Files.Resolver.ExpectFile(ids.FileKey(key))
	default:
		a.sendMessage(request.From, methodCorrectLeader, id, binary.BigEndian.AppendUint32(nil, uint32(leader)))
	}
}

func (a *FileAnnouncer) handleCorrection(request *transport.Request) {
	if id, leader, isValid := a.cutShard(request.Payload, 4); isValid &&
		slices.Contains(a.router.host.options.GetPeerNodes(), ids.NodeID(binary.BigEndian.Uint32(leader))) {
		a.leaders[id].Store(binary.BigEndian.Uint32(leader))
	}
}
