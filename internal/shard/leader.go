package shard

import (
	"container/list"
	"slices"
	"time"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/pacing"
)

const (
	// retryDelay separates attempts after a failure that no event will announce the end of.
	retryDelay = 50 * time.Millisecond
	// peerCallTimeout bounds a call that the peer answers within shipmentReplyTimeout.
	peerCallTimeout = 3 * time.Second
	// trimInterval is how long the confirmed position waits for a command that it can join.
	trimInterval = time.Second

	// While maxProposalsInFlight commands await their commit, further work joins the next command.
	maxProposalsInFlight = 2
	maxCommandSize       = 1 << 20
)

// leader is the volatile state of the leader of a seeded group. A new leader starts from the replicated
// state alone. Callbacks only record their results; flushWork acts on them.
type leader struct {
	environment Environment
	machine     *machine
	proposer    *proposer
	protocol    *crosssite.State
	isStopped   bool

	// now is the time of the latest event. wakeTime is the earliest time that needs a Flush, and
	// scheduledTime the one that the environment was given.
	now, wakeTime, scheduledTime time.Time
	lastTrimTime                 time.Time
	// cleanupEpoch is the highest epoch committed or proposed. No later command may add a reference to a
	// file that was pinned at an earlier one.
	cleanupEpoch uint64
	// nextCommand has no parts yet. Most flushes leave it so.
	nextCommand *Command

	// peerCalls holds the reply functions of the peer's unanswered calls. They are refused when
	// leadership ends, so that the peer repeats them at once instead of after their timeout.
	peerCalls list.List

	peer       peerView
	lease      leaseState
	handoff    handoffState
	operations operationTable
	shipper    shipper
	receiver   receiver
	express    expressState
	drain      drainState
	source     seedSource
	expiry     expiryState
	feed       feedState
	readPacer  readPacer
}

func newLeader(environment Environment, state *machine, proposer *proposer) *leader {
	now := environment.GetTime()
	l := &leader{environment: environment, machine: state, proposer: proposer, protocol: state.header.Protocol, now: now}
	l.cleanupEpoch = max(state.header.CleanupEpoch, 1)
	l.peer = peerView{confirmedPosition: l.protocol.ConfirmedPosition, firstReportDeadline: now.Add(firstReportTimeout)}
	// An earlier leader may have issued a lease until now.
	l.lease.recordIssue(now)
	l.lease.lastUseTime = now // The probe that this causes tells the peer where the leader is.
	l.receiver.resetQueue(l.protocol.MirrorPosition)
	l.shipper.pacer, l.shipper.pacerOrigin = newShipmentPacer(state.options.HasManyShards), pacing.GetOrigin(now)
	return l
}

func (l *leader) stopLeading() {
	l.isStopped = true
	l.abortOperations()
	for l.peerCalls.Len() > 0 {
		l.peerCalls.Front().Value.(func(*Reply))(&Reply{IsRefused: true})
	}
	l.source.closeSnapshot()
	l.feed.endAllWatches()
}

// observeOutcome runs inside Apply, where the command's writes are not readable yet.
func (l *leader) observeOutcome(result *outcome) {
	l.shipper.addRecords(l.protocol.LogPosition, result.records)
	l.peer.addRecords(result.records)
	l.operations.needsRestart = l.operations.needsRestart || result.hasRemovedSteps
	l.feed.observeOutcome(result)
	l.expiry.observeOutcome(result)
	if result.seedHeader != nil {
		l.forgetPeerGroup()
		l.source.awaitSnapshot()
	}
}

