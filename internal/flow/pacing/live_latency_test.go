package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleYieldsToLiveCallsOnAMachineWithIdleCores(t *testing.T) {
	const healthyLatency, spareFilesPerStep, stepsPerSecond = 5 * time.Millisecond, 100, 10
	m := newMachineModel()
	recordCalls := func(latency time.Duration) {
		for range baselineSamples {
			m.throttle.RecordLiveCall(latency, func() time.Time { return m.now })
		}
	}
	recordCalls(healthyLatency)
	totalCount := 0
	for range 60 * stepsPerSecond {
		fileCount := 0
		for range 1000 {
			if m.now = m.now.Add(time.Millisecond / stepsPerSecond); m.throttle.ReserveFiles(m.now, 1) == 0 {
				fileCount++
			}
		}
		recordCalls(healthyLatency + time.Duration(max(fileCount-spareFilesPerStep, 0))*time.Millisecond)
		totalCount += fileCount
	}
	require.InEpsilon(t, spareFilesPerStep, totalCount/(60*stepsPerSecond), 0.15)
}

func TestBacklogBytesStartSlowlyAndYieldToLateLiveCalls(t *testing.T) {
	const floorBytesPerSecond = 250 * BytesPerFileCost
	m := newMachineModel()
	// pullBytes returns bytes per second. One live call in ten takes tailLatency.
	pullBytes := func(duration, tailLatency time.Duration, isDraining bool) int {
		byteCount := 0
		for step := range duration / time.Millisecond {
			m.now = m.now.Add(time.Millisecond)
			latency := time.Millisecond
			if step%10 == 0 {
				latency = tailLatency
			}
			m.throttle.RecordLiveCall(latency, func() time.Time { return m.now })
			if isDraining && m.throttle.ReserveBytes(m.now, BytesPerFileCost) == 0 {
				byteCount += BytesPerFileCost
			}
		}
		return byteCount / int(duration.Seconds())
	}
	pullBytes(time.Second, time.Millisecond, false)
	require.Less(t, pullBytes(time.Second, time.Millisecond, true), floorBytesPerSecond/2, "first second")
	require.Greater(t, pullBytes(10*time.Second, time.Millisecond, true), 2*floorBytesPerSecond, "no late calls")
	pullBytes(6*time.Second, time.Second, true)
	require.InEpsilon(t, floorBytesPerSecond/maxBytePenalty, pullBytes(5*time.Second, time.Second, true), 0.1, "late calls")
}
