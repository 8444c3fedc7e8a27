package sitemap

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

func (s *testSite) copyDisks() map[ids.NodeID]*vfs.MemFS {
	disks := map[ids.NodeID]*vfs.MemFS{}
	for _, node := range s.getAllNodes() {
		disks[node] = s.copyDisk(node)
	}
	return disks
}

// restartSite replaces the disks of the nodes in disks, and returns once all nodes have a map of the new restart epoch.
func (s *testSite) restartSite(disks map[ids.NodeID]*vfs.MemFS) {
	s.crashNodes(s.getAllNodes()...)
	for node, disk := range disks {
		s.disks[node] = disk.CrashClone(vfs.CrashCloneCfg{})
	}
	s.startNodes(s.getAllNodes()...)
	s.waitUntil(func() error {
		var epoch uint64
		for _, node := range s.nodes {
			if node.manager.IsLeader() {
				epoch = node.manager.mapRestartEpoch.Load()
			}
		}
		for id, node := range s.nodes {
			if epoch == 0 || node.manager.cache.getRecord().MapGroup.RestartEpoch != epoch {
				return fmt.Errorf("node %s has no map of restart epoch %d", id, epoch)
			}
		}
		return nil
	})
	s.waitUntilHealthy()
}

func TestSiteMapCommitsAfterMostOfItsReplicasHaveStopped(t *testing.T) {
	site := startHealthySite(t, 3)
	generation := site.getRecord().MapGroup.Generation
	for _, node := range site.nodes {
		node.host.GetGroup(GroupID).RequestQuarantine("the leader lacks a committed entry")
	}
	site.waitUntil(func() error {
		if site.getRecord().MapGroup.Generation == generation {
			return fmt.Errorf("the site map's group still has generation %#x", generation)
		}
		return nil
	})
	require.NoError(t, site.nodes[3].manager.SetSiteMode(t.Context(), storeapi.ModeDraining))
	site.waitUntilHealthy()
	site.requireValues()
}

// startRestoredSite returns a draining site, and a disk of node 1 from the history that the restore abandoned.
func startRestoredSite(t *testing.T) (*testSite, *vfs.MemFS) {
	// Each restart epoch raises the version past any number of changes, and one restart can pass through two epochs.
	const maxAttemptCount = 5
	for range maxAttemptCount {
		site := startHealthySite(t, 3)
		copies := site.copyDisks()
		site.restartSite(nil)
		site.restartSite(nil)
		abandoned, returnedDisk := site.getRecord(), site.copyDisk(1)
		// Each restart moves an epoch up to 1,024 ms ahead of the wall clock, and the restored groups must get later ones.
		time.Sleep(2100 * time.Millisecond)
		site.restartSite(copies)
		require.NoError(t, site.nodes[2].manager.SetSiteMode(t.Context(), storeapi.ModeDraining))
		if site.getRecord().Version < abandoned.Version {
			site.waitUntilHealthy()
			return site, returnedDisk
		}
	}
	t.Fatalf("in %d attempts, the restored site never had a lower map version than the abandoned one", maxAttemptCount)
	return nil, nil
}

func TestReturnedDiskDoesNotImposeItsMapWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*testSite){
		"node returns": func(site *testSite) { site.startNodes(3) },
		"site recover": func(site *testSite) {
			site.waitUntil(func() error {
				if site.nodes[1].manager.RequestRecovery(site.t.Context(), &RecoveryRequest{}); !site.nodes[1].isAdmitted() {
					return errNotAdmitted
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			site, returnedDisk := startRestoredSite(t)
			site.crashNodes(3)
			site.restartOnDisk(1, returnedDisk)
			time.Sleep(2 * fullSurveyTimeout)
			require.False(t, site.nodes[1].isAdmitted())
			endWait(site)
			site.waitUntilAdmitted(1)
			for _, node := range []ids.NodeID{1, 2} {
				require.Equal(t, storeapi.ModeDraining, site.nodes[node].manager.GetMap().GetSiteMode())
			}
		})
	}
}

func TestReturnedDiskFollowsARestoredSiteWithALowerMapVersion(t *testing.T) {
	site, returnedDisk := startRestoredSite(t)
	site.restartOnDisk(1, returnedDisk)
	site.waitUntilAdmitted(1)
	require.Equal(t, storeapi.ModeDraining, site.nodes[1].manager.GetMap().GetSiteMode())
	site.waitUntilHealthy()
	site.requireValues()
}

func TestRestoredMapQuarantinesTheReplicaOfAForgottenMove(t *testing.T) {
	shard := newMapAfterRestart(newTestMap(), 1, time.Now()).Shards[0]
	require.NotEmpty(t, shard.findQuarantineReason(shard.Generation, 0))
}
