package shard

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// NewFencedError is the answer of a fenced site. mayBeApplied means that the request's step may be in a log already.
func NewFencedError(site ids.Site, mayBeApplied bool) *problem.Error {
	if mayBeApplied {
		return problem.Unavailablef(problem.ReasonOutcomeUnknown, "site %s was fenced during this request, which may still take effect", site)
	}
	return problem.Unavailablef(problem.ReasonFenced, "site %s is fenced; use site %s", site, site.GetPeer())
}

// refuseIfFenced reports whether it has finished the operation. It precedes each step and each single_site
// answer, because a fenced site may be rebuilt from its peer.
func (s *operationScheduler) refuseIfFenced(o *operation) bool {
	switch {
	case !s.environment.IsFenced():
		return false
	case o.isForwarded:
		// The peer would pass a refusal to its client, which would avoid the wrong site.
		s.abortOperation(o)
	default:
		s.failOperation(o, NewFencedError(s.machine.options.Site, o.isAmbiguous || o.hasBeenProposed))
	}
	return true
}
