package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestOnlyTheFirstGenerationFollowsADeclaration(t *testing.T) {
	first := newGroup(1, []ids.NodeID{1, 2, 3})
	first.FollowsDeclaration = true
	siteMap := &Map{record: &MapRecord{Shards: []*GroupRecord{first, first.newGeneration(2)}}}
	require.True(t, siteMap.FollowsDeclaration(0, 1))
	require.False(t, siteMap.FollowsDeclaration(0, 2), "the replica is newer than the map")
	require.False(t, siteMap.FollowsDeclaration(1, 2))
}

func TestBootstrapWithAllNodesFollowsADeclarationOnlyIfThePeerHasOne(t *testing.T) {
	for name, isDeclared := range map[string]bool{"declared": true, "not declared": false} {
		t.Run(name, func(t *testing.T) {
			site := newTestSite(t, 3)
			site.isDeclaredDestroyed.Store(isDeclared)
			for _, node := range site.getAllNodes() {
				require.NoError(t, site.getRecovery(node).RemoveBootstrapMarker())
			}
			site.startNodes(site.getAllNodes()...)
			site.waitUntilAdmitted(site.getAllNodes()...)
			for shard, group := range site.getRecord().Shards {
				require.Equal(t, isDeclared, group.FollowsDeclaration, "shard %d", shard)
			}
		})
	}
}
