package coordinator

import (
	"context"
	"strconv"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/progress"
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

// feedRead is one request for a page of the feed. Each shard has at most one call, timer or watch
// outstanding, so a send to results never blocks.
type feedRead struct {
	*Coordinator
	tenant    ids.Tenant
	mode      shard.FeedMode
	limit     uint32
	positions feedPositions
	results   chan feedResult
	// pages holds the latest answer of each shard, or nil.
	pages []*shard.FeedPage
}

// feedResult is the answer of a shard. Without a page, the shard must be read again.
type feedResult struct {
	shard ids.Shard
	page  *shard.FeedPage
}

// ReadFeed implements service.Store.
func (c *Coordinator) ReadFeed(ctx context.Context, tenant ids.Tenant, query service.FeedQuery) (service.FeedPage, error) {
	shardCount, waitDeadline := c.options.ShardCount, time.Now().Add(query.Wait)
	scope := cursorScope{format: cursorFormatFeed, clusterID: c.options.ClusterID, tenant: tenant}
	read := &feedRead{
		Coordinator: c, tenant: tenant, limit: getShardLimit(query.Limit, shardCount), positions: make(feedPositions, shardCount),
		results: make(chan feedResult, shardCount), pages: make([]*shard.FeedPage, shardCount),
	}
	if query.Cursor == service.CursorNow {
		read.mode = shard.FeedMode_FEED_MODE_FIND_END
	} else if query.Cursor != "" && !read.positions.decodePayload(scope.decodeCursor(query.Cursor)) {
		return service.FeedPage{}, newCursorError(query.Cursor)
	}
	if err := c.checkNotFencedOrIsolated(); err != nil {
		return service.FeedPage{}, err
	}
	hasEvents, err := read.readAllShards(ctx)
	if err == nil && !hasEvents && query.Wait > 0 && query.Cursor != service.CursorNow {
		err = read.waitForEvents(ctx, waitDeadline, query.StopWaiting)
	}
	if err != nil {
		return service.FeedPage{}, err
	}
	page := mergeFeedPages(read.pages, read.positions, query.Limit)
	page.Cursor = scope.encodeCursor(read.positions.encodePayload())
	return page, nil
}

func (r *feedRead) newRequest(id ids.Shard, mode shard.FeedMode, limit uint32) *shard.FeedRequest {
	positions := r.positions[id]
	return &shard.FeedRequest{Mode: mode, Tenant: r.tenant[:], AfterPositions: positions[:], Limit: limit}
}

func (r *feedRead) startRead(id ids.Shard) {
	r.options.Shards.StartCall(id, &shard.Call{FeedRequest: r.newRequest(id, r.mode, r.limit)}, operationTimeout, func(reply *shard.Reply, err error) {
		if page := reply.GetFeedPage(); err == nil && page != nil {
			r.results <- feedResult{id, page}
		} else {
			time.AfterFunc(feedRetryDelay, func() { r.results <- feedResult{shard: id} })
		}
	})
}

// readAllShards does not let an unavailable shard hold up the events of the others. It fails if that
// shard may have the only events, because an empty page would hide the outage.
func (r *feedRead) readAllShards(ctx context.Context) (hasEvents bool, err error) {
	for id := range r.pages {
		r.startRead(ids.Shard(id))
	}
	timer := time.NewTimer(operationTimeout)
	defer timer.Stop()
	for missingCount := len(r.pages); missingCount > 0; {
		select {
		case result := <-r.results:
			if result.page == nil {
				r.startRead(result.shard)
				continue
			}
			r.pages[result.shard], missingCount = result.page, missingCount-1
			if !hasEvents && len(result.page.Events) > 0 {
				hasEvents = true
				timer.Reset(slowShardTimeout)
			}
		case <-timer.C:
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

// waitForEvents returns when a shard has events, at deadline, or when stop is closed.
func (r *feedRead) waitForEvents(ctx context.Context, deadline time.Time, stop <-chan struct{}) error {
	defer r.feedWatches.removeReader(r)
	for id := range r.pages {
		r.feedWatches.addReader(r, ids.Shard(id))
	}
	timer, ticker := time.NewTimer(time.Until(deadline)), time.NewTicker(progressInterval)
	defer timer.Stop()
	defer ticker.Stop()
	for progress.Report(ctx); ; {
		select {
		case result := <-r.results:
			switch {
			case result.page == nil:
				r.startRead(result.shard)
			case len(result.page.Events) == 0:
				r.feedWatches.addReader(r, result.shard)
			default:
				r.pages[result.shard] = result.page
				return nil
			}
		case <-ticker.C:
			progress.Report(ctx)
			if err := r.checkNotFencedOrIsolated(); err != nil {
				return err
			}
		case <-timer.C:
			return nil
		case <-stop:
			return nil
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

// convertEvent derives the event's id from its log position. Unlike a version, that is not used again
// after a step was lost with a destroyed site.
func convertEvent(event *shard.FeedEvent) service.Event {
	row, envelopeID, site := event.Row, event.GetEnvelopeID().String(), ids.Site(event.Site).String()
	converted := service.Event{
		ID: envelopeID + "-" + site + strconv.FormatUint(event.Position, 16), EnvelopeID: envelopeID, Version: row.GetVersion(),
		Type: row.GetType().GetName(), Status: row.GetStatus().GetName(), Time: time.UnixMicro(row.GetTimeUnixMicro()).UTC().Format(timeLayout), Site: site,
		PartyID: event.PartyId, PendingPartyIDs: append([]string{}, event.PendingPartyIds...), ExternalID: event.ExternalId,
	}
	if converted.Type == "" {
		converted.Type = "purge"
	}
	return converted
}
