package health

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/monotime"
	"serafin.example/store/internal/transport"
)

const (
	// probeBlockSize takes 8 ms at 200 Mbit/s. Larger blocks delay the actions of the probing node.
	probeBlockSize = 192 << 10
	// maxProbeTaskCount bounds the goroutines of each method, which a stalled disk would accumulate.
	maxProbeTaskCount = 64
	// minUtilizationInterval is long enough to include the pauses of a node that runs intermittently.
	minUtilizationInterval = 100 * time.Millisecond
)

// getProbeBlock returns bytes that no link or disk can compress.
var getProbeBlock = sync.OnceValue(func() []byte {
	block := make([]byte, probeBlockSize)
	_, _ = rand.Read(block) // It never fails.
	return block
})

// NewDiskWriter returns an Options.WriteDisk for the disk of directory. Its files have no name, so a crash leaves none.
func NewDiskWriter(directory string) func(block []byte, blockCount int) error {
	return func(block []byte, blockCount int) error {
		file, err := os.OpenFile(directory, unix.O_TMPFILE|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		for index := 0; index < blockCount && err == nil; index++ {
			_, err = file.Write(block)
		}
		return errors.Join(err, file.Sync(), file.Close())
	}
}

// utilizationMeter measures the share of its cores that this process uses between two readings.
type utilizationMeter struct {
	mutex                sync.Mutex
	readingTime, cpuTime time.Duration
	utilization          float32
	machineTimes         procfs.CPUStat
}

func (m *utilizationMeter) readUtilization() float32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var usage unix.Rusage
	if now := monotime.ReadClock(); now-m.readingTime >= minUtilizationInterval && unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		cpuTime, coreCount := time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), min(runtime.GOMAXPROCS(0), runtime.NumCPU())
		m.utilization = float32(cpuTime-m.cpuTime) / float32(now-m.readingTime) / float32(coreCount)
		machineTimes := readMachineTimes()
		m.utilization *= float32(1 - computeStealShare(m.machineTimes, machineTimes))
		m.readingTime, m.cpuTime, m.machineTimes = now, cpuTime, machineTimes
	}
	return m.utilization
}

// readMachineTimes returns zeros if /proc/stat cannot be read.
func readMachineTimes() procfs.CPUStat {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	statistics, _ := filesystem.Stat()
	return statistics.CPUTotal
}

// computeStealShare returns the share of the machine's busy time that its hypervisor withheld. A kernel may
// charge that time to the running process, which would then seem busy instead of slow.
func computeStealShare(before, after procfs.CPUStat) float64 {
	sumBusyTime := func(times procfs.CPUStat) float64 {
		return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
	}
	if busyTime := sumBusyTime(after) - sumBusyTime(before); busyTime > 0 {
		return (after.Steal - before.Steal) / busyTime
	}
	return 0
}

func serveProbes(shared *environment) {
	var meter utilizationMeter
	shared.Transport.Handle(methodPing, transport.ScopeSite, func(request *transport.Request) {
		request.Reply(encodeUint32(math.Float32bits(meter.readUtilization())))
	})
	shared.Transport.Handle(methodEcho, transport.ScopeSite, func(request *transport.Request) { request.Reply(request.Payload) })
	shared.handleInTask(methodWriteDisk, transport.ScopeSite, func(_ context.Context, blockCount uint32) error {
		if blockCount > loadTestBlockCount {
			return fmt.Errorf("block count %d exceeds %d", blockCount, loadTestBlockCount)
		}
		// A full disk is no slow disk, and must not void the other probes of the round.
		if err := shared.WriteDisk(getProbeBlock(), int(blockCount)); err != nil {
			slog.Debug("disk probe failed", "error", err)
		}
		return nil
	})
	shared.handleInTask(methodPingIndirectly, transport.ScopeCluster, func(ctx context.Context, target uint32) error {
		ctx, cancel := context.WithTimeout(ctx, routeCheckTimeout)
		defer cancel()
		return shared.pingProcess(ctx, ids.NodeID(target))
	})
}

// handleInTask registers a handler that may block. A request beyond maxProbeTaskCount gets no reply, so it counts as slow.
func (e *environment) handleInTask(method transport.Method, scope transport.Scope, serve func(ctx context.Context, argument uint32) error) {
	running := semaphore.NewWeighted(maxProbeTaskCount)
	e.Transport.Handle(method, scope, func(request *transport.Request) {
		if argument, err := decodeUint32(request.Payload); err != nil {
			request.Fail(err)
		} else if running.TryAcquire(1) {
			e.startTask(func(ctx context.Context) {
				defer running.Release(1)
				request.Answer(nil, serve(ctx, argument))
			})
		}
	})
}
