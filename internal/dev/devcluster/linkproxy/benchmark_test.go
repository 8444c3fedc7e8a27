package linkproxy

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/ids"
)

const (
	benchmarkRTT      = 30 * time.Millisecond
	benchmarkDuration = time.Second
	messageSize       = 200
)

type workload struct {
	name                               string
	connectionCount, messagesPerSecond int
	bulkStreamCount, bandwidthMbit     int
	// nodesPerSite determines the number of loops. All connections are from a1 to b1.
	nodesPerSite int
}

// BenchmarkForward sends open-loop messages for benchmarkDuration. It reports their one-way delay beyond
// RTT/2, from the start of the sender's write until the receiver's socket has them, and the CPU use of the event loops.
func BenchmarkForward(b *testing.B) {
	for _, load := range []workload{
		{name: "sparse", connectionCount: 1, messagesPerSecond: 100},
		{name: "heartbeats", nodesPerSite: 40, connectionCount: 1600, messagesPerSecond: 2000},
		{name: "9k", connectionCount: 36, messagesPerSecond: 9000},
		{name: "20k", connectionCount: 36, messagesPerSecond: 20000},
		{name: "50k", connectionCount: 36, messagesPerSecond: 50000},
		{name: "100k", nodesPerSite: 40, connectionCount: 1600, messagesPerSecond: 100000},
		{name: "bulk", connectionCount: 36, messagesPerSecond: 2000, bulkStreamCount: 2},
		{name: "capped", connectionCount: 36, messagesPerSecond: 2000, bulkStreamCount: 9, bandwidthMbit: 200},
	} {
		b.Run(load.name, func(b *testing.B) {
			for b.Loop() {
				runWorkload(b, load)
			}
		})
	}
}

func runWorkload(b *testing.B, load workload) {
	targets := map[ids.NodeID]netip.AddrPort{}
	for index := range 2 * load.nodesPerSite {
		targets[ids.NewNodeID(ids.Site(index%2), uint16(1+index/2))] = netip.AddrPort{}
	}
	f := startFixture(b, Options{RTT: benchmarkRTT, BandwidthMbit: load.bandwidthMbit, Targets: targets})
	epoch := time.Now()
	var senders []net.Conn
	var receivers sync.WaitGroup
	delaysByConnection := make([][]time.Duration, load.connectionCount)
	hello := newClientHello(b, b1.GetCertificateName(), recordProtocol)
	for range load.connectionCount {
		senders = append(senders, f.dialGateway(a1, hello))
	}
	for index := range senders {
		acceptor := f.acceptConnection(b1, hello)
		receivers.Go(func() { delaysByConnection[index] = receiveMessages(acceptor, epoch) })
	}
	var bulkByteCount atomic.Int64
	for range load.bulkStreamCount {
		dialer, acceptor := f.openConnection(a1, b1, bulkProtocolPrefix)
		go repeatTransfer(dialer.Write, new(atomic.Int64))
		go repeatTransfer(acceptor.Read, &bulkByteCount)
	}
	startCPUTime, startByteCount, startTime := f.getLoopCPUTime(), bulkByteCount.Load(), time.Now()
	sendMessages(senders, load.messagesPerSecond, epoch)
	elapsed := time.Since(startTime).Seconds()
	b.ReportMetric(float64(bulkByteCount.Load()-startByteCount)/1e6/elapsed, "bulk-MB/s")
	b.ReportMetric((f.getLoopCPUTime()-startCPUTime).Seconds()/elapsed, "cores")
	for _, sender := range senders {
		require.NoError(b, sender.Close())
	}
	receivers.Wait()
	delays := slices.Sorted(slices.Values(slices.Concat(delaysByConnection...)))
	b.ReportMetric(float64(len(delays))/elapsed, "messages/s")
	for unit, percentile := range map[string]int{"min-µs": 0, "p50-µs": 50, "p99-µs": 99} {
		b.ReportMetric(float64((delays[len(delays)*percentile/100] - benchmarkRTT/2).Microseconds()), unit)
	}
}

func repeatTransfer(transfer func([]byte) (int, error), byteCount *atomic.Int64) {
	buffer := make([]byte, 256<<10)
	for count, err := transfer(buffer); err == nil; count, err = transfer(buffer) {
		byteCount.Add(int64(count))
	}
}

func sendMessages(senders []net.Conn, messagesPerSecond int, epoch time.Time) {
	const messagesPerThread = 25000
	threadCount := 1 + messagesPerSecond/messagesPerThread
	interval, startTime := time.Second/time.Duration(messagesPerSecond), time.Now()
	var threads sync.WaitGroup
	for threadIndex := range threadCount {
		threads.Go(func() {
			message := make([]byte, messageSize)
			for index := threadIndex; index < int(benchmarkDuration/interval); index += threadCount {
				// time.Sleep would send in bursts, once per millisecond.
				if remaining := unix.NsecToTimespec(int64(time.Duration(index)*interval - time.Since(startTime))); remaining.Sec >= 0 {
					_ = unix.Nanosleep(&remaining, nil)
				}
				binary.BigEndian.PutUint64(message, uint64(time.Since(epoch)))
				_, _ = senders[index%len(senders)].Write(message)
			}
		})
	}
	threads.Wait()
}

func receiveMessages(receiver net.Conn, epoch time.Time) (delays []time.Duration) {
	message := make([]byte, messageSize)
	raw, _ := receiver.(*net.TCPConn).SyscallConn()
	var reader timestampReader
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		return true
	})
	offset := 0
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		for {
			count, receiveTime, err := reader.readWithTimestamp(int(descriptor), message[offset:])
			if count <= 0 {
				return !errors.Is(err, unix.EAGAIN)
			}
			if offset = (offset + count) % messageSize; offset == 0 && !receiveTime.IsZero() {
				delays = append(delays, receiveTime.Sub(epoch)-time.Duration(binary.BigEndian.Uint64(message)))
			}
		}
	})
	return delays
}

// getLoopCPUTime locks each loop to its thread, so that two results can be subtracted.
func (f *fixture) getLoopCPUTime() (total time.Duration) {
	for _, loop := range f.loops {
		results := make(chan unix.Timespec)
		loop.postTask(func() {
			runtime.LockOSThread()
			var cpuTime unix.Timespec
			_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &cpuTime)
			results <- cpuTime
		})
		cpuTime := <-results
		total += time.Duration(cpuTime.Nano())
	}
	return total
}
