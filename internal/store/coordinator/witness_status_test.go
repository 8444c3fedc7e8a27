package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWitnessIsReachableFromHalfOfTheRunningNodes(t *testing.T) {
	for summary, expected := range map[*Summary]bool{
		{NodeCount: 2, WitnessReachableCount: 1}: true,
		{NodeCount: 3, WitnessReachableCount: 2}: true,
		{NodeCount: 3, WitnessReachableCount: 1}: false,
		{NodeCount: 0, WitnessReachableCount: 0}: false,
	} {
		require.Equal(t, expected, computeStatus(summary, nil, 1).WitnessReachable, summary)
	}
}

func TestUnresponsiveNodeIsUpButNotKnownToBeCurrent(t *testing.T) {
	status := computeStatus(&Summary{NodeCount: 2, UnresponsiveNodeCount: 1}, nil, 0)
	require.Equal(t, 3, status.NodesUp)
	require.Positive(t, status.UnderReplicated)
}