func (l *leader) handleCall(call *Call, isFromPeer bool, reply func(*Reply)) {
	l.now = l.environment.GetTime()
	if !isFromPeer && call.CleanupRequest != nil {
		l.handleCleanup(call.CleanupRequest, reply)
		return
	}
	if !isFromPeer && call.FeedRequest != nil {
		l.handleFeedRequest(call.FeedRequest, reply)
		return
	}
	if !isFromPeer {
		l.startOperations(call.Operations, false, reply)
		return
	}
	replyWithReport := l.trackPeerCall(reply)
	switch {
	case call.SeedRequest != nil:
		l.handleSeedRequest(call.SeedRequest, replyWithReport)
	case call.SeedPageRequest != nil:
		l.handleSeedPageRequest(call.SeedPageRequest, replyWithReport)
	case !l.observeReport(call.Report):
		replyWithReport(&Reply{IsRefused: true})
	case call.Shipment != nil:
		l.handleShipment(call.Shipment, replyWithReport)
	case call.Express != nil:
		l.handleExpress(call.Express, replyWithReport)
	case call.IsProbe:
		l.handleProbe(replyWithReport)
	default:
		l.startOperations(call.Operations, true, replyWithReport)
	}
}

// trackPeerCall returns a function that adds this site's report to the first reply and drops any other.
func (l *leader) trackPeerCall(reply func(*Reply)) func(*Reply) {
	element := l.peerCalls.PushBack(nil)
	replyOnce := func(answer *Reply) {
		if element == nil {
			return
		}
		l.peerCalls.Remove(element)
		element = nil
		if !l.isStopped {
			answer.Report = l.newReport()
		}
		reply(answer)
	}
	element.Value = replyOnce
	return replyOnce
}

// flushWork has one ordering constraint: operations that refer to removed steps restart before any is
// judged final, because a confirmed position may cover the positions of voided steps.
func (l *leader) flushWork() {
	l.now, l.wakeTime = l.environment.GetTime(), time.Time{}
	l.source.captureSnapshot(l.environment)
	l.machine.histories.active.evictOldEntries()
	l.updatePeerView()
	l.restartOperationsIfNeeded()
	l.proposer.runCallbacks()
	l.shipRecords()
	l.answerShipments()
	l.expireEnvelopes()
	l.advanceOperations()
	l.advanceFeedWatches()
	l.sendForwards()
	l.sendProbe()
	l.advanceHandoff()
	l.drainOwedFiles()
	l.proposeWork()
	l.expireSeedSource()
	l.scheduleWake()
}

// isDue reports whether deadline has passed, and otherwise arranges a Flush for it.
func (l *leader) isDue(deadline time.Time) bool {
	if !l.now.Before(deadline) {
		return true
	}
	if l.wakeTime.IsZero() || deadline.Before(l.wakeTime) {
		l.wakeTime = deadline
	}
	return false
}

// scheduleWake keeps a pending earlier request, so that a busy leader rarely resets its timer.
func (l *leader) scheduleWake() {
	if !l.wakeTime.IsZero() && (!l.now.Before(l.scheduledTime) || l.wakeTime.Before(l.scheduledTime)) {
		l.scheduledTime = l.wakeTime
		l.environment.ScheduleFlush(l.wakeTime.Sub(l.now))
	}
}

// proposeWork merges everything that is ready into as few commands as possible.
func (l *leader) proposeWork() {
	for !l.proposer.isStopped && len(l.proposer.inFlight) < maxProposalsInFlight {
		if l.nextCommand == nil {
			l.nextCommand = &Command{}
		}
		command := l.nextCommand
		command.TimeUnixMicro = l.now.UnixMicro()
		callbacks := [...]func(*outcome){l.addIngest(command), l.addAppends(command), l.addExpressCopies(command), l.addSettledRecords(command)}
		hasWork := slices.ContainsFunc(callbacks[:], func(callback func(*outcome)) bool { return callback != nil })
		if l.peer.confirmedPosition > l.protocol.ConfirmedPosition && (hasWork || l.isDue(l.lastTrimTime.Add(trimInterval))) {
			command.ConfirmedPosition, l.lastTrimTime = l.peer.confirmedPosition, l.now
		} else if !hasWork {
			return
		}
		l.nextCommand = nil
		l.proposer.proposeCommand(command, callbacks[:]...)
	}
}
