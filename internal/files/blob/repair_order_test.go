package blob

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestUncoveredGroupsGetEverySecondPull(t *testing.T) {
	const groupCount, uncoveredCount = 500, 8
	var comparisons []*comparison
	var allIndexes []int
	var covered groupSet
	for group := range ids.FileGroup(groupCount) {
		comparisons, allIndexes = append(comparisons, &comparison{group: group}), append(allIndexes, int(group))
		if group >= uncoveredCount {
			covered.addGroup(group)
		}
	}
	indexes := orderPulls(comparisons, &covered)
	require.ElementsMatch(t, allIndexes, indexes)
	for position, index := range indexes {
		require.Equal(t, position < 2*uncoveredCount && position%2 == 0, index < uncoveredCount, "position %d has group %d", position, index)
	}
}
