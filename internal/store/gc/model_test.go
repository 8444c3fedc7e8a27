package gc

// This file models a site around the real round, replica and pack store.

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/records/shard"
)

const (
	modelNodeCount  = 5
	modelListLength = 4
	modelShardCount = 2
	writeQuorum     = 2
)

// modelNode is a real pack store on a simulated clock.
type modelNode struct {
	*pack.Store
	site        *modelSite
	id          ids.NodeID
	fs          vfs.FS
	clockOffset time.Duration
	replica     *replica
	isDown      bool
}

func (n *modelNode) GetTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(n.site.world.now + n.clockOffset)
}

func (n *modelNode) DeleteFiles(keys []ids.FileKey, condition pack.DeleteCondition) ([]bool, error) {
	if n.site.world.removedRule == ruleGraceAtDelete {
		condition.UploadedBefore = n.GetTime().Add(time.Hour)
	}
	defer n.site.checkInvariants(keys...)
	return n.Store.DeleteFiles(keys, condition)
}

func (n *modelNode) EvictFiles(keys []ids.FileKey, condition pack.DeleteCondition) ([]bool, error) {
	return n.DeleteFiles(keys, condition)
}

// findNeeds follows the contract of ACTION_FIND.
func (n *modelNode) findNeeds(request *Request) *Reply {
	keys, _ := decodeKeys(request.FileKeys)
	reply, removedRule := &Reply{Needs: make([]FileNeed, len(keys)), IsEvictionEnabled: true}, n.site.world.removedRule
	for index, state := range n.site.shards {
		if n.site.getLeader(index) != n {
			continue
		}
		canAnswer := (len(state.expressReferences) == 0 || removedRule == ruleInSync) && state.epoch >= request.Epoch
		if canAnswer || removedRule == ruleEveryShard {
			reply.Shards = append(reply.Shards, uint32(index))
		}
		for position := 0; position < len(keys) && canAnswer; position++ {
			reply.Needs[position] = max(reply.Needs[position], state.getNeed(keys[position], request.VerifiesBundles, removedRule))
		}
	}
	return reply
}

// restartNode loses the pins, and takes the floor from a copy of the site map that may be stale.
func (n *modelNode) restartNode() {
	w := n.site.world
	if n.Store != nil {
		require.NoError(w.t, n.Close())
	}
	var err error
	n.Store, err = pack.Open(pack.Options{FS: n.fs, Directory: "/files"})
	require.NoError(w.t, err)
	n.SetEpochFloor(n.site.getCachedEpoch() + 1)
	n.replica = &replica{
		store: n, startID: w.random.Uint64() | 1, gracePeriod: w.gracePeriod,
		getPlacementVersion: func() uint64 { return n.site.files.Version },
	}
}

func (n *modelNode) holdsFile(key ids.FileKey) bool {
	_, err := n.Stat(key)
	return err == nil
}

func (n *modelNode) putFile(key ids.FileKey, uploadTime time.Time) {
	n.putCopy(key, uploadTime, pack.OriginUpload)
}

func (n *modelNode) putCopy(key ids.FileKey, uploadTime time.Time, origin pack.Origin) {
	results := make(chan error, 1)
	n.Put(key, key[:], uploadTime, origin, func(_ bool, err error) { results <- err })
	require.NoError(n.site.world.t, <-results)
}

func (n *modelNode) pinFile(key ids.FileKey, epoch uint64) (isHeld bool) {
	if n.site.world.removedRule != rulePin {
		_, _ = n.Pin(key, epoch)
	}
	return n.holdsFile(key)
}

func (n *modelNode) serveRequest(request *Request) *Reply {
	if n.isDown {
		return nil
	}
	switch rule := n.site.world.removedRule; {
	case request.Action == Action_ACTION_FIND:
		return n.findNeeds(request)
	case rule == ruleStartID:
		request.StartId = n.replica.startID
	case rule == rulePlacementVersion:
		request.PlacementVersion = n.site.files.Version
	case rule == rulePostpone && request.Action == Action_ACTION_POSTPONE:
		return &Reply{}
	}
	reply, err := n.replica.serveRequest(request)
	if err != nil {
		return nil
	}
	return reply
}

// modelShard follows the contract of shard.CleanupRequest.
type modelShard struct {
	epoch      uint64
	references map[ids.FileKey]int
	// expressReferences are not in the index, so the shard is out of sync while it has any.
	expressReferences map[ids.FileKey]int
	released          []*shard.ReleasedFiles
	releasedSequence  uint64
	// locators counts the references whose envelope has a locator, and intactBundles those whose bundle can be read.
	locators, intactBundles map[ids.FileKey]int
}

