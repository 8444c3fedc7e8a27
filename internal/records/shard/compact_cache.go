package shard

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"serafin.example/store/internal/base/ids"
)

// CompactHistoryCache holds the compact histories of the replicas of a node, and evicts the least recently used by bytes.
// One history can exceed a replica's share of the memory, so a limit per replica would bound nothing. It is safe for concurrent use.
type CompactHistoryCache struct {
	maxSize     int
	lastOwnerID atomic.Uint64

	mutex   sync.Mutex
	size    int
	entries *simplelru.LRU[compactKey, compactEntry]
}

type compactKey struct {
	ownerID  uint64
	envelope ids.EnvelopeKey
}

// compactEntry has a copy of the history's size, because only the owner may read the history.
type compactEntry struct {
	history *history
	size    int
}

// NewCompactHistoryCache takes the limit in bytes. The newest history stays even if it exceeds that.
func NewCompactHistoryCache(maxSize int) *CompactHistoryCache {
	c := &CompactHistoryCache{maxSize: maxSize}
	// NewLRU fails only for a count that is not positive.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ compactKey, removed compactEntry) { c.size -= removed.size })
	return c
}

// compactCacheView is the part of a CompactHistoryCache that belongs to one historyCache.
type compactCacheView struct {
	shared  *CompactHistoryCache
	ownerID uint64
}

func (c *CompactHistoryCache) newView() compactCacheView {
	return compactCacheView{c, c.lastOwnerID.Add(1)}
}

func (v compactCacheView) findCached(key ids.EnvelopeKey) *history {
	v.shared.mutex.Lock()
	defer v.shared.mutex.Unlock()
	found, _ := v.shared.entries.Get(compactKey{v.ownerID, key})
	return found.history
}

func (v compactCacheView) takeCached(key ids.EnvelopeKey) *history {
	v.shared.mutex.Lock()
	defer v.shared.mutex.Unlock()
	found, _ := v.shared.entries.Peek(compactKey{v.ownerID, key})
	v.shared.entries.Remove(compactKey{v.ownerID, key})
	return found.history
}

func (v compactCacheView) addHistory(added *history) {
	c, key := v.shared, compactKey{v.ownerID, added.key}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key) // Add does not report the entry that it replaces.
	c.entries.Add(key, compactEntry{added, added.size})
	for c.size += added.size; c.size > c.maxSize && c.entries.Len() > 1; {
		c.entries.RemoveOldest()
	}
}
