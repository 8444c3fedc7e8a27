package health

// A node whose own calls, timers or syncs become slow asks other nodes of its site to compare it with their
// neighbors. If they agree, it votes against itself. So a healthy site sends no probes, and a dead node gets none.

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
)

const (
	sampleInterval = 250 * time.Millisecond
	observerCount  = 4
	// examinationTimeout includes the pauses of a node that runs intermittently.
	examinationTimeout = 2 * time.Second
	// A healthy node asks for one examination per examinationInterval on average, and for examinationBurst in a row.
	examinationInterval = 3 * time.Second
	examinationBurst    = 4
	// That limit does not apply above escalationFactor times the latency that caused the last examination. Otherwise
	// the false alarms after a rise of the load would delay a verdict by up to examinationInterval.
	escalationFactor = 3
	// A slow node's vote lasts slowVoteFactor times as long as one for a lost route, because a node can pass the probes once it has no load.
	slowVoteFactor  = 5
	recheckInterval = 3 * time.Second
)

// slownessCheck watches one resource of this node.
type slownessCheck struct {
	// takeLatency returns the mean latency since its last call. timerDelay is the time by which that call is late.
	takeLatency func(timerDelay time.Duration) time.Duration
	// examineSelf returns the reason that follows request.Reason. Both are "" for a healthy node.
	examineSelf func(ctx context.Context, request examination) nodehealth.Reason
}

// SpeedOptions are the measurements of this node's machine.
type SpeedOptions struct {
	// TakeSyncLatency returns the mean duration of the synced writes since its last call.
	TakeSyncLatency func() time.Duration
	// ProbeDisk makes one small synced write. Its calls do not overlap.
	ProbeDisk func() error
	// ReadCPUTimes returns the times of the whole machine.
	ReadCPUTimes func() pacing.CPUTimes
}

// WatchSpeed starts to answer probes, and to vote against this node while it is much slower than the rest of its site.
func (m *Monitor) WatchSpeed(options SpeedOptions) {
	e := m.shared
	e.serveObservations(options.ReadCPUTimes)
	for _, check := range []slownessCheck{
		{func(timerDelay time.Duration) time.Duration { return max(timerDelay, e.Nodes.TakeCallLatency()) }, e.examineNetwork},
		{func(time.Duration) time.Duration { return options.TakeSyncLatency() }, startDiskProber(e, options.ProbeDisk).examineDisk},
	} {
		e.startTask(func(ctx context.Context) { m.runSlownessCheck(ctx, check) })
	}
}

func (m *Monitor) runSlownessCheck(ctx context.Context, check slownessCheck) {
	var latencies suspicion
	var backoff voteBackoff
	var examinedLatency time.Duration
	examinations := rate.NewLimiter(rate.Every(examinationInterval), examinationBurst)
	for startTime := time.Now(); clock.Sleep(ctx, sampleInterval) == nil; startTime = time.Now() {
		latency := check.takeLatency(time.Since(startTime) - sampleInterval)
		var request examination
		if latency > getSuspicionLimit(latencies.usualLatency) {
			request.Latency = latency
		}
		if !latencies.recordSample(latency) || !m.shared.canBeExamined() || !examinations.Allow() && latency <= escalationFactor*examinedLatency {
			continue
		}
		examinedLatency = latency
		if reason := check.examineSelf(ctx, request); reason != "" {
			m.holdSlowVote(ctx, check, reason, slowVoteFactor*backoff.startVote(clock.ReadClock()))
			backoff.endVote(clock.ReadClock())
		}
	}
}

func (m *Monitor) holdSlowVote(ctx context.Context, check slownessCheck, reason nodehealth.Reason, minDuration time.Duration) {
	withdraw := m.votes.castVote(reason)
	defer withdraw()
	for delay := minDuration; clock.Sleep(ctx, delay) == nil && m.shared.canBeExamined() && check.examineSelf(ctx, examination{Reason: reason}) != ""; {
		delay = recheckInterval
	}
}

func (e *environment) canBeExamined() bool {
	return e.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) && len(e.listHealthyNodes(e.self.GetSite(), e.self)) >= minAgreementCount
}

// selectNeighbors returns the same few healthy nodes each time, so that their connections are open.
func (e *environment) selectNeighbors(count int, excluded ids.NodeID) []ids.NodeID {
	return selectNodes(e.self, e.listHealthyNodes(e.self.GetSite(), e.self, excluded), count)
}

// callNeighbors returns the replies that arrive within timeout.
func (e *environment) callNeighbors(ctx context.Context, count int, timeout time.Duration, method transport.Method, payload []byte) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return slices.Collect(maps.Values(e.Transport.CallEach(ctx, e.selectNeighbors(count, e.self), e.Liveness.IsUp, method, payload)))
}

func (e *environment) examineNetwork(ctx context.Context, request examination) nodehealth.Reason {
	current := request.Reason
	payload, _ := json.Marshal(request) // A string and an integer cannot fail.
	var observations []observation
	getCoreCount := startCPUMeter()
	for _, reply := range e.callNeighbors(ctx, observerCount, examinationTimeout, methodObserve, payload) {
		if decoded := new(observation); json.Unmarshal(reply, decoded) == nil {
			observations = append(observations, *decoded)
		}
	}
	coreCount := getCoreCount()
	reason := decideFault(current, observations, coreCount)
	slog.Log(ctx, getLogLevel(current, reason), "other nodes have probed this node", "reason", reason, "core_count", coreCount, "observations", observations)
	return reason
}

func getLogLevel(current, next nodehealth.Reason) slog.Level {
	if current == next {
		return slog.LevelDebug
	}
	return slog.LevelInfo
}
