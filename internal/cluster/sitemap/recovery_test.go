package sitemap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/multiraft"
)

// fakeRecovery is the Recovery of one node across its restarts.
type fakeRecovery struct {
	isDiskProvenBySite atomic.Bool
	// isCutFromOtherSites makes FetchRosters return no responder.
	isCutFromOtherSites atomic.Bool

	isDiskBehind atomic.Bool

	site                          *testSite
	isMarkerRemoved, needsRestart atomic.Bool
	hasUnmergedData, hasShardWait atomic.Bool
	quarantinedCount              atomic.Int64
}

func (s *testSite) getRecovery(node ids.NodeID) *fakeRecovery {
	if s.recoveries[node] == nil {
		s.recoveries[node] = &fakeRecovery{site: s}
	}
	return s.recoveries[node]
}

func (r *fakeRecovery) HasBootstrapMarker() bool      { return !r.isMarkerRemoved.Load() }
func (r *fakeRecovery) IsDiskProvenBySite() bool      { return r.isDiskProvenBySite.Load() }
func (r *fakeRecovery) HasDiskLastWrites() bool       { return false }
func (r *fakeRecovery) IsPastUnknown() bool           { return false }
func (r *fakeRecovery) FindPreviousRun() (bool, bool) { return false, true }
func (r *fakeRecovery) IsDiskBehind() bool            { return r.isDiskBehind.Load() }
func (r *fakeRecovery) HasQuarantinedRecords() bool   { return false }
func (r *fakeRecovery) HasUnmergedData() bool         { return r.hasUnmergedData.Load() }
func (r *fakeRecovery) RestartNode(string)            { r.needsRestart.Store(true) }

func (r *fakeRecovery) MarkDiskChecked() {}
func (r *fakeRecovery) MarkNodeNew()     {}

func (r *fakeRecovery) IsAnchorComplete(ids.Shard) bool { return true }
func (r *fakeRecovery) CompleteAnchor(ids.Shard) bool   { return true }

func (r *fakeRecovery) GetDiskProof(ids.Shard, uint64) failover.DiskProof {
	return failover.ProofComplete
}

func (r *fakeRecovery) CollectCoverage(context.Context, []ids.Shard) failover.CoverageEvidence {
	return failover.CoverageEvidence{}
}

func (r *fakeRecovery) ListShardWaits(context.Context) []string {
	if r.hasShardWait.Load() {
		return []string{"shard 0 is held"}
	}
	return nil
}

func (r *fakeRecovery) ListIntactQuarantined(multiraft.GroupID, uint64) []multiraft.Member {
	return nil
}

func (r *fakeRecovery) FindRebuildCoverage(ctx context.Context, _ []ids.NodeID, shards []ids.Shard) map[ids.Shard]failover.CoverageLevel {
	return r.FindCoverage(ctx, shards)
}

func (r *fakeRecovery) FetchRosters(_ context.Context, processes []ids.NodeID) []ids.NodeID {
	if r.isCutFromOtherSites.Load() {
		return nil
	}
	return processes
}

func (r *fakeRecovery) QueryDeclaration(context.Context, []ids.Shard) bool { return false }

func (r *fakeRecovery) RemoveBootstrapMarker() error {
	r.isMarkerRemoved.Store(true)
	return nil
}

func (r *fakeRecovery) CopyToQuarantine(id multiraft.GroupID, _ string) error {
	if id != GroupID {
		r.quarantinedCount.Add(1)
	}
	return nil
}

func (r *fakeRecovery) CopyAllToQuarantine(groups []multiraft.GroupID, reason string) error {
	r.isDiskBehind.Store(false) // The reset of the disk follows.
	for _, id := range groups {
		if err := r.CopyToQuarantine(id, reason); err != nil {
			return err
		}
	}
	return nil
}

func (r *fakeRecovery) FindCoverage(_ context.Context, shards []ids.Shard) map[ids.Shard]failover.CoverageLevel {
	level, levels := failover.CoverageProven, map[ids.Shard]failover.CoverageLevel{}
	switch {
	case r.site.isPeerSiteLost.Load():
		level = failover.CoverageNone
	case r.site.hasOpenGrant.Load():
		level = failover.CoveragePartial
	case r.site.isDeclaredDestroyed.Load():
		level = failover.CoverageDeclared
	}
	for _, shard := range shards {
		levels[shard] = level
	}
	return levels
}

func (s *testSite) recoverSite(node ids.NodeID) {
	s.t.Helper()
	s.waitUntil(func() error {
		if waits := s.nodes[node].manager.RequestRecovery(s.t.Context(), &RecoveryRequest{}).Waits; len(waits) > 0 {
			return fmt.Errorf("recovery waits for %q", waits)
		}
		return nil
	})
}

// unmountDisks restarts nodes on empty disks, and returns the former ones.
func (s *testSite) unmountDisks(nodes ...ids.NodeID) map[ids.NodeID]*vfs.MemFS {
	s.crashNodes(nodes...)
	disks := map[ids.NodeID]*vfs.MemFS{}
	for _, node := range nodes {
		disks[node] = s.disks[node]
	}
	s.wipeNodes(nodes...)
	s.startNodes(nodes...)
	return disks
}

