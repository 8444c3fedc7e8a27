package node

import (
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/flow/pacing"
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

func TestCPUTimesOmitCoresOutsideTheAffinityMask(t *testing.T) {
	stat := procfs.Stat{CPUTotal: procfs.CPUStat{User: 10, Idle: 20}, CPU: map[int64]procfs.CPUStat{0: {Idle: 10}, 1: {User: 10}, 2: {Idle: 10}}}
	var affinity unix.CPUSet
	require.Equal(t, pacing.CPUTimes{Busy: 10, Idle: 20}, sumCPUTimes(stat, &affinity), "the mask is unknown")
	affinity.Set(1)
	require.Equal(t, pacing.CPUTimes{Busy: 10}, sumCPUTimes(stat, &affinity))
	affinity.Set(7)
	require.Equal(t, pacing.CPUTimes{Busy: 10, Idle: 20}, sumCPUTimes(stat, &affinity), "/proc has other core numbers")
}
