package health

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
)

const (
	// A probe that is unanswered after roundDuration counts with the time until then. So controls that need
	// over a third of it, as under overload, make any suspect pass.
	roundDuration = 180 * time.Millisecond
	// Pings do not wait for each other. Otherwise all but one would reach a node while it runs.
	pingCount           = 6
	pingInterval        = 18 * time.Millisecond
	diskProbeBlockCount = 3
	// loadTestBlockCount exceeds the bursts that a capped link or disk lets pass.
	loadTestBlockCount = 8 << 20 / probeBlockSize
	loadTestTimeout    = 3 * time.Second
)

var errNoControl = errors.New("no control node has answered")

// echoChannels have connections on which no action waits.
var echoChannels = [...]transport.Channel{transport.ChannelSnapshot, transport.ChannelBulkBacklog}

// prober measures other nodes of this site.
type prober struct{ network *transport.Transport }

func (p prober) echoBlocks(ctx context.Context, node ids.NodeID, blockCount int) error {
	var calls errgroup.Group
	for index := range blockCount {
		calls.Go(func() error {
			_, err := p.network.Call(ctx, node, echoChannels[index%len(echoChannels)], methodEcho, getProbeBlock())
			return err
		})
	}
	return calls.Wait()
}

func (p prober) writeBlocks(ctx context.Context, node ids.NodeID, blockCount int) error {
	_, err := p.network.Call(ctx, node, transport.ChannelControl, methodWriteDisk, encodeUint32(uint32(blockCount)))
	return err
}

// measureNode fails if a probe is refused or its connection breaks, which says nothing about speed.
func (p prober) measureNode(ctx context.Context, node ids.NodeID) (result measurement, failure error) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	startProbe := func(kind probeKind, sampleCount int, probe func() (utilization float32, err error)) {
		probes.Go(func() {
			startTime := time.Now()
			utilization, err := probe()
			latency := time.Since(startTime)
			mutex.Lock()
			defer mutex.Unlock()
			result.latencies[kind] += latency / time.Duration(sampleCount)
			result.utilization = max(result.utilization, float64(utilization))
			if !errors.Is(err, context.DeadlineExceeded) {
				failure = errors.Join(failure, err)
			}
		})
	}
	startProbe(probeNetwork, 1, func() (float32, error) { return 0, p.echoBlocks(ctx, node, 1) })
	startProbe(probeDisk, 1, func() (float32, error) { return 0, p.writeBlocks(ctx, node, diskProbeBlockCount) })
	for range pingCount {
		startProbe(probeResponse, pingCount, func() (float32, error) {
			reply, err := p.network.Call(ctx, node, transport.ChannelRequest, methodPing)
			bits, _ := decodeUint32(reply) // No reply gives 0.
			return math.Float32frombits(bits), err
		})
		_ = ctxtime.Sleep(ctx, pingInterval) // The next ping then ends at once.
	}
	probes.Wait()
	return result, failure
}

// runRound takes roundDuration, so that consecutive rounds outlast a short stall.
func (p prober) runRound(ctx context.Context, suspect ids.NodeID, controls []ids.NodeID) (result round, err error) {
	ctx, cancel := context.WithTimeout(ctx, roundDuration)
	defer cancel()
	var mutex sync.Mutex
	var nodes sync.WaitGroup
	for _, control := range controls {
		nodes.Go(func() {
			if measured, err := p.measureNode(ctx, control); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				result.controls = append(result.controls, measured)
			}
		})
	}
	result.suspect, err = p.measureNode(ctx, suspect)
	nodes.Wait()
	<-ctx.Done()
	if len(result.controls) == 0 {
		return round{}, errNoControl
	}
	return result, err
}

// passesLoadTest reports whether the link and the disk of suspect sustain about the rate of those of control.
// The control is spared if the suspect passes against any result.
func (p prober) passesLoadTest(ctx context.Context, suspect, control ids.NodeID) bool {
	for _, sendLoad := range []func(context.Context, ids.NodeID, int) error{p.echoBlocks, p.writeBlocks} {
		measureDuration := func(node ids.NodeID) time.Duration {
			ctx, cancel := context.WithTimeout(ctx, loadTestTimeout)
			defer cancel()
			startTime := time.Now()
			if sendLoad(ctx, node, loadTestBlockCount) != nil {
				return loadTestTimeout
			}
			return time.Since(startTime)
		}
		if duration := measureDuration(suspect); !isLoadTestPassed(duration, 0) && !isLoadTestPassed(duration, measureDuration(control)) {
			return false
		}
	}
	return true
}
