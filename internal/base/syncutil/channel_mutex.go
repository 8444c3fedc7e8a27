package syncutil

import "sync"

// ChannelMutex is a mutex that may be held during a network call or a sleep. Under testing/synctest a goroutine
// that waits for a sync.Mutex stops the clock, so such a holder would never continue. The zero value is unlocked.
type ChannelMutex struct {
	initialization sync.Once
	slot           chan struct{}
}

// Lock implements sync.Locker.
func (m *ChannelMutex) Lock() {
	m.initialization.Do(func() { m.slot = make(chan struct{}, 1) })
	m.slot <- struct{}{}
}

// Unlock implements sync.Locker.
func (m *ChannelMutex) Unlock() { <-m.slot }
