package checker

import (
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

// clockDriftAllowance is for the difference between a machine's wall clock and its monotonic clock during a run.
const clockDriftAllowance = 250 * time.Millisecond

// checkExpiry compares the steps' own times with expires_at, so it holds whatever the clocks do. With recorded
// faults, all processes share the recorder's clock, and it also demands that an overdue envelope does expire.
func checkExpiry(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		for version := 2; version < len(e.states); version++ {
			step := e.steps[version-1]
			isOverdue := e.mayExpire() && e.states[version-1].status == client.StatusSent && !step.Time.Before(e.create.ExpiresAt)
			if isOverdue != (step.Type == client.StepExpire) {
				report("envelope %s with expires_at %s has the step %+v", e.id, e.create.ExpiresAt, step)
			}
		}
		if !e.mayExpire() || x.HasUnrecordedFaults {
			continue
		}
		for _, audit := range e.listAudits() {
			if audit.Result != nil && audit.Result.Status == client.StatusSent && e.create.ExpiresAt.Before(x.StartTime.Add(audit.Start-recoveryAllowance)) {
				report("%s, over %s after expires_at %s", audit, recoveryAllowance, e.create.ExpiresAt)
			}
		}
	}
}

// getExpiryTime returns the earliest time at which the envelope's home can find it overdue.
func (x *index) getExpiryTime(e *envelope) time.Duration {
	if x.HasUnrecordedFaults || !e.mayExpire() {
		return 0
	}
	return e.create.ExpiresAt.Sub(x.StartTime) - clockDriftAllowance
}

// isOverdueRejection reports whether the home may have refused o because the envelope was about to expire.
func (x *index) isOverdueRejection(e *envelope, version int, o *operation) bool {
	isDue := e.mayExpire() && x.getExpiryTime(e) <= o.End
	return isDue && o.Kind == history.Action && o.Code == client.CodeInvalidTransition && e.states[version].status == client.StatusSent
}

// isExpiryBetween reports two reads of which one has only the further step expire.
func isExpiryBetween(first, second *operation) bool {
	if first.Result.Version > second.Result.Version {
		first, second = second, first
	}
	return second.Result.Status == client.StatusExpired && second.Result.Version == first.Result.Version+1
}
