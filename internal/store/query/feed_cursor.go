package query

import (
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
}

func newFeedCursor(shardCount int) feedCursor {
	return feedCursor{make(feedPositions, shardCount), make([][2]int64, shardCount), make([][2]*shard.DeferredPurges, shardCount)}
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
	if scope.format = cursorFormatFeed; newestTime == 0 && rangeCount == 0 {
		return scope.encodeCursor(c.positions.encodePayload())
	}
	scope.format = cursorFormatTimedFeed
	payload := binary.AppendUvarint(nil, uint64(newestTime))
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
	scope.format = cursorFormatTimedFeed
	payload := scope.decodeCursor(text)
	if payload == nil {
		scope.format = cursorFormatFeed
		return c.positions.decodePayload(scope.decodeCursor(text))
	}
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
	return feedCursor{slices.Clone(c.positions), slices.Clone(c.times), slices.Clone(c.deferredPurges)}
}

// startPage moves the cursor of a shard to just before the first event of page, which may be nil.
func (c feedCursor) startPage(id int, page *shard.FeedPage) {
	copy(c.positions[id][:], page.GetEndPositions())
	copy(c.times[id][:], page.GetEndTimes())
	for _, site := range page.GetSettledPurgeSites() {
		c.deferredPurges[id][site] = nil
	}
}

// takeEvent leaves the position unchanged for a purge that was deferred earlier.
func (c feedCursor) takeEvent(id int, event *shard.FeedEvent) {
	c.deferredPurges[id][event.Site] = c.deferredPurges[id][event.Site].AdvanceRange(event)
	if event.Position > c.positions[id][event.Site] {
		c.positions[id][event.Site], c.times[id][event.Site] = event.Position, event.Row.GetAppendTime()
	}
}
