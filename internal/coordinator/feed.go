package coordinator

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/shard"
)

const (
	// slowShardTimeout is how long a page that has events waits for the remaining shards.
	slowShardTimeout = 250 * time.Millisecond
	feedRetryDelay   = 50 * time.Millisecond
	// progressInterval keeps the API's progress timeout from ending a long poll.
	progressInterval = time.Second
	// timeLayout is the format of the times of steps.
	timeLayout = "2006-01-02T15:04:05.000000Z"
)

var errCursorLost = problem.Errorf(problem.InvalidRequest,
	"the cursor follows events that this cluster no longer has, as after a restore from a backup; read the feed again without a cursor")

// feedRead is one request for a page of the feed. Each shard has at most one call, timer or watch
// outstanding, so a send to results never blocks.
type feedRead struct {
	*Coordinator
	feedCursor
	tenant    ids.Tenant
	mode      shard.FeedMode
	limit     uint32
	startTime time.Time
	results   chan feedResult
	// pages holds the latest answer of each shard, or nil.
	pages []*shard.FeedPage
	// isCursorInDoubt is set when a shard is read again to confirm that the cursor is lost.
	isCursorInDoubt atomic.Bool
}

// feedResult is the answer of a shard. Without a page, the shard must be read again.
type feedResult struct {
	shard ids.Shard
	page  *shard.FeedPage
}

// ReadFeed implements service.Store.
func (c *Coordinator) ReadFeed(ctx context.Context, tenant ids.Tenant, query service.FeedQuery) (service.FeedPage, error) {
	deadline := time.Now().Add(query.Wait)
	shared := c.feedReads.joinRead(feedReadKey{tenant, query.Cursor, query.Limit, query.Wait > 0 && query.Cursor != service.CursorNow}, c.runFeedRead)
	defer c.feedReads.leaveRead(shared)
	return shared.waitForPage(ctx, deadline, query)
}

// runFeedRead returns from a long poll only with events or an error.
func (c *Coordinator) runFeedRead(ctx context.Context, shared *sharedFeedRead) (service.FeedPage, error) {
	shardCount, key := c.options.ShardCount, shared.key
	read := &feedRead{
		Coordinator: c, tenant: key.tenant, limit: getShardLimit(key.limit, shardCount), feedCursor: newFeedCursor(shardCount),
		results: make(chan feedResult, shardCount), pages: make([]*shard.FeedPage, shardCount),
	}
	if key.cursor == service.CursorNow {
		read.mode = shard.FeedMode_FEED_MODE_FIND_END
	} else if key.cursor != "" && !read.decodeText(read.getScope(), key.cursor) {
		return service.FeedPage{}, newCursorError(key.cursor)
	}
	if err := c.checkNotFencedOrIsolated(); err != nil {
		return service.FeedPage{}, err
	}
	endFanOut, err := c.startFanOut(ctx, key.tenant)
	if err != nil {
		return service.FeedPage{}, err
	}
	if read.startTime = time.Now(); !key.isLongPoll {
		// The answer could be older than a later request. A long poll's watches report what its first calls miss.
		c.feedReads.endJoining(shared)
	}
	hasEvents, err := read.readAllShards(ctx)
	if endFanOut(); err == nil && !hasEvents && key.isLongPoll {
		shared.emptyPage = read.buildPage(key.limit)
		close(shared.waiting)
		err = read.waitForEvents(ctx)
	}
	if err != nil {
		return service.FeedPage{}, err
	}
	return read.buildPage(key.limit), nil
}

func (r *feedRead) getScope() cursorScope {
	return cursorScope{clusterID: r.options.ClusterID, tenant: r.tenant}
}

func (r *feedRead) buildPage(limit int) service.FeedPage {
	next := feedCursor{slices.Clone(r.positions), slices.Clone(r.times)}
	page := mergeFeedPages(r.pages, next.positions, limit)
	if next.advanceTimes(r.pages); !r.options.Transport.GetClusterVersion().IsActive(clusterversion.Recovery) {
		clear(next.times) // An older release must be able to read the cursor.
	}
	page.Cursor = next.encodeText(r.getScope())
	return page
}

func (r *feedRead) newRequest(id ids.Shard, mode shard.FeedMode, limit uint32) *shard.FeedRequest {
	positions, times := r.positions[id], r.times[id]
	return &shard.FeedRequest{Mode: mode, Tenant: r.tenant[:], AfterPositions: positions[:], Limit: limit, AfterTimes: times[:]}
}

