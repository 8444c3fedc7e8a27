package shard

import (
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// feedPager builds one page of the feed.
type feedPager struct {
	*feedServer
	request *FeedRequest
	tenant  ids.Tenant
	reader  pageReader
	page    *FeedPage
	// usesRanges is false while a node of release 0.3, which refuses a cursor with ranges, may run.
	usesRanges bool
	// positions and ranges are the cursor after the events of page. reportedRanges is the latest that page contains.
	positions              [2]uint64
	ranges, reportedRanges *FeedRanges
}

// readFeed merges the tenant's rows of both logs by logical time. The merge stops at the first step that is not
// final, which it returns: a later step of either log may follow from that one. Only those that cannot are added after it.
func (f *feedServer) readFeed(request *FeedRequest) (page *FeedPage, tentative *writtenStep) {
	p := &feedPager{
		feedServer: f, request: request, tenant: ids.Tenant(request.Tenant), reader: pageReader{histories: f.machine.histories}, page: &FeedPage{},
		usesRanges: f.machine.isVersionActive(clusterversion.CorrectedRules), positions: [2]uint64(request.AfterPositions), ranges: request.Ranges,
	}
	defer f.pages.recordPage(p.tenant, &p.reader, f.environment.GetTime)
	logs := [2][]*FeedEvent{p.scanLog(ids.SiteA), p.scanLog(ids.SiteB)}
	p.page.Ranges, p.reportedRanges = p.ranges, p.ranges
	p.reportUncheckedDuplicates(ids.SiteA)
	p.reportUncheckedDuplicates(ids.SiteB)
	for len(logs[0])+len(logs[1]) > 0 && !p.endIfFull() {
		site := ids.SiteA
		if len(logs[0]) == 0 || len(logs[1]) > 0 && logs[1][0].Row.LogicalTime < logs[0][0].Row.LogicalTime {
			site = ids.SiteB
		}
		if tentative = p.prepareEvent(logs[site][0]); tentative != nil {
			peer := f.machine.getPeerSite()
			logs[peer] = p.addIndependentPeerEvents(logs[peer])
			p.addIndependentEvents(logs[f.machine.options.Site])
			p.page.IsBlocked = p.hidesFinalSteps(logs)
			break
		}
		if logs[site][0].IsDeferred && len(request.DeferredPurges) == 0 {
			p.page.IsBlocked = p.hidesFinalSteps(logs)
			break
		}
		p.takeNextEvent(logs[site][0])
		logs[site] = logs[site][1:]
	}
	if p.ranges != p.reportedRanges {
		p.addEvent(&FeedEvent{IsSkipped: true})
	}
	// The step of an express copy may have a two_site receipt, but gets its row only when the mirror reaches it.
	if !f.peer.isAbsent && f.hasCopyAheadOfMirror(p.tenant) {
		p.page.HasMore = true
	}
	return p.page, tentative
}

// scanLog returns the undelivered rows of the log of site. It returns one more than the limit, so that the merge never
// passes the end of a truncated log.
func (p *feedPager) scanLog(site ids.Site) []*FeedEvent {
	purges, isSettled := p.findDeferredPurges(p.request, site)
	if isSettled {
		p.page.SettledPurgeSites = append(p.page.SettledPurgeSites, uint32(site))
	}
	p.recordLostRange(site)
	p.recordVoidedRange(site)
	afterPosition := max(p.positions[site], p.getDeferredRange(site).GetLastPosition())
	events := slices.Concat(purges, p.scanDeferredRange(site), scanFeedRows(p.machine.storage, p.tenant, site, afterPosition, int(p.request.Limit)+1))
	return slices.DeleteFunc(events, func(event *FeedEvent) bool { return p.isWithheld(site, event.Position) })
}

// isWithheld reports whether no cursor may pass a position yet. If this group is lost before the peer ingests the
// Takeover, the skipped steps become final. No step of this site follows from the peer's steps after them.
func (f *feedServer) isWithheld(site ids.Site, position uint64) bool {
	return site != f.machine.options.Site && f.protocol.TakeoverPosition > f.peer.confirmedPosition && position > f.protocol.PeerWatermark
}

func (p *feedPager) isFull() bool {
	return len(p.page.Events) >= int(p.request.Limit) || p.reader.isExhausted()
}

// endIfFull precedes each row that the page could take.
func (p *feedPager) endIfFull() bool {
	p.page.HasMore = p.page.HasMore || p.isFull()
	return p.isFull()
}

// prepareEvent completes event and returns nil, or returns the step that is not final and on which its content depends.
func (p *feedPager) prepareEvent(event *FeedEvent) (tentative *writtenStep) {
	source, evidence := p.reader.getCompactHistory(joinEnvelopeKey(p.tenant, event.Row.EnvelopeSuffix)), p.peer.getEvidence()
	step := writtenStep{tenant: p.tenant, birth: source.getBirth(), location: crosssite.StepLocation{Site: ids.Site(event.Site), Position: event.Position}}
	if source.purge != nil {
		// The event's content depends on whether the purge takes effect.
		step.location = *source.purge
	}
	var duplicate *history
	if event.Row.Version == 1 {
		duplicate = p.machine.findDuplicate(source.key)
	}
	if duplicate != nil && p.protocol.IsFinal(step.birth, step.location, evidence) {
		// The event is delivered once, and its content depends on whether the other create stays.
		step.birth, step.location = duplicate.getBirth(), duplicate.steps[0].location
	}
	if !p.protocol.IsFinal(step.birth, step.location, evidence) {
		return &step
	}
	// Under a grant a purge cannot be voided, but the peer still serves the envelope, and keeps it if this site is destroyed.
	event.IsDeferred = event.isPurge() && event.Position > p.getTwoSitePosition(ids.Site(event.Site))
	if !source.isPurgeOrdered() {
		event.resolveIDs(source)
	}
	// Only the second of the two creates in a chain of cursors names the other.
	if duplicate != nil && p.hasPassedCreate(duplicate) {
		event.DuplicateOf = duplicate.key.GetID().String()
	}
	return nil
}

// takeNextEvent is takeEvent for the first undelivered row of its log.
func (p *feedPager) takeNextEvent(event *FeedEvent) {
	site := ids.Site(event.Site)
	if deferred := p.getDeferredRange(site); deferred.containsPosition(event.Position) {
		if p.hasDeferredCreates(site) && p.ranges.FindRange(FeedRangeKind_FEED_RANGE_KIND_UNCHECKED, site) != nil {
			p.page.HasMore = true // The next page may check that range.
		}
		p.ranges = p.ranges.trimRange(deferred, event.Position+1)
	}
	p.takeEvent(event)
}

// takeEvent moves the cursor over a prepared event.
func (p *feedPager) takeEvent(event *FeedEvent) {
	p.positions[event.Site] = max(p.positions[event.Site], event.Position)
	isPossible, isCertain := p.findEarlierDelivery(event)
	switch event.IsSkipped = isCertain; {
	case isPossible && !isCertain:
		p.page.IsCursorLost = true
	case event.IsSkipped && event.DuplicateOf != "":
		// The duplicate may have been delivered while no site held this create.
		p.extendUncheckedRange(event)
		p.page.HasMore = true
	case event.Row.Version == 1 && event.DuplicateOf == "":
		p.recordUncheckedCreate(event)
	}
	p.addEvent(event)
}

func (p *feedPager) addEvent(event *FeedEvent) {
	if p.ranges != p.reportedRanges {
		event.Ranges, p.reportedRanges = p.ranges, p.ranges
	}
	p.reader.loadedSize += event.SizeVT()
	p.page.Events = append(p.page.Events, event)
}

// hidesFinalSteps reports whether the page stops before steps that may be acknowledged, in an outage or at a row that
// is older than maxFeedLag. remaining holds the rows at which the merge has stopped.
func (p *feedPager) hidesFinalSteps(remaining [2][]*FeedEvent) bool {
	site := p.machine.options.Site
	mayBeFinal := func(event *FeedEvent) bool {
		return !p.hasPassed(event) && (event.Row.Version == 1 || event.Position <= max(p.peer.confirmedPosition, p.inheritedPosition))
	}
	nowUnixMicro, _ := p.operations.evaluator.readStepTime()
	isLate := func(rows []*FeedEvent) bool {
		return len(rows) > 0 && nowUnixMicro-rows[0].Row.TimeUnixMicro >= maxFeedLag.Microseconds()
	}
	if isOutage := p.peer.isAbsent && p.protocol.IsDetached; !isOutage && !slices.ContainsFunc(remaining[:], isLate) {
		return false
	}
	return len(remaining[site.GetPeer()]) > 0 || slices.ContainsFunc(remaining[site], mayBeFinal) ||
		p.protocol.IsDetached && len(scanFeedRows(p.machine.storage, p.tenant, site, max(p.protocol.DetachPosition, p.positions[site]), 1)) > 0
}