func (s *testSite) restartOnDisk(node ids.NodeID, disk *vfs.MemFS) {
	s.crashNodes(node)
	s.disks[node] = disk
	s.startNodes(node)
}

func TestEmptyDisksWaitWhileAGrantIsOpen(t *testing.T) {
	t.Parallel()
	for _, nodes := range [][]ids.NodeID{{2, 3}, {1, 2, 3}} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			site := startHealthySite(t, 3)
			site.hasOpenGrant.Store(true)
			disks := site.unmountDisks(nodes...)
			site.requireNotAdmitted(nodes...)
			for _, node := range nodes {
				site.restartOnDisk(node, disks[node])
			}
			site.hasOpenGrant.Store(false)
			site.waitUntilHealthy()
			site.requireValues()
		})
	}
}

func TestRecoveryQuarantinesTheLastReplica(t *testing.T) {
	site := startHealthySite(t, 3)
	site.hasOpenGrant.Store(true)
	site.crashNodes(3)
	site.unmountDisks(2)
	site.requireNotAdmitted(2)
	site.recoverSite(2)
	require.EqualValues(t, testShardCount, site.getRecovery(1).quarantinedCount.Load())
	site.writeValue()
}

func TestRecoveryMovesAShardOffThreeDeadNodes(t *testing.T) {
	site := startHealthySite(t, 7)
	site.hasOpenGrant.Store(true)
	nodes := slices.Sorted(slices.Values(site.getRecord().Shards[site.getShardsOn(6, 7)[0]].getNodes()))
	site.crashNodes(nodes[2:]...)
	site.waitUntil(func() error {
		if site.nodes[nodes[0]].manager.RequestRecovery(t.Context(), &RecoveryRequest{}); site.getRecovery(nodes[0]).quarantinedCount.Load() == 0 {
			return fmt.Errorf("node %s has quarantined no replica", nodes[0])
		}
		return nil
	})
	site.recoverSite(nodes[0])
	site.writeValue()
}

func TestMissingVoterWithAnOpenGrantNeedsTheOperator(t *testing.T) {
	site := startHealthySite(t, 3)
	site.hasOpenGrant.Store(true)
	site.crashNodes(1, 2, 3)
	site.startNodes(1, 3)
	site.waitUntilAdmitted(1, 3)
	time.Sleep(5 * waiverDelay)
	require.Equal(t, testShardCount, site.nodes[1].manager.CountUnverifiedReplicas())
	site.recoverSite(1)
	site.writeValue()
	site.requireValues()
}

func TestRestoredSiteSkipsTheEpochsThatItHasForgotten(t *testing.T) {
	site := startHealthySite(t, 3)
	disks := map[ids.NodeID]*vfs.MemFS{1: site.copyDisk(1), 2: site.copyDisk(2), 3: site.copyDisk(3)}
	var forgotten *MapRecord
	require.NoError(t, site.nodes[1].manager.changeMap(t.Context(), "advance the epoch", func(successor *MapRecord) error {
		successor.Epoch, forgotten = successor.Epoch+1, successor
		return nil
	}))
	site.crashNodes(1, 2, 3)
	for node, disk := range disks {
		site.restartOnDisk(node, disk)
	}
	site.waitUntil(func() error {
		if record := site.getRecord(); record.Epoch <= forgotten.Epoch || record.Version <= forgotten.Version {
			return fmt.Errorf("the map has epoch %d and version %#x", record.Epoch, record.Version)
		}
		return nil
	})
}

func TestNodeOfAnAbandonedBootstrapRestarts(t *testing.T) {
	site := startHealthySite(t, 3)
	disks := site.unmountDisks(1, 2, 3)
	site.waitUntilHealthy()
	site.crashNodes(1, 2)
	site.restartOnDisk(1, disks[1])
	site.restartOnDisk(2, disks[2])
	site.waitUntil(func() error {
		if !site.getRecovery(3).needsRestart.Load() {
			return fmt.Errorf("node %s has not asked for a restart", ids.NodeID(3))
		}
		return nil
	})
	site.crashNodes(3)
	site.startNodes(3)
	site.waitUntilHealthy()
	site.requireValues()
}

func (r *fakeRecovery) IsNodeDiskBehind(ids.NodeID) bool { return r.IsDiskBehind() }

func TestLosslessRequestEndsOnceARequiredDiskIsBehind(t *testing.T) {
	site := startHealthySite(t, 3)
	manager := site.nodes[2].manager
	site.waitUntil(func() error {
		site.nodes[1].manager.RequestRecovery(t.Context(), &RecoveryRequest{IsLossless: true, RequiredNodes: []uint32{2}})
		if !manager.IsRecoveryRequested() {
			return errors.New("IsRecoveryRequested is false")
		}
		return nil
	})
	site.getRecovery(2).isDiskBehind.Store(true)
	require.False(t, manager.IsRecoveryRequested())
}
