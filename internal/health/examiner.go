package health

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/monotime"
)

const (
	controlCount = 3
	// A vote needs a screening round against one control, and then slowRoundCount rounds against all.
	slowRoundCount   = 4
	severeRoundCount = 2
	// Its withdrawal needs fastRoundCount consecutive rounds and a load test.
	fastRoundCount = 3
	// The interval between those attempts doubles after each failed load test.
	minRecheckInterval = time.Second
	maxRecheckInterval = 8 * time.Second
)

// suspect is what this node knows about a node that it observes.
type suspect struct {
	suspicion suspicion
	// isExamined is true from the first probe until the vote is withdrawn. That task owns backoff.
	isExamined bool
	backoff    voteBackoff
}

// examiner probes the nodes about which this node gets reports, and votes against those that are slow.
type examiner struct {
	*environment
	votes            *exchange
	examinationCount atomic.Uint64

	mutex    sync.Mutex
	suspects map[ids.NodeID]*suspect
}

func (e *examiner) recordReport(node ids.NodeID) {
	if node == e.self || !slices.Contains(e.GetNodes(e.self.GetSite()), node) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.suspects[node] == nil {
		e.suspects[node] = new(suspect)
	}
	state := e.suspects[node]
	if state.isExamined || !state.suspicion.recordReport(monotime.ReadClock()) && !e.votes.hasVote(node) {
		return
	}
	state.isExamined = true
	e.examinationCount.Add(1)
	e.startTask(func(ctx context.Context) {
		reason := e.examineNode(ctx, node)
		if reason != "" {
			e.holdVote(ctx, node, reason, &state.backoff)
		}
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if state.isExamined = false; reason == "" {
			state.suspicion.recordFalseAlarm(monotime.ReadClock())
		}
	})
}

// selectControls returns the same few nodes each time, so that their connections are warm, in random order.
func (e *examiner) selectControls(node ids.NodeID) []ids.NodeID {
	controls := selectNodes(e.self, e.listHealthyNodes(e.self.GetSite(), e.self, node), controlCount)
	shuffleNodes(controls)
	return controls
}

func shuffleNodes(nodes []ids.NodeID) {
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
}

// examineNode returns why node is slow, or "".
func (e *examiner) examineNode(ctx context.Context, node ids.NodeID) (reason Reason) {
	probes, controls := prober{e.Transport}, e.selectControls(node)
	screening, err := probes.runRound(ctx, node, controls[:min(len(controls), 1)])
	if err != nil || findSlowness(slowFactor, screening) == "" {
		return ""
	}
	e.Liveness.ReportFailure(node) // A node that is silent, and not slow, is down by the last round.
	var rounds []round
	for len(rounds) == 0 || reason != "" && !isConclusive(rounds) {
		next, err := probes.runRound(ctx, node, controls)
		if err != nil {
			return ""
		}
		rounds = append(rounds, next)
		reason = findSlowness(slowFactor, rounds...)
	}
	isBusy := isSuspectBusy(rounds)
	if len(rounds) > 1 {
		slog.Info("examined a slow node", "node", node, "reason", reason, "is_busy", isBusy, "round_count", len(rounds),
			"response_network_disk", rounds[len(rounds)-1].suspect.latencies, "baseline", getBaseline(rounds))
	}
	if reason == "" || isBusy || !e.isSlowButAlive(ctx, node) {
		return ""
	}
	return reason
}

// isConclusive allows the short examination only with all controls, since a single one may be fast by chance.
func isConclusive(rounds []round) bool {
	return len(rounds) >= slowRoundCount ||
		len(rounds) >= severeRoundCount && len(rounds[0].controls) == controlCount && findSlowness(severeFactor, rounds...) != ""
}

// isSlowButAlive allows for a node with a long queue, which is down for a moment after each late heartbeat.
// A node that was only paused answers the ping too, but is fast afterwards.
func (e *examiner) isSlowButAlive(ctx context.Context, node ids.NodeID) bool {
	if e.Liveness.IsUp(node) {
		return true
	}
	pingContext, cancel := context.WithTimeout(ctx, routeCheckTimeout)
	defer cancel()
	if e.pingProcess(pingContext, node) != nil {
		return false
	}
	result, err := prober{e.Transport}.runRound(ctx, node, e.selectControls(node))
	return err == nil && findSlowness(slowFactor, result) != ""
}

// holdVote votes against node until it is fast again, or can no longer be judged.
func (e *examiner) holdVote(ctx context.Context, node ids.NodeID, reason Reason, backoff *voteBackoff) {
	withdraw := e.votes.castVote(node, reason)
	defer withdraw()
	earliestEndTime := monotime.ReadClock() + backoff.startVote(monotime.ReadClock())
	defer func() { backoff.endVote(monotime.ReadClock()) }()
	// The random delay keeps the load tests of the observers apart.
	for interval, wasUp := minRecheckInterval, true; ctxtime.Sleep(ctx, interval/2+rand.N(interval)) == nil; {
		// A node that stays down must not use up the site's limit.
		isUp, controls := e.Liveness.IsUp(node), e.selectControls(node)
		if !isUp && !wasUp || len(controls) == 0 {
			return
		}
		if wasUp = isUp; monotime.ReadClock() < earliestEndTime || !e.passesRounds(ctx, node, controls[:1]) {
			continue
		}
		if (prober{e.Transport}).passesLoadTest(ctx, node, controls[0]) {
			return
		}
		interval = min(2*interval, maxRecheckInterval)
	}
}

func (e *examiner) passesRounds(ctx context.Context, node ids.NodeID, controls []ids.NodeID) bool {
	for range fastRoundCount {
		if result, err := (prober{e.Transport}).runRound(ctx, node, controls); err != nil || findSlowness(recoveryFactor, result) != "" {
			return false
		}
	}
	return true
}
