package shard

import "serafin.example/store/internal/ids"

// bulkCacheDivisor gives the rows of bulk sends a sixteenth as much memory as the other envelopes.
const bulkCacheDivisor = 16

// generationalCache keeps recently used histories in two generations.
type generationalCache struct {
	maxGenerationSize int
	current, previous map[ids.EnvelopeKey]*history
	currentSize       int
}

func newGenerationalCache(maxSize int) generationalCache {
	return generationalCache{maxGenerationSize: maxSize / 2, current: map[ids.EnvelopeKey]*history{}, previous: map[ids.EnvelopeKey]*history{}}
}

func (c *generationalCache) findCached(key ids.EnvelopeKey) *history {
	found := c.current[key]
	if found == nil {
		if found = c.previous[key]; found != nil {
			c.addHistory(found)
		}
	}
	return found
}

func (c *generationalCache) addHistory(added *history) *history {
	c.current[added.key] = added
	c.currentSize += added.size
	return added
}

func (c *generationalCache) evictOldEntries() {
	if c.currentSize > c.maxGenerationSize {
		clear(c.previous)
		c.previous, c.current, c.currentSize = c.current, c.previous, 0
	}
}

// historyCache evicts only between commands, so a command always sees its own uncommitted writes.
type historyCache struct {
	storage Storage
	filter  envelopeFilter
	// bulk holds new rows of bulk sends until they are answered or used, so that they evict nothing
	// from active. An envelope is in at most one of the two.
	active, bulk generationalCache
}

func newHistoryCache(storage Storage, maxSize int) *historyCache {
	return &historyCache{
		storage: storage, filter: newEnvelopeFilter(storage, maxSize/2),
		active: newGenerationalCache(maxSize), bulk: newGenerationalCache(maxSize / bulkCacheDivisor),
	}
}

func (c *historyCache) findCached(key ids.EnvelopeKey) *history {
	if found := c.active.findCached(key); found != nil {
		return found
	}
	return c.bulk.findCached(key)
}

// getHistory is for an envelope that probably exists.
func (c *historyCache) getHistory(key ids.EnvelopeKey) *history {
	found := c.active.findCached(key)
	if found != nil {
		return found
	}
	if found = c.bulk.findCached(key); found == nil {
		found = readHistory(c.storage, key)
	} else {
		delete(c.bulk.current, key)
		delete(c.bulk.previous, key)
	}
	return c.active.addHistory(found)
}

// findHistory returns nil for an unknown envelope. It is the cheaper method for one that probably does not exist.
func (c *historyCache) findHistory(key ids.EnvelopeKey) *history {
	if !c.filter.mayContainKey(key) {
		return nil
	}
	found := c.findCached(key)
	if found == nil && c.storage.Get(makeStepKey(key, 1)) != nil {
		found = c.getHistory(key)
	}
	if found == nil || !found.exists() {
		return nil
	}
	return found
}

// addEmptyHistory is for an envelope that findHistory did not find.
func (c *historyCache) addEmptyHistory(key ids.EnvelopeKey, isBulk bool) *history {
	// A read or a void may have left an empty history in the cache.
	if found := c.findCached(key); found != nil {
		return found
	}
	added := &history{key: key, size: historyOverhead}
	if isBulk {
		return c.bulk.addHistory(added)
	}
	return c.active.addHistory(added)
}

// recordGrowth takes the size that a cached history has gained.
func (c *historyCache) recordGrowth(grown *history, size int) {
	if grown.getVersion() == 1 && c.bulk.current[grown.key] != nil {
		c.bulk.currentSize += size
	} else {
		c.active.currentSize += size
	}
}
