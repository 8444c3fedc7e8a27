package crosssite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestRepeatedDoubtsStayBoundedAndLoseNoBirth(t *testing.T) {
	const doubtCount = 2 * maxDoubtedRangeCount
	state := &State{}
	for index := range uint64(doubtCount) {
		added := []*BirthRange{{AfterPosition: 10 * index, LastPosition: 10*index + 2}}
		state.ApplyRecoveryChange(&RecoveryChange{AddedDoubts: added})
		state.ApplyRecoveryChange(&RecoveryChange{AddedDoubts: added})
	}
	require.Len(t, state.Recovery.OwnDoubts, maxDoubtedRangeCount)
	for index := range uint64(doubtCount) {
		require.True(t, state.IsInDoubt(Birth{ids.SiteA, 10*index + 2}, false))
		require.False(t, state.IsInDoubt(Birth{ids.SiteA, 10*index + 2}, true), "terminal envelope")
		require.False(t, state.IsInDoubt(Birth{ids.SiteB, 10*index + 2}, false), "other origin")
	}
	require.False(t, state.IsInDoubt(Birth{ids.SiteA, 10}, false), "between two ranges")
	require.True(t, state.IsInDoubt(Birth{Origin: ids.SiteA}, false), "unknown id")
}
