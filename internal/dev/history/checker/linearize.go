package checker

import (
	"math"
	"net/http"
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// The versions that stand for an envelope before its creation and after its purge.
const absentVersion, purgedVersion = 0, math.MaxInt

// placement puts an answer at a version of its envelope.
type placement struct {
	*operation
	version int
	// floor has the highest version of all answers that had arrived before the operation started.
	floor *placement
	// isUnjustified marks a rejection that is wrong at every version that was current during the operation.
	isUnjustified bool
}

// linearize places the final answers about an envelope. An envelope only moves forward along one audit
// trail, so no search is needed: a history is linearizable if each answer is right at a version between
// its floor and the last step requested before its end. A rejection takes the lowest such version.
func (x *index) linearize(e *envelope) (timeline []placement) {
	floor := &placement{}
	var pending []*placement
	for _, o := range e.operations {
		pending = slices.DeleteFunc(pending, func(earlier *placement) bool {
			if earlier.End < o.Start && earlier.version > floor.version {
				floor = earlier
			}
			return earlier.End < o.Start
		})
		placed := &placement{operation: o, floor: floor}
		switch {
		case o.Result != nil:
			placed.version = o.Result.Version
		case o.Page != nil && getItem(o).Type == client.StepPurge:
			continue // It may precede the deletion at the other site.
		case o.Page != nil:
			placed.version = getItem(o).Version
		case o.Status == http.StatusGone || o.Kind == history.Purge && o.IsSuccess():
			placed.version = purgedVersion
		case o.Status == http.StatusNotFound:
			placed.version = absentVersion
		case isRejection(o):
			placed.version, placed.isUnjustified = x.placeRejection(e, o, floor.version)
		default:
			continue
		}
		timeline, pending = append(timeline, *placed), append(pending, placed)
	}
	return timeline
}

func (x *index) placeRejection(e *envelope, o *operation, floorVersion int) (version int, isUnjustified bool) {
	if floorVersion == purgedVersion {
		return len(e.steps), false // checkPurge reports it.
	}
	for version = max(floorVersion, 1); version < len(e.states); version++ {
		if x.getStepStart(e, version) > o.End {
			return floorVersion, true
		}
		if e.states[version].justifiesRejection(o) || x.isOverdueRejection(e, version, o) {
			return version, false
		}
	}
	return floorVersion, e.isComplete
}

func checkNoGoingBackwards(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		for _, placed := range e.timeline {
			// A repeat returns the first receipt, so only the first attempt must be a new step.
			isFirstAttempt := placed.Request != nil && x.attempts[placed.Request.ID][0] == placed.operation
			switch {
			case placed.floor.version == purgedVersion:
			case placed.Result != nil && placed.version < placed.MinVersion:
				report("%s is below min_version %d", placed, placed.MinVersion)
			case placed.Result != nil && placed.IsSession:
			case placed.Result != nil && isFirstAttempt && placed.version <= placed.floor.version,
				(placed.Kind == history.Read || placed.Kind == history.List || placed.Status == http.StatusNotFound) && placed.version < placed.floor.version:
				report("%s follows %s", placed, placed.floor)
			}
		}
	}
}

func checkJustifiedRejections(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		for _, placed := range e.timeline {
			if placed.isUnjustified {
				report("%s is wrong at every version from %d that was current during the request", placed, placed.floor.version)
			}
		}
	}
}

func checkPurge(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		for _, placed := range e.timeline {
			switch {
			case placed.Kind == history.Feed: // Events outlive their envelope.
			case placed.version != purgedVersion && placed.floor.version == purgedVersion:
				report("%s follows %s", placed, placed.floor)
			case placed.version == purgedVersion && placed.End < e.purgeStart:
				report("%s precedes every purge that may have applied", placed)
			case placed.version == purgedVersion && !x.mayBeTerminal(e, placed.operation):
				report("%s, but no request can have ended the envelope by then", placed)
			}
		}
	}
	for _, creates := range x.createGroups {
		for _, o := range creates {
			isPurged := func(other *operation) bool {
				return other.EnvelopeID != "" && x.envelopesByName[envelopeName{other.Tenant, other.EnvelopeID}].purgeStart <= o.End
			}
			if o.Code == client.CodePurged && !slices.ContainsFunc(creates, isPurged) {
				report("%s precedes every purge that may have applied", o)
			}
		}
	}
}

// mayBeTerminal reports whether a step that ends the envelope may have applied by the end of o.
func (x *index) mayBeTerminal(e *envelope, o *operation) bool {
	if e.isComplete {
		return history.IsTerminal(e.states[len(e.steps)].status) && x.getStepStart(e, len(e.steps)) <= o.End
	}
	return e.mayExpire() || slices.ContainsFunc(e.operations, (*operation).IsImport) || slices.ContainsFunc(e.operations, isRevokedCreateWithExpiry) || slices.ContainsFunc(e.operations, func(action *operation) bool {
		isPossiblyLast := action.Kind == history.Action && action.Request.Type != client.StepView && (action.Result == nil || history.IsTerminal(action.Result.Status))
		return isPossiblyLast && action.MayHaveApplied() && action.Start <= o.End
	})
}
