package health

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/monotime"
)

const (
	confirmationRoundCount = 2
	// A vote without a verdict ends after holdCheckInterval, so that it cannot take effect when it is outdated.
	holdCheckInterval = 1500 * time.Millisecond
)

// persistentExaminer votes against a node that is too fast for examiner, but answers most real calls of many nodes late.
type persistentExaminer struct {
	examiner *examiner

	mutex    sync.Mutex
	suspects map[ids.NodeID]*persistentSuspect
}

type persistentSuspect struct {
	reporters reporterSet
	// isExamined is true from the first probe until the vote is withdrawn. That task owns backoff.
	isExamined bool
	backoff    holdBackoff
}

func (p *persistentExaminer) recordReport(reporter, node ids.NodeID) {
	members := p.examiner.GetNodes(p.examiner.self.GetSite())
	if node == p.examiner.self || !slices.Contains(members, node) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.suspects[node] == nil {
		p.suspects[node] = new(persistentSuspect)
	}
	state := p.suspects[node]
	if state.isExamined || !state.reporters.addReport(monotime.ReadClock(), reporter, len(members)) || !p.hasQuota(members) {
		return
	}
	state.isExamined = true
	p.examiner.examinationCount.Add(1)
	p.examiner.startTask(func(ctx context.Context) {
		if p.confirmSlowness(ctx, node) {
			p.holdVote(ctx, node, &state.backoff)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		state.isExamined = false
	})
}

func (p *persistentExaminer) confirmSlowness(ctx context.Context, node ids.NodeID) bool {
	var rounds []round
	isSlow := true
	for isSlow && len(rounds) < confirmationRoundCount {
		next, err := prober{p.examiner.Transport}.runRound(ctx, node, p.examiner.selectControls(node))
		if err != nil {
			return false
		}
		rounds, isSlow = append(rounds, next), confirmsLateCalls(next, cmp.Or(p.examiner.overloadThreshold, maxBaselineResponse))
	}
	// The utilization of the first round covers all the time since the previous examination.
	last := rounds[len(rounds)-1:]
	isBusy := isSuspectBusy(last)
	slog.Info("examined a node with late calls", "node", node, "is_slow", isSlow, "is_busy", isBusy,
		"response_network_disk", last[0].suspect.latencies, "baseline", getBaseline(last))
	return isSlow && !isBusy && p.examiner.Liveness.IsUp(node)
}

func (p *persistentExaminer) hasQuota(members []ids.NodeID) bool {
	quota := newSlowNodeQuota(len(members))
	for _, member := range members {
		quota.reserveVerdict(p.examiner.verdicts.getReason(member))
	}
	return quota.reserveVerdict(ReasonSlowCalls)
}

// holdVote also ends at a verdict of examiner, which lets the node return soon after its fault.
func (p *persistentExaminer) holdVote(ctx context.Context, node ids.NodeID, backoff *holdBackoff) {
	defer p.examiner.votes.castVote(node, ReasonSlowCalls)()
	duration := backoff.getNextDuration(monotime.ReadClock())
	endTime := monotime.ReadClock() + duration
	for ctxtime.Sleep(ctx, holdCheckInterval) == nil && p.examiner.verdicts.getReason(node) == ReasonSlowCalls {
		*backoff = holdBackoff{duration, monotime.ReadClock()}
		if backoff.endTime < endTime && p.examiner.Liveness.IsUp(node) {
			continue
		}
		if !p.confirmSlowness(ctx, node) {
			return
		}
		endTime = max(endTime, monotime.ReadClock()+maxRecheckInterval)
	}
}
