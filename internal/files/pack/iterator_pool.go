package pack

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	maxIdleIteratorCount = 4
	// iteratorLifetime bounds the time for which idle iterators keep compacted tables on disk.
	iteratorLifetime = time.Second
)

// iteratorPool keeps the iterators of point lookups, because opening one costs more than its seek. An iterator
// shows the index as of its creation, so each change of the index must call invalidateIterators.
type iteratorPool struct {
	// closeMutex makes invalidateIterators wait for a concurrent call, so that the index can be closed afterwards.
	closeMutex sync.Mutex

	mutex      sync.Mutex
	idle       []*pebble.Iterator
	generation uint64
	// expiry is nil until the generation has had an idle iterator.
	expiry *time.Timer
}

// takeIterator returns nil if the caller must open an iterator. generation is for returnIterator.
func (p *iteratorPool) takeIterator() (iterator *pebble.Iterator, generation uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lastIndex := len(p.idle) - 1; lastIndex >= 0 {
		iterator, p.idle = p.idle[lastIndex], p.idle[:lastIndex]
	}
	return iterator, p.generation
}

// returnIterator keeps or closes iterator, and returns the error of its last operation.
func (p *iteratorPool) returnIterator(iterator *pebble.Iterator, generation uint64) error {
	p.mutex.Lock()
	if iterator.Error() != nil || generation != p.generation || len(p.idle) == maxIdleIteratorCount {
		p.mutex.Unlock()
		return iterator.Close()
	}
	defer p.mutex.Unlock()
	if p.idle = append(p.idle, iterator); p.expiry == nil {
		p.expiry = time.AfterFunc(iteratorLifetime, p.invalidateIterators)
	}
	return nil
}

// invalidateIterators closes the idle iterators, and makes returnIterator close those in use.
func (p *iteratorPool) invalidateIterators() {
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	p.mutex.Lock()
	idle := p.idle
	if p.expiry != nil {
		p.expiry.Stop()
	}
	p.idle, p.expiry, p.generation = nil, nil, p.generation+1
	p.mutex.Unlock()
	for _, iterator := range idle {
		_ = iterator.Close() // Its lookups have succeeded.
	}
}
