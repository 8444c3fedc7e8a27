package multiraft

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/ids"
)

const (
	// A suspended replica repeats its queries at every tick at first, and then at every slowQueryTicks.
	slowQueryTicks = 5
	// maxLeaderlessTicks is how long a replica waits for the holder of the best log, before it asks again.
	maxLeaderlessTicks = 3 * electionTicks
	// maxQueriedIndexCount is the length of the query of a prefix check.
	maxQueriedIndexCount = 2
)

type verificationState struct {
	nonce uint64
	// answers is not nil while the replica waits for answers. It has a key for each member to ask.
	answers map[uint64]*ReplicaAnswer
	// restartedVoters had answered as unverified or quarantined before nonce was drawn.
	restartedVoters []uint64
	// floor is the best log among the answers.
	floor     logPosition
	tickCount int
	// isRepeated means that an earlier verification has led to no election.
	isRepeated bool
	// comparedTerm is the term of the last leader whose log was compared with this one.
	comparedTerm uint64
	// withheldCommit is the term and commit index of the last heartbeat that found the replica unverified.
	withheldCommit logPosition
}

// IsVerified reports whether the replica is known to have all entries that it has acknowledged, as far
// as any disk of the group has them.
func (g *Group) IsVerified() bool { return g.isVerified.Load() }

// GetRestartEpoch returns the restart epoch of the last applied entry, which is 0 before the group's
// first cold start. It must be called on the group's goroutine.
func (g *Group) GetRestartEpoch() uint64 { return getRestartEpoch(g.log.applied.Term) }

// HasAppliedRestartEpoch reports whether the state machine has learned of the last cold start that the replica knows of.
func (g *Group) HasAppliedRestartEpoch() bool { return g.hasAppliedRestartEpoch.Load() }

// ListMissingVoters returns the nodes for whose disks this replica waits. It must not be called on the group's goroutine.
func (g *Group) ListMissingVoters(ctx context.Context) ([]ids.NodeID, error) {
	return g.filterMissingVoters(ctx, func(*ReplicaAnswer) bool { return true })
}

// ListUnansweredVoters is ListMissingVoters without the nodes that have answered that they lack the replica.
func (g *Group) ListUnansweredVoters(ctx context.Context) ([]ids.NodeID, error) {
	return g.filterMissingVoters(ctx, func(answer *ReplicaAnswer) bool { return answer.GetNonce() != g.verification.nonce })
}

// filterMissingVoters calls isIncluded on the group's goroutine, with an answer that may be nil.
func (g *Group) filterMissingVoters(ctx context.Context, isIncluded func(*ReplicaAnswer) bool) ([]ids.NodeID, error) {
	return callGroup(ctx, g, func() (nodes []ids.NodeID, _ error) {
		if g.verification.answers != nil {
			for _, voter := range g.summarizeAnswers().missingVoters {
				if isIncluded(g.verification.answers[voter]) {
					nodes = append(nodes, getNode(voter))
				}
			}
		}
		return nodes, nil
	})
}

// WaiveMissingVoters lets the replica resume if a majority of the voters has answered. proof names the
// caller's evidence that the others hold nothing that clients depend on.
func (g *Group) WaiveMissingVoters(proof string) { g.WaiveMissingVotersByDisk(proof, false) }

// WaiveMissingVotersByDisk is WaiveMissingVoters for evidence on this node's disk. isDiskCurrent must be true only if the disk
// is proven to have every write of the node. The replica has then forgotten nothing, and one verified voter averts a cold start.
func (g *Group) WaiveMissingVotersByDisk(proof string, isDiskCurrent bool) {
	g.Do(func() {
		if g.verification.answers == nil || g.ctx.Err() != nil {
			return
		}
		if summary := g.summarizeAnswers(); summary.isWaivable {
			if isDiskCurrent {
				summary.isColdStart = summary.isColdStartOnCurrentDisk
			}
			g.logger.Info("a restarted replica resumes without all voters", "proof", proof, "is_cold_start", summary.isColdStart)
			g.resumeReplica(summary)
		}
	})
}

