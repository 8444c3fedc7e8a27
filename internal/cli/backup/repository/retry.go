package repository

import (
	"context"
	"math/rand/v2"
	"time"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/clock"
)

const minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 4 * time.Second

// retrier spaces the attempts of one request. The zero value precedes the first failure.
type retrier struct {
	firstFailureTime time.Time
	delay            time.Duration
}

// waitForRetry reports whether the request that has returned err is to be repeated.
func (t *retrier) waitForRetry(ctx context.Context, err error, timeout time.Duration) bool {
	if !objectstore.IsTransient(err) {
		return false
	}
	if t.delay == 0 {
		t.firstFailureTime = time.Now()
	}
	t.delay = min(max(2*t.delay, minRetryDelay), maxRetryDelay)
	// The jitter separates the requests that one overload has refused.
	return time.Since(t.firstFailureTime) < timeout && clock.Sleep(ctx, t.delay/2+rand.N(t.delay/2)) == nil
}

// retryRequest takes an idempotent request.
func (r *Repository) retryRequest(ctx context.Context, request func() error) error {
	for retries := new(retrier); ; {
		if err := request(); !retries.waitForRetry(ctx, err, r.retryTimeout) {
			return wrapStoreError(err)
		}
	}
}
