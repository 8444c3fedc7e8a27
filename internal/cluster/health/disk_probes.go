package health

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/singleflight"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/net/transport"
)

const (
	diskRoundCount = 5
	// diskRoundDuration also bounds the measured duration of a probe.
	diskRoundDuration = 150 * time.Millisecond
)

// diskProber compares this node's disk with those of its neighbors.
type diskProber struct {
	*environment
	probeDisk func() error
	// running lets concurrent requests share one probe, so a stalled disk accumulates none.
	running singleflight.Group
}

func startDiskProber(shared *environment, probeDisk func() error) *diskProber {
	p := &diskProber{environment: shared, probeDisk: probeDisk}
	p.Transport.Handle(methodProbeDisk, transport.ScopeSite, func(request *transport.Request) {
		p.startTask(func(ctx context.Context) {
			latency, err := p.measureSync(ctx)
			request.Answer(encodeUint32(uint32(latency.Microseconds())), err)
		})
	})
	return p
}

func (p *diskProber) measureSync(ctx context.Context) (time.Duration, error) {
	results := p.running.DoChan("", func() (any, error) {
		startTime := time.Now()
		err := p.probeDisk()
		return time.Since(startTime), err
	})
	select {
	case result := <-results:
		return min(result.Val.(time.Duration), diskRoundDuration), result.Err
	case <-time.After(diskRoundDuration):
		return diskRoundDuration, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// examineDisk stops after the first round that agrees with current.
func (p *diskProber) examineDisk(ctx context.Context, request examination) (reason nodehealth.Reason) {
	current := request.Reason
	var rounds comparisons
	for range diskRoundCount {
		round, isCompared := p.runDiskRound(ctx)
		if !isCompared {
			return current
		}
		if rounds = append(rounds, round); rounds.hasFault(syncMargin, current != "") == (current != "") {
			return current
		}
	}
	if current == "" {
		reason = nodehealth.ReasonSlowSync
	}
	slog.Info("compared this node's disk with those of other nodes", "reason", reason, "sync_time", rounds[0].suspect, "median_sync_time", rounds[0].control)
	return reason
}

func (p *diskProber) runDiskRound(ctx context.Context) (round comparison, isCompared bool) {
	endTime, replies := time.Now().Add(diskRoundDuration), make(chan [][]byte, 1)
	go func() { replies <- p.callNeighbors(ctx, controlCount, 2*diskRoundDuration, methodProbeDisk, nil) }()
	ownLatency, err := p.measureSync(ctx)
	var latencies []time.Duration
	for _, reply := range <-replies {
		if microseconds, err := decodeUint32(reply); err == nil {
			latencies = append(latencies, time.Duration(microseconds)*time.Microsecond)
		}
	}
	if err != nil || len(latencies) < minAgreementCount {
		return comparison{}, false
	}
	return comparison{ownLatency, getLowerMedian(latencies)}, clock.Sleep(ctx, time.Until(endTime)) == nil
}
