package shard

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"serafin.example/store/internal/ids"
)

const (
	// FeedWatchTimeout is the longest time for which a leader holds a watch.
	FeedWatchTimeout = 10 * time.Second
	// maxFeedWatches bounds the watches that one leader holds. A node starts one per tenant.
	maxFeedWatches = 1 << 16
)

// feedState holds the watches of the change feed. They are apart from operations, so they use up no
// capacity of signers and need no periodic sweep.
type feedState struct {
	// replies holds the watches of each tenant.
	replies    map[ids.Tenant][]func(*Reply)
	replyCount int
	// awaited holds, for some of those tenants, the step whose finality ends their watches.
	awaited map[ids.Tenant]writtenStep
	// All watches end at deadline, which is the zero time if they must end at once.
	deadline time.Time
}

// handleFeedRequest needs no lease and no confirmation of leadership: a final step stays final, and a
// reader that lags only delivers it later.
func (l *leader) handleFeedRequest(request *FeedRequest, reply func(*Reply)) {
	if len(request.Tenant) != len(ids.Tenant{}) || len(request.AfterPositions) != 2 || request.Limit < 1 || request.Limit > MaxPageLength {
		reply(&Reply{IsRefused: true})
		return
	}
	switch request.Mode {
	case FeedMode_FEED_MODE_READ:
		page, _ := l.readFeed(request)
		reply(&Reply{FeedPage: page})
	case FeedMode_FEED_MODE_WATCH:
		l.startFeedWatch(request, reply)
	default:
		ends := make([]uint64, 2)
		ends[l.machine.options.Site], ends[l.machine.getPeerSite()] = l.protocol.LogPosition, l.protocol.MirrorPosition
		if l.protocol.TakeoverPosition > l.peer.confirmedPosition {
			ends[l.machine.getPeerSite()] = l.protocol.PeerWatermark
		}
		reply(&Reply{FeedPage: &FeedPage{EndPositions: ends}})
	}
}

// readFeed merges the tenant's rows of both logs by logical time. The whole merge stops at the first
// step that is not final, which it returns: a later step of either log may follow from that one.
func (l *leader) readFeed(request *FeedRequest) (page *FeedPage, tentative *writtenStep) {
	tenant, limit := ids.Tenant(request.Tenant), int(request.Limit)
	var logs [2][]*FeedEvent
	for site := range logs {
		// One row more than the limit, so that the merge never passes the end of a truncated log.
		logs[site] = scanFeedRows(l.machine.storage, tenant, ids.Site(site), request.AfterPositions[site], limit+1)
	}
	if l.protocol.TakeoverPosition > l.peer.confirmedPosition {
		// If this group is lost before the peer ingests the Takeover, the skipped steps become final, so no
		// cursor may pass them yet. No step of this site follows from the peer's steps after them.
		peer := l.machine.getPeerSite()
		logs[peer] = slices.DeleteFunc(logs[peer], func(event *FeedEvent) bool { return event.Position > l.protocol.PeerWatermark })
	}
	page, reader, evidence := &FeedPage{}, pageReader{histories: l.machine.histories}, l.getEvidence()
	for len(logs[0])+len(logs[1]) > 0 {
		site := ids.SiteA
		if len(logs[0]) == 0 || len(logs[1]) > 0 && logs[1][0].Row.LogicalTime < logs[0][0].Row.LogicalTime {
			site = ids.SiteB
		}
		if page.HasMore = len(page.Events) == limit || reader.isExhausted(); page.HasMore {
			break
		}
		event := logs[site][0]
		source := reader.getHistory(joinEnvelopeKey(tenant, event.Row.EnvelopeSuffix))
		step := writtenStep{tenant: tenant, birth: source.getBirth()}
		step.location.Site, step.location.Position = site, event.Position
		if source.purge != nil {
			// The event's content depends on whether the purge takes effect.
			step.location = *source.purge
		}
		// This holds for a purge too. Under a grant it can no longer be voided, and waiting for the peer's
		// confirmation would stop the tenant's feed for the whole outage.
		if !l.protocol.IsFinal(step.birth, step.location, evidence) {
			return page, &step
		}
		if !source.isPurgeOrdered() {
			event.resolveIDs(source)
		}
		page.Events, logs[site] = append(page.Events, event), logs[site][1:]
	}
	return page, nil
}

func scanFeedRows(storage Reader, tenant ids.Tenant, site ids.Site, afterPosition uint64, limit int) (events []*FeedEvent) {
	if afterPosition >= math.MaxUint64-1 {
		return nil
	}
	storage.Scan(appendFeedKey(nil, tenant, site, afterPosition+1), appendFeedKey(nil, tenant, site, math.MaxUint64), func(key, value []byte) bool {
		events = append(events, &FeedEvent{Row: mustDecode[FeedRow](value), Site: uint32(site), Position: binary.BigEndian.Uint64(key[len(key)-8:])})
		return len(events) < limit
	})
	return events
}

// resolveIDs adds the ids that the tenant chose. They may be personal data, so rows hold only indexes.
func (e *FeedEvent) resolveIDs(source *history) {
	e.ExternalId = source.state.GetExternalID()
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

func (l *leader) startFeedWatch(request *FeedRequest, reply func(*Reply)) {
	s, tenant := &l.feed, ids.Tenant(request.Tenant)
	page, tentative := l.readFeed(request)
	if len(page.Events) > 0 || s.replyCount >= maxFeedWatches {
		reply(&Reply{FeedPage: &FeedPage{}, IsRefused: len(page.Events) == 0})
		return
	}
	if s.replyCount == 0 {
		*s = feedState{replies: map[ids.Tenant][]func(*Reply){}, awaited: map[ids.Tenant]writtenStep{}, deadline: l.now.Add(FeedWatchTimeout)}
	}
	s.replies[tenant], s.replyCount = append(s.replies[tenant], reply), s.replyCount+1
	if tentative != nil {
		s.awaitStep(*tentative)
	}
}

// awaitStep keeps the earlier of two steps of one log, which becomes final first.
func (s *feedState) awaitStep(step writtenStep) {
	known, isKnown := s.awaited[step.tenant]
	if !isKnown || known.location.Site == step.location.Site && step.location.Position < known.location.Position {
		s.awaited[step.tenant] = step
	}
}

func (s *feedState) observeOutcome(result *outcome) {
	if s.replyCount == 0 {
		return
	}
	if result.hasRemovedSteps {
		s.deadline = time.Time{}
	}
	for _, step := range result.writtenSteps {
		if s.replies[step.tenant] != nil {
			s.awaitStep(step)
		}
	}
}

func (l *leader) advanceFeedWatches() {
	s := &l.feed
	if s.replyCount == 0 {
		return
	}
	if l.isDue(s.deadline) {
		s.endAllWatches()
		return
	}
	if len(s.awaited) > 0 && l.protocol.IsDetached {
		l.isDue(l.lease.issuedExpiry)
	}
	for tenant, step := range s.awaited {
		if l.protocol.IsFinal(step.birth, step.location, l.getEvidence()) {
			s.endWatches(tenant)
		}
	}
}

func (s *feedState) endWatches(tenant ids.Tenant) {
	for _, reply := range s.replies[tenant] {
		reply(&Reply{FeedPage: &FeedPage{}})
	}
	s.replyCount -= len(s.replies[tenant])
	delete(s.replies, tenant)
	delete(s.awaited, tenant)
}

func (s *feedState) endAllWatches() {
	for tenant := range s.replies {
		s.endWatches(tenant)
	}
}
