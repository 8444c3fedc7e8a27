package query

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// TestListMergeSkipsAndRepeatsNothing lets shards cut their pages anywhere and omit rows, and the merge
// stop after any round.
func TestListMergeSkipsAndRepeatsNothing(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		rowsByShard, isOmitted := make([][][]byte, 1+random.IntN(5)), func(position []byte) bool { return position[0]%7 == 0 }
		var expected, listed [][]byte
		for number := range random.IntN(100) {
			id, position := min(random.IntN(8), len(rowsByShard)-1), []byte{byte(number + 1)}
			if rowsByShard[id] = append(rowsByShard[id], position); !isOmitted(position) {
				expected = append(expected, position)
			}
		}
		readShard := func(id ids.Shard, after []byte) *shard.ListPage {
			rows := slices.DeleteFunc(slices.Clone(rowsByShard[id]), func(position []byte) bool { return bytes.Compare(position, after) <= 0 })
			page := &shard.ListPage{}
			if length := 1 + random.IntN(6); length < len(rows) {
				rows, page.LastPosition = rows[:length], rows[length-1]
			}
			for _, position := range slices.DeleteFunc(rows, isOmitted) {
				page.Items = append(page.Items, &shard.ListItem{Position: position})
			}
			return page
		}
		for cursor := []byte{0}; cursor != nil; {
			merge := newListMerge(len(rowsByShard), cursor, 1+random.IntN(20))
			for range 1 + random.IntN(3) {
				for _, id := range merge.selectShards() {
					merge.addPage(id, readShard(id, merge.lastPositions[id]))
				}
				merge.sortAndTrimItems()
			}
			var items []*shard.ListItem
			items, cursor = merge.cutPage()
			require.LessOrEqual(t, len(items), merge.limit)
			for _, item := range items {
				listed = append(listed, item.Position)
			}
		}
		require.Equal(t, expected, listed, "seed %d", seed)
	}
}

// Consumers store feed cursors. If this test fails, change the code, not the constant.
func TestFeedCursorIsStableAndBoundToItsScope(t *testing.T) {
	scope := cursorScope{format: cursorFormatFeed, clusterID: "cluster", tenant: ids.NewTenant("demo")}
	positions, decoded := feedPositions{{0, 1<<40 + 300}, {17, 1<<64 - 1}}, make(feedPositions, 2)
	cursor := scope.encodeCursor(positions.encodePayload())
	require.Equal(t, "AQAAAawCABH___8H______8fFxHC4A", cursor)
	require.True(t, decoded.decodePayload(scope.decodeCursor(cursor)))
	require.Equal(t, positions, decoded)

	for _, shardCount := range []int{1, 3} {
		require.False(t, make(feedPositions, shardCount).decodePayload(scope.decodeCursor(cursor)))
	}
	others := [...]cursorScope{scope, scope, scope}
	others[0].format, others[1].clusterID, others[2].tenant = cursorFormatList, "other", ids.NewTenant("other")
	for _, other := range others {
		require.Nil(t, other.decodeCursor(cursor))
	}
}

func FuzzDecodeFeedCursor(f *testing.F) {
	scope := cursorScope{format: cursorFormatFeed}
	f.Add([]byte{0, 1, 1, 2})
	f.Fuzz(func(t *testing.T, payload []byte) {
		scope.decodeCursor(string(payload))
		require.True(t, bytes.Equal(payload, scope.decodeCursor(scope.encodeCursor(payload))))
		if positions, decoded := make(feedPositions, 1), make(feedPositions, 1); positions.decodePayload(payload) {
			require.True(t, decoded.decodePayload(positions.encodePayload()))
			require.Equal(t, positions, decoded)
		}
	})
}
