package blob

import (
	"context"
	"sync"

	"serafin.example/store/internal/base/ids"
)

// sharedContextTable has a context for each digest of a batch on whose check a request waits. The zero value is ready for use.
type sharedContextTable struct {
	mutex   sync.Mutex
	entries map[ids.Hash]*sharedContext
}

type sharedContext struct {
	ctx         context.Context
	cancel      context.CancelFunc
	waiterCount int
}

// addWaiter returns a context that ends when the last waiter for digest calls removeWaiter.
func (t *sharedContextTable) addWaiter(digest ids.Hash) (ctx context.Context, removeWaiter func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[ids.Hash]*sharedContext{}
	}
	entry := t.entries[digest]
	if entry == nil {
		entry = &sharedContext{}
		entry.ctx, entry.cancel = context.WithCancel(context.Background())
		t.entries[digest] = entry
	}
	entry.waiterCount++
	return entry.ctx, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if entry.waiterCount--; entry.waiterCount == 0 {
			entry.cancel()
			delete(t.entries, digest)
		}
	}
}
