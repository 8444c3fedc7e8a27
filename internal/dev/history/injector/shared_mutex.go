package injector

import "sync"

// sharedMutex is a reader-preferring lock: unlike in sync.RWMutex, a pending Lock does not block a second lockShared.
type sharedMutex struct {
	sync.Mutex
	countMutex  sync.Mutex
	sharedCount int
}

func (m *sharedMutex) lockShared() {
	m.countMutex.Lock()
	defer m.countMutex.Unlock()
	if m.sharedCount++; m.sharedCount == 1 {
		m.Lock()
	}
}

func (m *sharedMutex) unlockShared() {
	m.countMutex.Lock()
	defer m.countMutex.Unlock()
	if m.sharedCount--; m.sharedCount == 0 {
		m.Unlock()
	}
}
