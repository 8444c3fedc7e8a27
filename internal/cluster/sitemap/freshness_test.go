package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

func TestAnyTwoQuorumsOfASiteIntersect(t *testing.T) {
	for memberCount := 3; memberCount <= 8; memberCount++ {
		current := &Map{}
		for number := range memberCount {
			current.nodes = append(current.nodes, ids.NewNodeID(ids.SiteA, uint16(number+1)))
		}
		current.record = &MapRecord{MapGroup: newGroup(1, current.nodes[:3])}
		for mask := range 1 << memberCount {
			// A node that is no member counts for neither part.
			parts := [2][]ids.NodeID{{ids.NewNodeID(ids.SiteA, 20)}, {ids.NewNodeID(ids.SiteA, 21)}}
			for index, node := range current.nodes {
				parts[mask>>index&1] = append(parts[mask>>index&1], node)
			}
			require.NotEqual(t, current.IsQuorum(parts[0]), current.IsQuorum(parts[1]), "exactly one of %v must be a quorum", parts)
		}
	}
}

func TestLostGroupCountsAsReplaced(t *testing.T) {
	group := newGroup(7, []ids.NodeID{1, 2, 3})
	current := &Map{record: &MapRecord{Shards: []*GroupRecord{group}}}
	require.False(t, current.IsGroupReplaced(&multiraft.TermReport{Generation: 7}))
	require.True(t, current.IsGroupReplaced(&multiraft.TermReport{Generation: 6}))
	group.State = GroupState_GROUP_STATE_LOST
	require.True(t, current.IsGroupReplaced(&multiraft.TermReport{Generation: 7}))
	require.False(t, current.IsGroupReplaced(&multiraft.TermReport{Generation: 8}))
}
