package shard

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// FeedWatchTimeout is the longest time for which a leader holds a watch.
	FeedWatchTimeout = 10 * time.Second
	// maxFeedWatches bounds the watches that one leader holds. A node starts one per tenant.
	maxFeedWatches = 1 << 16
	// maxFeedLag is the age from which a page may not omit an acknowledged step without saying so.
	maxFeedLag = time.Second
)

// feedServer holds the watches of the change feed. They are apart from operations, so they use up no
// capacity of signers and need no periodic sweep.
type feedServer struct {
	*leadership
	confirmer  *confirmer
	peer       *peerView
	lease      *peerLease
	operations *operationScheduler

	// inheritedPosition is the end of the log when this leadership began. An earlier leader may have acknowledged those steps.
	inheritedPosition uint64

	// replies holds the watches of each tenant.
	replies    map[ids.Tenant][]func(*Reply)
	replyCount int
	// awaited holds, for some of those tenants, the step whose finality ends their watches.
	awaited map[ids.Tenant]awaitedStep
	// All watches end at deadline, which is the zero time if they must end at once.
	deadline time.Time

	subscriptionTable

	expressPositions expressPositionCache
}

// awaitedStep also ends its watches at deadline, so that their readers find out whether it holds back final steps.
type awaitedStep struct {
	writtenStep
	deadline time.Time
}

// handleFeedRequest confirms the leadership, because a deposed leader may lack steps, or the purge that removes an event's ids.
func (f *feedServer) handleFeedRequest(request *FeedRequest, reply func(*Reply)) {
	if request.Subscription != nil {
		f.proposer.runAsLeader(func() { f.serveSubscription(request.Subscription, reply) })
		return
	}
	if !request.isValid() {
		reply(&Reply{IsRefused: true})
		return
	}
	if request.Mode == FeedMode_FEED_MODE_FIND_END {
		f.findFeedEnd(ids.Tenant(request.Tenant), reply)
		return
	}
	f.proposer.runAsLeader(func() { f.serveAsLeader(request, reply) })
}

func (f *feedServer) serveAsLeader(request *FeedRequest, reply func(*Reply)) {
	switch {
	case f.isStopped || !f.confirmer.canServe(), f.pages.isPaused(ids.Tenant(request.Tenant), f.environment.GetTime()):
		reply(&Reply{IsRefused: true})
	case request.Mode == FeedMode_FEED_MODE_WATCH:
		f.startFeedWatch(request, reply)
	case f.isBeyondPeerLog(request.AfterPositions) && !f.peer.isOutOfService() && f.lease.isProbeUseful():
		f.checkCursorAtPeer(request, reply)
	default:
		f.answerFeedRequest(request, reply)
	}
}

func (f *feedServer) answerFeedRequest(request *FeedRequest, reply func(*Reply)) {
	if request.AfterPositions[f.machine.options.Site] > f.protocol.LogPosition {
		reply(&Reply{FeedPage: &FeedPage{IsCursorLost: true}})
		return
	}
	page, _ := f.readFeed(request)
	f.locateCursor(request, request.AfterPositions, page)
	reply(&Reply{FeedPage: page})
}

func (r *FeedRequest) isValid() bool {
	return len(r.Tenant) == len(ids.Tenant{}) && len(r.AfterPositions) == 2 && (len(r.DeferredPurges) == 0 || len(r.DeferredPurges) == 2) &&
		r.Limit >= 1 && r.Limit <= MaxPageLength
}

func scanFeedRows(storage Reader, tenant ids.Tenant, site ids.Site, afterPosition uint64, limit int) (events []*FeedEvent) {
	visitFeedRows(storage, tenant, site, afterPosition, func(event *FeedEvent) bool {
		events = append(events, event)
		return len(events) < limit
	})
	return events
}

