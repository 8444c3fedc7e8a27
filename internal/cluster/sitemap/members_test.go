package sitemap

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/placement"
)

// checkBalance returns nil if the site is healthy and its map needs no further change.
func (s *testSite) checkBalance() error {
	current := newMap(s.getRecord())
	if shardCount, fileGroupCount := current.CountMoves(); shardCount+fileGroupCount > 0 {
		return fmt.Errorf("%d Raft groups and %d file groups are moving", shardCount, fileGroupCount)
	}
	if planRepair(repairInput{current: current.record, upNodes: current.GetNodes()}) != nil {
		return errors.New("the map is not balanced")
	}
	return s.checkHealth()
}

func (s *testSite) addNodes(manager *Manager, nodes ...ids.NodeID) {
	for _, node := range nodes {
		require.NoError(s.t, manager.AddNode(s.t.Context(), config.Node{ID: node}))
		s.topology[node], s.disks[node] = placement.Location{}, vfs.NewCrashableMem()
		s.startNodes(node)
	}
	s.waitUntilAdmitted(nodes...)
}

func TestSiteGrowsAndShrinks(t *testing.T) {
	site := startHealthySite(t, 3)
	site.addNodes(site.nodes[1].manager, 4, 5, 6, 7)
	site.waitUntil(site.checkBalance)
	site.requireValues()
	require.Len(t, site.getRecord().MapGroup.Replicas, placement.LargeGroupSize)

	leaving := []ids.NodeID{1, 2, 3, 4}
	for _, node := range leaving {
		require.NoError(t, site.nodes[7].manager.StartDecommission(t.Context(), node, false))
	}
	require.ErrorContains(t, site.nodes[7].manager.StartDecommission(t.Context(), 5, false), "would have 2 active nodes")
	site.writeValue()
	site.waitUntil(func() error {
		if nodes := site.nodes[7].manager.GetMap().GetNodes(); !slices.Equal(nodes, []ids.NodeID{5, 6, 7}) {
			return fmt.Errorf("the members are %v", nodes)
		}
		return nil
	})
	site.crashNodes(site.getAllNodes()...)
	site.startNodes(5, 6, 7)
	site.waitUntilHealthy()
	site.requireValues()
	require.ErrorContains(t, site.nodes[7].manager.AddNode(t.Context(), config.Node{ID: 1}), "never used again")
}

func TestNodeWithUnmergedDataIsNotRemoved(t *testing.T) {
	site := startHealthySite(t, 5)
	requireRemovalIsDeferred(t, site, &site.getRecovery(4).hasUnmergedData)
}

func TestExpiredNodeIsNotRemovedWhileAShardIsHeld(t *testing.T) {
	site := newTestSite(t, 5)
	site.replaceAfter = 200 * time.Millisecond
	site.startNodes(site.getAllNodes()...)
	site.waitUntilHealthy()
	site.crashNodes(4)
	requireRemovalIsDeferred(t, site, &site.getRecovery(2).hasShardWait)
}

// requireRemovalIsDeferred decommissions nodes 4 and 5, and expects node 4 to stay while isBlocked is set.
func requireRemovalIsDeferred(t *testing.T, site *testSite, isBlocked *atomic.Bool) {
	manager := site.nodes[1].manager
	waitForRemovedNodes := func(expected ...ids.NodeID) {
		site.waitUntil(func() error {
			if nodes := manager.GetMap().GetRemovedNodes(); len(nodes) < len(expected) {
				return fmt.Errorf("the removed nodes are %v", nodes)
			}
			return nil
		})
		require.Equal(t, expected, manager.GetMap().GetRemovedNodes())
	}
	isBlocked.Store(true)
	require.NoError(t, manager.StartDecommission(t.Context(), 4, false))
	site.waitUntil(func() error {
		if _, hasRole := site.getRecord().countRoles()[4]; hasRole {
			return errors.New("node 4 has a role")
		}
		return nil
	})
	require.NoError(t, manager.StartDecommission(t.Context(), 5, false))
	waitForRemovedNodes(5)

	isBlocked.Store(false)
	waitForRemovedNodes(5, 4)
}

func TestInvitedNodeCountsInNoMajority(t *testing.T) {
	site := startHealthySite(t, 3)
	for _, node := range []ids.NodeID{4, 5, 6, 7} {
		require.NoError(t, site.nodes[1].manager.AddNode(t.Context(), config.Node{ID: node}))
	}
	site.crashNodes(1, 2, 3)
	site.startNodes(1, 2)
	site.waitUntilAdmitted(1, 2)
	site.writeValue()
}

func TestStopIsSafeOnlyWithTwoOtherCurrentCopies(t *testing.T) {
	site := startHealthySite(t, 3)
	waitForVerdict := func(node ids.NodeID, expected ...string) {
		site.waitUntil(func() error {
			reasons, err := site.nodes[1].manager.FindStopHazards(t.Context(), node)
			if err == nil && !slices.Equal(reasons, expected) {
				return fmt.Errorf("the reasons are %q", reasons)
			}
			return err
		})
	}
	waitForVerdict(2)
	site.getRecovery(2).hasUnmergedData.Store(true)
	waitForVerdict(2, hazardUnmergedData)
	waitForVerdict(3)
	site.getRecovery(2).hasUnmergedData.Store(false)
	site.crashNodes(3)
	site.writeValue()
	waitForVerdict(2, "only 1 of the site's 3 members would run, which is no majority; start or decommission those that are down",
		"the site map would have no quorum of current replicas",
		"4 of the shards, including [0 1 2 3], would have no quorum of current replicas",
		"1024 of the file groups, including [0 1 2 3 4], would have fewer than 2 current copies")
	waitForVerdict(3)
	_, err := site.nodes[1].manager.FindStopHazards(t.Context(), 9)
	require.ErrorContains(t, err, "a9 is not a member")
}

// Each new version would restart the queries by which the next node is removed.
func TestRemovedNodeCommitsNoRegistration(t *testing.T) {
	site := startHealthySite(t, 4)
	require.NoError(t, site.nodes[1].manager.StartDecommission(t.Context(), 4, false))
	removed := site.nodes[4].manager
	site.waitUntil(func() error {
		replies, _ := removed.surveyNodes(t.Context(), []ids.NodeID{1, 2, 3}, 0)
		err := removed.installNewestMap(t.Context(), replies)
		if len(removed.GetMap().GetRemovedNodes()) == 0 {
			return errors.Join(errors.New("node 4 does not know of its removal"), err)
		}
		return nil
	})
	require.ErrorContains(t, removed.registerOrRecover(t.Context(), survey{}), "was decommissioned")
}
