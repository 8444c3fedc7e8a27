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

// newWindow returns a window with 2,000 completions per second, of which half are small writes.
func newWindow(fastWriteCount, inFlightCount, refusalCount int64) windowStatistics {
	return windowStatistics{
		duration: sheddingWindow, completionCount: 1000, writeCount: 500,
		fastWriteCount: fastWriteCount, inFlightCount: inFlightCount, refusalCount: refusalCount,
	}
}

func TestControllerSetsNoLimitWithoutOverload(t *testing.T) {
	stall := windowStatistics{duration: sheddingWindow, completionCount: 300, inFlightCount: 3000}
	for name, windows := range map[string][]windowStatistics{
		"burst after a stall":     {stall, stall, stall, newWindow(0, 3000, 0), newWindow(0, 3000, 0), newWindow(400, 50, 0)},
		"shrinking backlog":       {newWindow(0, 3000, 0), newWindow(0, 2600, 0), newWindow(0, 2200, 0), newWindow(0, 1800, 0), newWindow(0, 1400, 0)},
		"most writes are remote":  slices.Repeat([]windowStatistics{newWindow(100, 5000, 0)}, 10),
		"intermittent congestion": slices.Repeat([]windowStatistics{newWindow(0, 3000, 0), newWindow(0, 3000, 0), stall}, 3),
	} {
		var controller sheddingController
		for _, window := range windows {
			controller.updateLimit(window)
			require.Zero(t, controller.limit, name)
		}
	}
}

func TestControllerLimitsAStandingQueue(t *testing.T) {
	var controller sheddingController
	for index := range int64(congestedWindowThreshold) {
		require.Zero(t, controller.limit)
		controller.updateLimit(newWindow(5, 2000+500*index, 0))
	}
	require.EqualValues(t, 2000, controller.limit)

	slowWindow := newWindow(0, 1000, 50)
	slowWindow.completionCount, slowWindow.writeCount = 20, 20
	for range 20 {
		controller.updateLimit(slowWindow)
	}
	require.EqualValues(t, minConcurrencyLimit, controller.limit)
}

func TestControllerRaisesAndRemovesTheLimit(t *testing.T) {
	controller := sheddingController{limit: 800}
	controller.updateLimit(newWindow(400, 800, 50))
	require.EqualValues(t, 900, controller.limit)
	for range refusalFreeWindowThreshold {
		require.EqualValues(t, 900, controller.limit)
		controller.updateLimit(newWindow(400, 100, 0))
	}
	require.Zero(t, controller.limit)

	controller = sheddingController{limit: 800}
	controller.updateLimit(windowStatistics{duration: sheddingWindow, refusalCount: 500, inFlightCount: 800})
	require.Zero(t, controller.limit, "a stall removes the limit")
}

func TestShedderRefusesOnlyAtTheLimit(t *testing.T) {
	shedder, now := &newAdmission(defaultLimits).shedder, time.Unix(0, 0)
	// 100 slow writes per second yield the minimum limit.
	for range 200 {
		now = now.Add(10 * time.Millisecond)
		shedder.recordCompletion(now.Add(-time.Second), now, true)
	}
	shedder.requestCount.used.Store(minConcurrencyLimit - 1)
	require.NoError(t, shedder.admitRequest(now))
	shedder.requestCount.used.Store(minConcurrencyLimit)
	require.True(t, problem.HasCode(shedder.admitRequest(now), problem.Overloaded))
	require.NoError(t, shedder.admitRequest(now.Add(time.Minute)), "the limit does not outlast an idle period")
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
	require.EqualValues(t, 3, shedder.window.completionCount)
	require.EqualValues(t, 1, shedder.window.writeCount)

	shedder.limit.Store(1)
	s.admission.requestCount.used.Store(1)
	require.Equal(t, http.StatusTooManyRequests, sendCreate(createJSON))
}
