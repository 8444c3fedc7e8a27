package shard

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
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
}

// awaitedStep also ends its watches at deadline, so that their readers find out whether it holds back final steps.
type awaitedStep struct {
	writtenStep
	deadline time.Time
}

// handleFeedRequest confirms the leadership, because a deposed leader may lack steps, or the purge that removes an event's ids.
func (f *feedServer) handleFeedRequest(request *FeedRequest, reply func(*Reply)) {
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

// readFeed merges the tenant's rows of both logs by logical time. The whole merge stops at the first
// step that is not final, which it returns: a later step of either log may follow from that one.
func (f *feedServer) readFeed(request *FeedRequest) (page *FeedPage, tentative *writtenStep) {
	tenant, limit := ids.Tenant(request.Tenant), int(request.Limit)
	var logs [2][]*FeedEvent
	page = &FeedPage{}
	for site := range logs {
		deferred, isSettled := f.findDeferredPurges(request, ids.Site(site))
		if isSettled {
			page.SettledPurgeSites = append(page.SettledPurgeSites, uint32(site))
		}
		// One row more than the limit, so that the merge never passes the end of a truncated log.
		logs[site] = slices.Concat(deferred, scanFeedRows(f.machine.storage, tenant, ids.Site(site), request.AfterPositions[site], limit+1))
	}
	if f.protocol.TakeoverPosition > f.peer.confirmedPosition {
		// If this group is lost before the peer ingests the Takeover, the skipped steps become final, so no
		// cursor may pass them yet. No step of this site follows from the peer's steps after them.
		peer := f.machine.getPeerSite()
		logs[peer] = slices.DeleteFunc(logs[peer], func(event *FeedEvent) bool { return event.Position > f.protocol.PeerWatermark })
	}
	reader, evidence := pageReader{histories: f.machine.histories}, f.peer.getEvidence()
	defer f.pages.recordPage(tenant, &reader, f.environment.GetTime)
	for len(logs[0])+len(logs[1]) > 0 {
		site := ids.SiteA
		if len(logs[0]) == 0 || len(logs[1]) > 0 && logs[1][0].Row.LogicalTime < logs[0][0].Row.LogicalTime {
			site = ids.SiteB
		}
		if page.HasMore = len(page.Events) == limit || reader.isExhausted(); page.HasMore {
			break
		}
		event := logs[site][0]
		source := reader.getCompactHistory(joinEnvelopeKey(tenant, event.Row.EnvelopeSuffix))
		step := writtenStep{tenant: tenant, birth: source.getBirth()}
		step.location.Site, step.location.Position = site, event.Position
		if source.purge != nil {
			// The event's content depends on whether the purge takes effect.
			step.location = *source.purge
		}
		var duplicate *history
		if event.Row.Version == 1 {
			duplicate = f.machine.findDuplicate(source.key)
		}
		if duplicate != nil && f.protocol.IsFinal(step.birth, step.location, evidence) {
			// The event is delivered once, and its content depends on whether the other create stays.
			step.birth, step.location = duplicate.getBirth(), duplicate.steps[0].location
		}
		if !f.protocol.IsFinal(step.birth, step.location, evidence) {
			page.IsBlocked = f.hidesFinalSteps(tenant, logs)
			return page, &step
		}
		// Under a grant a purge cannot be voided, but the peer still serves the envelope, and keeps it if this site is destroyed.
		event.IsDeferred = event.isPurge() && event.Position > f.getTwoSitePosition(site)
		if event.IsDeferred && len(request.DeferredPurges) == 0 {
			page.IsBlocked = f.hidesFinalSteps(tenant, logs)
			break
		}
		if !source.isPurgeOrdered() {
			event.resolveIDs(source)
		}
		if duplicate != nil {
			event.DuplicateOf = duplicate.key.GetID().String()
		}
		reader.loadedSize += event.SizeVT()
		page.Events, logs[site] = append(page.Events, event), logs[site][1:]
	}
	return page, nil
}

// hidesFinalSteps reports whether a page stops before steps that may be acknowledged, in an outage or at a row that
// is older than maxFeedLag. remaining holds the rows that the page lacks.
func (f *feedServer) hidesFinalSteps(tenant ids.Tenant, remaining [2][]*FeedEvent) bool {
	site := f.machine.options.Site
	mayBeFinal := func(event *FeedEvent) bool {
		return event.Row.Version == 1 || event.Position <= max(f.peer.confirmedPosition, f.inheritedPosition)
	}
	nowUnixMicro, _ := f.operations.evaluator.readStepTime()
	isLate := func(rows []*FeedEvent) bool {
		return len(rows) > 0 && nowUnixMicro-rows[0].Row.TimeUnixMicro >= maxFeedLag.Microseconds()
	}
	if isOutage := f.peer.isAbsent && f.protocol.IsDetached; !isOutage && !slices.ContainsFunc(remaining[:], isLate) {
		return false
	}
	return len(remaining[site.GetPeer()]) > 0 || slices.ContainsFunc(remaining[site], mayBeFinal) ||
		f.protocol.IsDetached && len(scanFeedRows(f.machine.storage, tenant, site, f.protocol.DetachPosition, 1)) > 0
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
	if f.replyCount == 0 {
		f.replies, f.awaited = map[ids.Tenant][]func(*Reply){}, map[ids.Tenant]awaitedStep{}
		f.deadline = f.now.Add(FeedWatchTimeout)
	}
	f.replies[tenant], f.replyCount = append(f.replies[tenant], reply), f.replyCount+1
	if tentative != nil {
		f.awaitStep(*tentative)
	}
}

// awaitStep keeps the earlier of two steps of one log, which becomes final first.
func (f *feedServer) awaitStep(step writtenStep) {
	known, isKnown := f.awaited[step.tenant]
	if !isKnown || known.location.Site == step.location.Site && step.location.Position < known.location.Position {
		f.awaited[step.tenant] = awaitedStep{step, cmp.Or(known.deadline, f.environment.GetTime().Add(maxFeedLag/2))}
	}
}

func (f *feedServer) observeOutcome(result *outcome) {
	if f.replyCount == 0 {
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
