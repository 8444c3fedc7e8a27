package sitemap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/multiraft"
)

func TestEachNodeCanBeWipedInTurn(t *testing.T) {
	site := startHealthySite(t, 3)
	mapLeader, _ := site.findLeader(GroupID)
	for _, node := range []ids.NodeID{max(mapLeader, 1), 2, 3, 1} {
		site.wipeNodes(node)
		site.startNodes(node)
		site.writeValue()
		site.waitUntilHealthy()
		site.requireValues()
	}
}

func TestNodeIsWipedAgainDuringItsRepair(t *testing.T) {
	site := startHealthySite(t, 3)
	for _, delayMilliseconds := range []int{0, 5, 10, 20, 40, 80, 120, 160} {
		site.wipeNodes(1)
		site.writeValue() // Nodes 2 and 3 suffice at every stage of the interrupted repair.
		site.startNodes(1)
		site.waitUntilAdmitted(1)
		time.Sleep(time.Duration(delayMilliseconds) * time.Millisecond)
	}
	site.waitUntilHealthy()
	site.requireValues()
}

func TestAnotherNodeCanFailAfterRepair(t *testing.T) {
	site := startHealthySite(t, 3)
	site.wipeNodes(3)
	site.startNodes(3)
	site.waitUntilHealthy()
	site.crashNodes(1, 2, 3)
	site.startNodes(2, 3)
	site.writeValue()
	site.requireValues()
	require.NoError(t, site.nodes[3].manager.SetSiteMode(t.Context(), storeapi.ModeDraining))
}

func TestWipedNodeWaitsForANodeThatIsDown(t *testing.T) {
	site := startHealthySite(t, 3)
	site.crashNodes(2)
	site.writeValue()
	site.wipeNodes(3)
	site.startNodes(3)
	site.requireNotAdmitted(3)
	site.startNodes(2)
	site.waitUntilHealthy()
	site.requireValues()
}

func TestOldDiskCatchesUpBeforeItVotes(t *testing.T) {
	site := startHealthySite(t, 3)
	site.hasOpenGrant.Store(true)
	oldDisk := site.copyDisk(2)
	site.crashNodes(3)
	site.writeValue()
	site.crashNodes(1)
	site.restartOnDisk(2, oldDisk)
	site.startNodes(3)
	site.waitUntilAdmitted(2, 3)
	time.Sleep(5 * waiverDelay)
	site.startNodes(1)
	site.waitUntilHealthy()
	site.requireValues()
}

// getShardsOn returns the shards that have a replica on every one of nodes.
func (s *testSite) getShardsOn(nodes ...ids.NodeID) (shards []multiraft.GroupID) {
	for shard, group := range s.getRecord().Shards {
		if !slices.ContainsFunc(nodes, func(node ids.NodeID) bool { return !slices.Contains(group.getNodes(), node) }) {
			shards = append(shards, multiraft.GroupID(shard))
		}
	}
	return shards
}

func TestLostShardIsRecreatedOnlyAfterItsLastReplicaIsDeleted(t *testing.T) {
	site := startHealthySite(t, 7)
	before := site.getRecord()
	shard := site.getShardsOn(6, 7)[0] // These nodes are outside the site map's group, which therefore keeps its quorum.
	nodes := slices.Sorted(slices.Values(before.Shards[shard].getNodes()))
	survivor, wiped := nodes[0], nodes[2:]
	lostShards := site.getShardsOn(wiped...)
	site.crashNodes(survivor)
	site.wipeNodes(wiped...)
	site.startNodes(wiped...)
	site.waitUntilAdmitted(wiped...)
	time.Sleep(2 * lossConfirmationDelay)
	require.Equal(t, before.Shards[shard].Generation, site.getRecord().Shards[shard].Generation)

	site.startNodes(survivor)
	site.waitUntilHealthy()
	site.requireValues(lostShards...)
	for shard, group := range site.getRecord().Shards {
		require.Equal(t, slices.Contains(lostShards, multiraft.GroupID(shard)), group.Generation > before.Shards[shard].Generation)
	}
	site.writeValue()
}

