package client

import (
	"context"
	"fmt"
	"sync"
)

// writeLocks has one lock for each running write.
type writeLocks struct {
	// releases maps a writeID to a channel that is closed when its lock is released.
	releases sync.Map
}

func (l *writeLocks) lockWrite(ctx context.Context, id writeID) (unlock func(), err error) {
	released := make(chan struct{})
	for {
		other, isLocked := l.releases.LoadOrStore(id, released)
		if !isLocked {
			return func() {
				l.releases.Delete(id)
				close(released)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for a concurrent call with the same idempotency key: %w", ctx.Err())
		}
	}
}