// isSuspended reports whether Raft must get no message and no tick.
func (g *Group) isSuspended() bool {
	return g.verification.answers != nil || g.quarantineReason.Load() != nil
}

func (g *Group) startVerification() {
	g.verification = verificationState{nonce: rand.Uint64(), answers: map[uint64]*ReplicaAnswer{}, isRepeated: g.verification.tickCount > maxLeaderlessTicks}
	g.addQueriedMembers(g.listOtherMembers()...)
	g.resumeIfProven()
}

func (g *Group) resumeIfProven() {
	state, summary := &g.verification, g.summarizeAnswers()
	isNewRestart := func(voter uint64) bool { return !slices.Contains(state.restartedVoters, voter) }
	switch {
	case !summary.isProven:
	case slices.ContainsFunc(summary.restartedVoters, isNewRestart):
		members := slices.Collect(maps.Keys(state.answers))
		state.nonce, state.restartedVoters = rand.Uint64(), append(state.restartedVoters, summary.restartedVoters...)
		clear(state.answers)
		g.addQueriedMembers(members...)
	default:
		g.resumeReplica(summary)
	}
}

// addQueriedMembers asks those of members that were not asked before.
func (g *Group) addQueriedMembers(members ...uint64) {
	for _, member := range members {
		if g.verification.answers[member] == nil && member != g.self.getRaftID() {
			g.verification.answers[member] = &ReplicaAnswer{}
			g.sendQuery(member)
		}
	}
}

func (g *Group) sendQuery(to uint64, indexes ...uint64) {
	routed := g.newMessage(to)
	routed.message.Query = &ReplicaQuery{Nonce: g.verification.nonce, Indexes: indexes}
	g.outbox.add(routed)
}

func (g *Group) tickVerification() {
	state := &g.verification
	state.tickCount++
	switch {
	case g.quarantineReason.Load() != nil:
	case state.answers == nil:
		if state.tickCount > maxLeaderlessTicks && g.pendingWriteCount == 0 {
			g.startVerification()
		}
	case state.tickCount < electionTicks || state.tickCount%slowQueryTicks == 0:
		awaitsLeader := g.summarizeAnswers().awaitsLeader
		for member, answer := range state.answers {
			if member != g.self.getRaftID() && (awaitsLeader || !answer.isVerified()) {
				g.sendQuery(member)
			}
		}
	}
}

// admitMessage reports whether Raft may see a message.
func (g *Group) admitMessage(from uint64, message *WireMessage) bool {
	if g.verification.answers != nil {
		g.addQueriedMembers(from) // An old or empty replica does not know the current members.
	}
	return !g.isSuspended() && g.admitLeaderMessage(from, message)
}

func (g *Group) handleQuery(from uint64, query *ReplicaQuery) {
	routed := g.newMessage(from)
	routed.message.Answer = g.describeReplica(query)
	g.outbox.add(routed)
	// The sender has just started, so it has missed this replica's query.
	if answers := g.verification.answers; answers != nil && !answers[from].hasLog() {
		delete(answers, from)
		g.addQueriedMembers(from)
	}
}

func (g *Group) describeReplica(query *ReplicaQuery) *ReplicaAnswer {
	if g.quarantineReason.Load() != nil {
		return &ReplicaAnswer{Nonce: query.Nonce, Condition: ReplicaCondition_REPLICA_CONDITION_QUARANTINED}
	}
	answer := &ReplicaAnswer{
		Nonce: query.Nonce, Condition: ReplicaCondition_REPLICA_CONDITION_UNVERIFIED, Term: g.term, IsLeader: g.role == raft.StateLeader,
		LastTerm: g.log.lastTerm, LastIndex: g.log.lastIndex, AppliedIndex: g.log.applied.Index, Voters: slices.Clone(g.log.applied.Voters),
		Terms: map[uint64]uint64{},
	}
	if g.IsVerified() && !g.mayHaveMissedPromotion() {
		answer.Condition = ReplicaCondition_REPLICA_CONDITION_VERIFIED
	}
	for _, index := range query.Indexes[:min(len(query.Indexes), maxQueriedIndexCount)] {
		if term, err := g.log.Term(index); err == nil {
			answer.Terms[index] = term
		}
	}
	return answer
}

