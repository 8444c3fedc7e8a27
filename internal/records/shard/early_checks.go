package shard

// The check of a signature's earlier files must begin after its request has reached a node, but need not follow the
// request's other waits. See journal/serial-path.md.

import (
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

const (
	// announcedCheckLifetime bounds the age of a check that an operation takes over from its announcement.
	announcedCheckLifetime = time.Second
	maxAnnouncedChecks     = 1024
)

// earlyCheck is a call of VerifyFiles that began before an operation needed its result.
type earlyCheck struct {
	startTime time.Time
	isRunning bool
	// intactKeys is empty unless the call has succeeded. After a failure the operation's own check finds the cause.
	intactKeys map[ids.FileKey]bool
	// onFinished is nil unless an operation waits for the call.
	onFinished func()
	// clockComparison began after the last byte of an announced request, and becomes that of its operation. It may be nil.
	clockComparison <-chan struct{}
}

func (l *leadership) startEarlyCheck(files []ids.FileInfo, checkID ids.Check) *earlyCheck {
	check := &earlyCheck{startTime: l.now, isRunning: true}
	l.environment.VerifyFiles(files, checkID, func(err error) {
		if check.isRunning = false; err == nil {
			check.intactKeys = make(map[ids.FileKey]bool, len(files))
			for _, file := range files {
				check.intactKeys[file.Key] = true
			}
		}
		if check.onFinished != nil {
			check.onFinished()
		}
	})
	return check
}

// startSignatureCheck does not suspend o, so the check overlaps its next wait.
func (c *fileChecks) startSignatureCheck(e *operationEvaluator, o *operation, target *history) {
	if c.earlyCheck == nil && !c.isVerified && o.isSignature() && o.checkFiles() == nil && !e.peer.isOutOfService() {
		c.earlyCheck = e.startEarlyCheck(o.listSignedFiles(target), o.Request.ComputeCheckID(o.key))
	}
}

// announcedChecks holds the checks whose operations have yet to arrive, by Operation.AnnouncementId.
type announcedChecks struct {
	checks        map[uint64]*earlyCheck
	nextSweepTime time.Time
}

func (c *earlyCheck) isExpired(now time.Time) bool {
	return now.Sub(c.startTime) > announcedCheckLifetime
}

func (a *announcedChecks) canAddCheck(now time.Time, id uint64) bool {
	if a.checks == nil {
		a.checks = map[uint64]*earlyCheck{}
	}
	if now.After(a.nextSweepTime) {
		a.nextSweepTime = now.Add(announcedCheckLifetime)
		maps.DeleteFunc(a.checks, func(_ uint64, check *earlyCheck) bool { return check.isExpired(now) })
	}
	return id != 0 && a.checks[id] == nil && len(a.checks) < maxAnnouncedChecks
}

// takeCheck returns nil if the announcement was lost or is old.
func (a *announcedChecks) takeCheck(now time.Time, id uint64) *earlyCheck {
	check := a.checks[id]
	delete(a.checks, id)
	if check == nil || check.isExpired(now) {
		return nil
	}
	return check
}

// PrepareSignature starts the file checks of a request that a node has received, and will submit with announcementID.
// It has no effect unless this replica leads the home of the open envelope. The comparison of clocks starts only with
// isRequestComplete, because a client could otherwise finish its request after a suspension that hides the expiry.
func (r *Replica) PrepareSignature(key ids.EnvelopeKey, stepType envelope.StepType, announcementID uint64, isRequestComplete bool) {
	l := r.leader
	if l == nil || !l.confirmer.canServe() {
		return
	}
	l.now = l.environment.GetTime()
	target := l.machine.histories.findHistory(key)
	if target == nil || target.isPurgeOrdered() || target.state.IsTerminal() || l.protocol.GetHome(target.getBirth()) != l.machine.options.Site ||
		!l.announcedChecks.canAddCheck(l.now, announcementID) {
		return
	}
	// Without a check id, the read of a large file would serve no repeat of the request.
	files := slices.DeleteFunc(getStepFiles(key, target.steps), isLargeFile)
	check := l.startEarlyCheck(files, ids.SpeculativeCheck)
	if l.announcedChecks.checks[announcementID] = check; isRequestComplete {
		check.clockComparison = l.failover.requestClockComparison(target, 0)
	}
	if target.state.IsCompletedBy(&envelope.Request{Type: stepType}) {
		l.environment.PrefetchPins(files)
	}
}
