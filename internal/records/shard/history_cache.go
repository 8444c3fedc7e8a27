package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
)

const (
	// bulkCacheDivisor gives the rows of bulk sends a sixteenth as much memory as the other envelopes.
	bulkCacheDivisor = 16
	// maxRecentCreates is the size from which historyCache.recentCreates is cleared between commands.
	maxRecentCreates = 256
	// minCompactedSize is the size from which an evicted history is kept in compact form. Smaller ones are cheap to read again.
	minCompactedSize = 8 << 10
	// maxActiveHistorySize is the size from which a history becomes compact although it is in use.
	maxActiveHistorySize = 1 << 20
	// maxSkippedRowCount is the number of rows that cost about as much as a seek.
	maxSkippedRowCount = 8
)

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

func (c *generationalCache) takeCached(key ids.EnvelopeKey) *history {
	found := cmp.Or(c.current[key], c.previous[key])
	if c.current[key] != nil {
		c.currentSize = max(c.currentSize-found.size, 0)
	}
	if found != nil {
		delete(c.current, key)
		delete(c.previous, key)
	}
	return found
}

func (c *generationalCache) isFull() bool { return c.currentSize > c.maxGenerationSize }

func (c *generationalCache) evictOldEntries() {
	if c.isFull() {
		clear(c.previous)
		c.previous, c.current, c.currentSize = c.current, c.previous, 0
	}
}

// historyCache evicts only between commands, so a command always sees its own uncommitted writes.
type historyCache struct {
	storage rowReader
	filter  envelopeFilter
	// bulk holds new rows of bulk sends until they are answered or used, so that they evict nothing
	// from active. compact holds the large histories that active has evicted. An envelope is in at most one of the three.
	active, bulk generationalCache
	// compact may evict during a command, so a history that changes is first moved to active.
	compact compactCacheView
	// usedCompactSizes has the sizes with which the compact histories that are in use entered active. findRequest can raise them.
	usedCompactSizes map[*history]int
	// recentCreates includes the envelopes of the current command, which a scan of storage cannot find.
	recentCreates map[ids.CreateKey]ids.EnvelopeKey
}

func newHistoryCache(storage rowReader, maxSize int) *historyCache {
	return &historyCache{
		storage: storage, filter: newEnvelopeFilter(storage, maxSize/2), recentCreates: map[ids.CreateKey]ids.EnvelopeKey{},
		active: newGenerationalCache(maxSize), bulk: newGenerationalCache(maxSize / bulkCacheDivisor),
		compact: NewCompactHistoryCache(maxSize).newView(), usedCompactSizes: map[*history]int{},
	}
}

// startCommand is the only call that evicts bulk rows, so the leader still finds those of
// maxProposalsInFlight commands when it answers them.
func (c *historyCache) startCommand() {
	c.evictActiveEntries()
	c.bulk.evictOldEntries()
	if len(c.recentCreates) >= maxRecentCreates {
		clear(c.recentCreates)
	}
}

// evictActiveEntries requires that storage holds all commands. Afterwards active is within a small multiple of its limit.
func (c *historyCache) evictActiveEntries() {
	for used, size := range c.usedCompactSizes {
		c.active.currentSize += max(used.size-size, 0)
	}
	clear(c.usedCompactSizes)
	if !c.active.isFull() {
		return
	}
	var evicted []*history
	evictHistory := func(source *history) {
		if c.isWorthCompacting(source) {
			evicted = append(evicted, source)
		}
	}
	for key, source := range c.active.previous {
		if c.active.current[key] == nil {
			evictHistory(source)
		}
	}
	isOversized := func(source *history) bool { return source.size > min(maxActiveHistorySize, c.active.maxGenerationSize) }
	retainedSize := 0
	for _, source := range c.active.current {
		if !isOversized(source) {
			retainedSize += source.size
		}
	}
	for key, source := range c.active.current {
		if isOversized(source) || retainedSize > 2*c.active.maxGenerationSize {
			evictHistory(source)
			delete(c.active.current, key)
		}
	}
	c.active.evictOldEntries()
	// The order of a map would make the simulation unrepeatable.
	slices.SortFunc(evicted, func(a, b *history) int { return bytes.Compare(a.key[:], b.key[:]) })
	for _, source := range evicted {
		c.compact.addHistory(source.newCompactCopy())
	}
}

// readWithoutCaching returns a history in which every step is complete. It requires that storage holds all commands.
func (c *historyCache) readWithoutCaching(key ids.EnvelopeKey) *history {
	if found := c.findCached(key); found != nil && !found.isCompact {
		return found
	}
	return readHistory(c.storage, key)
}

// loadForPage is for an envelope that findCached did not find. It evicts nothing from active.
func (c *historyCache) loadForPage(key ids.EnvelopeKey) *history {
	loaded := readCompactHistory(c.storage, key)
	if c.isWorthCompacting(loaded) {
		c.compact.addHistory(loaded.newCompactCopy())
	}
	return loaded
}

func (c *historyCache) isWorthCompacting(source *history) bool {
	return source.canCompact() && (source.isCompact || source.size >= min(minCompactedSize, c.active.maxGenerationSize/4))
}

