package node

import (
	"runtime"

	"github.com/prometheus/procfs"

	"serafin.example/store/internal/flow/pacing"
)

// newBacklogThrottle watches the whole machine, since the kernel does much of a node's work. Without
// /proc the times stay 0, which counts as an idle machine.
func newBacklogThrottle() *pacing.Throttle {
	return pacing.NewThrottle(runtime.NumCPU(), func() pacing.CPUTimes {
		proc, err := procfs.NewDefaultFS()
		if err != nil {
			return pacing.CPUTimes{}
		}
		stat, _ := proc.Stat()
		total := stat.CPUTotal
		return pacing.CPUTimes{Busy: total.User + total.System + total.IRQ + total.SoftIRQ, Idle: total.Idle + total.Iowait + total.Nice}
	})
}