// startRead does nothing if ctx ends first.
func (r *feedRead) startRead(ctx context.Context, id ids.Shard) {
	endCall, err := r.startFanOutCall(ctx, r.tenant)
	if err != nil {
		return
	}
	isLossCertain := time.Since(r.startTime) >= shard.CursorDoubtTime
	r.options.Shards.StartCall(id, &shard.Call{FeedRequest: r.newRequest(id, r.mode, r.limit)}, operationTimeout, func(reply *shard.Reply, err error) {
		endCall()
		switch page := reply.GetFeedPage(); {
		case err != nil || page == nil:
		case page.IsCursorLost && !isLossCertain:
			r.isCursorInDoubt.Store(true)
		default:
			r.results <- feedResult{id, page}
			return
		}
		time.AfterFunc(feedRetryDelay, func() { r.results <- feedResult{shard: id} })
	})
}

// readAllShards does not let an unavailable shard hold up the events of the others. It fails if that
// shard may have the only events, because an empty page would hide the outage.
func (r *feedRead) readAllShards(ctx context.Context) (hasEvents bool, err error) {
	for id := range r.pages {
		r.startRead(ctx, ids.Shard(id))
	}
	timer := time.NewTimer(operationTimeout)
	defer timer.Stop()
	for missingCount := len(r.pages); missingCount > 0; {
		select {
		case result := <-r.results:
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
			return false, problem.Unavailablef(problem.ReasonNoQuorum, "%d of %d shards have no working leader at site %s", missingCount, len(r.pages), r.site)
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return hasEvents, nil
}

// waitForEvents returns when a shard has events.
func (r *feedRead) waitForEvents(ctx context.Context) error {
	defer r.feedWatches.removeReader(r)
	for id := range r.pages {
		r.feedWatches.addReader(ctx, r, ids.Shard(id))
	}
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case result := <-r.results:
			switch {
			case result.page == nil:
				r.startRead(ctx, result.shard)
			case result.page.IsCursorLost:
				return errCursorLost
			case len(result.page.Events) == 0:
				r.feedWatches.addReader(ctx, r, result.shard)
			default:
				r.pages[result.shard] = result.page
				return nil
			}
		case <-ticker.C:
			if err := r.checkNotFencedOrIsolated(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// mergeFeedPages takes up to limit events and advances positions over them. It keeps each shard's order
// and otherwise takes the oldest event first, so that no shard starves.
func mergeFeedPages(pages []*shard.FeedPage, positions feedPositions, limit int) service.FeedPage {
	merged := service.FeedPage{Events: []service.Event{}}
	remaining := make([][]*shard.FeedEvent, len(pages))
	for id, page := range pages {
		remaining[id], merged.HasMore = page.GetEvents(), merged.HasMore || page.GetHasMore()
		copy(positions[id][:], page.GetEndPositions())
	}
	for {
		oldest := -1
		for id, events := range remaining {
			if len(events) > 0 && (oldest < 0 || events[0].Row.GetTimeUnixMicro() < remaining[oldest][0].Row.GetTimeUnixMicro()) {
				oldest = id
			}
		}
		if oldest < 0 || len(merged.Events) == limit {
			merged.HasMore = merged.HasMore || oldest >= 0
			return merged
		}
		event := remaining[oldest][0]
		remaining[oldest], positions[oldest][event.Site] = remaining[oldest][1:], event.Position
		merged.Events = append(merged.Events, convertEvent(event))
	}
}

// convertEvent derives the event's id from its first log position. Unlike a version, that is not used again
// after a step was lost with a destroyed site.
func convertEvent(event *shard.FeedEvent) service.Event {
	row, envelopeID, site, position := event.Row, event.GetEnvelopeID().String(), ids.Site(event.Site).String(), event.Position
	if row.GetOriginalPosition() != 0 {
		site, position = ids.Site(row.OriginalSite).String(), row.OriginalPosition
	}
	converted := service.Event{
		ID: envelopeID + "-" + site + strconv.FormatUint(position, 16), EnvelopeID: envelopeID, Version: row.GetVersion(),
		Type: row.GetType().GetName(), Status: row.GetStatus().GetName(), Time: time.UnixMicro(row.GetTimeUnixMicro()).UTC().Format(timeLayout), Site: site,
		PartyID: event.PartyId, PendingPartyIDs: append([]string{}, event.PendingPartyIds...), ExternalID: event.ExternalId, DuplicateOf: event.DuplicateOf,
	}
	if converted.Type == "" {
		converted.Type = "purge"
	}
	return converted
}
