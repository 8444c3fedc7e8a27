package syncutil

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// RunDetached returns the result of work, or an error once ctx ends. work holds one of slots until it returns, so
// slots bounds the goroutines in a system call that ignores ctx, as on a hung mount.
func RunDetached[Result any](ctx context.Context, slots *semaphore.Weighted, work func() (Result, error)) (Result, error) {
	var zero, result Result
	err := slots.Acquire(ctx, 1)
	if err != nil {
		return zero, err
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer slots.Release(1)
		result, err = work()
	}()
	select {
	case <-finished:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}
