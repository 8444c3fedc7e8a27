package query

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// slowShardTimeout is how long a page that has events waits for the remaining shards.
	slowShardTimeout = 250 * time.Millisecond
	// blockedShardTimeout lets a confirmation arrive before a read fails, as when a purge in flight hides old events.
	blockedShardTimeout = time.Second
	feedRetryDelay      = 50 * time.Millisecond
	// progressInterval is how often a long poll checks that this node can still serve it.
	progressInterval = time.Second
	// timeLayout is the format of the times of steps.
	timeLayout = "2006-01-02T15:04:05.000000Z"
)

var errCursorLost = problem.Errorf(problem.InvalidRequest,
	"the cursor follows events that this cluster no longer has, as after a restore from a backup; read the feed again without a cursor")

// feedRead is one request for a page of the feed. Each shard has at most one call, timer or watch
// outstanding, so a send to results never blocks.
type feedRead struct {
	*Service
	feedCursor
	tenant     ids.Tenant
	mode       shard.FeedMode
	limit      uint32
	isLongPoll bool
	startTime  time.Time
	results    chan feedResult
	// pages holds the latest answer of each shard, or nil while it may have unread events.
	pages []*shard.FeedPage
	// eventReadTime precedes the reads of all pages that have events.
	eventReadTime time.Time
	// isCursorInDoubt is set when a shard is read again to confirm that the cursor is lost.
	isCursorInDoubt atomic.Bool
}

// feedResult is the answer of a shard. Without a page or an error, the shard must be read again.
type feedResult struct {
	shard ids.Shard
	page  *shard.FeedPage
	err   error
	// callTime is when the read began. It is zero for the end of a watch.
	callTime time.Time
}

// ReadFeed implements storeapi.Store.
func (s *Service) ReadFeed(ctx context.Context, tenant ids.Tenant, query storeapi.FeedQuery) (storeapi.FeedPage, error) {
	key := feedReadKey{tenant, query.Cursor, query.Limit, query.Wait > 0 && query.Cursor != storeapi.CursorNow}
	page, err := s.feedReads.readPage(ctx, key, query, s.runFeedRead)
	if err == nil && key.isLongPoll && len(page.Events) == 0 {
		page.HasMore = page.HasMore || slices.ContainsFunc(s.subscriptions, func(each *shardSubscription) bool { return each.isFailing.Load() })
	}
	return page, err
}

// runFeedRead returns from a long poll only with events or an error.
func (s *Service) runFeedRead(ctx context.Context, shared *sharedFeedRead) (storeapi.FeedPage, error) {
	shardCount, key := s.options.ShardCount, shared.key
	read := &feedRead{
		Service: s, tenant: key.tenant, isLongPoll: key.isLongPoll, limit: getShardLimit(key.limit, shardCount), feedCursor: newFeedCursor(shardCount),
		results: make(chan feedResult, shardCount), pages: make([]*shard.FeedPage, shardCount),
	}
	if key.cursor == storeapi.CursorNow {
		read.mode = shard.FeedMode_FEED_MODE_FIND_END
	} else if key.cursor != "" && !read.decodeText(read.getScope(), key.cursor) {
		return storeapi.FeedPage{}, newCursorError(key.cursor)
	}
	if err := s.options.CheckServing(); err != nil {
		return storeapi.FeedPage{}, err
	}
	endFanOut, err := s.startFanOut(ctx, key.tenant, key.limit, 1)
	if err != nil {
		return storeapi.FeedPage{}, err
	}
	if read.startTime = time.Now(); !key.isLongPoll {
		// The answer could be older than a later request. A long poll's watches report what its first calls miss.
		s.feedReads.endJoining(shared)
	}
	hasEvents, err := read.readAllShards(ctx)
	if err == nil && !hasEvents && !key.isLongPoll && slices.ContainsFunc(read.pages, (*shard.FeedPage).GetIsBlocked) {
		err = problem.Unavailablef(problem.ReasonPeerUnreachable, "the next events follow a step that site %s has not confirmed", s.options.Site.GetPeer())
	}
	if endFanOut(read.countEvents()); err == nil && !hasEvents && key.isLongPoll {
		shared.emptyPage = read.buildPage(key.limit)
		shared.hasMore.Store(shared.emptyPage.HasMore)
		close(shared.waiting)
		err = read.waitForEvents(ctx, &shared.hasMore)
	}
	if err != nil {
		return storeapi.FeedPage{}, err
	}
	shared.eventReadTime = read.eventReadTime
	return read.buildPage(key.limit), nil
}

func (r *feedRead) countEvents() (count int) {
	for _, page := range r.pages {
		count += len(page.GetEvents())
	}
	return count
}

func (r *feedRead) getScope() cursorScope {
	return cursorScope{clusterID: r.options.ClusterID, tenant: r.tenant}
}

