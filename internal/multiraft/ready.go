package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// processReady carries out one raft.Ready. Messages leave before the entries apply, and a leader's
// appends leave in parallel with its own write.
func (g *Group) processReady() {
	g.submitProposals()
	var apply *raftpb.Message
	if g.node.HasReady() {
		apply = g.dispatchReady(g.node.Ready())
	}
	g.hasProbe, g.standby.isRanked = false, false
	g.outbox.sendFrames(g.host)
	if apply != nil {
		g.applyEntries(apply.Entries)
		g.stepMessages(apply.Responses)
		g.flushMachine()
	}
	g.sendTimeoutNowIfDue()
	g.queueEchoIfDue()
}

func (g *Group) submitProposals() {
	if len(g.proposals) > 0 {
		// Raft drops a proposal only after leadership has ended, and then stopServing has run or will run.
		g.stepMessage(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(g.self.getRaftID()), Entries: g.proposals})
		g.proposals = clearSlice(g.proposals)
	}
}

// dispatchReady returns the MsgStorageApply of ready, if there is one.
func (g *Group) dispatchReady(ready raft.Ready) (apply *raftpb.Message) {
	if ready.SoftState != nil || ready.HardState != nil && ready.GetTerm() != g.term {
		g.refreshRole()
	}
	for _, state := range ready.ReadStates {
		g.completeReadIndex(state)
	}
	hasPendingWrite, hasAppend := g.pendingWriteCount > 0, false
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgApp:
			if g.isAppendNeeded(message) {
				hasAppend = g.routeAppend(message) || hasAppend
			}
		case raftpb.MsgStorageAppend:
			g.submitWrite(message, ready.HardState)
		case raftpb.MsgStorageApply:
			apply = message
		case raftpb.MsgTimeoutNow:
			g.deferTimeoutNow(message)
		case raftpb.MsgSnap:
			g.startSnapshotTransfer(message)
		default:
			g.queueMessage(message)
		}
	}
	// New entries behind a pending write cannot apply before the next group commit ends, so their appends
	// wait for its start and leave together (journal/multiraft-batching.md). Others leave at once.
	if hasAppend && hasPendingWrite {
		g.host.writer.job.Schedule()
	} else if hasAppend {
		g.host.writer.sendAppends()
	}
	return apply
}

// isAppendNeeded is false for an append that only announces a commit index, which would double the
// messages: the next append or heartbeat carries the index anyway. The commit of a membership change is
// announced at once, because a leader that removes itself sends nothing later.
func (g *Group) isAppendNeeded(message *raftpb.Message) bool {
	return len(message.Entries) > 0 || g.hasProbe || g.membership.changeDone != nil
}

func (g *Group) queueMessage(message *raftpb.Message) {
	routed := g.encodeMessage(message)
	switch wire := routed.message; message.GetType() {
	case raftpb.MsgHeartbeat:
		wire.NeedsDigestEcho = g.needsEchoes()
		if g.isIdleLeader() && wire.Commit == g.log.lastIndex {
			wire.QuiescenceIndex = wire.Commit
		}
		g.routeHeartbeat(message.GetTo(), routed)
		return
	case raftpb.MsgHeartbeatResp:
		wire.QuiescenceIndex, wire.HasLostEntries = g.quiescence.index, wire.Term == g.lostTerm
	default:
	}
	g.outbox.add(routed)
}

// submitWrite handles a MsgStorageAppend. hardState is nil if it has not changed.
func (g *Group) submitWrite(message *raftpb.Message, hardState *raftpb.HardState) {
	write := &logWrite{group: g, entries: message.Entries, isUrgent: g.role != raft.StateFollower}
	previous := g.log.hardState
	if hardState != nil {
		g.log.hardState = &StoredHardState{Term: hardState.GetTerm(), Vote: hardState.GetVote(), Commit: hardState.GetCommit()}
	}
	if message.Snapshot != nil {
		g.installSnapshot()
	}
	// The commit index is relearned after a restart, so it alone is not worth a write. It must be as
	// durable as a membership change, though: Raft is safe only if a replica that stores a change knows
	// that the previous one is committed. The write after a snapshot raises the disk counter.
	if current := g.log.hardState; current.Term != previous.Term || current.Vote != previous.Vote ||
		message.Snapshot != nil || slices.ContainsFunc(message.Entries, isMembershipChange) {
		write.hardState, write.isUrgent = current, true
	}
	if len(message.Entries) > 0 {
		write.previousLastIndex = g.log.lastIndex
		g.log.appendEntries(message.Entries)
		g.quiescence.idleTickCount = 0
	}
	for _, response := range message.Responses {
		if response.GetTo() == g.self.getRaftID() {
			write.localResponses = append(write.localResponses, response)
		} else {
			g.recordGrantedVote(response)
			write.remoteResponses = append(write.remoteResponses, g.encodeMessage(response))
		}
	}
	if write.hasData() || g.pendingWriteCount > 0 && len(message.Responses) > 0 {
		g.pendingWriteCount++
		g.host.writer.submit(write)
		return
	}
	for _, response := range write.remoteResponses {
		g.outbox.add(response)
	}
	if len(write.localResponses) > 0 {
		g.stepMessages(write.localResponses)
		g.refreshRole()
	}
}
