package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// FuzzTimedFeedCursor checks that no payload causes a panic, and that times are only rounded up.
func FuzzTimedFeedCursor(f *testing.F) {
	f.Add([]byte{9, 1, 0, 0, 1, 0, 0}, uint32(123_456_789), uint32(7))
	f.Add([]byte{}, uint32(0), uint32(0))
	f.Fuzz(func(t *testing.T, payload []byte, timeA, timeB uint32) {
		scope := cursorScope{format: cursorFormatTimedFeed}
		newFeedCursor(1).decodeText(scope, scope.encodeCursor(payload))
		newFeedCursor(1).decodeText(scope, cursorScope{format: cursorFormatRangedFeed}.encodeCursor(payload))

		deferred := [][2]*shard.DeferredPurges{{nil, {FirstPosition: 5, LastPosition: 1 << 41}}}
		original, decoded := feedCursor{feedPositions{{3, 1 << 41}}, [][2]int64{{int64(timeA), int64(timeB)}}, deferred, []*shard.FeedRanges{nil}}, newFeedCursor(1)
		require.True(t, decoded.decodeText(scope, original.encodeText(scope)))
		require.Equal(t, original.positions, decoded.positions)
		require.Equal(t, deferred, decoded.deferredPurges)
		for site, expected := range original.times[0] {
			require.GreaterOrEqual(t, decoded.times[0][site], expected)
			require.Less(t, decoded.times[0][site], expected+cursorTimeUnit)
		}
	})
}

func TestFeedCursorLengthIsBoundedPerShard(t *testing.T) {
	computeLength := func(position uint64, age time.Duration, deferred *shard.DeferredPurges) int {
		cursor := newFeedCursor(config.MaxShardCount)
		for id := range cursor.positions {
			cursor.positions[id], cursor.times[id] = [2]uint64{position, position}, [2]int64{1, 1}
			cursor.deferredPurges[id] = [2]*shard.DeferredPurges{deferred, deferred}
		}
		cursor.times[0][0] += age.Microseconds()
		return len(cursor.encodeText(cursorScope{}))
	}
	require.Greater(t, computeLength(20_000, time.Hour, nil), 64<<10, "an ordinary cursor exceeds the default header limit")
	// The last position of a log after 500 re-seedings.
	const position = 501<<positionSplitBits - 1
	longest := computeLength(position, 100*365*24*time.Hour, &shard.DeferredPurges{FirstPosition: position, LastPosition: position})
	require.LessOrEqual(t, longest, config.MaxShardCount*storeapi.MaxFeedCursorLengthPerShard)
}

// A log that the answering site does not hold keeps its time, while the events of another log raise the newest time.
func TestCursorTimeDoesNotRiseWithRepeatedEncoding(t *testing.T) {
	const seenTime = 1_000_000_001
	cursor := newFeedCursor(1)
	cursor.times[0] = [2]int64{seenTime, seenTime}
	for index := range int64(1000) {
		cursor.times[0][0] = seenTime + index*30_000
		require.True(t, cursor.decodeText(cursorScope{}, cursor.encodeText(cursorScope{})))
	}
	require.Less(t, cursor.times[0][1], int64(seenTime+cursorTimeUnit))
}

func TestCursorWithEveryKindOfRangeIsDecodedAndBounded(t *testing.T) {
	const position, rangeLength, seenTime = 1<<positionSplitBits + 200_000_000, 2_000_000, 1_800_000_000_000_000
	original, decoded := newFeedCursor(config.MaxShardCount), newFeedCursor(config.MaxShardCount)
	for id := range original.ranges {
		original.positions[id], original.times[id] = [2]uint64{position, position}, [2]int64{seenTime, seenTime - time.Hour.Microseconds()}
		original.ranges[id] = &shard.FeedRanges{Ranges: []*shard.FeedRange{
			{Kind: shard.FeedRangeKind_FEED_RANGE_KIND_DEFERRED, FirstPosition: position, LastPosition: position + 1000, ExcludesCreates: true},
			{Kind: shard.FeedRangeKind_FEED_RANGE_KIND_UNCHECKED, Site: 1, FirstPosition: position, LastPosition: position + rangeLength},
			{Kind: shard.FeedRangeKind_FEED_RANGE_KIND_LOST, FirstPosition: 200_000_000, LastPosition: 200_000_000 + rangeLength, LastTimeUnixMicro: seenTime},
			{Kind: shard.FeedRangeKind_FEED_RANGE_KIND_VOIDED, FirstPosition: position, LastPosition: position + rangeLength},
		}}
	}
	text := original.encodeText(cursorScope{})
	require.LessOrEqual(t, len(text), config.MaxShardCount*storeapi.MaxFeedCursorLengthPerShard)
	require.True(t, decoded.decodeText(cursorScope{}, text))
	require.Equal(t, original, decoded)
}
