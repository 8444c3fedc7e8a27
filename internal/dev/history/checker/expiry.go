package checker

import (
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// clockAllowance covers the changes of the wall clock that are too small or too short to be recorded.
const clockAllowance = 250 * time.Millisecond

// checkExpiry compares the steps' own times with expires_at, so it holds whatever the clocks do. With recorded
// faults, all processes share the recorder's clock, and it also judges when clients saw the envelope expire.
func checkExpiry(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		for version := 2; version < len(e.states); version++ {
			step := e.steps[version-1]
			isOverdue := e.mayExpire() && e.states[version-1].status == client.StatusSent && !step.Time.Before(e.create.ExpiresAt)
			if isOverdue != (step.Type == client.StepExpire) {
				report("envelope %s with expires_at %s has the step %+v", e.id, e.create.ExpiresAt, step)
			}
		}
		if e.mayExpire() && !x.HasUnrecordedFaults {
			x.checkExpiryTime(e, report)
		}
	}
}

// checkExpiryTime does not rely on the time of the expire step, which the home may raise to expires_at.
func (x *index) checkExpiryTime(e *envelope, report reportFunc) {
	createStart := x.attempts[e.create.ID][0].Start
	for _, o := range e.operations {
		if o.Result != nil && o.Result.Status == client.StatusExpired && o.End < x.findOverdueTime(e, createStart) {
			report("%s, before expires_at %s", o, e.create.ExpiresAt)
		}
	}
	for _, audit := range e.listAudits() {
		// The home's timer may have been set before a forward step of the wall clock.
		offset := x.GetMinClockOffset(history.Interval{Start: createStart, End: audit.End})
		if audit.Result != nil && audit.Result.Status == client.StatusSent && e.create.ExpiresAt.Before(x.StartTime.Add(audit.Start+offset-recoveryAllowance)) {
			report("%s, over %s after expires_at %s", audit, recoveryAllowance, e.create.ExpiresAt)
		}
	}
}

// findOverdueTime returns the first time from start on at which the envelope's home can find it overdue.
func (x *index) findOverdueTime(e *envelope, start time.Duration) time.Duration {
	if x.HasUnrecordedFaults || !e.mayExpire() {
		return start
	}
	return x.FindWallTime(e.create.ExpiresAt.Add(-clockAllowance), start)
}

// isOverdueRejection reports whether the home may have refused o because the envelope was about to expire.
func (x *index) isOverdueRejection(e *envelope, version int, o *operation) bool {
	isDue := e.mayExpire() && x.findOverdueTime(e, o.Start) <= o.End
	return isDue && o.Kind == history.Action && o.Code == client.CodeInvalidTransition && e.states[version].status == client.StatusSent
}

// isExpiryBetween reports two reads of which one has only the further step expire.
func isExpiryBetween(first, second *operation) bool {
	if first.Result.Version > second.Result.Version {
		first, second = second, first
	}
	return second.Result.Status == client.StatusExpired && second.Result.Version == first.Result.Version+1
}