func (s *modelShard) getNeed(key ids.FileKey, verifiesBundles bool, removedRule rule) FileNeed {
	switch {
	case s.references[key] == 0:
		return FileNeed_FILE_NEED_NONE
	case s.locators[key] == 0, s.references[key] > 1 && removedRule != ruleOnlyReference, verifiesBundles && s.intactBundles[key] == 0 && removedRule != ruleVerifyBundle:
		return FileNeed_FILE_NEED_HOT
	default:
		return FileNeed_FILE_NEED_BUNDLE
	}
}

// archiveReference commits a locator for one reference to key. The result removes it.
func (s *modelShard) archiveReference(key ids.FileKey, isIntact bool) (eraseBundle func()) {
	if s.locators[key]++; isIntact {
		s.intactBundles[key]++
	}
	s.queueFile(key)
	return func() {
		if removeReference(s.locators, key); isIntact {
			removeReference(s.intactBundles, key)
		}
	}
}

func (s *modelShard) serveRequest(request *shard.CleanupRequest, removedRule rule) *shard.CleanupReply {
	if len(s.expressReferences) > 0 && removedRule != ruleInSync {
		return nil
	}
	s.epoch = max(s.epoch, request.Epoch)
	s.released = slices.DeleteFunc(s.released, func(record *shard.ReleasedFiles) bool {
		return slices.Contains(request.SettledReleasedSequences, record.Sequence)
	})
	reply := &shard.CleanupReply{}
	for _, key := range request.FileKeys {
		reply.IsReferenced = append(reply.IsReferenced, s.references[ids.FileKey(key)] > 0)
	}
	for _, record := range s.released {
		if request.ReleasedAfter != nil && record.Sequence > *request.ReleasedAfter && removedRule != ruleReleasedList {
			reply.Released = append(reply.Released, record)
		}
	}
	return reply
}

func removeReference(references map[ids.FileKey]int, key ids.FileKey) {
	if references[key]--; references[key] == 0 {
		delete(references, key)
	}
}

func (s *modelShard) releaseFile(key ids.FileKey) {
	removeReference(s.references, key)
	s.queueFile(key)
}

func (s *modelShard) queueFile(key ids.FileKey) {
	s.releasedSequence++
	s.released = append(s.released, &shard.ReleasedFiles{Sequence: s.releasedSequence, FileKeys: [][]byte{key[:]}})
}

// modelSite implements site. Its calls run on the world's current task, and yield between recipients.
type modelSite struct {
	world  *world
	peer   *modelSite
	nodes  map[ids.NodeID]*modelNode
	shards [modelShardCount]*modelShard
	epoch  uint64
	files  *placement.Files
	// graceEnds holds the time until which each acknowledged upload must be kept.
	graceEnds map[ids.FileKey]time.Duration
}

func newModelSite(w *world) *modelSite {
	s := &modelSite{world: w, nodes: map[ids.NodeID]*modelNode{}, epoch: 1, graceEnds: map[ids.FileKey]time.Duration{}}
	for id := ids.NodeID(1); id <= modelNodeCount; id++ {
		s.nodes[id] = &modelNode{site: s, id: id, fs: vfs.NewMem(), clockOffset: time.Duration(w.random.IntN(24)-12) * time.Hour}
		s.nodes[id].restartNode()
		w.t.Cleanup(func() { require.NoError(w.t, s.nodes[id].Close()) })
	}
	for index := range s.shards {
		s.shards[index] = &modelShard{references: map[ids.FileKey]int{}, expressReferences: map[ids.FileKey]int{}, locators: map[ids.FileKey]int{}, intactBundles: map[ids.FileKey]int{}}
	}
	s.files = &placement.Files{Version: 1, Groups: []placement.FileGroup{{Nodes: s.getNodes()[:modelListLength]}}}
	return s
}

func (s *modelSite) getNodes() []ids.NodeID { return slices.Sorted(maps.Keys(s.nodes)) }

func (s *modelSite) getPlacement() *placement.Files { return s.files }

// getList returns the nodes of the only file group.
func (s *modelSite) getList() []ids.NodeID { return s.files.Groups[0].Nodes }

func (s *modelSite) getCachedEpoch() uint64 { return max(1, s.epoch-uint64(s.world.random.IntN(3)/2)) }

