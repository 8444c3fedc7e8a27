// Package erasure removes the bytes of purged envelopes from a node's disk within a deadline, and tracks how far
// that has come in the site. docs/erasure.md has the rules.
package erasure

import "time"

const (
	// passesPerDeadline leaves two thirds of the deadline for a slow or failed pass.
	passesPerDeadline = 3
	// A new node needs about eight checks for its first own watermark.
	checksPerPeriod  = 16
	retriesPerPeriod = 8
	minCheckInterval = 100 * time.Millisecond
	maxCheckInterval = 10 * time.Minute
	// maxCatchUpTime is how far a follower may lag without needing a snapshot after a pass.
	maxCatchUpTime = 10 * time.Minute
	// roundsPerWait includes the round that was running when a wait began.
	roundsPerWait = 2
)

// Policy holds the settings of the cluster that determine the schedule.
type Policy struct {
	EraseWithin, GracePeriod, GCInterval time.Duration
}

// GetPeriod returns the time between the starts of two passes.
func (p Policy) GetPeriod() time.Duration { return p.EraseWithin / passesPerDeadline }

// GetCatchUpTime returns the parameter of multiraft.Host.TrimLogs.
func (p Policy) GetCatchUpTime() time.Duration { return min(p.GetPeriod()/4, maxCatchUpTime) }

func (p Policy) getCheckInterval() time.Duration {
	return min(max(p.GetPeriod()/checksPerPeriod, minCheckInterval), maxCheckInterval)
}

// GetWarningAge returns the age from which a purge that is not erased needs an operator. That leaves a quarter
// of the deadline, unless a healthy site needs about as long to confirm an erasure.
func (p Policy) GetWarningAge() time.Duration {
	cleanupTime := p.GracePeriod + 2*roundsPerWait*p.GCInterval + 3*p.getCheckInterval()
	return max(p.GracePeriod+p.EraseWithin/4*3, (p.GetPeriod()+2*cleanupTime)/2*3, time.Minute)
}

// progress is what a node stores.
type progress struct {
	// ErasedBefore is the node's watermark: it has no byte of a purge that its site applied earlier.
	ErasedBefore time.Time `json:"erased_before,omitzero"`
	// IsInherited means that ErasedBefore rests on no search. It is at most what the site's watermark was then, so no node had an earlier purge to pass on.
	IsInherited bool `json:"is_inherited,omitempty"`
	// IsDiskNew means that the node has not joined its site since it started on an empty data directory.
	IsDiskNew bool `json:"is_disk_new,omitempty"`
	// PassTime is the start of the last successful pass, or of the node.
	PassTime time.Time `json:"pass_time"`
	// SearchTime is the start of the search for overdue files on which ErasedBefore rests, by the clock of the pack store.
	SearchTime time.Time `json:"search_time,omitzero"`
	// GraceWait is the latest of the cleanupTracker.
	GraceWait graceWait `json:"grace_wait,omitzero"`
}

// graceWait means that the files of the purges before StartTime have no grace period once the store's clock is one grace period
// past StoreTime. That period is a setting, which a restart can change.
type graceWait struct {
	StartTime time.Time `json:"start_time"`
	StoreTime time.Time `json:"store_time"`
}

// inheritWatermark completes what a starting node has read. Without a watermark, a disk that is not new may hold any purge.
func (p progress) inheritWatermark(siteWatermark time.Time) progress {
	switch {
	case p.IsDiskNew:
		return progress{ErasedBefore: siteWatermark, IsInherited: true}
	case p.ErasedBefore.IsZero():
		return progress{ErasedBefore: time.Unix(0, 0), IsInherited: true}
	default:
		return p
	}
}

// limitSearchTime makes each repair of this run follow SearchTime, even if a crash has set the pack store's clock back to openTime.
func (p progress) limitSearchTime(openTime time.Time) progress {
	if p.SearchTime.After(openTime) {
		p.SearchTime = openTime
	}
	return p
}

// withdrawWatermark is for a node that has received a purged file after its search. A pass is then due.
func (p progress) withdrawWatermark(siteWatermark time.Time) progress {
	if !p.IsInherited {
		p = progress{ErasedBefore: p.ErasedBefore, IsInherited: true}
	}
	p.ErasedBefore = SelectEarlier(p.ErasedBefore, siteWatermark)
	return p
}

// isPassDue takes cleanupTracker.cleanedBefore.
func (p Policy) isPassDue(stored progress, cleanedBefore, now time.Time) bool {
	// After an outage, the first pass precedes the catch-up and the cleanup, so it must not postpone the next.
	wasPassEarly := stored.IsInherited || !stored.ErasedBefore.IsZero() && stored.PassTime.Sub(stored.ErasedBefore) > p.GetPeriod()
	return now.Sub(stored.PassTime).Abs() >= p.GetPeriod() || wasPassEarly && cleanedBefore.After(stored.ErasedBefore)
}

// cleanupTracker derives from the site's count of cleanup rounds the time before which the files of all purges are
// deleted. One round examines a purge's files, and one that starts a grace period later deletes those that it has postponed.
type cleanupTracker struct {
	cleanedBefore time.Time

	startTime time.Time
	// graceStartTime is zero until the first round has ended. It is a time of the store's clock, by which a pass exempts recent uploads, and which stops while the machine is suspended.
	graceStartTime time.Time
	// awaitedRoundCount is 0 during the grace period.
	awaitedRoundCount uint64
}

// resumeTracker continues after a restart. wait may be zero. A crash can set the store's clock back to openTime, which no stored upload follows.
func resumeTracker(wait graceWait, openTime time.Time) cleanupTracker {
	if openTime.Before(wait.StoreTime) {
		wait.StoreTime = openTime
	}
	return cleanupTracker{startTime: wait.StartTime, graceStartTime: wait.StoreTime}
}

// observeRounds calls isSiteSettled only after the second round.
func (t *cleanupTracker) observeRounds(now, storeTime time.Time, roundCount uint64, gracePeriod time.Duration, isSiteSettled func() bool) {
	switch {
	// A recovered site map may count from an earlier value, and the time may have been set back.
	case t.startTime.IsZero() || roundCount+roundsPerWait < t.awaitedRoundCount || now.Before(t.startTime):
		*t = cleanupTracker{cleanedBefore: t.cleanedBefore, startTime: now, awaitedRoundCount: roundCount + roundsPerWait}
	case roundCount < t.awaitedRoundCount || storeTime.Before(t.graceStartTime.Add(gracePeriod)):
	case t.graceStartTime.IsZero():
		t.graceStartTime, t.awaitedRoundCount = storeTime, 0
	case t.awaitedRoundCount == 0:
		t.awaitedRoundCount = roundCount + roundsPerWait
	case isSiteSettled():
		*t = cleanupTracker{cleanedBefore: t.startTime, startTime: now, awaitedRoundCount: roundCount + roundsPerWait}
	}
}

// computeSiteWatermark takes a zero Status for each node that has not answered. It keeps current unless
// the change affects a purge, so a site without purges commits nothing.
func computeSiteWatermark(current time.Time, nodes []Status) time.Time {
	var lowest, oldestPurge time.Time
	for index, node := range nodes {
		watermark := node.ErasedBefore
		if watermark.IsZero() {
			watermark = current
		}
		if index == 0 || watermark.Before(lowest) {
			lowest = watermark
		}
		oldestPurge = SelectEarlier(oldestPurge, node.OldestPurgeTime)
	}
	if lowest.Before(current) || !oldestPurge.IsZero() && oldestPurge.Before(lowest) {
		return lowest
	}
	return current
}

// SelectEarlier ignores a zero time.
func SelectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}
