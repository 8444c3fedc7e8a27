package sitemap

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/multiraft"
)

func TestEmptySiteBootstraps(t *testing.T) {
	t.Parallel()
	for nodeCount, mapGroupSize := range map[int]int{1: 1, 3: 3, 6: 3, 7: 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			site := startHealthySite(t, nodeCount)
			site.requireValues()
			require.Len(t, site.getRecord().MapGroup.Replicas, mapGroupSize)
			for _, node := range site.nodes {
				current := node.manager.GetMap()
				require.Equal(t, site.getAllNodes(), current.GetNodes())
				require.Equal(t, placement.GetInitialShardNodes(site.topology, testShardCount, placement.LargeGroupSize)[1], current.GetShardNodes(1))
				require.Equal(t, placement.GetInitialFileNodes(site.topology)[1023], current.GetFilePlacement().Groups[1023].Nodes)
				require.EqualValues(t, 1, current.GetEpoch())
				require.Equal(t, storeapi.ModeActive, current.GetSiteMode())
			}
		})
	}
}

func TestBootstrapSurvivesCrashes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			site, random := newTestSite(t, 3+int(seed%2)), rand.New(rand.NewPCG(seed, 0))
			site.startNodes(site.getAllNodes()...)
			for range 8 {
				time.Sleep(time.Duration(random.Int64N(int64(80 * time.Millisecond))))
				node := site.getAllNodes()[random.IntN(len(site.topology))]
				site.crashNodes(node)
				site.startNodes(node)
			}
			site.waitUntilHealthy()
			site.writeValue()
			site.requireValues()
			for _, node := range site.nodes {
				require.Equal(t, site.getRecord().BootstrapId, node.manager.GetMap().record.BootstrapId)
			}
		})
	}
}

// writeCache changes the cache of a node that is not running, to set up the state after a crash.
func (s *testSite) writeCache(node ids.NodeID, change func(*cache) error) {
	db, err := multiraft.OpenDB(s.disks[node], "records", multiraft.DefaultCacheBytes)
	require.NoError(s.t, err)
	opened, err := openCache(db, &Identity{ClusterId: "test", Node: uint32(node), ShardCount: testShardCount}, func() {})
	require.NoError(s.t, err)
	require.NoError(s.t, change(opened))
	require.NoError(s.t, db.Close())
}

func TestBootstrapResumesAfterOnlyOneNodeInstalledTheMap(t *testing.T) {
	site := newTestSite(t, 3)
	const bootstrapID = 77
	site.writeCache(1, func(c *cache) error {
		return c.installMap(newInitialMap(newTestRoster(site.topology), testShardCount, placement.LargeGroupSize, nil, bootstrapID, 1))
	})
	site.writeCache(2, func(c *cache) error { return c.promiseBallot(1) })
	site.writeCache(3, func(c *cache) error { return c.promiseBallot(2) })
	site.startNodes(1, 2, 3)
	site.waitUntilHealthy()
	site.writeValue()
	require.EqualValues(t, bootstrapID, site.getRecord().BootstrapId)
}

func TestUnfinishedBallotIsCompletedWithoutDataLoss(t *testing.T) {
	site := startHealthySite(t, 4)
	ballot := getBallot(site.getRecord().Version) + 1
	require.NoError(t, site.nodes[2].manager.cache.promiseBallot(ballot))
	site.waitUntil(func() error {
		if actual := getBallot(site.getRecord().Version); actual <= ballot {
			return fmt.Errorf("map has ballot %d, expected more than %d", actual, ballot)
		}
		return site.checkHealth()
	})
	site.requireValues()
}

func TestEmptyNodesDoNotBootstrapOverAnAbsentNode(t *testing.T) {
	site := startHealthySite(t, 3)
	bootstrapID := site.getRecord().BootstrapId
	site.wipeNodes(1, 2)
	site.crashNodes(3)
	site.startNodes(1, 2)
	site.requireNotAdmitted(1, 2)

	site.network.SetStalled(3, true)
	site.startNodes(3)
	site.requireNotAdmitted(1, 2)
	site.network.SetStalled(3, false)
	site.waitUntilHealthy()
	require.Equal(t, bootstrapID, site.getRecord().BootstrapId)
}

func TestWipedSiteBootstrapsAgain(t *testing.T) {
	site := startHealthySite(t, 3)
	require.NoError(t, site.nodes[1].manager.SetSiteMode(t.Context(), storeapi.ModeDraining))
	oldBootstrapID, oldDisk := site.getRecord().BootstrapId, site.copyDisk(1)
	site.wipeNodes(1, 2, 3)
	site.startNodes(1, 2, 3)
	site.waitUntilHealthy()
	site.requireValues(0, 1, 2, 3)
	require.NotEqual(t, oldBootstrapID, site.getRecord().BootstrapId)

	// A disk from before the wipe has the higher map version, and must still rejoin as an empty one.
	site.crashNodes(1)
	site.disks[1] = oldDisk
	site.startNodes(1)
	site.waitUntilHealthy()
	site.requireValues(0, 1, 2, 3)
	require.Equal(t, storeapi.ModeActive, site.nodes[1].manager.GetMap().GetSiteMode())
}

func TestMapAdoptsMembersOfANewerRoster(t *testing.T) {
	site := startHealthySite(t, 3)
	site.topology[4], site.disks[4] = placement.Location{}, vfs.NewCrashableMem()
	roster := newTestRoster(site.topology)
	roster.Version, roster.Removed = site.getRecord().MembersVersion+2, []ids.NodeID{5}
	site.startNodes(4)
	for _, node := range site.nodes {
		node.manager.options.Members.InstallRoster(ids.SiteA, *roster)
	}
	site.waitUntilHealthy()
	site.requireValues()
	require.Len(t, site.getRecord().Members, 4)
	require.Equal(t, []uint32{5}, site.getRecord().RemovedNodes)
}
