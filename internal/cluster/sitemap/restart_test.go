package sitemap

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/multiraft"
)

func TestRestartKeepsTheDisk(t *testing.T) {
	site := startHealthySite(t, 3)
	before := site.getRecord()
	for _, nodes := range [][]ids.NodeID{{1}, {2}, {1, 2, 3}, {2, 3}, {1}, {1, 2, 3}} {
		// The crash interrupts these proposals.
		for shard := range multiraft.GroupID(testShardCount) {
			_, leader := site.findLeader(shard)
			for index := 0; leader != nil && index < 100; index++ {
				leader.Do(func() { leader.GetStateMachine().(*valueSet).proposeValue(fmt.Sprint(index)) })
			}
		}
		site.crashNodes(nodes...)
		site.startNodes(nodes...)
		site.waitUntilAdmitted(nodes...)
		site.writeValue()
	}
	site.waitUntilHealthy()
	site.requireValues()
	for id, group := range site.getRecord().iterateGroups() {
		require.Equal(t, before.getGroup(id).Generation, group.Generation)
		require.Equal(t, before.getGroup(id).getListedMembers(), group.getListedMembers(), "a disk or a replica was replaced")
	}
}

func TestSiteRestartsWithOneNodeMissing(t *testing.T) {
	site := startHealthySite(t, 3)
	site.crashNodes(1, 2, 3)
	site.startNodes(2)
	site.requireNotAdmitted(2)
	site.startNodes(3)
	site.waitUntilAdmitted(2, 3)
	site.writeValue()
	site.requireValues()
	require.NoError(t, site.nodes[2].manager.SetSiteMode(t.Context(), storeapi.ModeDraining))
	site.waitUntil(func() error {
		count := site.nodes[2].manager.CountUnderReplicated(t.Context()) + site.nodes[3].manager.CountUnderReplicated(t.Context())
		if count != testShardCount+1 {
			return fmt.Errorf("%d groups are under-replicated, expected all %d", count, testShardCount+1)
		}
		return nil
	})

	site.startNodes(1)
	site.waitUntilAdmitted(1)
	require.Equal(t, storeapi.ModeDraining, site.nodes[1].manager.GetMap().GetSiteMode())
	site.waitUntilHealthy()
	site.requireValues()
}

func TestNodesServeWithoutSiteMapQuorum(t *testing.T) {
	site := startHealthySite(t, 6)
	require.Equal(t, []ids.NodeID{1, 2, 3}, site.getRecord().MapGroup.getNodes())
	// No shard has replicas on both of these nodes.
	site.crashNodes(1, 2)
	site.crashNodes(6)
	site.startNodes(6)
	site.waitUntilAdmitted(6)
	site.writeValue()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, site.nodes[6].manager.SetSiteMode(ctx, storeapi.ModeFenced), context.DeadlineExceeded)
	require.Equal(t, storeapi.ModeActive, site.nodes[6].manager.GetMap().GetSiteMode())
}

func TestSiteModeReachesAllNodesAndIsDurable(t *testing.T) {
	site := startHealthySite(t, 4)
	modes := make(chan storeapi.SiteMode, 100)
	subscriber := site.nodes[2].manager
	subscriber.Subscribe(func() { modes <- subscriber.GetMap().GetSiteMode() })
	require.ErrorContains(t, subscriber.SetSiteMode(t.Context(), "paused"), `site mode "paused"`)
	for index, mode := range []storeapi.SiteMode{storeapi.ModeDraining, storeapi.ModeActive, storeapi.ModeFenced} {
		caller := site.nodes[ids.NodeID(4-index)].manager
		require.NoError(t, caller.SetSiteMode(t.Context(), mode))
		require.Equal(t, mode, caller.GetMap().GetSiteMode())
		site.waitUntil(func() error {
			if len(modes) == 0 || <-modes != mode {
				return fmt.Errorf("subscriber has not seen mode %q", mode)
			}
			return nil
		})
	}
	site.waitUntilHealthy()
	site.crashNodes(site.getAllNodes()...)
	site.startNodes(site.getAllNodes()...)
	site.waitUntilAdmitted(site.getAllNodes()...)
	for _, node := range site.nodes {
		require.Equal(t, storeapi.ModeFenced, node.manager.GetMap().GetSiteMode())
	}
}

func (s *testSite) checkPreferredLeaders() error {
	for id, group := range s.getRecord().iterateGroups() {
		if leader, _ := s.findLeader(id); leader != group.getNodes()[0] {
			return fmt.Errorf("group %d has leader %s, expected %s", id, leader, group.getNodes()[0])
		}
	}
	return nil
}

func TestLeadershipIsHandedOverAndReturns(t *testing.T) {
	site := startHealthySite(t, 3)
	site.waitUntil(site.checkPreferredLeaders)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, site.nodes[1].manager.HandOverLeadership(ctx))
	for id := range site.getRecord().iterateGroups() {
		// A stall of the new leader causes another election.
		site.waitUntil(func() error {
			leader := site.nodes[1].host.GetGroup(id).GetLeader()
			if leader == 0 {
				return fmt.Errorf("group %d has no leader", id)
			}
			require.Contains(t, []ids.NodeID{2, 3}, leader)
			return nil
		})
	}
	site.crashNodes(1)
	site.writeValue()
	site.startNodes(1)
	site.waitUntil(site.checkPreferredLeaders)
	site.requireValues()
}
