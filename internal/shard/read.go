package shard

import (
	"time"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/problem"
)

// A read of a large record costs its leader and its API node time and memory in proportion to its size.
// Without a limit on their rate, the reads of one envelope delay every request on those nodes.
const (
	maxUnpacedRecordSize    = 256 << 10
	largeReadBytesPerSecond = 256 << 20
	// largeReadBurstDuration is how far reads may be ahead of that rate: 16 MiB, half of a connection's queue.
	largeReadBurstDuration = time.Second / 16
)

// readPacer is a token bucket for the reads of large records.
type readPacer struct {
	// idleTime is when the admitted reads have been paid for.
	idleTime time.Time
}

func (p *readPacer) admitRead(now time.Time, size int) bool {
	if size <= maxUnpacedRecordSize {
		return true
	}
	debt := max(p.idleTime.Sub(now), 0)
	if debt >= largeReadBurstDuration {
		return false
	}
	p.idleTime = now.Add(debt + time.Duration(size)*time.Second/largeReadBytesPerSecond)
	return true
}

func (l *leader) evaluateRead(o *operation) {
	target := l.machine.histories.getHistory(o.key)
	if target.isPurgeOrdered() {
		l.answerPurged(o, target)
		return
	}
	if !target.exists() {
		l.rejectOperation(o, target, newNotFoundError(o.key))
		return
	}
	switch {
	case !l.ensureFreshness(o, target):
	case !l.readPacer.admitRead(l.now, target.size):
		l.parkOperation(o)
	default:
		// The read waits for the steps that it found, not for later ones.
		record := &Record{HomeSite: uint32(l.protocol.GetHome(target.getBirth())), Steps: getEncodedSteps(target.steps)}
		l.awaitFinality(o, target, target.getVersion(), func() { l.finishOperation(o, &Result{Record: record}) })
	}
}

// rejectOperation treats a rejection as a read of the state against which it was judged.
func (l *leader) rejectOperation(o *operation, target *history, rejection *problem.Error) {
	if l.ensureFreshness(o, target) {
		l.awaitFinality(o, target, target.getVersion(), func() { l.failOperation(o, rejection) })
	}
}

// ensureLeadership reports whether this replica's state includes everything that this site had shown
// when the operation arrived. If not, it resumes the operation once that is certain.
func (l *leader) ensureLeadership(o *operation) bool {
	if o.isLeadershipConfirmed || l.environment.HasLeaderLease() {
		return true
	}
	resume := l.awaitSuccess(o, func() { o.isLeadershipConfirmed = true })
	l.environment.ConfirmLeadership(func() { resume(nil) })
	return false
}

// isAuthoritative reports whether, even with no lease, this site has every step of the envelope that was
// final when the operation arrived.
func (l *leader) isAuthoritative(o *operation, birth crosssite.Birth) bool {
	return l.protocol.CanReadWithoutPeer(birth) ||
		l.protocol.GetHome(birth) == l.machine.options.Site && o.probeResult != nil && l.protocol.CanAccept(o.probeResult)
}

// ensureFreshness reports whether target includes every step that was final at either site when the
// operation arrived. If not, it has suspended, forwarded or finished the operation.
func (l *leader) ensureFreshness(o *operation, target *history) bool {
	if !l.ensureLeadership(o) {
		return false
	}
	if target.state.IsTerminal() {
		return true
	}
	birth := target.getBirth()
	isHome := l.protocol.GetHome(birth) == l.machine.options.Site
	if l.isAuthoritative(o, birth) || l.hasLease() {
		return true
	}
	switch {
	case l.peer.isGone():
		l.awaitHandoff(o)
	case o.probeResult == nil && (isHome || !l.protocol.IsMirrorOpen && !o.isForwarded):
		l.lease.waiters = append(l.lease.waiters, o.suspend())
	case isHome:
		// The peer has appended a Takeover that this site has yet to ingest.
		l.parkOperation(o)
	default:
		l.forwardOperation(o)
	}
	return false
}