func (s *modelSite) commitEpoch() (uint64, error) {
	s.world.yield()
	if s.world.removedRule != ruleFreshEpoch || s.world.random.IntN(4) == 0 {
		s.epoch++
	}
	return s.epoch, nil
}

func (s *modelSite) callNodes(requests map[ids.NodeID]*Request) map[ids.NodeID]*Reply {
	replies := map[ids.NodeID]*Reply{}
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		isDelete := requests[id].Action == Action_ACTION_DELETE || requests[id].Action == Action_ACTION_EVICT
		if reply := sendRequest(s.world, func() *Reply { return s.nodes[id].serveRequest(requests[id]) }, isDelete); reply != nil {
			replies[id] = reply
		}
	}
	return replies
}

func (s *modelSite) callShards(requests map[ids.Shard]*shard.CleanupRequest) map[ids.Shard]*shard.CleanupReply {
	replies, w := map[ids.Shard]*shard.CleanupReply{}, s.world
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		if reply := sendRequest(w, func() *shard.CleanupReply { return s.shards[id].serveRequest(requests[id], w.removedRule) }, false); reply != nil {
			replies[id] = reply
		} else if w.removedRule == ruleEveryShard {
			replies[id] = &shard.CleanupReply{IsReferenced: make([]bool, len(requests[id].FileKeys))}
		}
	}
	return replies
}

func (s *modelSite) checkPeerSite(keys []ids.FileKey, ignoresRepairTime bool) ([]bool, error) {
	if s.world.isLinkCut {
		return nil, errors.New("the link is cut")
	}
	return findRetained(s.peer, keys, ignoresRepairTime)
}

func (s *modelSite) searchPeerSite(keys []ids.FileKey) (*Reply, error) {
	if s.world.isLinkCut {
		return nil, errors.New("the link is cut")
	}
	return searchSite(s.peer, modelShardCount, &Request{Action: Action_ACTION_FIND, FileKeys: ids.JoinFileKeys(keys)})
}

// getLeader returns nil if all nodes are down.
func (s *modelSite) getLeader(shardIndex int) *modelNode {
	for offset := range modelNodeCount {
		if node := s.nodes[ids.NodeID((shardIndex+offset)%modelNodeCount+1)]; !node.isDown {
			return node
		}
	}
	return nil
}

// needsHotCopy reports whether a reference to key has no intact bundle.
func (s *modelSite) needsHotCopy(key ids.FileKey) bool {
	return slices.ContainsFunc(s.shards[:], func(state *modelShard) bool {
		return state.references[key]+state.expressReferences[key] > state.intactBundles[key]
	})
}

func (s *modelSite) getHolders(key ids.FileKey) (holders []*modelNode) {
	for _, id := range s.getNodes() {
		if s.nodes[id].holdsFile(key) {
			holders = append(holders, s.nodes[id])
		}
	}
	return holders
}

func (s *modelSite) isReferenced(key ids.FileKey) bool {
	return slices.ContainsFunc(s.shards[:], func(state *modelShard) bool { return state.references[key]+state.expressReferences[key] > 0 })
}

func (s *modelSite) checkInvariants(keys ...ids.FileKey) {
	for _, key := range keys {
		switch copyCount := len(s.getHolders(key)); {
		case copyCount >= writeQuorum:
		case s.needsHotCopy(key):
			s.world.reportViolation(errReferencedFileLost, key, copyCount)
		case s.world.now < s.graceEnds[key]:
			s.world.reportViolation(errUploadLost, key, copyCount)
		}
	}
}

// pinOnQuorum pins a file on two live nodes of its list, after writing it if shouldWrite is set.
func (s *modelSite) pinOnQuorum(key ids.FileKey, epoch uint64, shouldWrite bool) (isDurable bool) {
	files, holderCount := s.files, 0
	for _, index := range s.world.random.Perm(modelListLength) {
		if s.world.yield(); s.files != files {
			return false
		}
		node := s.nodes[s.getList()[index]]
		if node.isDown {
			continue
		}
		if shouldWrite {
			node.putFile(key, node.GetTime())
		}
		if node.pinFile(key, epoch) {
			if holderCount++; holderCount == writeQuorum {
				return true
			}
		}
	}
	return false
}

func (s *modelSite) uploadFile(key ids.FileKey) {
	if startTime := s.world.now; s.pinOnQuorum(key, s.getCachedEpoch(), true) {
		s.graceEnds[key] = max(s.graceEnds[key], startTime+s.world.gracePeriod)
	}
}

