package shard

import (
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/crosssite"
)

// feedEndTimeout is shorter than the caller's timeout, so that the leader's more specific problem arrives first.
const feedEndTimeout = 3 * time.Second

// findFeedEnd replies with a FeedPage, or with one Result that says why there is none.
func (f *feedServer) findFeedEnd(tenant ids.Tenant, reply func(*Reply)) {
	key := ids.NewEnvelopeKey(tenant, ids.EnvelopeID{})
	request := &Operations{
		Operations: []*Operation{{Kind: OperationKind_OPERATION_KIND_FIND_FEED_END, EnvelopeKey: key[:]}}, TimeoutMilliseconds: uint32(feedEndTimeout.Milliseconds()),
	}
	f.operations.startOperations(request, callerEvidence{}, func(answer *Reply) {
		if page := answer.Results[0].FeedPage; page != nil {
			answer = &Reply{FeedPage: page}
		}
		reply(answer)
	})
}

// evaluateFeedEnd needs proof that the mirror has all of the peer's final steps. A takeover is no
// proof, because a site that is cut off from both its peer and the witness still accepts envelopes.
func (f *feedServer) evaluateFeedEnd(o *operation) {
	isDeclaredDestroyed := f.environment.IsPeerDeclaredDestroyed() || f.protocol.Recovery.GetIsPeerDestroyed()
	hasAllSteps := f.lease.hasCompleteLease(o) || f.peer.isAbsent && isDeclaredDestroyed &&
		!f.protocol.IsRecovering() && f.machine.header.ExpressPosition <= f.protocol.MirrorPosition
	switch {
	case !f.operations.evaluator.ensureLeadership(o):
	case hasAllSteps:
		f.answerFeedEnd(o)
	case f.peer.isGone():
		f.operations.failOperation(o, f.newUnknownEndError(problem.ReasonPeerUnreachable))
	case o.probeResult == nil && !f.peer.isAbsent && !f.lease.hasLease(o):
		f.lease.waiters = append(f.lease.waiters, o.suspend())
	default:
		f.operations.failOperation(o, f.newUnknownEndError(problem.ReasonStarting))
	}
}

func (f *feedServer) newUnknownEndError(reason problem.Reason) *problem.Error {
	return problem.Unavailablef(reason, "site %s may lack steps that cursor \"now\" must skip; repeat the request when the sites are in sync, or read the feed without a cursor",
		f.machine.options.Site)
}

// answerFeedEnd waits until the steps that the cursor skips are final. Stopping before the first unconfirmed
// one would be wrong too, since the peer may have acknowledged it.
func (f *feedServer) answerFeedEnd(o *operation) {
	tenant, site, ends := o.key.GetTenant(), f.machine.options.Site, f.getLogEnds()
	findLastPosition := func(site ids.Site) uint64 {
		return findLastFeedRow(f.machine.storage, tenant, site, ends[site]).GetPosition()
	}
	if f.protocol.TakeoverPosition > f.peer.confirmedPosition && findLastPosition(site.GetPeer()) > f.protocol.PeerWatermark {
		// readFeed lets no cursor pass these steps yet.
		f.operations.parkOperation(o)
		return
	}
	waiter := finalityWaiter{suspension: o.suspend(), location: crosssite.StepLocation{Site: site, Position: findLastPosition(site)}}
	// A grant makes no purge final.
	waiter.needsBothSites = f.machine.header.PendingPurgeCount > 0 && !f.peer.isAbsent
	waiter.onFinal = func() {
		page := &FeedPage{}
		f.locateCursor(&FeedRequest{Tenant: tenant[:]}, ends, page)
		for _, logSite := range [...]ids.Site{ids.SiteA, ids.SiteB} {
			page.Ranges = extendVoidedRange(f.machine.storage, page.Ranges, tenant, logSite, 1)
		}
		f.operations.finishOperation(o, &Result{FeedPage: page})
	}
	f.operations.addFinalityWaiter(waiter)
}