func (r *feedRead) buildPage(limit int) storeapi.FeedPage {
	next := r.cloneCursor()
	page := mergeFeedPages(r.pages, next, limit)
	page.Cursor = next.encodeText(r.getScope())
	return page
}

func (r *feedRead) newRequest(id ids.Shard, mode shard.FeedMode, limit uint32) *shard.FeedRequest {
	positions, times, deferred := r.positions[id], r.times[id], r.deferredPurges[id]
	request := &shard.FeedRequest{Mode: mode, Tenant: r.tenant[:], AfterPositions: positions[:], Limit: limit, AfterTimes: times[:], Ranges: r.ranges[id]}
	empty := &shard.DeferredPurges{}
	request.DeferredPurges = []*shard.DeferredPurges{cmp.Or(deferred[0], empty), cmp.Or(deferred[1], empty)}
	return request
}

// startRead does nothing if ctx ends first.
func (r *feedRead) startRead(ctx context.Context, id ids.Shard) {
	endCall, err := r.startFanOutCall(ctx, r.tenant)
	if err != nil {
		return
	}
	callTime := time.Now()
	r.options.Shards.StartCall(id, &shard.Call{FeedRequest: r.newRequest(id, r.mode, r.limit)}, shardhost.OperationTimeout, func(reply *shard.Reply, _ error) {
		endCall()
		r.handleReply(id, callTime, reply)
	})
}

// startAllReads calls only those shards by themselves that a survey omits.
func (r *feedRead) startAllReads(ctx context.Context) {
	replies, callTime := make([]*shard.Reply, len(r.pages)), time.Now()
	if r.mode == shard.FeedMode_FEED_MODE_READ && r.canSurvey(r.limit) {
		calls := make([]*shard.Call, len(r.pages))
		for id := range calls {
			calls[id] = &shard.Call{FeedRequest: r.newRequest(ids.Shard(id), r.mode, r.limit)}
		}
		replies = r.options.Shards.SurveyShards(ctx, calls)
	}
	for id, reply := range replies {
		if reply == nil {
			r.startRead(ctx, ids.Shard(id))
		} else {
			r.handleReply(ids.Shard(id), callTime, reply)
		}
	}
}

// handleReply takes a nil reply for a call that has failed.
func (r *feedRead) handleReply(id ids.Shard, callTime time.Time, reply *shard.Reply) {
	isLossCertain := callTime.Sub(r.startTime) >= shard.CursorDoubtTime
	switch page := reply.GetFeedPage(); {
	case len(reply.GetResults()) > 0 && reply.Results[0].Problem != nil:
		r.results <- feedResult{shard: id, err: reply.Results[0].GetError()}
		return
	case page == nil:
	case page.IsCursorLost && !isLossCertain:
		r.isCursorInDoubt.Store(true)
	case page.IsBlocked && len(page.Events) == 0 && !r.isLongPoll && callTime.Sub(r.startTime) < blockedShardTimeout:
	default:
		r.results <- feedResult{shard: id, page: page, callTime: callTime}
		return
	}
	time.AfterFunc(feedRetryDelay, func() { r.results <- feedResult{shard: id, callTime: callTime} })
}

