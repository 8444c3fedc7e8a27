package main

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/variant"
	"serafin.example/store/internal/flow/admission"
)

var ballast []byte

func applyVariants(nodeName string) {
	number, _ := strconv.Atoi(nodeName[1:])
	index := (number-1)*2 + int(nodeName[0]-'a')
	if os.Getenv("VARIANT_APPLIED") == "" {
		runtime.LockOSThread()
		if common, siteA, isPaired := strings.Cut(os.Getenv("VARIANT"), "/"); isPaired {
			if nodeName[0] == 'a' {
				common += "," + siteA
			}
			_ = os.Setenv("VARIANT", common)
		}
		for _, size := range []int{1, 2, 4, 8} {
			if variant.IsSelected(fmt.Sprint("pin", size)) {
				var set unix.CPUSet
				for offset := range size {
					set.Set((index*size + offset) % runtime.NumCPU())
				}
				_ = unix.SchedSetaffinity(0, &set)
			}
			if variant.IsSelected(fmt.Sprint("p", size)) {
				_ = os.Setenv("GOMAXPROCS", strconv.Itoa(size))
			}
		}
		if variant.IsSelected("batch") {
			attributes, _ := unix.SchedGetAttr(0, 0)
			attributes.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(0, attributes, 0)
		}
		if variant.IsSelected("slack") {
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1000000, 0, 0, 0)
		}
		_ = unix.Exec("/proc/self/exe", os.Args, append(os.Environ(), "VARIANT_APPLIED=1"))
	}
	if !variant.IsSelected("nothp") {
		admission.RequestHugePages()
	}
	if variant.IsSelected("ballast") {
		ballast = make([]byte, 64<<20)
	}
	if variant.IsSelected("text") {
		maps, _ := os.ReadFile("/proc/self/maps")
		for line := range strings.Lines(string(maps)) {
			var start, end uintptr
			if _, _ = fmt.Sscanf(line, "%x-%x", &start, &end); end < 1<<30 && end-start > 4<<20 && strings.Contains(line, "/") {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
				_, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
				slog.Warn("collapse", "line", line, "error", errno)
			}
		}
	}
}