// acquirePin returns true at a moment when target accepts a reference to the file. With canFetch it
// copies a missing file from the peer site.
func (s *modelSite) acquirePin(target *modelShard, key ids.FileKey, canFetch bool) bool {
	for {
		epoch := s.getCachedEpoch()
		isDurable := s.pinOnQuorum(key, epoch, false) || canFetch && s.pinOnQuorum(key, epoch, true)
		if !isDurable && !canFetch {
			return false
		}
		if isDurable && !s.needsHotCopy(key) {
			s.disturbPin(key)
		}
		s.world.yieldRepeatedly(30)
		if isDurable && (epoch >= target.epoch || s.world.removedRule == ruleShardEpoch) {
			return true
		}
	}
}

// disturbPin injects faults while a pin is all that protects a file, which random timing seldom does.
func (s *modelSite) disturbPin(key ids.FileKey) {
	w := s.world
	if w.hasFault(faultRecovery, 50) {
		s.recoverSiteMap()
	}
	if w.hasFault(faultRestart, 40) {
		for _, node := range s.getHolders(key) {
			node.restartNode()
		}
	}
	if w.hasFault(faultMove, 60) {
		s.moveFiles()
	}
	if w.hasFault(faultNetwork, 50) {
		for _, deliver := range w.lateRequests {
			deliver()
		}
	}
	if w.hasFault(faultNetwork, 50) {
		_ = w.runSiteRound(s)
	}
}

// recoverSiteMap loses the last few versions of the site map.
func (s *modelSite) recoverSiteMap() {
	const lostEpochCount = 3
	if s.epoch -= min(s.epoch-1, lostEpochCount); s.world.removedRule != ruleRecoveryGap {
		s.epoch += lostEpochCount + 1
	}
}

// repairFile copies a file to the live nodes of its list that lack it.
func (s *modelSite) repairFile(key ids.FileKey) {
	if !slices.ContainsFunc(s.getHolders(key), func(node *modelNode) bool { return !node.isDown }) {
		return
	}
	for _, id := range s.getList() {
		if node := s.nodes[id]; !node.isDown && !node.holdsFile(key) {
			node.putCopy(key, node.GetTime(), pack.OriginConfirmed)
			node.pinFile(key, s.getCachedEpoch())
		}
	}
}

// replaceDisk wipes a node and repairs it, unless that alone would lose a file.
func (s *modelSite) replaceDisk(node *modelNode) {
	keys := slices.DeleteFunc(slices.Clone(s.world.keys), func(key ids.FileKey) bool { return !node.holdsFile(key) })
	if slices.ContainsFunc(keys, func(key ids.FileKey) bool { return len(s.getHolders(key)) == 1 }) {
		return
	}
	// Postponed candidates that are lost with a disk can leak files. The model keeps them, to check for other leaks.
	queued, err := node.ListCandidates(node.GetTime().Add(time.Hour), math.MaxInt32)
	require.NoError(s.world.t, err)
	node.fs = vfs.NewMem()
	node.restartNode()
	require.NoError(s.world.t, node.AddCandidates(queued.Keys, node.GetTime()))
	for _, key := range keys {
		node.putCopy(key, node.GetTime(), pack.OriginConfirmed)
	}
}

// moveFiles assumes the least of a move: copies keep the age of the upload, but not the pins.
func (s *modelSite) moveFiles() {
	nodes := s.getNodes()
	s.world.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	s.files = &placement.Files{Version: s.files.Version + 1, Groups: []placement.FileGroup{{Nodes: nodes[:modelListLength]}}}
	replicas := placement.GetReplicas(nodes)
	for _, key := range s.world.keys {
		holders, age := s.getHolders(key), time.Duration(math.MaxInt64)
		if len(holders) == 0 {
			continue
		}
		for _, node := range holders {
			info, _ := node.Stat(key)
			if age = min(age, node.GetTime().Sub(info.UploadTime)); !slices.Contains(replicas, node.id) {
				_, err := node.Delete(key, math.MaxUint64, node.GetTime().Add(time.Hour))
				require.NoError(s.world.t, err)
			}
		}
		for _, id := range replicas {
			if node := s.nodes[id]; age < s.world.gracePeriod || !node.holdsFile(key) {
				node.putFile(key, node.GetTime().Add(-age))
			}
		}
	}
}

func (*modelSite) hasExtendedRules() bool { return true }
