package query

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

func TestPageWithoutAShardHasMore(t *testing.T) {
	answered := &shard.FeedPage{Events: []*shard.FeedEvent{{Position: 1, Row: &shard.FeedRow{Type: envelope.StepType_STEP_TYPE_CREATE}}}}
	require.False(t, mergeFeedPages([]*shard.FeedPage{answered, {}}, newFeedCursor(2), 10).HasMore)
	require.True(t, mergeFeedPages([]*shard.FeedPage{answered, nil}, newFeedCursor(2), 10).HasMore)
}

func TestReaderJoinsNoWatchThatBeganAtALaterCursor(t *testing.T) {
	var watches feedWatches
	needsCall := func(positions [2]uint64) bool {
		reader := &feedRead{feedCursor: newFeedCursor(1), results: make(chan feedResult, 1)}
		reader.positions[0] = positions
		return watches.registerReader(feedWatchKey{}, reader)
	}
	require.True(t, needsCall([2]uint64{5, 5}))
	require.False(t, needsCall([2]uint64{5, 6}))
	require.True(t, needsCall([2]uint64{5, 4}))
	require.False(t, needsCall([2]uint64{5, 4}))
	watches.endWatch(feedWatchKey{})
	require.True(t, needsCall([2]uint64{9, 9}))
}

func TestLongPollTakesNoEventsThatWereReadBeforeItArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads sharedFeedReads
		externalIDs := make(chan string, 2)
		externalIDs <- "before the purge"
		externalIDs <- ""
		readPage := func() (storeapi.FeedPage, error) {
			return reads.readPage(t.Context(), feedReadKey{isLongPoll: true}, storeapi.FeedQuery{}, func(_ context.Context, shared *sharedFeedRead) (storeapi.FeedPage, error) {
				shared.eventReadTime = time.Now()
				time.Sleep(slowShardTimeout)
				return storeapi.FeedPage{Events: []storeapi.Event{{ExternalID: <-externalIDs}}}, nil
			})
		}
		var earlier sync.WaitGroup
		var earlierErr error
		earlier.Go(func() { _, earlierErr = readPage() })
		time.Sleep(slowShardTimeout / 2)
		page, err := readPage()
		earlier.Wait()
		require.NoError(t, earlierErr)
		require.NoError(t, err)
		require.Equal(t, []storeapi.Event{{}}, page.Events)
	})
}

func TestStepsAtAReusedPositionHaveDifferentEventIDs(t *testing.T) {
	getID := func(position uint64, row *shard.FeedRow) string {
		return convertEvent(&shard.FeedEvent{Position: position, Row: row}).ID
	}
	legacyID := getID(7, &shard.FeedRow{Version: 2, TimeUnixMicro: 10})
	require.Regexp(t, "^[^-]+-a7$", legacyID)
	eventIDs := []string{legacyID}
	for _, row := range []*shard.FeedRow{{Version: 2, TimeUnixMicro: 10}, {Version: 3, TimeUnixMicro: 10}, {Version: 2, TimeUnixMicro: 11}} {
		row.HasExtendedEventId = true
		id := getID(7, row)
		require.NotContains(t, eventIDs, id)
		row.OriginalPosition, row.RestoreTimeUnixMicro = 7, 99
		require.Equal(t, id, getID(20, row))
		eventIDs = append(eventIDs, id)
	}
}

func TestCursorStoresTheRestoreTimeOfAnEvent(t *testing.T) {
	cursor := newFeedCursor(1)
	cursor.takeEvent(0, &shard.FeedEvent{Position: 1, Row: &shard.FeedRow{TimeUnixMicro: 10, RestoreTimeUnixMicro: 99}})
	require.EqualValues(t, 99, cursor.times[0][0])
}
