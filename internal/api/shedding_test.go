package api

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/problem"
)

// newWindow returns a window with 500 writes of the given latency, and no other request.
func newWindow(latency time.Duration, inFlightCount int64) windowStatistics {
	window := windowStatistics{
		duration: sheddingWindow, writeCount: 500, totalLatency: 500 * latency, writeLatency: 500 * latency,
		inFlightCount: inFlightCount,
	}
	if latency <= slowWriteLatency {
		window.fastWriteCount = window.writeCount
	}
	return window
}

func TestControllerSetsNoLimitWithoutOverload(t *testing.T) {
	const slow, fast = time.Second, 40 * time.Millisecond
	stall, mixed := windowStatistics{duration: stallDuration, inFlightCount: 3000}, newWindow(slow, 5000)
	mixed.fastWriteCount = 100
	for name, windows := range map[string][]windowStatistics{
		"burst after a stall":     {stall, newWindow(slow, 3000), newWindow(slow, 3300), newWindow(slow, 3600), newWindow(fast, 50)},
		"shrinking backlog":       {newWindow(slow, 3000), newWindow(slow, 2600), newWindow(slow, 2200), newWindow(slow, 1800)},
		"shrinking wait":          {newWindow(3*slow, 3000), newWindow(2*slow, 3000), newWindow(slow, 3000)},
		"wait below the target":   slices.Repeat([]windowStatistics{newWindow(targetLatency-time.Millisecond, 3000)}, 10),
		"most writes are remote":  slices.Repeat([]windowStatistics{mixed}, 10),
		"intermittent congestion": slices.Repeat([]windowStatistics{newWindow(slow, 3000), newWindow(slow, 3000), newWindow(fast, 3000)}, 3),
	} {
		var controller sheddingController
		for _, window := range windows {
			controller.updateLimit(window)
			require.Zero(t, controller.limit, name)
		}
	}
}

func TestControllerRaisesAndRemovesTheLimit(t *testing.T) {
	controller := sheddingController{limit: 800}
	controller.updateLimit(windowStatistics{duration: stallDuration, refusalCount: 500, inFlightCount: 800})
	for range refusalFreeWindowThreshold {
		require.EqualValues(t, 900, controller.limit)
		controller.updateLimit(newWindow(time.Millisecond, 100))
	}
	require.Zero(t, controller.limit)
}

func TestShedderRefusesCreatesFirst(t *testing.T) {
	shedder, now := &newAdmission(defaultLimits).shedder, time.Unix(0, 0)
	// 100 slow writes per second yield the minimum limit.
	for range 400 {
		now = now.Add(10 * time.Millisecond)
		shedder.recordCompletion(now.Add(-time.Second), now, true)
	}
	shedder.requestCount.used.Store(minConcurrencyLimit - 1)
	require.NoError(t, shedder.admitRequest(now, true))
	shedder.requestCount.used.Store(minConcurrencyLimit)
	require.True(t, problem.HasCode(shedder.admitRequest(now, true), problem.Overloaded))
	require.NoError(t, shedder.admitRequest(now, false))
	shedder.requestCount.used.Store(2 * minConcurrencyLimit)
	require.True(t, problem.HasCode(shedder.admitRequest(now, false), problem.Overloaded))
}

func TestLimitDoesNotOutlastAnIdlePeriod(t *testing.T) {
	shedder, now := &newAdmission(defaultLimits).shedder, time.Unix(0, 0)
	shedder.controller.limit, shedder.windowStart = minConcurrencyLimit, now
	shedder.limit.Store(minConcurrencyLimit)
	shedder.requestCount.used.Store(minConcurrencyLimit)
	require.NoError(t, shedder.admitRequest(now.Add(time.Minute), true))
}

// queueResult describes a run of simulateQueue. The steady values exclude the first half.
type queueResult struct {
	refusalCount, steadyCompletionCount int
	maxLatency, maxSteadyLatency        time.Duration
}

const (
	simulatedMilliseconds = 20_000
	writesPerMillisecond  = 10
)

// simulateQueue offers writes to a queue that completes writesPerMillisecond, except in a stall at second 3.
func simulateQueue(arrivalsPerMillisecond int, baseLatency, stall time.Duration) (result queueResult) {
	shedder, stallStart := &newAdmission(defaultLimits).shedder, time.Unix(3, 0)
	var queue []time.Time
	for tick := range simulatedMilliseconds {
		now := time.UnixMilli(int64(tick))
		for range arrivalsPerMillisecond {
			if shedder.admitRequest(now, true) != nil {
				result.refusalCount++
				continue
			}
			queue = append(queue, now)
			shedder.requestCount.used.Add(1)
		}
		isStalled := now.After(stallStart) && now.Sub(stallStart) < stall
		for count := 0; !isStalled && count < writesPerMillisecond && len(queue) > 0 && now.Sub(queue[0]) >= baseLatency; count++ {
			latency := now.Sub(queue[0])
			shedder.recordCompletion(queue[0], now, true)
			shedder.requestCount.used.Add(-1)
			queue, result.maxLatency = queue[1:], max(result.maxLatency, latency)
			if tick >= simulatedMilliseconds/2 {
				result.steadyCompletionCount++
				result.maxSteadyLatency = max(result.maxSteadyLatency, latency)
			}
		}
	}
	return result
}

func TestSimulatedQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 300 * time.Millisecond} {
		for _, stall := range []time.Duration{0, 600 * time.Millisecond, time.Second, 2 * time.Second} {
			require.Zero(t, simulateQueue(writesPerMillisecond*9/10, roundTrip, stall).refusalCount, "round trip %s, stall %s", roundTrip, stall)
		}
		overloaded := simulateQueue(2*writesPerMillisecond, roundTrip, 0)
		require.Equal(t, writesPerMillisecond*simulatedMilliseconds/2, overloaded.steadyCompletionCount)
		require.Less(t, overloaded.maxLatency, 2*time.Second)
		require.Less(t, overloaded.maxSteadyLatency, targetLatency*6/5)
	}
}

func TestOnlySuccessfulSmallWritesAreSampled(t *testing.T) {
	f := newFixture(t)
	s := newServer(f.options, f.limits)
	shedder := &s.admission.shedder
	shedder.windowStart = time.Now().Add(time.Hour) // The window does not end during the test.
	sendCreate := func(body string) int {
		return f.newMemoryExchange(testRequest{method: "POST", path: "/v1/envelopes", body: body}).runOn(s)
	}
	require.Equal(t, http.StatusCreated, sendCreate(createJSON))
	require.Equal(t, http.StatusCreated, sendCreate(createJSON+strings.Repeat(" ", maxSampledWriteLength)))
	require.Equal(t, http.StatusBadRequest, sendCreate("{"))
	require.Greater(t, shedder.window.totalLatency, shedder.window.writeLatency)
	require.EqualValues(t, 1, shedder.window.writeCount)

	shedder.limit.Store(1)
	s.admission.requestCount.used.Store(1)
	require.Equal(t, http.StatusTooManyRequests, sendCreate(createJSON))
}
