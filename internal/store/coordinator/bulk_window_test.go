package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testRoundTrip = 32 * time.Millisecond

// simulateWindows runs windows against a cluster that commits rowsPerSecond, and returns its last queueing delay.
func simulateWindows(windows []bulkWindow, now time.Time, rowsPerSecond int, hasSigners bool) (delay time.Duration) {
	for range 60 {
		for index := range windows {
			if windows[index].reserveStart(now, 0); hasSigners {
				windows[index].signerTime = now
			}
			for range windows[index].getSize() / maxBatchRows {
				windows[index].recordLatency(now, maxBatchRows, testRoundTrip+delay, true)
				rowCount := 0
				for _, window := range windows {
					rowCount += window.getSize()
				}
				delay = max(time.Duration(rowCount)*time.Second/time.Duration(rowsPerSecond)-testRoundTrip, 0)
			}
		}
		now = now.Add(testRoundTrip + delay)
	}
	return delay
}

func TestBulkWindowsOfAllNodesShareOneDelay(t *testing.T) {
	for _, nodeCount := range []int{1, 6} {
		windows, now := make([]bulkWindow, nodeCount), time.Now()
		for index := range windows {
			windows[index].recordLatency(now, 1, testRoundTrip, true)
			windows[index].recordLatency(now, 1, time.Millisecond, false) // A repeated row must not lower the base.
		}
		require.InEpsilon(t, targetDelayAlone, simulateWindows(windows, now, 50_000, false), 0.25, "%d nodes", nodeCount)
		require.InEpsilon(t, targetDelayWithSigners, simulateWindows(windows, now, 50_000, true), 0.25, "%d nodes", nodeCount)
	}
}

func TestBulkWindowPacesBatchesByCost(t *testing.T) {
	window, now := bulkWindow{roundTrip: testRoundTrip}, time.Now()
	require.Zero(t, window.reserveStart(now, 2*initialWindowSize))
	require.Equal(t, 2*testRoundTrip-maxPacingCredit, window.reserveStart(now, 1))
}

func TestBaseLatencyFollowsALongerRoute(t *testing.T) {
	var base baseLatency
	now := time.Now()
	base.addSample(now, time.Millisecond)
	require.Equal(t, time.Millisecond, base.addSample(now.Add(baseLatencyPeriod), time.Second))
	require.Equal(t, time.Second, base.addSample(now.Add(2*baseLatencyPeriod), time.Second))
}
