package query

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

func TestListOfLargeSummariesHasBoundedPagesAndSkipsNone(t *testing.T) {
	const shardCount, titleLength = 100, 1 << 20
	summary := &envelope.Summary{Title: strings.Repeat("t", titleLength)}
	var listed []byte
	for cursor := []byte{0}; cursor != nil; {
		merge := newListMerge(shardCount, cursor, 1000)
		for _, id := range merge.selectShards() {
			// Each shard has one envelope, and their order differs from that of the shards.
			page := &shard.ListPage{}
			if position := byte(1 + int(id)*37%shardCount); position > cursor[0] {
				page.Items = []*shard.ListItem{{Position: []byte{position}, Summary: summary}}
			}
			merge.addPage(id, page)
			require.LessOrEqual(t, len(merge.items)*titleLength, 2*maxListSize)
		}
		merge.sortAndTrimItems()
		var items []*shard.ListItem
		items, cursor = merge.cutPage()
		require.LessOrEqual(t, len(items)*titleLength, maxListSize+titleLength)
		for _, item := range items {
			listed = append(listed, item.Position...)
		}
	}
	require.Len(t, listed, shardCount)
	require.IsIncreasing(t, listed)
}

func TestListAdvancesIfAnOversizedSurveyOmitsAShard(t *testing.T) {
	summary, merge := &envelope.Summary{Title: strings.Repeat("t", maxListSize)}, newListMerge(2, []byte{0}, 1000)
	merge.addPage(0, &shard.ListPage{Items: []*shard.ListItem{{Position: []byte{2}, Summary: summary}}, LastPosition: []byte{2}})
	merge.sortAndTrimItems()
	for _, id := range merge.selectShards() {
		merge.addPage(id, &shard.ListPage{Items: []*shard.ListItem{{Position: []byte{1}, Summary: summary}}})
	}
	merge.sortAndTrimItems()
	require.Empty(t, merge.selectShards())
	items, cursor := merge.cutPage()
	require.Len(t, items, 1)
	require.Equal(t, []byte{1}, cursor)
}

func TestFeedPageOfLargeEventsEndsEarly(t *testing.T) {
	const eventCount, idLength = 1000, 100 << 10
	event := &shard.FeedEvent{Row: &shard.FeedRow{}, PartyId: strings.Repeat("p", idLength)}
	page := mergeFeedPages([]*shard.FeedPage{{Events: slices.Repeat([]*shard.FeedEvent{event}, eventCount)}}, newFeedCursor(1), eventCount)
	require.True(t, page.HasMore)
	require.InDelta(t, maxListSize, len(page.Events)*idLength, idLength)
}
