package cli

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var errPlanted = errors.New("planted error")

func TestMapConcurrentlyKeepsOrderAndLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var items, results []int
		for index := range 3 * maxConcurrentFiles {
			items = append(items, index)
		}
		startTime := time.Now()
		for result, err := range mapConcurrently(t.Context(), items, func(_ context.Context, item int) (int, error) {
			time.Sleep(time.Second / time.Duration(1+item%maxConcurrentFiles))
			return item, nil
		}) {
			require.NoError(t, err)
			results = append(results, result)
		}
		require.Equal(t, items, results)
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}

func TestMapConcurrentlyWaitsForCanceledCalls(t *testing.T) {
	var canceledCount atomic.Int32
	for _, err := range mapConcurrently(t.Context(), []bool{true, false, false}, func(ctx context.Context, shouldFail bool) (int, error) {
		if !shouldFail {
			<-ctx.Done()
			canceledCount.Add(1)
		}
		return 0, errPlanted
	}) {
		require.ErrorIs(t, err, errPlanted)
		break
	}
	require.EqualValues(t, 2, canceledCount.Load())
}

func TestPrefetchPagesStopsAtEitherError(t *testing.T) {
	for _, test := range []struct{ failedFetch, failedPage int }{{failedFetch: 4}, {failedPage: 3}} {
		var fetchCount int
		var handled []int
		err := prefetchPages(t.Context(), func(context.Context) (int, bool, error) {
			if fetchCount++; fetchCount == test.failedFetch {
				return 0, false, errPlanted
			}
			return fetchCount, true, nil
		}, func(page int) error {
			if handled = append(handled, page); page == test.failedPage {
				return errPlanted
			}
			return nil
		})
		require.ErrorIs(t, err, errPlanted)
		require.Equal(t, []int{1, 2, 3}, handled)
	}
}
