package gc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/records/shard"
)

const testGracePeriod = time.Minute

// newWorldWithFiles returns a world without faults whose first site has fileCount files on all replicas.
// Their grace period has just ended.
func newWorldWithFiles(t *testing.T, fileCount int) (*world, *modelSite) {
	w := newWorld(t, 0, testGracePeriod, "")
	s := w.sites[0]
	for range fileCount {
		key := w.addFile()
		s.uploadFile(key)
		s.repairFile(key)
	}
	w.now += testGracePeriod + stepDuration
	return w, s
}

func mustRunRound(t *testing.T, s *modelSite) roundTotals {
	t.Helper()
	totals, err := runRound(s, modelNodeCount, modelShardCount, getDeleteBatchSize(modelNodeCount))
	require.NoError(t, err)
	return totals
}

func TestRoundExaminesEachFileOnce(t *testing.T) {
	const fileCount = keysPerNode + shard.MaxCleanupKeys + 1
	w, s := newWorldWithFiles(t, fileCount)
	for index, key := range w.keys[1:] {
		s.shards[index%modelShardCount].references[key]++
	}
	require.Equal(t, roundTotals{candidateCount: fileCount, deletedCount: 1}, mustRunRound(t, s))
	require.Empty(t, s.getHolders(w.keys[0]))

	epoch := s.epoch
	require.Zero(t, mustRunRound(t, s))
	require.Equal(t, epoch, s.epoch, "a round without candidates has committed an epoch")

	for index, key := range w.keys[1:] {
		s.shards[index%modelShardCount].releaseFile(key)
	}
	require.Equal(t, roundTotals{candidateCount: fileCount - 1, deletedCount: fileCount - 1}, mustRunRound(t, s))
	require.Zero(t, mustRunRound(t, s))
}

func TestRoundPostponesFile(t *testing.T) {
	for name, test := range map[string]struct {
		// prepare returns a function that ends the blocking condition, unless it expires.
		prepare           func(s *modelSite, key ids.FileKey) (undo func())
		expectedCopyCount int
	}{
		"renewed on one node": {func(s *modelSite, key ids.FileKey) func() {
			s.nodes[1].putFile(key, s.nodes[1].GetTime())
			return func() {}
		}, modelListLength},
		"uploaded at the peer site only": {func(s *modelSite, key ids.FileKey) func() {
			s.peer.uploadFile(key)
			return func() {}
		}, modelListLength},
		"pinned on one node": {func(s *modelSite, key ids.FileKey) func() {
			s.nodes[1].pinFile(key, s.epoch+1)
			return func() {}
		}, modelListLength},
		"group is moving": {func(s *modelSite, _ ids.FileKey) func() {
			s.files.Groups[0].IsSwitched = true
			return func() { s.files.Groups[0].IsSwitched = false }
		}, modelListLength},
		"two nodes are down": {func(s *modelSite, _ ids.FileKey) func() {
			s.nodes[1].isDown, s.nodes[2].isDown = true, true
			return func() { s.nodes[1].isDown, s.nodes[2].isDown = false, false }
		}, modelListLength},
		"one node is down": {func(s *modelSite, _ ids.FileKey) func() {
			s.nodes[1].isDown = true
			return func() { s.nodes[1].isDown = false }
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w, s := newWorldWithFiles(t, 1)
			key := w.keys[0]
			// The first round takes the file off the queues of all nodes.
			s.shards[0].references[key]++
			mustRunRound(t, s)
			s.shards[0].releaseFile(key)

			undo := test.prepare(s, key)
			require.Equal(t, roundTotals{candidateCount: 1, postponedCount: 1}, mustRunRound(t, s))
			require.Len(t, s.getHolders(key), test.expectedCopyCount)
			undo()
			w.now += testGracePeriod + stepDuration
			require.Equal(t, roundTotals{candidateCount: 1, deletedCount: 1}, mustRunRound(t, s))
			require.Empty(t, s.getHolders(key))
		})
	}
}

