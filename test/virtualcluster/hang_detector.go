package virtualcluster

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// sampleInterval is real time for the detector, and virtual time for reportProgress.
	sampleInterval = 100 * time.Millisecond
	// The limits count idle samples and CPU time instead of real time, so a loaded machine cannot exceed them.
	maxIdleSampleCount = 20
	maxStalledCPUTime  = time.Minute
	maxVirtualDuration = time.Hour
	maxDumpSize        = 64 << 20
)

// lockCallerPattern matches the file of the first frame outside package sync in the stack of a goroutine that waits for a lock.
var lockCallerPattern = regexp.MustCompile(`\nsync\..*\n.*\n(?:sync\..*\n.*\n)*.*\n\t(\S+\.go):`)

// hangDetector ends the process with a stack dump if the virtual clock stops, or the test does not end.
type hangDetector struct{ tickCount atomic.Int64 }

// startHangDetector must be called outside the bubble.
func startHangDetector() *hangDetector {
	d := &hangDetector{}
	go d.watchProgress()
	return d
}

// reportProgress must run inside the bubble.
func (d *hangDetector) reportProgress() {
	for range maxVirtualDuration / sampleInterval {
		time.Sleep(sampleInterval)
		d.tickCount.Add(1)
	}
	exitWithDump(fmt.Sprintf("the test has not ended after %s of virtual time", maxVirtualDuration))
}

func (d *hangDetector) watchProgress() {
	var lastTickCount int64
	idleSampleCount, progressCPUTime := 0, readCPUTime()
	for range time.Tick(sampleInterval) {
		switch tickCount := d.tickCount.Load(); {
		case tickCount != lastTickCount:
			lastTickCount, idleSampleCount, progressCPUTime = tickCount, 0, readCPUTime()
		case readCPUTime()-progressCPUTime > maxStalledCPUTime:
			exitWithDump(fmt.Sprintf("%s of virtual time took over %s of CPU time; a loop may be spinning", sampleInterval, maxStalledCPUTime))
		case countActiveGoroutines() > 1:
			idleSampleCount = 0
		default:
			if idleSampleCount++; idleSampleCount == maxIdleSampleCount {
				exitWithDump("the virtual clock has stopped; the holder of a sync.Mutex or sync.Once may be waiting for a call or a timer")
			}
		}
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano())
}

// countActiveGoroutines includes the caller, and goroutines in system calls.
func countActiveGoroutines() (count uint64) {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/not-in-go:goroutines"},
	}
	metrics.Read(samples)
	for _, sample := range samples {
		count += sample.Value.Uint64()
	}
	return count
}

// exitWithDump prints the goroutines that stop the clock, the possible holders of their locks, and then all distinct stacks.
func exitWithDump(reason string) {
	dump := make([]byte, maxDumpSize)
	var durableStacks []string
	lockFiles := map[string]bool{}
	fmt.Printf("hang: %s\n\ngoroutines that stop the virtual clock:\n\n", reason)
	for stack := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		switch header, _, _ := strings.Cut(stack, "\n"); {
		case strings.Contains(header, "(durable)"):
			durableStacks = append(durableStacks, stack)
		case strings.Contains(header, "synctest bubble"):
			fmt.Print(stack, "\n\n")
			if match := lockCallerPattern.FindStringSubmatch(stack); match != nil {
				lockFiles[match[1]] = true
			}
		}
	}
	for file := range lockFiles {
		fmt.Printf("waiting goroutines with a frame in %s:\n\n", file)
		for _, stack := range durableStacks {
			if strings.Contains(stack, file) {
				fmt.Print(stack, "\n\n")
			}
		}
	}
	_ = pprof.Lookup("goroutine").WriteTo(os.Stdout, 1) // The process fails either way.
	os.Exit(1)
}
