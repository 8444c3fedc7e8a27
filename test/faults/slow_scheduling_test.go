package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

// The nodes of site a run one at a time, as many idle nodes do on few cores. Each sees its own delay, and none has failed.
func TestNodesThatShareACoreDoNotKeepReportingEachOtherAsDown(t *testing.T) {
	const timeSlice, roundCount = 700 * time.Millisecond, 2
	nodes := []string{"a1", "a2", "a3"}
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	runRounds := func() (changeCount int) {
		for range roundCount {
			for _, node := range nodes {
				c.ApplyFaults("resume " + node)
				time.Sleep(timeSlice)
				c.ApplyFaults("pause " + node)
			}
		}
		for _, node := range nodes {
			log, err := os.ReadFile(filepath.Join(c.Directory, "logs", node+".log"))
			require.NoError(t, err)
			changeCount += strings.Count(string(log), "node liveness changed")
		}
		return changeCount
	}
	c.ApplyFaults("pause a")
	defer c.ApplyFaults("resume a")
	// The first rounds let the timeouts adapt.
	earlierCount := runRounds()
	require.Equal(t, earlierCount, runRounds(), "the verdicts keep changing")
}
