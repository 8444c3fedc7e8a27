package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// logPosition identifies a step or a purge by its entry in the log of the site that ordered or restored it.
type logPosition struct {
	site     ids.Site
	position uint64
}

func getLogPosition(stored *shard.StoredStep) logPosition {
	if stored.Restoration != nil {
		return logPosition{ids.Site(stored.Restoration.LogSite), stored.Position}
	}
	return logPosition{ids.Site(stored.Step.Site), stored.Position}
}

// feedConsumer follows the change feed with one cursor, and moves between the sites.
type feedConsumer struct {
	*world
	site   *site
	cursor [2]uint64
	times  [2]int64
	ranges *shard.FeedRanges
	// hasDuplicateOf has an entry for each envelope whose create was delivered.
	hasDuplicateOf map[ids.EnvelopeKey]bool
	isReported     map[ids.EnvelopeKey]bool
	isDelivered    map[logPosition]bool
}

func (w *world) startFeedConsumer() {
	w.consumer = &feedConsumer{world: w, site: w.drawSite(), isDelivered: map[logPosition]bool{}, hasDuplicateOf: map[ids.EnvelopeKey]bool{}, isReported: map[ids.EnvelopeKey]bool{}}
	w.consumer.requestPage(shard.FeedMode_FEED_MODE_READ)
}

func (c *feedConsumer) requestPage(mode shard.FeedMode) {
	timeout := shard.FeedWatchTimeout + time.Second
	if c.isFaultPhase() || mode == shard.FeedMode_FEED_MODE_READ {
		timeout = 300 * time.Millisecond
	}
	request := &shard.FeedRequest{Mode: mode, Tenant: tenant[:], AfterPositions: c.cursor[:], AfterTimes: c.times[:], Ranges: c.ranges, Limit: drawElement[uint32](c.scheduler, 2, 50)}
	c.startCall(c.site, c.site, &shard.Call{FeedRequest: request}, timeout, c.checkFinality, func(reply *shard.Reply, _ error) {
		page := reply.GetFeedPage()
		c.ranges = cmp.Or(page.GetRanges(), c.ranges)
		for _, delivered := range page.GetEvents() {
			if delivered.Row != nil {
				c.consumeEvent(delivered)
			}
			c.ranges = cmp.Or(delivered.Ranges, c.ranges)
		}
		switch {
		case page == nil:
			c.site = c.drawSite()
			c.schedule(operationRetryDelay*5, func() { c.requestPage(shard.FeedMode_FEED_MODE_READ) })
		case mode == shard.FeedMode_FEED_MODE_READ && len(page.Events) == 0:
			c.requestPage(shard.FeedMode_FEED_MODE_WATCH)
		default:
			if len(page.Events) > 0 && c.drawBool(0.2) {
				c.coverage["feed consumer moved"]++
				c.site = c.site.getPeer()
			}
			c.requestPage(shard.FeedMode_FEED_MODE_READ)
		}
	})
}

// checkFinality treats each event as shown at the moment of the reply.
func (c *feedConsumer) checkFinality(reply *shard.Reply) {
	for _, delivered := range reply.FeedPage.GetEvents() {
		steps := c.oracle.chainsByPosition[logPosition{ids.Site(delivered.Site), delivered.Position}]
		// A deposed leader may still deliver a step that was cut back.
		if delivered.Row != nil && int(delivered.Row.Version) == len(steps) && !c.oracle.isTruncated[getLogPosition(steps[len(steps)-1])] {
			c.oracle.recordShown(ids.NewEnvelopeKey(tenant, delivered.GetEnvelopeID()), steps)
		}
	}
}

func (c *feedConsumer) consumeEvent(delivered *shard.FeedEvent) {
	key, version := ids.NewEnvelopeKey(tenant, delivered.GetEnvelopeID()), int(delivered.Row.Version)
	position := logPosition{ids.Site(delivered.Site), delivered.Position}
	c.writeTrace("feed at site %s delivers %v v%d from %s at %#x", c.site.id, keyDescription(key), version, position.site, position.position)
	c.hasDuplicateOf[key] = c.hasDuplicateOf[key] || delivered.DuplicateOf != ""
	if delivered.IsDuplicateReport {
		if c.isReported[key] {
			c.failCheck("feed order", "the duplicate event of %v arrives twice", keyDescription(key))
		}
		c.isReported[key] = true
		return
	}
	if c.isDelivered[position] {
		c.failCheck("feed order", "version %d of %v arrives twice", version, keyDescription(key))
	}
	if position.position <= c.cursor[position.site] {
		deferred := c.ranges.FindRange(shard.FeedRangeKind_FEED_RANGE_KIND_DEFERRED, position.site)
		if position.position < deferred.GetFirstPosition() || position.position > deferred.GetLastPosition() {
			c.failCheck("feed order", "version %d of %v arrives behind the cursor, outside its deferred range", version, keyDescription(key))
		}
		c.coverage["deferred event"]++
	}
	if version > 1 && c.isMissing(c.oracle.chainsByPosition[position][version-2]) {
		c.failCheck("feed order", "version %d of %v arrives before version %d", version, keyDescription(key), version-1)
	}
	if delivered.IsSkipped {
		if !c.isDelivered[logPosition{ids.Site(delivered.Row.OriginalSite), delivered.Row.OriginalPosition}] {
			c.failCheck("feed order", "version %d of %v is skipped, but was not delivered", version, keyDescription(key))
		}
		c.coverage["skipped event"]++
	}
	if position.position > c.cursor[position.site] {
		c.times[position.site] = delivered.Row.GetAppendTime()
	}
	c.isDelivered[position], c.cursor[position.site] = true, max(c.cursor[position.site], position.position)
	if delivered.Row.OriginalPosition != 0 {
		c.isDelivered[logPosition{ids.Site(delivered.Row.OriginalSite), delivered.Row.OriginalPosition}] = true
	}
}

func (c *feedConsumer) isMissing(stored *shard.StoredStep) bool {
	return !c.isDelivered[getLogPosition(stored)]
}

// lacksDuplicateOf is false for an envelope that was not delivered, or that is purged or lost.
func (c *feedConsumer) lacksDuplicateOf(key ids.EnvelopeKey) bool {
	hasDuplicateOf, isDelivered := c.hasDuplicateOf[key]
	return isDelivered && !hasDuplicateOf && len(c.site.getView().readEnvelope(key).steps) > 0
}

// awaitFeed requires that the consumer receives every step that clients have seen, and learns of every duplicate.
func (w *world) awaitFeed(timeout time.Duration) {
	if w.consumer == nil {
		return
	}
	w.waitUntil("feed is complete", timeout, func() string {
		for _, key := range w.oracle.keys {
			if index := slices.IndexFunc(w.oracle.envelopes[key].steps, w.consumer.isMissing); index >= 0 {
				return fmt.Sprintf("the consumer lacks version %d of %v", index+1, keyDescription(key))
			}
			if other, isFound := w.consumer.site.getView().findDuplicate(key); isFound && w.consumer.lacksDuplicateOf(key) && w.consumer.lacksDuplicateOf(other) {
				return fmt.Sprintf("the consumer has no duplicate_of for %v", keyDescription(key))
			}
		}
		return ""
	})
}
