package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/testcluster"
)

// The nodes of site a run one at a time, as many idle nodes do on few cores. Each sees its own delay, and none has failed.
func TestNodesThatShareACoreDoNotKeepReportingEachOtherAsDown(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	c.ApplyFaults("pause a")
	defer c.ApplyFaults("resume a")
	// The first rounds let the timeouts adapt.
	earlierCount := runNodesInTurn(t, c)
	require.Equal(t, earlierCount, runNodesInTurn(t, c), "the verdicts keep changing")
}

// A starting node has no earlier delay either.
func TestFirstSchedulingDelayChangesNoLiveness(t *testing.T) {
	knownbug.AllowFailure(t, "GT9", "running nodes are reported as down")
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	c.ApplyFaults("pause a")
	defer c.ApplyFaults("resume a")
	earlierCount := countLivenessChanges(t, c)
	require.Equal(t, earlierCount, runNodesInTurn(t, c), "running nodes are reported as down")
}

var timeSlicedNodes = []string{"a1", "a2", "a3"}

// runNodesInTurn resumes the paused timeSlicedNodes one at a time, and returns the result of countLivenessChanges.
func runNodesInTurn(t *testing.T, c *testcluster.Cluster) (changeCount int) {
	const timeSlice, roundCount = 700 * time.Millisecond, 2
	for range roundCount {
		for _, node := range timeSlicedNodes {
			c.ApplyFaults("resume " + node)
			time.Sleep(timeSlice)
			c.ApplyFaults("pause " + node)
		}
	}
	return countLivenessChanges(t, c)
}

func countLivenessChanges(t *testing.T, c *testcluster.Cluster) (changeCount int) {
	for _, node := range timeSlicedNodes {
		log, err := os.ReadFile(filepath.Join(c.Directory, "logs", node+".log"))
		require.NoError(t, err)
		changeCount += strings.Count(string(log), "node liveness changed")
	}
	return changeCount
}
