package shard

import (
	"errors"
	"fmt"
	"time"

	"serafin.example/store/internal/crosssite"
)

// firstReportTimeout is how long a new leader of a detached shard assumes that the peer has returned.
const firstReportTimeout = time.Second

var errPeerRefused = errors.New("the peer's group is empty or refused the call")

// peerView is what the leader knows about the peer's group.
type peerView struct {
	// report is the newest report, or nil.
	report *Report
	// confirmedPosition is the highest position of any accepted confirmation.
	confirmedPosition uint64
	// isAbsent is set from when the peer's site is gone, or its group empty, until the group reports.
	// Only then may an answer be single_site.
	isAbsent bool
	// goneTime is when this leader saw the site's verdict begin, and emptyTime when it first found the
	// peer's group empty. Each is zero unless the condition still holds.
	goneTime, emptyTime time.Time
	firstReportDeadline time.Time
	isHaltProposed      bool
	// unconfirmedHashes holds the running hashes of the last records of the log, which spares each confirmation a read.
	unconfirmedHashes []uint64
}

// addRecords takes the records that were just appended.
func (p *peerView) addRecords(records [][]byte) {
	if len(p.unconfirmedHashes) > maxTentativeEntries {
		p.unconfirmedHashes = nil
	}
	for _, record := range records {
		p.unconfirmedHashes = append(p.unconfirmedHashes, getRecordHash(record))
	}
}

// takeLogHash returns the running hash at an unconfirmed position, and forgets those before it.
func (l *leader) takeLogHash(position uint64) uint64 {
	hashes, laterCount := l.peer.unconfirmedHashes, l.protocol.LogPosition-position
	if laterCount >= uint64(len(hashes)) {
		return getRecordHash(l.machine.storage.Get(makeLogKey(position)))
	}
	l.peer.unconfirmedHashes = hashes[len(hashes)-1-int(laterCount):]
	return l.peer.unconfirmedHashes[0]
}

func (p *peerView) isGone() bool { return !p.goneTime.IsZero() }

func (p *peerView) isEmpty() bool { return !p.emptyTime.IsZero() }

func (l *leader) newReport() *Report {
	return &Report{
		Confirmation: l.protocol.NewConfirmation(), MirrorHash: l.machine.header.MirrorHash,
		DetachNumber: l.protocol.DetachNumber, Closed: l.protocol.Closed, IsDetached: l.protocol.IsDetached,
		OwesFiles: l.machine.owesFiles(), IsDraining: l.environment.IsDraining(),
	}
}

// callPeer calls done with a reply from the peer's current, seeded group, or with an error. It does
// not call done once leadership has ended.
func (l *leader) callPeer(call *Call, timeout time.Duration, done func(*Reply, error)) {
	acceptReply := l.preparePeerCall(call)
	l.environment.CallPeer(call, timeout, func(reply *Reply, err error) {
		if !l.isStopped {
			done(reply, acceptReply(reply, err))
		}
	})
}

// preparePeerCall adds this site's report to call. The function that it returns observes the outcome,
// and returns an error unless the peer's current, seeded group has served the call.
func (l *leader) preparePeerCall(call *Call) func(*Reply, error) error {
	call.Report = l.newReport()
	mirrorFloor := l.protocol.MirrorFloor
	return func(reply *Reply, err error) error {
		l.now = l.environment.GetTime()
		if err == nil && reply.IsEmpty && mirrorFloor == l.protocol.MirrorFloor {
			l.observeEmptyPeer()
		}
		if err == nil && (!l.observeReport(reply.Report) || reply.IsRefused) {
			return errPeerRefused
		}
		return err
	}
}

func (l *leader) observeEmptyPeer() {
	if !l.peer.isEmpty() {
		l.peer.emptyTime = l.now
		l.markPeerAbsent()
	}
}

func (l *leader) markPeerAbsent() {
	l.peer.isAbsent, l.operations.needsRestart = true, true
	l.shipper.resetStream()
}

// observeReport reports whether the sender is the peer's current group and agrees with this one.
func (l *leader) observeReport(report *Report) bool {
	confirmation := report.GetConfirmation()
	if confirmation == nil || l.protocol.IsObsolete(confirmation) {
		return false
	}
	if confirmation.MirrorPosition > l.protocol.LogPosition {
		// A deposed leader can see this too, but its proposal fails.
		l.proposeHalt(&Halt{
			Reason:            fmt.Sprintf("the peer confirms position %d, beyond this log: this group was replaced, so its nodes must be wiped", confirmation.MirrorPosition),
			ConfirmedPosition: confirmation.MirrorPosition,
		})
		return false
	}
	known := l.peer.report.GetConfirmation()
	if confirmation.MirrorPosition >= known.GetMirrorPosition() && confirmation.LogPosition >= known.GetLogPosition() {
		l.peer.report = report
	}
	l.peer.emptyTime, l.peer.isAbsent = time.Time{}, l.peer.isGone()
	return true
}

func (l *leader) proposeHalt(halt *Halt) {
	if !l.peer.isHaltProposed {
		l.peer.isHaltProposed = true
		l.proposer.proposeCommand(&Command{Halt: halt}, func(*outcome) { l.peer.isHaltProposed = false })
	}
}

func (l *leader) updatePeerView() {
	switch isGone := l.environment.IsPeerSiteGone(); {
	case isGone && !l.peer.isGone():
		l.peer.goneTime = l.now
		l.markPeerAbsent()
	case !isGone:
		l.peer.goneTime = time.Time{}
	}
	if l.peer.report == nil && l.protocol.IsDetached && !l.peer.isAbsent && l.isDue(l.peer.firstReportDeadline) {
		l.markPeerAbsent()
	}
	l.acceptConfirmation()
}

// acceptConfirmation takes the newest report's confirmation as soon as the protocol allows it.
func (l *leader) acceptConfirmation() {
	confirmation := l.peer.report.GetConfirmation()
	position := confirmation.GetMirrorPosition()
	if position <= l.peer.confirmedPosition || !l.protocol.CanAccept(confirmation) {
		return
	}
	if l.takeLogHash(position) != l.peer.report.MirrorHash {
		l.proposeHalt(&Halt{Reason: fmt.Sprintf("the running hash of the peer's mirror differs at position %d", position)})
		return
	}
	if takeover := l.protocol.TakeoverPosition; l.peer.confirmedPosition < takeover && takeover <= position {
		// The feed has withheld the peer's later steps.
		l.feed.deadline = time.Time{}
	}
	l.peer.confirmedPosition = position
}

// forgetPeerGroup drops everything that the leader learned from a group that was just replaced.
func (l *leader) forgetPeerGroup() {
	l.peer.report = nil
	l.observeEmptyPeer()
	l.markPeerAbsent()
	l.receiver.resetQueue(l.protocol.MirrorPosition)
	l.express.confirmedVersions = nil
}

func (l *leader) getEvidence() crosssite.Evidence {
	return crosssite.Evidence{ConfirmedPosition: l.peer.confirmedPosition, HaveIssuedLeasesExpired: !l.now.Before(l.lease.issuedExpiry)}
}
