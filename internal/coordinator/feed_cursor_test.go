package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/shard"
)

// FuzzTimedFeedCursor checks that no payload causes a panic, and that times are only rounded up.
func FuzzTimedFeedCursor(f *testing.F) {
	f.Add([]byte{9, 1, 0, 0, 1, 0, 0}, uint32(123_456_789), uint32(7))
	f.Add([]byte{}, uint32(0), uint32(0))
	f.Fuzz(func(t *testing.T, payload []byte, timeA, timeB uint32) {
		scope := cursorScope{format: cursorFormatTimedFeed}
		newFeedCursor(1).decodeText(scope, scope.encodeCursor(payload))

		deferred := [][2]*shard.DeferredPurges{{nil, {FirstPosition: 5, LastPosition: 1 << 41}}}
		original, decoded := feedCursor{feedPositions{{3, 1 << 41}}, [][2]int64{{int64(timeA), int64(timeB)}}, deferred}, newFeedCursor(1)
		require.True(t, decoded.decodeText(scope, original.encodeText(scope)))
		require.Equal(t, original.positions, decoded.positions)
		require.Equal(t, deferred, decoded.deferredPurges)
		for site, expected := range original.times[0] {
			require.GreaterOrEqual(t, decoded.times[0][site], expected)
			require.Less(t, decoded.times[0][site], expected+cursorTimeUnit)
		}
	})
}