// recordCreate takes each envelope whose first step the current command writes.
func (c *historyCache) recordCreate(key ids.EnvelopeKey) {
	c.filter.addKey(key)
	c.recentCreates[key.GetCreateKey()] = key
}

// findCached, and the other methods except getHistory and readWithoutCaching, may return a compact history.
func (c *historyCache) findCached(key ids.EnvelopeKey) *history {
	if found := c.active.findCached(key); found != nil {
		return found
	}
	if found := c.bulk.findCached(key); found != nil {
		return found
	}
	return c.compact.findCached(key)
}

// getHistory returns a history in which every step is complete. That can take 128 MiB, so it is only for merges and conflicts.
func (c *historyCache) getHistory(key ids.EnvelopeKey) *history {
	found := c.activateHistory(key, readHistory)
	if previousSize := found.size; found.isCompact {
		found.replaceSteps(0, found.mustLoadSteps(c.storage, 0, len(found.steps), math.MaxInt))
		found.isCompact = false
		c.recordGrowth(found, found.size-previousSize)
	}
	return found
}

// getCompactHistory is for an envelope that probably exists.
func (c *historyCache) getCompactHistory(key ids.EnvelopeKey) *history {
	found := c.activateHistory(key, readCompactHistory)
	if found.isCompact && c.usedCompactSizes[found] == 0 {
		c.usedCompactSizes[found] = found.size
	}
	return found
}

func (c *historyCache) activateHistory(key ids.EnvelopeKey, readStored func(Reader, ids.EnvelopeKey) *history) *history {
	found := c.active.findCached(key)
	if found != nil {
		return found
	}
	if found = cmp.Or(c.bulk.takeCached(key), c.compact.takeCached(key)); found == nil {
		found = readStored(c.storage, key)
	}
	return c.active.addHistory(found)
}

// findHistory returns nil for an unknown envelope. It is the cheaper method for one that probably does not exist.
func (c *historyCache) findHistory(key ids.EnvelopeKey) *history {
	if !c.filter.mayContainKey(key.GetCreateKey()) {
		return nil
	}
	found := c.findCached(key)
	if found == nil && c.storage.Get(makeStepKey(key, 1)) != nil {
		found = c.getCompactHistory(key)
	}
	if found == nil || !found.exists() {
		return nil
	}
	return found
}

// listCreated returns the envelopes of one create request, under both origins and all id epochs.
func (c *historyCache) listCreated(key ids.CreateKey) []*history {
	if !c.filter.mayContainKey(key) {
		return nil
	}
	return c.readCreated(key)
}

// scanCreatedKeys may also return an envelope that was voided.
func (c *historyCache) scanCreatedKeys(key ids.CreateKey) (keys []ids.EnvelopeKey) {
	start, end := getCreateKeyRange(prefixStep, key)
	for isSeekNeeded := true; isSeekNeeded; {
		skippedCount := 0
		c.storage.Scan(start, end, func(row, _ []byte) bool {
			if skippedCount++; !slices.Contains(keys, ids.EnvelopeKey(row[1:])) {
				keys, skippedCount = append(keys, ids.EnvelopeKey(row[1:])), 0
			}
			return skippedCount < maxSkippedRowCount
		})
		if isSeekNeeded = skippedCount >= maxSkippedRowCount; isSeekNeeded {
			start = makeStepKey(keys[len(keys)-1], math.MaxUint32)
		}
	}
	if recent, isFound := c.recentCreates[key]; isFound && !slices.Contains(keys, recent) {
		keys = append(keys, recent)
	}
	return keys
}

func (c *historyCache) readCreated(key ids.CreateKey) (created []*history) {
	for _, key := range c.scanCreatedKeys(key) {
		found := c.findCached(key)
		if found == nil {
			found = c.getCompactHistory(key)
		}
		if found.exists() {
			created = append(created, found)
		}
	}
	return created
}

// findCreated returns an envelope with the CreateKey of preferred, or nil. Of several it returns preferred
// itself, or else one with the same origin.
func (c *historyCache) findCreated(preferred ids.EnvelopeKey) *history {
	if !c.filter.mayContainKey(preferred.GetCreateKey()) {
		return nil
	}
	if cached := c.findCached(preferred); cached != nil && cached.exists() {
		return cached
	}
	var best *history
	for _, found := range c.readCreated(preferred.GetCreateKey()) {
		hasBetterOrigin := best != nil && best.key.GetOrigin() != preferred.GetOrigin() && found.key.GetOrigin() == preferred.GetOrigin()
		if best == nil || found.key == preferred || hasBetterOrigin {
			best = found
		}
	}
	return best
}

// getCreateKeyRange returns the range of the rows that consist of prefix and an envelope key that starts with key.
func getCreateKeyRange(prefix byte, key ids.CreateKey) (start, end []byte) {
	end = slices.Concat([]byte{prefix}, key[:], bytes.Repeat([]byte{0xff}, ids.EnvelopeKeyLength-len(key)))
	return end[:1+len(key)], end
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
	switch {
	case grown.getVersion() != 1 || c.bulk.current[grown.key] == nil:
		c.active.currentSize += size
	case grown.size < minCompactedSize:
		c.bulk.currentSize += size
	default:
		// An idle shard would retain a large row in bulk.
		c.active.addHistory(c.bulk.takeCached(grown.key))
	}
}
