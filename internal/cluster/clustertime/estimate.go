package clustertime

import (
	"cmp"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// tolerance is the difference up to which two clocks agree, and up to which a wall clock has not been set.
const tolerance = time.Second

// sample bounds what one clock showed at the start of a round. All times are durations since the Unix epoch.
type sample struct{ earliest, latest time.Duration }

func newExactSample(value time.Duration) sample { return sample{value, value} }

func (s sample) agreesWith(value time.Duration) bool {
	return s.earliest-tolerance <= value && value <= s.latest+tolerance
}

func (s sample) getDistance(value time.Duration) time.Duration {
	return max(s.earliest-value, value-s.latest, 0)
}

// round holds the clocks that were read at about one moment.
type round struct {
	// clocks holds the wall clocks, and this process's first.
	clocks []sample
	// estimates holds the results of earlier rounds, and this process's first if it has one.
	estimates []sample
}

func newRound(reports []clockReport) *round {
	result := &round{}
	for _, report := range reports {
		if result.clocks = append(result.clocks, report.wall); report.agreed != nil {
			result.estimates = append(result.estimates, *report.agreed)
		}
	}
	return result
}

// findMedian bounds the median clock. For an even count, the result spans both clocks in the middle.
func findMedian(samples []sample) sample {
	var earliest, latest []time.Duration
	for _, s := range samples {
		earliest, latest = append(earliest, s.earliest), append(latest, s.latest)
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	return sample{earliest[(len(samples)-1)/2], latest[len(samples)/2]}
}

func countAgreeing(samples []sample, value time.Duration) (count int) {
	for _, s := range samples {
		if s.agreesWith(value) {
			count++
		}
	}
	return count
}

// chooseTime returns the agreed time at the start of the round, or false if a single clock could decide it.
func (r *round) chooseTime() (time.Duration, bool) {
	votes := r.clocks
	hasMajority := func(s sample) bool { return countAgreeing(votes, s.earliest) > max(len(votes)/2, 1) }
	if (len(votes) == 1 || len(votes)%2 == 0) && !slices.ContainsFunc(votes, hasMajority) {
		switch {
		case len(r.estimates) > 0 && len(votes) == 1:
			votes = r.estimates[:1]
		case len(r.estimates) > 0:
			votes = append(slices.Clone(votes), r.estimates[0])
		case len(votes) <= 2:
			return 0, false
		default:
			// A time that is too early expires nothing.
			return findMedian(votes).earliest, true
		}
	}
	return findPreciseMedian(votes), true
}

// findPreciseMedian returns the most precise clock within the median's bounds, which is usually this process's own.
func findPreciseMedian(votes []sample) time.Duration {
	median := findMedian(votes)
	candidates := slices.DeleteFunc(slices.Clone(votes), func(s sample) bool { return s.earliest < median.earliest || s.earliest > median.latest })
	return slices.MinFunc(candidates, func(a, b sample) int { return cmp.Compare(a.latest-a.earliest, b.latest-b.earliest) }).earliest
}

// estimate is the result of a round.
type estimate struct {
	start clock.Reading
	// agreed is the time at start.
	agreed time.Duration
	// disputedLead is the length of a suspension that only one process has measured, or that a site and the witness contradict. agreed does not include it.
	disputedLead time.Duration
	// isAfterSuspension, isConfirmed, confirmationTime and proof are the fields of clockReport.
	isAfterSuspension, isConfirmed bool
	confirmationTime               time.Duration
	proof                          suspensionProof
	// dispute includes all of locationDisputes.
	dispute          dispute
	locationDisputes map[ids.Site]locationDispute
}

func (e *estimate) getTime(now clock.Reading) time.Duration {
	return e.agreed + now.GetSteadyElapsed(e.start)
}

// getWallStep returns by how much the wall clock has been set since the round.
func (e *estimate) getWallStep(now clock.Reading) time.Duration {
	return now.Wall - e.start.Wall - now.GetSteadyElapsed(e.start)
}

func (e *estimate) isWallClockRight() bool { return (e.start.Wall - e.agreed).Abs() <= tolerance }

// mayBeBehind reports whether a wall clock that was right has jumped forward. Either it is wrong now, or the
// other clocks have missed a suspension, and only a new round can tell.
func (e *estimate) mayBeBehind(now clock.Reading) bool {
	return e.isWallClockRight() && e.getWallStep(now) > tolerance
}
