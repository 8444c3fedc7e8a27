package sitearchive

// This file bounds the threads that a hung mount blocks, because a system call ignores its context.

import (
	"context"
	"fmt"
	"sync/atomic"
)

// maxBlockedCount bounds the requests to one store that still run after their timeouts.
const maxBlockedCount = 1024

// storeKey identifies a store, so that the blocked requests to one do not delay its replacement.
type storeKey struct {
	id         uint64
	generation int64
	location   string
}

type stallState struct {
	blockedCount atomic.Int64
	isStalled    atomic.Bool
}

// RunRequest returns the result of request, or an error once ctx ends. It then leaves request running.
// It fails at once while maxBlockedCount such requests to the store have not returned.
func RunRequest[Result any](ctx context.Context, archive *Archive, request func() (Result, error)) (Result, error) {
	var zero, result Result
	if count := archive.stalls.blockedCount.Load(); count >= maxBlockedCount {
		return zero, fmt.Errorf("%d requests to the archive at %s are blocked; restore its mount, or restart the node", count, archive.Location)
	}
	var err error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		result, err = request()
	}()
	select {
	case <-finished:
		return result, err
	case <-ctx.Done():
		archive.stalls.blockedCount.Add(1)
		go func() {
			<-finished
			archive.stalls.blockedCount.Add(-1)
		}()
		return zero, fmt.Errorf("wait for the archive at %s: %w", archive.Location, context.Cause(ctx))
	}
}

// SetStalled records whether the latest check of the identity has timed out.
func (a *Archive) SetStalled(isStalled bool) { a.stalls.isStalled.Store(isStalled) }

// CheckNotStalled sends no request. A download calls it first, so that it neither waits for a hung store nor blocks a thread.
func (a *Archive) CheckNotStalled() error {
	if a.stalls.isStalled.Load() {
		return fmt.Errorf("the archive at %s does not answer", a.Location)
	}
	return nil
}
