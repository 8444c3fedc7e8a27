package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
)

func TestSiteStatusCountsNodeThatStallsBriefly(t *testing.T) {
	// The stall exceeds the heartbeat timeout, and ends within the timeout of the status query.
	const stallBeforeQuery, stallAfterQuery = 800 * time.Millisecond, 100 * time.Millisecond
	s := &fixture{scenario.Start(t), t}
	s.InjectFaults("pause a3")
	time.Sleep(stallBeforeQuery)
	var resumption sync.WaitGroup
	defer resumption.Wait()
	resumption.Go(func() {
		time.Sleep(stallAfterQuery)
		s.InjectFaults("resume a3")
	})
	var nodeCount int
	s.WaitForStatus("a", "answers", func(status client.SiteStatus) bool {
		nodeCount = status.NodesUp
		return true
	})
	require.Equal(t, 3, nodeCount)
}
