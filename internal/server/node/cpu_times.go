package node

import (
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/flow/pacing"
)

// countUsableCores applies a cgroup's CPU quota, from which the runtime derives its default GOMAXPROCS.
// An explicit GOMAXPROCS shows no quota.
func countUsableCores() int {
	if os.Getenv("GOMAXPROCS") != "" {
		return runtime.NumCPU()
	}
	return runtime.GOMAXPROCS(0)
}

// newCPUTimesReader measures the process against its quota if that is less than the machine, whose idle cores it cannot use.
func newCPUTimesReader(usableCoreCount int) func() pacing.CPUTimes {
	if usableCoreCount >= runtime.NumCPU() {
		return readMachineCPUTimes
	}
	startTime, startBusy := time.Now(), readProcessCPUTime()
	return func() pacing.CPUTimes {
		busy := (readProcessCPUTime() - startBusy).Seconds()
		return pacing.CPUTimes{Busy: busy, Idle: float64(usableCoreCount)*time.Since(startTime).Seconds() - busy}
	}
}

func readProcessCPUTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an unknown clock.
	return time.Duration(cpuTime.Nano())
}

// readMachineCPUTimes covers the whole machine, since the kernel does much of a node's work. Without
// /proc the times stay 0, which counts as an idle machine.
func readMachineCPUTimes() pacing.CPUTimes {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return pacing.CPUTimes{}
	}
	stat, _ := proc.Stat()
	total := stat.CPUTotal
	return pacing.CPUTimes{Busy: total.User + total.System + total.IRQ + total.SoftIRQ, Idle: total.Idle + total.Iowait + total.Nice}
}
