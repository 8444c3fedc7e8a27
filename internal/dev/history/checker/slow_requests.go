package checker

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/dev/history"
)

// ListSlowRequests returns the requests that were silent for over history.SlowRequestDuration although no recorded
// fault or stall was in force or had just ended, the slowest first. They break no guarantee. A flood explains only those of its tenant.
func ListSlowRequests(recorded *history.History) (slowRequests []*history.Operation) {
	var downtimes []history.Interval
	for _, fault := range recorded.Faults {
		if fault.Kind != history.Flood {
			downtimes = append(downtimes, getDowntime(fault))
		}
	}
	for _, o := range recorded.Operations {
		isBulkRow := o.Request != nil && o.Request.RowNumber > 0
		if o.Silence > history.SlowRequestDuration && !isBulkRow && !overlapsAny(o.Interval, downtimes, settleTime) {
			slowRequests = append(slowRequests, o)
		}
	}
	if len(slowRequests) == 0 {
		return nil
	}
	// A site can wait for proof of its disks long after the last fault.
	x := newIndex(recorded)
	separations := x.listSeparations()
	slowRequests = slices.DeleteFunc(slowRequests, func(o *operation) bool { return x.isGreedy(o) || overlapsAny(o.Interval, separations, settleTime) })
	slices.SortStableFunc(slowRequests, func(first, second *operation) int { return cmp.Compare(second.Silence, first.Silence) })
	return slowRequests
}
