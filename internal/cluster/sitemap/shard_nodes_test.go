package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestShardNodesBeforeMoveOmitTheNewReplica(t *testing.T) {
	nodes := []ids.NodeID{1, 2, 3}
	group := newGroup(1, nodes)
	current := &Map{record: &MapRecord{Shards: []*GroupRecord{group}}}
	require.ElementsMatch(t, nodes, current.GetShardNodesBeforeMove(0))
	group.moveReplica(0, 4)
	require.ElementsMatch(t, nodes, current.GetShardNodesBeforeMove(0))
}
