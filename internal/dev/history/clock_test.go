package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockTrackerRecordsStepsAndDrift(t *testing.T) {
	const drift = clockResolution * 3 / 5
	var tracker clockTracker
	for index, offset := range []time.Duration{0, drift, 2 * drift, 2 * drift, time.Minute, -time.Minute, -time.Minute} {
		now := time.Duration(index) * time.Second
		tracker.addSample(now, now+offset)
	}
	require.Equal(t, []ClockStep{
		{Interval{1 * time.Second, 2 * time.Second}, 2 * drift},
		{Interval{3 * time.Second, 4 * time.Second}, time.Minute},
		{Interval{4 * time.Second, 5 * time.Second}, -time.Minute},
	}, tracker.steps)
}

func TestWallTimeIsConvertedWithTheOffsetInForce(t *testing.T) {
	// The wall clock shows 0 to 11 s, then 30 to 41 s, then 15 s and on.
	recorded := History{StartTime: time.Unix(1000, 0), ClockSteps: []ClockStep{
		{Interval{10 * time.Second, 11 * time.Second}, 20 * time.Second},
		{Interval{20 * time.Second, 21 * time.Second}, -5 * time.Second},
	}}
	for _, seconds := range []struct{ wall, start, expected int }{
		{5, 0, 5}, {5, 7, 7}, {25, 0, 10}, {35, 0, 15}, {41, 0, 21}, {42, 0, 47}, {35, 21, 21}, {35, 22, 40},
	} {
		found := recorded.FindWallTime(recorded.StartTime.Add(time.Duration(seconds.wall)*time.Second), time.Duration(seconds.start)*time.Second)
		require.Equal(t, time.Duration(seconds.expected)*time.Second, found, "%+v", seconds)
	}
	require.Zero(t, recorded.GetMinClockOffset(Interval{11 * time.Second, 19 * time.Second}))
	require.Equal(t, 20*time.Second, recorded.GetMinClockOffset(Interval{12 * time.Second, 19 * time.Second}))
	require.Equal(t, -5*time.Second, recorded.GetMinClockOffset(Interval{12 * time.Second, 20 * time.Second}))
}

func TestHistoryIncludesTheLatestClockStep(t *testing.T) {
	// To the recorder, an earlier StartTime is a forward step of the wall clock.
	recorder := &Recorder{startTime: time.Now()}
	recorder.history.StartTime = recorder.startTime.Add(-time.Hour)
	steps := recorder.GetHistory().ClockSteps
	require.Len(t, steps, 1)
	require.InDelta(t, time.Hour, steps[0].Offset, float64(time.Minute))
}