// mayHaveMissedPromotion reports whether a quorum may have included a promoted learner, for whose answer a restarted
// voter would not wait. This replica then cannot vouch for that voter.
func (g *Group) mayHaveMissedPromotion() bool {
	applied := g.log.applied
	if len(applied.Learners) == 0 || g.log.lastIndex <= applied.Index {
		return false
	}
	entries, err := g.log.Entries(applied.Index+1, g.log.lastIndex+1, math.MaxUint64)
	return err != nil || slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		// An earlier leader may have committed an inherited entry.
		isUncommitted := g.role == raft.StateLeader && entry.GetTerm() == g.term && entry.GetIndex() > g.log.hardState.Commit
		return isMembershipChange(entry) && !isUncommitted
	})
}

func (h *Host) answerForAbsentReplica(node ids.NodeID, request *WireMessage) {
	answer := &ReplicaAnswer{Nonce: request.Query.Nonce}
	if h.options.IsQuarantined(GroupID(request.Group), request.Generation, Member{h.options.Transport.GetSelf(), request.ToIncarnation}) {
		answer.Condition = ReplicaCondition_REPLICA_CONDITION_QUARANTINED
	}
	var replies outbox
	replies.add(routedMessage{node, &WireMessage{
		Group: request.Group, Generation: request.Generation, FromIncarnation: request.ToIncarnation, ToIncarnation: request.FromIncarnation, Answer: answer,
	}})
	replies.sendFrames(h)
}

func (g *Group) handleAnswer(from uint64, answer *ReplicaAnswer) {
	state := &g.verification
	switch {
	case answer.Nonce != state.nonce || g.quarantineReason.Load() != nil:
	case state.answers == nil:
		g.compareWithLeader(answer)
	default:
		state.answers[from] = answer
		g.addQueriedMembers(answer.Voters...)
		g.resumeIfProven()
	}
}

func (g *Group) summarizeAnswers() answerSummary {
	g.verification.answers[g.self.getRaftID()] = g.describeReplica(&ReplicaQuery{})
	return summarizeAnswers(g.self.getRaftID(), g.verification.answers)
}

// resumeReplica records a vote for this replica itself, because it may have voted for another in that term.
func (g *Group) resumeReplica(summary answerSummary) {
	if isHistoryForgotten(g.self.getRaftID(), g.verification.answers) {
		g.stopForQuarantine(fmt.Sprintf("the running voters have not reached term %d of entry %d", g.log.lastTerm, g.log.lastIndex))
		return
	}
	if g.verification.isRepeated && summary.bestCandidateLog != summary.bestLog {
		// The cold start has the better log compared and quarantined.
		summary.bestLog, summary.isColdStart = summary.bestCandidateLog, true
	}
	hardState := &StoredHardState{Term: summary.highestTerm, Vote: g.self.getRaftID(), Commit: max(g.log.hardState.Commit, g.log.applied.Index)}
	if summary.isColdStart {
		hardState.Term = getColdStartTerm(summary.highestTerm, time.Now(), rand.Uint64())
	}
	g.verification = verificationState{nonce: rand.Uint64(), floor: summary.bestLog}
	g.log.hardState = hardState
	if err := g.resetRawNode(); err != nil {
		g.fail(err)
	}
	g.pendingWriteCount++
	g.host.writer.submit(&logWrite{group: g, hardState: hardState, isUrgent: true})
	g.refreshRole()
	g.updateVerified()
	g.announceStart()
}

func (g *Group) updateVerified() {
	if isApplied := g.GetRestartEpoch() == getRestartEpoch(g.term); isApplied != g.hasAppliedRestartEpoch.Load() {
		g.hasAppliedRestartEpoch.Store(isApplied)
	}
	if !g.IsVerified() && !g.isSuspended() && !(logPosition{g.log.lastTerm, g.log.lastIndex}).isBefore(g.verification.floor) {
		g.isVerified.Store(true)
	}
}