// readAllShards does not let an unavailable shard hold up the events of the others. It fails if that
// shard may have the only events, because an empty page would hide the outage.
func (r *feedRead) readAllShards(ctx context.Context) (hasEvents bool, err error) {
	r.eventReadTime = time.Now()
	r.startAllReads(ctx)
	timer := time.NewTimer(shardhost.OperationTimeout)
	defer timer.Stop()
	for missingCount := len(r.pages); missingCount > 0; {
		select {
		case result := <-r.results:
			if result.err != nil {
				return false, result.err
			}
			if result.page == nil {
				r.startRead(ctx, result.shard)
				continue
			}
			if result.page.IsCursorLost {
				return false, errCursorLost
			}
			r.pages[result.shard], missingCount = result.page, missingCount-1
			if !hasEvents && len(result.page.Events) > 0 {
				hasEvents = true
				timer.Reset(slowShardTimeout)
			}
		case <-timer.C:
			if hasEvents && r.isCursorInDoubt.Swap(false) {
				timer.Reset(slowShardTimeout)
				continue
			}
			if hasEvents {
				return true, nil
			}
			return false, problem.Unavailablef(problem.ReasonNoQuorum, "%d of %d shards have no working leader at site %s", missingCount, len(r.pages), r.options.Site)
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return hasEvents, nil
}

// waitForEvents returns when a shard has events. It fails once a shard has failed its reads for about shardhost.OperationTimeout.
// Meanwhile it keeps hasMore at the value for an empty page.
func (r *feedRead) waitForEvents(ctx context.Context, hasMore *atomic.Bool) error {
	defer r.stopWatching()
	hasMoreByShard := make([]bool, len(r.pages))
	for id, page := range r.pages {
		hasMoreByShard[id] = mayOmitEvents(page)
		r.watchShard(ctx, ids.Shard(id))
	}
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	// failureTimes holds the callTime of the first of each shard's consecutive failed reads, or the zero time.
	failureTimes := make([]time.Time, len(r.pages))
	for {
		select {
		case result := <-r.results:
			r.pages[result.shard] = result.page
			if !result.callTime.IsZero() {
				hasMoreByShard[result.shard] = mayOmitEvents(result.page)
				hasMore.Store(slices.Contains(hasMoreByShard, true))
			}
			failureTime := &failureTimes[result.shard]
			if *failureTime = cmp.Or(*failureTime, result.callTime); result.page != nil {
				*failureTime = time.Time{}
			}
			switch {
			case result.err != nil:
				return result.err
			case !failureTime.IsZero() && time.Since(*failureTime) >= shardhost.OperationTimeout-shardhost.ReplyMargin:
				return problem.Unavailablef(problem.ReasonNoQuorum, "shard %d has no working leader at site %s", result.shard, r.options.Site)
			case result.page == nil:
				r.startRead(ctx, result.shard)
			case result.page.IsCursorLost:
				return errCursorLost
			case len(result.page.Events) == 0:
				r.watchShard(ctx, result.shard)
			default:
				r.eventReadTime = result.callTime
				return nil
			}
		case <-ticker.C:
			if err := r.options.CheckServing(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// watchShard leads to a result without a page once the shard may have events.
func (r *feedRead) watchShard(ctx context.Context, id ids.Shard) {
	if r.options.CanSubscribe() {
		r.subscriptions[id].addReader(ctx, r)
	} else {
		r.feedWatches.addReader(ctx, r, id)
	}
}

func (r *feedRead) stopWatching() {
	r.feedWatches.removeReader(r)
	for _, subscription := range r.subscriptions {
		subscription.removeReader(r)
	}
}

// mayOmitEvents takes nil for a shard that has not answered in time.
func mayOmitEvents(page *shard.FeedPage) bool { return page == nil || page.HasMore || page.IsBlocked }

// mergeFeedPages takes up to limit events and advances cursor over them. It keeps each shard's order
// and otherwise takes the oldest event first, so that no shard starves.
func mergeFeedPages(pages []*shard.FeedPage, cursor feedCursor, limit int) storeapi.FeedPage {
	merged := storeapi.FeedPage{Events: []storeapi.Event{}}
	remaining := make([][]*shard.FeedEvent, len(pages))
	for id, page := range pages {
		remaining[id], merged.HasMore = page.GetEvents(), merged.HasMore || mayOmitEvents(page)
		cursor.startPage(id, page)
	}
	for size := 0; ; {
		oldest := -1
		for id, events := range remaining {
			if len(events) > 0 && (oldest < 0 || events[0].Row.GetTimeUnixMicro() < remaining[oldest][0].Row.GetTimeUnixMicro()) {
				oldest = id
			}
		}
		if oldest < 0 || len(merged.Events) == limit || size > maxListSize {
			merged.HasMore = merged.HasMore || oldest >= 0
			return merged
		}
		event := remaining[oldest][0]
		remaining[oldest] = remaining[oldest][1:]
		if cursor.takeEvent(oldest, event); !event.IsDeferred && !event.IsSkipped {
			merged.Events, size = append(merged.Events, convertEvent(event)), size+event.SizeVT()
		}
	}
}

// convertEvent derives the event's id from its first log position. Unlike a version, that is not used again
// after a step was lost with a destroyed site. A log can reuse a position after a cold start, so an extended id adds the version and the time.
func convertEvent(event *shard.FeedEvent) storeapi.Event {
	row, envelopeID, site, position := event.Row, event.GetEnvelopeID().String(), ids.Site(event.Site).String(), event.Position
	if row.GetOriginalPosition() != 0 {
		site, position = ids.Site(row.OriginalSite).String(), row.OriginalPosition
	}
	converted := storeapi.Event{
		ID: envelopeID + "-" + site + strconv.FormatUint(position, 16), EnvelopeID: envelopeID, Version: row.GetVersion(),
		Type: row.GetType().GetName(), Status: row.GetStatus().GetName(), Time: time.UnixMicro(row.GetTimeUnixMicro()).UTC().Format(timeLayout), Site: site,
		PartyID: event.PartyId, PendingPartyIDs: append([]string{}, event.PendingPartyIds...), ExternalID: event.ExternalId, DuplicateOf: event.DuplicateOf,
		BulkSendID: hex.EncodeToString(event.BulkSendId),
	}
	if row.GetHasExtendedEventId() {
		converted.ID += "-" + strconv.FormatUint(uint64(row.Version), 16) + "-" + strconv.FormatUint(uint64(row.TimeUnixMicro), 16)
	}
	if converted.Type == "" {
		converted.Type = "purge"
	}
	if event.IsDuplicateReport {
		converted.ID, converted.Type = envelopeID+"-"+event.DuplicateOf, "duplicate"
	}
	return converted
}
