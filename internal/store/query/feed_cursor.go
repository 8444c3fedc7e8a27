package query

import (
	"cmp"
	"encoding/binary"
	"slices"

	"serafin.example/store/internal/records/shard"
)

const cursorTimeUnit = shard.CursorTimeUnit

// feedCursor is the content of a cursor of the feed.
type feedCursor struct {
	positions feedPositions
	// times holds the append time of the event at each position in Unix microseconds, or 0 if it is unknown.
	times [][2]int64
	// deferredPurges holds nil for an empty range. The ranges are never modified.
	deferredPurges [][2]*shard.DeferredPurges
	// ranges may hold nil for a shard that has none.
	ranges []*shard.FeedRanges
}

func newFeedCursor(shardCount int) feedCursor {
	return feedCursor{make(feedPositions, shardCount), make([][2]int64, shardCount), make([][2]*shard.DeferredPurges, shardCount), make([]*shard.FeedRanges, shardCount)}
}

// encodeText stores the newest time, and then 0 for each unknown time or else 1 plus its age in units.
func (c feedCursor) encodeText(scope cursorScope) string {
	var newestTime int64
	for _, pair := range c.times {
		newestTime = max(newestTime, pair[0], pair[1])
	}
	// With a multiple of cursorTimeUnit as the base, a decoded time is not rounded up again.
	newestTime = (newestTime + cursorTimeUnit - 1) / cursorTimeUnit * cursorTimeUnit
	rangeCount, ranges := c.encodeDeferredPurges()
	payload := c.encodeRanges()
	switch {
	case payload != nil:
		scope.format = cursorFormatRangedFeed
	case newestTime != 0 || rangeCount != 0:
		scope.format = cursorFormatTimedFeed
	default:
		scope.format = cursorFormatFeed
		return scope.encodeCursor(c.positions.encodePayload())
	}
	payload = binary.AppendUvarint(payload, uint64(newestTime))
	for _, pair := range c.times {
		for _, eventTime := range pair {
			if eventTime == 0 {
				payload = append(payload, 0)
			} else {
				payload = binary.AppendUvarint(payload, uint64(1+(newestTime-eventTime)/cursorTimeUnit))
			}
		}
	}
	return scope.encodeCursor(slices.Concat(binary.AppendUvarint(payload, rangeCount), ranges, c.positions.encodePayload()))
}

// encodeDeferredPurges stores, for each range that is not empty, the index of its log and its two positions.
func (c feedCursor) encodeDeferredPurges() (rangeCount uint64, encoded []byte) {
	for index := range 2 * len(c.deferredPurges) {
		if deferred := c.deferredPurges[index/2][index%2]; deferred != nil {
			rangeCount++
			for _, number := range [...]uint64{uint64(index), deferred.FirstPosition, deferred.LastPosition} {
				encoded = binary.AppendUvarint(encoded, number)
			}
		}
	}
	return rangeCount, encoded
}

// cutUvarints returns the first count numbers of payload, or nil if it has fewer, and the rest.
func cutUvarints(payload []byte, count int) (numbers []uint64, rest []byte) {
	for range count {
		number, length := binary.Uvarint(payload)
		if length <= 0 {
			return nil, nil
		}
		numbers, payload = append(numbers, number), payload[length:]
	}
	return numbers, payload
}

// decodeText fills c, and reports whether text is a valid cursor with its number of shards.
func (c feedCursor) decodeText(scope cursorScope, text string) bool {
	decodePayload := func(format byte) []byte {
		scope.format = format
		return scope.decodeCursor(text)
	}
	if payload := decodePayload(cursorFormatRangedFeed); payload != nil {
		return c.decodeTimedPayload(c.decodeRanges(payload))
	}
	if payload := decodePayload(cursorFormatTimedFeed); payload != nil {
		return c.decodeTimedPayload(payload)
	}
	return c.positions.decodePayload(decodePayload(cursorFormatFeed))
}

func (c feedCursor) decodeTimedPayload(payload []byte) bool {
	logCount := 2 * len(c.times)
	numbers, payload := cutUvarints(payload, 1+logCount+1)
	if numbers == nil {
		return false
	}
	for range numbers[1+logCount] {
		var fields []uint64
		if fields, payload = cutUvarints(payload, 3); fields == nil || fields[0] >= uint64(logCount) {
			return false
		}
		c.deferredPurges[fields[0]/2][fields[0]%2] = &shard.DeferredPurges{FirstPosition: fields[1], LastPosition: fields[2]}
	}
	for index, number := range numbers[1 : 1+logCount] {
		if number != 0 {
			c.times[index/2][index%2] = int64(numbers[0] - (number-1)*cursorTimeUnit)
		}
	}
	return c.positions.decodePayload(payload)
}

func (c feedCursor) cloneCursor() feedCursor {
	return feedCursor{slices.Clone(c.positions), slices.Clone(c.times), slices.Clone(c.deferredPurges), slices.Clone(c.ranges)}
}

// startPage moves the cursor of a shard to just before the first event of page, which may be nil.
func (c feedCursor) startPage(id int, page *shard.FeedPage) {
	copy(c.positions[id][:], page.GetEndPositions())
	copy(c.times[id][:], page.GetEndTimes())
	c.ranges[id] = cmp.Or(page.GetRanges(), c.ranges[id])
	for _, site := range page.GetSettledPurgeSites() {
		c.deferredPurges[id][site] = nil
	}
}

// takeEvent leaves the position unchanged for an event that was deferred earlier.
func (c feedCursor) takeEvent(id int, event *shard.FeedEvent) {
	if c.ranges[id] = cmp.Or(event.Ranges, c.ranges[id]); event.Row == nil || event.IsDuplicateReport {
		return
	}
	c.deferredPurges[id][event.Site] = c.deferredPurges[id][event.Site].AdvanceRange(event)
	if event.Position > c.positions[id][event.Site] {
		c.positions[id][event.Site], c.times[id][event.Site] = event.Position, event.Row.GetAppendTime()
	}
}
