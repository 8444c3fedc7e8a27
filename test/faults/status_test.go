package faults

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
)

func TestSiteStatusCountsNodeThatStallsBriefly(t *testing.T) {
	// The stall exceeds the heartbeat timeout, and ends within the timeout of the status query.
	const stallBeforeQuery, stallAfterQuery, maxStall = 800 * time.Millisecond, 100 * time.Millisecond, 1400 * time.Millisecond
	s := &fixture{scenario.Start(t), t}
	var nodeCount int
	// A stall of this process prolongs that of the node, which then correctly counts as down.
	s.WaitUntil("a3 has stalled briefly", func() error {
		s.WaitUntilRepaired("a")
		startTime := time.Now()
		s.InjectFaults("pause a3")
		time.Sleep(stallBeforeQuery)
		var stall time.Duration
		var resumption sync.WaitGroup
		resumption.Go(func() {
			time.Sleep(stallAfterQuery)
			s.InjectFaults("resume a3")
			stall = time.Since(startTime)
		})
		nodeCount = s.WaitForStatus("a", "answers", func(client.SiteStatus) bool { return true }).NodesUp
		if resumption.Wait(); stall > maxStall {
			return fmt.Errorf("the stall lasted %s, expected at most %s", stall, maxStall)
		}
		return nil
	})
	require.Equal(t, 3, nodeCount)
}