func TestLastReplicaIsKeptUntilPeerSiteHasTheShard(t *testing.T) {
	site := startHealthySite(t, 3)
	site.isPeerSiteLost.Store(true)
	before := site.getRecord()
	site.wipeNodes(1, 2)
	site.startNodes(1, 2)
	time.Sleep(3 * lossConfirmationDelay)
	for shard, group := range before.Shards {
		replica := site.nodes[3].host.GetGroup(multiraft.GroupID(shard))
		require.NotNil(t, replica)
		require.Equal(t, group.Generation, replica.GetGeneration())
	}
	site.isPeerSiteLost.Store(false)
	site.waitUntilHealthy()
}

func TestLostSiteMapIsRecovered(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 6} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			site := startHealthySite(t, nodeCount)
			require.NoError(t, site.nodes[3].manager.SetSiteMode(t.Context(), storeapi.ModeDraining))
			before, lostShards := site.getRecord(), site.getShardsOn(1, 2)
			site.wipeNodes(1, 2)
			site.startNodes(1, 2)
			site.waitUntilHealthy()
			site.requireValues(lostShards...)
			after := site.getRecord()
			require.Equal(t, before.BootstrapId, after.BootstrapId)
			require.Greater(t, after.MapGroup.Generation, before.MapGroup.Generation)
			require.EqualValues(t, storeapi.ModeDraining, after.Mode)
			site.writeValue()
			require.NoError(t, site.nodes[1].manager.SetSiteMode(t.Context(), storeapi.ModeActive))
		})
	}
}

func TestAbsentNodeIsReplaced(t *testing.T) {
	site := newTestSite(t, 4)
	site.shardCount, site.replaceAfter = 3*maxConcurrentMoves, 2*time.Second
	site.startNodes(site.getAllNodes()...)
	site.waitUntilHealthy()
	site.writeValue()
	site.crashNodes(1)
	site.waitUntil(func() error {
		if shards := site.getShardsOn(1); len(shards) > 0 {
			return fmt.Errorf("shards %v are still on node a1", shards)
		}
		return site.checkHealth()
	})
	site.requireValues()
	require.NotContains(t, site.getRecord().MapGroup.getNodes(), ids.NodeID(1))

	site.startNodes(1)
	site.waitUntilHealthy()
	site.waitUntil(site.checkBalance)
	site.crashNodes(2)
	site.writeValue()
}

func TestLiveLeaderReplicaIsMoved(t *testing.T) {
	site := startHealthySite(t, 4)
	site.waitUntil(site.checkPreferredLeaders)
	successor := site.getRecord().newSuccessor()
	nodes := successor.Shards[0].getNodes()
	spare := slices.DeleteFunc(site.getAllNodes(), func(node ids.NodeID) bool { return slices.Contains(nodes, node) })[0]
	successor.Shards[0].moveReplica(0, spare)
	site.waitUntil(func() error { return site.nodes[1].manager.commitMap(t.Context(), successor) })
	site.writeValue()
	site.waitUntilHealthy()
	site.requireValues()
	require.Nil(t, site.nodes[nodes[0]].host.GetGroup(0))
	require.Equal(t, []ids.NodeID{spare, nodes[1], nodes[2]}, site.nodes[1].manager.GetMap().GetShardNodes(0))
}

// Any node may crash at any time, but only one node is wiped, so no acknowledged value may be lost.
func TestRandomCrashesDuringRepairLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			site, random := startHealthySite(t, 3+int(seed%2)), rand.New(rand.NewPCG(seed, 0))
			chooseNode := func() ids.NodeID { return site.getAllNodes()[random.IntN(len(site.topology))] }
			wipedNode := chooseNode()
			for range 10 {
				nodes := slices.Compact([]ids.NodeID{chooseNode(), chooseNode()})
				if random.IntN(2) == 0 {
					nodes = []ids.NodeID{wipedNode}
					site.wipeNodes(wipedNode)
				}
				site.crashNodes(nodes...)
				site.startNodes(nodes...)
				time.Sleep(time.Duration(random.Int64N(int64(200 * time.Millisecond))))
				if random.IntN(2) == 0 {
					site.writeValue()
				}
			}
			site.waitUntilHealthy()
			site.requireValues()
		})
	}
}
