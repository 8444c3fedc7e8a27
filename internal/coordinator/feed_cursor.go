package coordinator

import (
	"encoding/binary"

	"serafin.example/store/internal/shard"
)

// cursorTimeUnit is the precision of a cursor's times in microseconds. They are rounded up.
const cursorTimeUnit = 100_000

// feedCursor is the content of a cursor of the feed.
type feedCursor struct {
	positions feedPositions
	// times holds the time of the event at each position in Unix microseconds, or 0 if it is unknown.
	times [][2]int64
}

func newFeedCursor(shardCount int) feedCursor {
	return feedCursor{make(feedPositions, shardCount), make([][2]int64, shardCount)}
}

// encodeText stores the newest time, and then 0 for each unknown time or else 1 plus its age in units.
func (c feedCursor) encodeText(scope cursorScope) string {
	var newestTime int64
	for _, pair := range c.times {
		newestTime = max(newestTime, pair[0], pair[1])
	}
	if scope.format = cursorFormatFeed; newestTime == 0 {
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
	return scope.encodeCursor(append(payload, c.positions.encodePayload()...))
}

// decodeText fills c, and reports whether text is a valid cursor with its number of shards.
func (c feedCursor) decodeText(scope cursorScope, text string) bool {
	scope.format = cursorFormatTimedFeed
	payload := scope.decodeCursor(text)
	if payload == nil {
		scope.format = cursorFormatFeed
		return c.positions.decodePayload(scope.decodeCursor(text))
	}
	numbers := make([]uint64, 1+2*len(c.times))
	for index := range numbers {
		number, length := binary.Uvarint(payload)
		if length <= 0 {
			return false
		}
		numbers[index], payload = number, payload[length:]
	}
	for index, number := range numbers[1:] {
		if number != 0 {
			c.times[index/2][index%2] = int64(numbers[0] - (number-1)*cursorTimeUnit)
		}
	}
	return c.positions.decodePayload(payload)
}

// advanceTimes follows mergeFeedPages, which has advanced the positions.
func (c feedCursor) advanceTimes(pages []*shard.FeedPage) {
	for id, page := range pages {
		copy(c.times[id][:], page.GetEndTimes())
		for _, event := range page.GetEvents() {
			if event.Position == c.positions[id][event.Site] {
				c.times[id][event.Site] = event.Row.GetTimeUnixMicro()
			}
		}
	}
}