func TestRepairedCopyKeepsItsGracePeriodOnlyIfItMayHideAnUpload(t *testing.T) {
	for name, test := range map[string]struct {
		// prepare follows the replacement of the disk of node 1. Nodes 1 to 3 are the replicas.
		prepare   func(s *modelSite, key ids.FileKey)
		isDeleted bool
	}{
		"the other copies have expired": {func(*modelSite, ids.FileKey) {}, true},
		"two repaired copies":           {func(s *modelSite, _ ids.FileKey) { s.replaceDisk(s.nodes[2]) }, false},
		"a repaired substitute too":     {func(s *modelSite, _ ids.FileKey) { s.replaceDisk(s.nodes[4]) }, false},
		"a silent replica":              {func(s *modelSite, _ ids.FileKey) { s.nodes[2].isDown = true }, false},
		"a silent substitute":           {func(s *modelSite, _ ids.FileKey) { s.nodes[4].isDown = true }, false},
		"an upload to a substitute":     {func(s *modelSite, key ids.FileKey) { s.nodes[4].putFile(key, s.nodes[4].GetTime()) }, false},
		"an upload to the new disk":     {func(s *modelSite, key ids.FileKey) { s.nodes[1].putFile(key, s.nodes[1].GetTime()) }, false},
		"a pin on the new disk":         {func(s *modelSite, key ids.FileKey) { s.nodes[1].pinFile(key, s.epoch+1) }, false},
		"a restored replica": {func(s *modelSite, key ids.FileKey) {
			s.nodes[2].fs = vfs.NewMem()
			s.nodes[2].restartNode()
			s.nodes[2].putFile(key, time.Unix(1, 0)) // The restore watermark is a time of the store's clock, not of the model's.
			s.nodes[2].restartNode()
			require.NoError(s.world.t, s.nodes[2].MarkRestored())
		}, false},
		"an empty replica": {func(s *modelSite, _ ids.FileKey) {
			s.nodes[2].fs = vfs.NewMem()
			s.nodes[2].restartNode()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, s := newWorldWithFiles(t, 1)
			key := w.keys[0]
			s.replaceDisk(s.nodes[1])
			test.prepare(s, key)
			holders := s.getHolders(key)
			if mustRunRound(t, s); test.isDeleted {
				holders = nil
			}
			require.Len(t, s.getHolders(key), len(holders))
		})
	}
}

func TestRoundConfirmsOnlyTheCopiesOfReferencedFiles(t *testing.T) {
	w, s := newWorldWithFiles(t, 0)
	node, referenced, unreferenced := s.nodes[1], w.addFile(), w.addFile()
	for _, key := range w.keys {
		results := make(chan error, 1)
		node.Put(key, key[:], node.GetTime(), pack.OriginUncertain, func(_ bool, err error) { results <- err })
		require.NoError(t, <-results)
	}
	s.shards[0].references[referenced]++
	node.pinFile(unreferenced, s.epoch+1)
	w.now += testGracePeriod + stepDuration
	require.Equal(t, roundTotals{candidateCount: 2, postponedCount: 1}, mustRunRound(t, s))
	for key, expected := range map[ids.FileKey]pack.Origin{referenced: pack.OriginConfirmed, unreferenced: pack.OriginUncertain} {
		info, err := node.Stat(key)
		require.NoError(t, err)
		require.Equal(t, expected, info.Origin)
	}
	require.Zero(t, mustRunRound(t, s))
}

func TestRoundIsCanceledWithoutThePeerSite(t *testing.T) {
	w, s := newWorldWithFiles(t, 1)
	w.isLinkCut = true
	require.Error(t, w.runSiteRound(s))
	require.Len(t, s.getHolders(w.keys[0]), modelListLength)
	w.isLinkCut = false
	require.Equal(t, 1, mustRunRound(t, s).deletedCount)
}

func TestReplicaRejectsMalformedRequests(t *testing.T) {
	_, s := newWorldWithFiles(t, 0)
	target := s.nodes[1].replica
	for name, request := range map[string]*Request{
		"no action":     {},
		"partial key":   {Action: Action_ACTION_CHECK, FileKeys: make([]byte, ids.FileKeyLength+1)},
		"too many keys": {Action: Action_ACTION_POSTPONE, FileKeys: make([]byte, (maxBatchKeys+1)*ids.FileKeyLength)},
		"short cursor":  {Action: Action_ACTION_LIST, StartId: target.startID, SettledCursor: []byte{1}},
		"no start id":   {Action: Action_ACTION_DELETE, PlacementVersion: 1},
	} {
		_, err := target.serveRequest(request)
		require.Error(t, err, name)
	}
}
