package shardhost

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/net/transport"
)

// All methods are one-way, and start with the shard (4 bytes).
const (
	// methodAnnounceFile continues with a file key and, for a small file, a zero byte. Programs before cluster version 5 ignore the latter form.
	methodAnnounceFile = transport.MethodShardAnnounceFile
	// methodAnnounceSignature continues with an envelope key, an announcement id (8 bytes) and a step type (1 byte), which
	// may include completeRequestFlag. It needs cluster version 5.
	methodAnnounceSignature = transport.MethodShardAnnounceSignature
	// methodCorrectLeader continues with a node id (4 bytes).
	methodCorrectLeader = transport.MethodShardCorrectLeader
)

// completeRequestFlag stands for isRequestComplete of shard.Replica.PrepareSignature.
const completeRequestFlag = 0x80

// FileAnnouncer tells a shard's leader at the peer site of a file that precedes its step, so that the gate's
// lookup overlaps the transfer. Likewise it tells the home of a signature, whose file checks then overlap the
// local copies. A lost or misdirected announcement costs one round trip inside that site.
type FileAnnouncer struct {
	router *router
	// leaders holds the last correction for each shard. It is too uncertain for the router's own cache.
	leaders []atomic.Uint32
}

func newFileAnnouncer(router *router) *FileAnnouncer {
	a := &FileAnnouncer{router, make([]atomic.Uint32, router.host.options.ShardCount)}
	router.host.options.Transport.Handle(methodAnnounceFile, transport.ScopeCluster, a.handleAnnouncement)
	router.host.options.Transport.Handle(methodCorrectLeader, transport.ScopeCluster, a.handleCorrection)
	router.host.options.Transport.Handle(methodAnnounceSignature, transport.ScopeCluster, a.handleSignature)
	router.host.options.Transport.Handle(methodListBases, transport.ScopeSite, a.handleListBases)
	return a
}

// chooseLeader returns 0 if site has no live node.
func (a *FileAnnouncer) chooseLeader(site ids.Site, id ids.Shard) ids.NodeID {
	if leader := ids.NodeID(a.leaders[id].Load()); leader != 0 && leader.GetSite() == site && a.router.host.options.Liveness.IsUp(leader) {
		return leader
	}
	return a.router.chooseNode(site, id, 0)
}

// AnnounceFile does not block. isSmall is that of blob.Resolver.ExpectFile.
func (a *FileAnnouncer) AnnounceFile(id ids.Shard, key ids.FileKey, isSmall bool) {
	payload := key[:]
	if isSmall {
		payload = append(payload, 0)
	}
	if leader := a.chooseLeader(a.router.self.GetSite().GetPeer(), id); leader != 0 {
		a.sendMessage(leader, methodAnnounceFile, id, payload)
	}
}

// AnnounceSignature tells the origin of the envelope, which is usually its home. It returns the value for
// shard.Operation.AnnouncementId, and does not block.
func (a *FileAnnouncer) AnnounceSignature(id ids.Shard, key ids.EnvelopeKey, stepType envelope.StepType, isRequestComplete bool) (announcementID uint64) {
	leader := a.chooseLeader(key.GetOrigin(), id)
	if leader == 0 || !a.router.host.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
		return 0
	}
	announcementID = rand.Uint64()
	typeAndFlag := byte(stepType)
	if isRequestComplete {
		typeAndFlag |= completeRequestFlag
	}
	if leader == a.router.self {
		a.prepareSignature(id, key, typeAndFlag, announcementID)
	} else {
		a.sendMessage(leader, methodAnnounceSignature, id, append(binary.BigEndian.AppendUint64(key[:], announcementID), typeAndFlag))
	}
	return announcementID
}

func (a *FileAnnouncer) prepareSignature(id ids.Shard, key ids.EnvelopeKey, typeAndFlag byte, announcementID uint64) {
	if hosted := a.router.host.findReplica(id); hosted != nil {
		hosted.runTask(func() {
			hosted.replica.PrepareSignature(key, envelope.StepType(typeAndFlag&^completeRequestFlag), announcementID, typeAndFlag&completeRequestFlag != 0)
		})
	}
}

func (a *FileAnnouncer) handleSignature(request *transport.Request) {
	if id, rest, isValid := a.cutShard(request.Payload, ids.EnvelopeKeyLength+8+1); isValid {
		a.prepareSignature(id, ids.EnvelopeKey(rest), rest[len(rest)-1], binary.BigEndian.Uint64(rest[ids.EnvelopeKeyLength:]))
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
	const largeFormLength = 4 + ids.FileKeyLength
	id, key, isValid := a.cutShard(request.Payload[:min(len(request.Payload), largeFormLength)], ids.FileKeyLength)
	if !isValid {
		return
	}
	switch leader := a.router.chooseNode(a.router.self.GetSite(), id, 0); leader {
	case 0:
	case a.router.self:
		a.router.host.options.Files.Resolver.ExpectFile(ids.FileKey(key), len(request.Payload) > largeFormLength)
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