// visitFeedRows ends when visit returns false.
func visitFeedRows(storage Reader, tenant ids.Tenant, site ids.Site, afterPosition uint64, visit func(*FeedEvent) bool) {
	if afterPosition >= math.MaxUint64-1 {
		return
	}
	storage.Scan(appendFeedKey(nil, tenant, site, afterPosition+1), appendFeedKey(nil, tenant, site, math.MaxUint64), func(key, value []byte) bool {
		return visit(&FeedEvent{Row: mustDecodeRow[FeedRow](value), Site: uint32(site), Position: binary.BigEndian.Uint64(key[len(key)-8:])})
	})
}

// resolveIDs adds the ids that the tenant chose. They may be personal data, so rows hold only indexes.
func (e *FeedEvent) resolveIDs(source *history) {
	e.ExternalId, e.BulkSendId = source.state.GetExternalID(), source.state.GetBulkSendID()
	if e.Row.PartyNumber != 0 {
		e.PartyId = source.state.GetPartyID(int(e.Row.PartyNumber) - 1)
	}
	for _, index := range e.Row.PendingPartyIndexes {
		e.PendingPartyIds = append(e.PendingPartyIds, source.state.GetPartyID(int(index)))
	}
}

// GetEnvelopeID returns the envelope of the event.
func (e *FeedEvent) GetEnvelopeID() ids.EnvelopeID {
	return joinEnvelopeKey(ids.Tenant{}, e.Row.GetEnvelopeSuffix()).GetID()
}

func (f *feedServer) startFeedWatch(request *FeedRequest, reply func(*Reply)) {
	tenant := ids.Tenant(request.Tenant)
	page, tentative := f.readFeed(request)
	if len(page.Events) > 0 || f.replyCount >= maxFeedWatches {
		reply(&Reply{FeedPage: &FeedPage{}, IsRefused: len(page.Events) == 0})
		return
	}
	if f.holdWatch(tenant, reply); tentative != nil {
		f.awaitStep(*tentative)
	}
}

func (f *feedServer) holdWatch(tenant ids.Tenant, reply func(*Reply)) {
	if f.replyCount == 0 {
		f.replies, f.awaited = map[ids.Tenant][]func(*Reply){}, map[ids.Tenant]awaitedStep{}
		f.deadline = f.environment.GetTime().Add(FeedWatchTimeout)
	}
	f.replies[tenant], f.replyCount = append(f.replies[tenant], reply), f.replyCount+1
}

// awaitStep keeps the earlier of two steps of one log, which becomes final first.
func (f *feedServer) awaitStep(step writtenStep) {
	known, isKnown := f.awaited[step.tenant]
	if !isKnown || known.location.Site == step.location.Site && step.location.Position < known.location.Position {
		f.awaited[step.tenant] = awaitedStep{step, cmp.Or(known.deadline, f.environment.GetTime().Add(maxFeedLag/2))}
	}
}

func (f *feedServer) observeOutcome(result *outcome) {
	if f.activateIdleWatches(result); f.replyCount == 0 {
		return
	}
	if result.hasRemovedSteps {
		f.deadline = time.Time{}
	}
	for _, step := range result.writtenSteps {
		if f.replies[step.tenant] != nil {
			f.awaitStep(step)
		}
	}
}

func (f *feedServer) advanceFeedWatches() {
	defer f.advanceSubscriptions()
	if f.replyCount == 0 {
		return
	}
	if f.isDue(f.deadline) {
		f.endAllWatches()
		return
	}
	if len(f.awaited) > 0 && f.protocol.IsDetached {
		f.isDue(f.lease.issuedExpiry)
	}
	for tenant, step := range f.awaited {
		if f.protocol.IsFinal(step.birth, step.location, f.peer.getEvidence()) || f.isDue(step.deadline) {
			f.endWatches(tenant)
		}
	}
}

func (f *feedServer) endWatches(tenant ids.Tenant) {
	for _, reply := range f.replies[tenant] {
		reply(&Reply{FeedPage: &FeedPage{}})
	}
	f.replyCount -= len(f.replies[tenant])
	delete(f.replies, tenant)
	delete(f.awaited, tenant)
}

func (f *feedServer) endAllWatches() {
	for tenant := range f.replies {
		f.endWatches(tenant)
	}
}
