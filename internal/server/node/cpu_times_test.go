package node

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPUTimesUnderAQuotaCoverOnlyTheProcess(t *testing.T) {
	const busyTime = 50 * time.Millisecond
	require.Greater(t, runtime.NumCPU(), 1, "a quota of one core must be less than the machine")
	startTime := time.Now()
	readTimes := newCPUTimesReader(1)
	for endTime := readProcessCPUTime() + busyTime; readProcessCPUTime() < endTime; {
		runtime.Gosched()
	}
	times := readTimes()
	require.GreaterOrEqual(t, times.Busy, busyTime.Seconds())
	require.LessOrEqual(t, times.Busy+times.Idle, time.Since(startTime).Seconds(), "the capacity is that of one core")
}
