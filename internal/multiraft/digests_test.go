package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDivergenceIsFoundAtAnyLag(t *testing.T) {
	const firstWrongIndex, lastIndex = 500, 1000
	// A negative lag means that the leader applies later than the follower.
	for _, lag := range []int{1 - recentDigestCount, -1, 0, 1, 100} {
		var comparison digestComparison
		index := 200
		for ; index < lastIndex; index++ {
			own, leader := stateDigest{uint64(index), 1, uint64(index)}, stateDigest{uint64(index + lag), 1, uint64(index + lag)}
			if index >= firstWrongIndex {
				own.value++
			}
			if comparison.addOwnDigest(own) || comparison.addLeaderDigest(leader) {
				break
			}
		}
		require.GreaterOrEqual(t, index, firstWrongIndex, "lag %d", lag)
		require.LessOrEqual(t, index, firstWrongIndex+max(lag, -lag), "lag %d", lag)
		require.Equal(t, ReasonUnexposedDivergence, comparison.getQuarantineReason())
		comparison.ledIndex = firstWrongIndex
		require.Equal(t, reasonExposedDivergence, comparison.getQuarantineReason())
	}
}

func TestDigestsOfDifferentEntriesAreNotCompared(t *testing.T) {
	var comparison digestComparison
	comparison.addOwnDigest(stateDigest{recentDigestCount + 1, 2, 7})
	for _, leader := range []stateDigest{{1, 2, 8}, {recentDigestCount + 1, 3, 8}, {recentDigestCount + 1, 2, 0}} {
		require.False(t, comparison.addLeaderDigest(leader), leader)
	}
}
