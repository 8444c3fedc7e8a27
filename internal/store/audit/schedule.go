package audit

import (
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// The pause between two passes is minPassPause, and doubles up to maxPassPause while they are not clean.
	minPassPause = 250 * time.Millisecond
	maxPassPause = 4 * time.Second
	// proofLifetime is the time after its end for which a clean pass allows a removal.
	proofLifetime = time.Minute
	// maxStatusDelay bounds the time for which a due pass holds back in_sync. Hashes are uniform, so the pages of
	// that time are a random sample of the files of a large site.
	maxStatusDelay = 30 * time.Second
)

// tokenMap holds the result of blob.Coverage.GetToken for each live node.
type tokenMap map[ids.NodeID]uint64

// countChanges returns the number of nodes that have started, stopped or lost a copy between t and later.
func (t tokenMap) countChanges(later tokenMap) (count int) {
	for node, token := range t {
		if token == 0 || later[node] != token {
			count++
		}
	}
	for node := range later {
		if _, isKnown := t[node]; !isKnown {
			count++
		}
	}
	return count
}

// passResult describes a finished pass.
type passResult struct {
	counts             *Counts
	startTime, endTime time.Time
	// tokens is from before startTime. It is nil if another node has run the pass.
	tokens tokenMap
}

func (r *passResult) isClean() bool {
	return !r.counts.hasDeficit() && !r.counts.GetHasIncompleteIndex()
}

// schedule is one node's knowledge of its site's passes. It does no I/O.
type schedule struct {
	interval time.Duration
	// last is the zero value before the first pass that this process has heard of.
	last passResult
	// running holds the counts so far of the pass that this node runs, or is nil.
	running *Counts
	// requestTime is the latest time after which a removal or the start of eviction needs a pass to begin.
	requestTime time.Time
	pause       time.Duration
}

// isPassDue takes the latest time at which two nodes of a file group were seen to have restarted or lost copies.
func (s *schedule) isPassDue(now, uncoveredTime time.Time) bool {
	idleDuration := now.Sub(s.last.endTime)
	return idleDuration >= s.pause &&
		(idleDuration >= s.interval || s.last.counts.hasDeficit() || uncoveredTime.After(s.last.startTime) || s.requestTime.After(s.last.startTime))
}

func (s *schedule) recordPass(result passResult) {
	if s.last, s.running = result, nil; result.isClean() {
		s.pause = 0
	}
	s.pause = min(max(2*s.pause, minPassPause), maxPassPause)
}

// checkProof reports whether a clean pass began after notBefore and still holds under tokens. If not, it requests one.
// A pass finds minCopyCount copies of each file, so one remains unless as many nodes have changed.
func (s *schedule) checkProof(now, notBefore time.Time, tokens tokenMap) bool {
	last := &s.last
	if last.tokens != nil && last.isClean() && last.startTime.After(notBefore) && now.Sub(last.endTime) < proofLifetime && last.tokens.countChanges(tokens) < minCopyCount {
		return true
	}
	if s.running == nil {
		s.requestTime = now
	}
	return false
}

// getMissingCount keeps the count of the last pass until the next one has ended.
func (s *schedule) getMissingCount() int64 {
	return max(s.last.counts.GetMissingCount(), s.running.GetMissingCount())
}

// isResultAwaited reports whether the site may have lost files that no pass has had the time to miss.
func (s *schedule) isResultAwaited(now, uncoveredTime time.Time) bool {
	return uncoveredTime.After(s.last.startTime) && now.Sub(uncoveredTime) < maxStatusDelay
}
