package query

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
)

func TestEqualLongPollsShareOneReadAndKeepTheirDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads sharedFeedReads
		var readCount atomic.Int64
		active := ids.NewTenant("active")
		runRead := func(ctx context.Context, shared *sharedFeedRead) (storeapi.FeedPage, error) {
			readCount.Add(1)
			shared.emptyPage.Cursor = "empty"
			if close(shared.waiting); shared.key.tenant != active {
				<-ctx.Done()
				return storeapi.FeedPage{}, ctx.Err()
			}
			time.Sleep(10 * time.Second)
			return storeapi.FeedPage{Cursor: "event"}, nil
		}
		var polls sync.WaitGroup
		var cursors [4]string
		for index, tenant := range []ids.Tenant{active, active, active, ids.NewTenant("idle")} {
			polls.Go(func() {
				shared := reads.joinRead(feedReadKey{tenant: tenant, isLongPoll: true}, runRead)
				defer reads.leaveRead(shared)
				page, _ := shared.waitForPage(t.Context(), time.Now().Add(time.Second+time.Duration(index)*time.Minute), storeapi.FeedQuery{})
				cursors[index] = page.Cursor
			})
			synctest.Wait()
		}
		polls.Wait()
		require.Equal(t, [4]string{"empty", "event", "event", "empty"}, cursors)
		require.EqualValues(t, 2, readCount.Load())
		require.Empty(t, reads.joinable)
	})
}

func TestLongPollOutlastsTheRestOfItsRequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watchdog watchdog.Watchdog
		ctx := watchdog.StartQueuedOperation(t.Context(), 4*time.Second, 3100*time.Millisecond)
		defer watchdog.EndOperation()
		shared := &sharedFeedRead{waiting: make(chan struct{})}
		close(shared.waiting)
		_, err := shared.waitForPage(ctx, time.Now().Add(10*time.Second), storeapi.FeedQuery{})
		require.NoError(t, err)
	})
}
