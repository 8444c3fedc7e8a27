package admin

import "regexp"

// numberPattern matches every number of a wait. Its group holds those that name a node or shard, or count work.
var numberPattern = regexp.MustCompile(`(\b[ab]\d+\b|shard \d+|\d+ (?:envelopes|pages|file groups|of the shards))|\d+`)

// recoveryProgress distinguishes the progress of a recovery from waits that alternate, or quote another port or duration.
type recoveryProgress struct {
	seenWaits map[string]bool
	// minWaitCount is the lowest number of waits since the last new one.
	minWaitCount int
}

// observeWaits reports whether one of waits is new, or their number is below minWaitCount.
func (p *recoveryProgress) observeWaits(waits []string) (hasProgressed bool) {
	hasProgressed = len(waits) < p.minWaitCount
	for _, wait := range waits {
		if key := numberPattern.ReplaceAllString(wait, "$1"); !p.seenWaits[key] {
			p.seenWaits[key], hasProgressed = true, true
		}
	}
	if hasProgressed {
		p.minWaitCount = len(waits)
	}
	return hasProgressed
}
