package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestOnlyTheFirstGenerationFollowsADeclaration(t *testing.T) {
	first := newGroup(1, []ids.NodeID{1, 2, 3})
	first.FollowsDeclaration = true
	siteMap := &Map{record: &MapRecord{Shards: []*GroupRecord{first, first.newGeneration(2)}}}
	require.True(t, siteMap.FollowsDeclaration(0, 1))
	require.False(t, siteMap.FollowsDeclaration(0, 2), "the replica is newer than the map")
	require.False(t, siteMap.FollowsDeclaration(1, 2))
}
