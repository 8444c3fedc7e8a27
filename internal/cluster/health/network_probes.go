package health

// This file is an observer's side of an examination.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
)

const (
	// The median of controlCount nodes tolerates two further slow ones.
	controlCount = 5
	// The rounds together outlast a single stall. A probe that is unanswered at the end of its round counts with the time until then.
	roundCount    = 3
	roundDuration = 240 * time.Millisecond
	// Probes do not wait for each other. Otherwise all but one would reach a node while it runs.
	pingCount    = 8
	pingInterval = 25 * time.Millisecond
	// probeBlockSize takes 16 ms there and back at 200 Mbit/s. Larger blocks delay the actions of the observer.
	probeBlockSize = 192 << 10
	// maxObservationCount bounds the probes of a node when its whole site becomes suspicious at once.
	maxObservationCount = 4
	// busyMachinePeriod is how long an observer that has found its machine too busy for a verdict answers without probes.
	busyMachinePeriod = 2 * time.Second
)

// probeBlock is read-only. TLS keeps a link from compressing it.
var probeBlock [probeBlockSize]byte

func (e *environment) serveObservations(readCPUTimes func() pacing.CPUTimes) {
	e.Transport.Handle(methodEcho, transport.ScopeSite, func(request *transport.Request) { request.Reply(request.Payload) })
	var busyEndTime atomic.Int64
	running := semaphore.NewWeighted(maxObservationCount)
	e.Transport.Handle(methodObserve, transport.ScopeSite, func(request *transport.Request) {
		var requested examination
		if err := json.Unmarshal(request.Payload, &requested); err != nil {
			request.Fail(fmt.Errorf("decode the request for an examination: %w", err))
			return
		}
		isDegraded := requested.Reason != ""
		isBusy := int64(clock.ReadClock()) < busyEndTime.Load() || e.Transport.GetSchedulingDelay() > 0
		if !isDegraded && isBusy || requested.isExplainedBy(e.Nodes.GetMedianCallLatency(request.From)) {
			request.Answer(json.Marshal(observation{Latencies: "not measured, because the observer is as busy"}))
			return
		}
		if !running.TryAcquire(1) {
			request.Fail(fmt.Errorf("the node already observes %d nodes", maxObservationCount))
			return
		}
		e.startTask(func(ctx context.Context) {
			defer running.Release(1)
			startTimes := readCPUTimes()
			request.Answer(e.observeNode(ctx, request.From, isDegraded, readCPUTimes))
			if getIdleShare(startTimes, readCPUTimes()) < minIdleShare {
				busyEndTime.Store(int64(clock.ReadClock() + busyMachinePeriod))
			}
		})
	})
}

// observeNode returns an observation in JSON. It stops after the first round that agrees with isDegraded.
func (e *environment) observeNode(ctx context.Context, suspect ids.NodeID, isDegraded bool, readCPUTimes func() pacing.CPUTimes) ([]byte, error) {
	var rounds networkRounds
	var result observation
	controls, startTimes, getCoreCount := e.selectNeighbors(controlCount, suspect), readCPUTimes(), startCPUMeter()
	for range roundCount {
		response, transfer, err := e.runProbeRound(ctx, suspect, controls)
		if err != nil {
			return nil, err
		}
		rounds = networkRounds{append(rounds.responses, response), append(rounds.transfers, transfer)}
		result.Latencies = fmt.Sprintf("ping %s against %s, transfer %s against %s", response.suspect, response.control, transfer.suspect, transfer.control)
		if result.Reason = rounds.findFault(isDegraded, getIdleShare(startTimes, readCPUTimes())); isDegraded == (result.Reason != "") {
			break
		}
	}
	result.CoreCount = getCoreCount()
	return json.Marshal(result)
}

// runProbeRound measures all nodes at the same time, which cancels this node's own slowness.
func (e *environment) runProbeRound(ctx context.Context, suspect ids.NodeID, controls []ids.NodeID) (response, transfer comparison, err error) {
	ctx, cancel := context.WithTimeout(ctx, roundDuration)
	defer cancel()
	var mutex sync.Mutex
	var responses, transfers []time.Duration
	var running sync.WaitGroup
	for _, control := range controls {
		running.Go(func() {
			if responseTime, transferTime, err := e.probeNode(ctx, control); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses, transfers = append(responses, responseTime), append(transfers, transferTime)
			}
		})
	}
	response.suspect, transfer.suspect, err = e.probeNode(ctx, suspect)
	running.Wait()
	<-ctx.Done()
	if len(responses) == 0 {
		return response, transfer, errors.New("no control node has answered")
	}
	response.control, transfer.control = getLowerMedian(responses), getLowerMedian(transfers)
	return response, transfer, err
}

// probeNode fails if a probe is refused or its connection breaks, which says nothing about speed.
func (e *environment) probeNode(ctx context.Context, node ids.NodeID) (responseTime, transferTime time.Duration, err error) {
	var pings, transfers clock.DurationMean
	var probes errgroup.Group
	startProbe := func(latencies *clock.DurationMean, channel transport.Channel, payload []byte) {
		probes.Go(func() error {
			startTime := time.Now()
			_, err := e.Transport.Call(ctx, node, channel, methodEcho, payload)
			if latencies.AddDuration(time.Since(startTime)); errors.Is(err, context.DeadlineExceeded) || errors.Is(err, transport.ErrTimeout) {
				return nil
			}
			return err
		})
	}
	// The random time keeps the blocks apart, both on this node's link and on that of node.
	blockIndex := rand.N(pingCount - 1)
	for index := range pingCount {
		if ctx.Err() != nil {
			return 0, 0, errors.Join(errors.New("the observer has stalled"), probes.Wait())
		}
		if startProbe(&pings, transport.ChannelRequest, nil); index == blockIndex {
			startProbe(&transfers, transport.ChannelRecord, probeBlock[:]) // Nothing else uses that channel inside a site.
		}
		_ = clock.Sleep(ctx, pingInterval) // The loop notices the end of ctx.
	}
	err = probes.Wait()
	return pings.TakeMean(), transfers.TakeMean(), err
}

// getIdleShare is 1 if the times are unknown.
func getIdleShare(start, end pacing.CPUTimes) float64 {
	if busy, idle := end.Busy-start.Busy, end.Idle-start.Idle; busy > 0 {
		return idle / (busy + idle)
	}
	return 1
}

// startCPUMeter returns a function that gives the mean number of cores which this process has used since.
func startCPUMeter() (getCoreCount func() float64) {
	readCPUTime := func() time.Duration {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startTime, startCPUTime := time.Now(), readCPUTime()
	return func() float64 {
		return (readCPUTime() - startCPUTime).Seconds() / max(time.Since(startTime), roundDuration).Seconds()
	}
}
