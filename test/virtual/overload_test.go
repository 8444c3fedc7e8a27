package virtual

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// offerCreates sends creates to one node in an open loop.
func offerCreates(s *scenario.Scenario, ratePerSecond int, duration time.Duration) []*history.Operation {
	document := history.NewFile(80 << 10)
	interval := time.Second / time.Duration(ratePerSecond)
	creates := make([]*history.Operation, duration/interval)
	var running sync.WaitGroup
	for index := range creates {
		running.Go(func() { creates[index] = s.SendOnce("a1", s.NewCreate(document)) })
		time.Sleep(interval)
	}
	running.Wait()
	return creates
}

func TestLoadPastTheDisksIsRefusedQuicklyAndTheRestStaysFast(t *testing.T) {
	// With a standing queue the disks take maxRate creates per second.
	const maxRate, offeredRate, onsetSeconds, steadySeconds = 224, 400, 4, 2
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("slow-writes b 7s")
		var waits []time.Duration
		for _, create := range offerCreates(s, offeredRate, (onsetSeconds+steadySeconds)*time.Second)[onsetSeconds*offeredRate:] {
			if create.Status == http.StatusTooManyRequests {
				require.Contains(t, create.Detail, "processors and disks")
				require.Less(t, create.End-create.Start, 100*time.Millisecond, "%s", create)
			} else {
				require.Equal(t, client.TwoSite, create.Durability, "%s", create)
				waits = append(waits, create.End-create.Start)
			}
		}
		t.Logf("%d creates per second were admitted", len(waits)/steadySeconds)
		slices.Sort(waits)
		s.ReportTiming("p99 of admitted creates", waits[len(waits)*99/100], 300*time.Millisecond)
		require.Greater(t, len(waits)/steadySeconds, maxRate*8/10)

		s.InjectFaults("slow-writes b 0s")
		for _, create := range offerCreates(s, maxRate/2, time.Second) {
			require.Equal(t, client.TwoSite, create.Durability, "%s", create)
		}
		s.CheckHistory()
	})
}
