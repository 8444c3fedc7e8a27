package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *simulation) setWriteDelay(delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeDelay = delay
}

// reportSaturatedProcessors supplies the late timers that virtual time lacks. The nodes form two sites.
func (s *simulation) reportSaturatedProcessors() {
	for ; time.Since(s.startTime) < endTime; time.Sleep(updateInterval / probesPerInterval) {
		for _, node := range s.nodes {
			node.SetSiteNodeCount(len(s.nodes) / 2)
			node.recordTimerDelay(maxTimerDelay)
		}
	}
}

// Without shedding, the three slow clusters have a utilization of 0.24, 0.5 and 1.
func TestSheddingShortensQueuesAndSparesSlowClusters(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount      int
		capacity, load float64
		size           int64
		writeDelay     time.Duration
		minUtilization float64
		maxP99         time.Duration
	}{
		"disk":                {6, 70e6, 4, fileSize, 0, 0.9, 300 * time.Millisecond},
		"many nodes":          {80, 25e6, 1.5, smallFileSize, 0, 0.9, 300 * time.Millisecond},
		"slow, large writes":  {6, 400e6, 1, fileSize, 300 * time.Millisecond, 0.18, time.Second},
		"slow, small writes":  {3, 25e6, 0.5, smallFileSize, 300 * time.Millisecond, 0.49, 340 * time.Millisecond},
		"slow and overloaded": {6, 70e6, 2, fileSize, 150 * time.Millisecond, 0.75, 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, test.nodeCount, test.capacity, false, func(s *simulation) {
				s.setWriteDelay(test.writeDelay)
				s.clients.Go(s.reportSaturatedProcessors)
				result := s.offerLoad("demo", test.size, test.load)
				s.clients.Wait()
				s.t.Logf("utilization %.2f, p99 %s", s.getUtilization(result), result.getPercentile(99))
				require.Greater(s.t, s.getUtilization(result), test.minUtilization)
				require.Less(s.t, result.getPercentile(99), test.maxP99)
			})
		})
	}
}

func TestRefusalsEndAfterOverload(t *testing.T) {
	const overloadStart, overloadEnd, recoveryDuration = 21 * time.Second, 28 * time.Second, 4 * time.Second
	for _, writeDelay := range []time.Duration{0, 60 * time.Millisecond, 110 * time.Millisecond} {
		runSimulation(t, 6, 70e6, false, func(s *simulation) {
			s.setWriteDelay(writeDelay)
			var during, after outcome
			for index := 0; time.Since(s.startTime) < 2*overloadStart; index++ {
				load, result, elapsed := 0.6, &during, time.Since(s.startTime)
				if elapsed > overloadEnd+recoveryDuration {
					result = &after
				} else if elapsed > overloadStart && elapsed < overloadEnd {
					load = 3
				}
				s.clients.Go(func() { s.sendWrite(s.nodes[index%len(s.nodes)], "demo", fileSize, result) })
				time.Sleep(time.Duration(fileSize / s.capacity / load * float64(time.Second)))
			}
			s.clients.Wait()
			require.Positive(s.t, during.refusalCount)
			require.Zero(s.t, after.refusalCount, "write delay %s", writeDelay)
		})
	}
}

func TestOnlyALargeSiteWithSaturatedProcessorsSharesTheMinimumWindow(t *testing.T) {
	var rule minimumWindowRule
	rule.addTimerDelay(time.Minute)
	require.EqualValues(t, minProcessingLimit, rule.updateWindow(40, true), "one pause is no saturation")
	for range timerSampleCount {
		rule.addTimerDelay(2 * saturatedTimerDelay)
	}
	require.EqualValues(t, minProcessingLimit, rule.updateWindow(maxSmallSiteNodeCount, true))
	require.EqualValues(t, minProcessingLimit/40, rule.updateWindow(40, false))
	rule.timerDelay = 0
	require.EqualValues(t, minProcessingLimit/40, rule.updateWindow(40, true))
	require.EqualValues(t, minProcessingLimit, rule.updateWindow(40, false))
}
