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

// readMachineCPUTimes covers all work on the cores in this process's affinity mask, since the kernel does much of a node's work.
// Without /proc the times stay 0, which counts as an idle machine.
func readMachineCPUTimes() pacing.CPUTimes {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return pacing.CPUTimes{}
	}
	stat, _ := proc.Stat()
	var affinity unix.CPUSet
	_ = unix.SchedGetaffinity(0, &affinity) // After an error the set is empty.
	return sumCPUTimes(stat, &affinity)
}

// sumCPUTimes sums all cores if stat lacks one of affinity, as in a container whose /proc numbers its cores from 0.
func sumCPUTimes(stat procfs.Stat, affinity *unix.CPUSet) (times pacing.CPUTimes) {
	var cores []procfs.CPUStat
	for index, core := range stat.CPU {
		if affinity.IsSet(int(index)) {
			cores = append(cores, core)
		}
	}
	if len(cores) < max(affinity.Count(), 1) {
		cores = []procfs.CPUStat{stat.CPUTotal}
	}
	for _, core := range cores {
		times.Busy += core.User + core.System + core.IRQ + core.SoftIRQ
		times.Idle += core.Idle + core.Iowait + core.Nice
	}
	return times
}
