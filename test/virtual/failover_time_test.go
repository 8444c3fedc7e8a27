package virtual

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/bench"
	"serafin.example/store/test/scenario"
)

const seriesInterval = 100 * time.Millisecond

// getLongestWait covers the actions that were due between the offsets start and end of the measurement.
func getLongestWait(t *testing.T, result *bench.Result, start, end time.Duration) (longest time.Duration) {
	for _, interval := range result.Series[start/seriesInterval : end/seriesInterval] {
		require.Empty(t, interval.Actions.ErrorCounts)
		longest = max(longest, time.Duration(interval.Actions.LongestWaitMS*float64(time.Millisecond)))
	}
	return longest
}

func TestWaitsAreShortWhenSiteGoesSilentAndReturns(t *testing.T) {
	const faultOffset, returnOffset, duration = 500 * time.Millisecond, 3500 * time.Millisecond, 5 * time.Second
	for name, test := range map[string]struct {
		faults      []string
		repair      string
		hotShare    float64
		outageLimit time.Duration
	}{
		"killed": {[]string{"kill a"}, "start a", 0.4, 1400 * time.Millisecond},
		"silent": {[]string{"cut a b", "cut a witness", "cut a client"}, "heal", 0.4, 1400 * time.Millisecond},
		// Only older envelopes get actions, because one whose create the cut interrupts needs both sites.
		"clients remain": {[]string{"cut a b", "cut a witness"}, "heal", 1, 2000 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				mix := bench.NewDefaultMixOptions()
				mix.Rate, mix.WarmUp, mix.Duration, mix.HotShare, mix.ReadsPerAction = 200, 500*time.Millisecond, duration, test.hotShare, 0.5
				options := bench.Options{Cluster: s.File, Retries: true, FileSize: 1024, Concurrency: 8192, SeriesInterval: seriesInterval, StartTime: time.Now().Add(time.Second)}
				var result *bench.Result
				var err error
				var load sync.WaitGroup
				load.Go(func() { result, err = bench.RunMix(t.Context(), options, mix) })
				time.Sleep(time.Until(options.StartTime) + mix.WarmUp + faultOffset)
				s.InjectFaults(test.faults...)
				time.Sleep(returnOffset - faultOffset)
				s.InjectFaults(test.repair)
				load.Wait()
				require.NoError(t, err)
				require.Empty(t, result.WrongAnswerExamples)
				s.ReportTiming("longest wait in the outage", getLongestWait(t, result, 0, returnOffset), test.outageLimit)
				s.ReportTiming("longest wait after the return", getLongestWait(t, result, returnOffset, duration), 700*time.Millisecond)
			}, scenario.WithoutCleanup)
		})
	}
}
