package pack

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
)

// index maps keys to entries. It is the last checkpoint, in Pebble, overlaid with the changes since
// then, in memory. One goroutine, the replay or the committer, applies records and starts
// checkpoints; any goroutine may read, pin and call setDamaged.
type index struct {
	db       *indexDB
	groups   [ids.FileGroupCount]indexGroup
	packs    *packTable
	progress *progress
	// freezeMutex keeps the change of setDamaged from reaching a checkpoint in packs but not in its group.
	freezeMutex sync.RWMutex
	// changeCount counts the changes since the last call of freezeChanges.
	changeCount atomic.Int64
}

type indexGroup struct {
	mutex sync.Mutex
	// changed holds the entries that are in no checkpoint, with zero entries for removed files.
	changed map[ids.FileKey]entry
	// frozen holds the entries of the latest checkpoint, which may still be in progress. It is
	// immutable, and afterwards serves as the cache of recently written files.
	frozen map[ids.FileKey]entry
	// buckets is nil if the group never held a file.
	buckets *bucketSummaries
	pins    pinSet
	// recentKeys holds the files that were last added or removed since Open.
	recentKeys keyRing
}

// indexedFile is a present entry and its key.
type indexedFile struct {
	key ids.FileKey
	entry
}

func newIndex(db *indexDB) *index {
	return &index{db: db, packs: newPackTable(db), progress: newProgress()}
}

func (x *index) lockGroup(group ids.FileGroup) *indexGroup {
	g := &x.groups[group]
	g.mutex.Lock()
	return g
}

func (g *indexGroup) findRecentEntry(key ids.FileKey) (entry, bool) {
	if e, isFound := g.changed[key]; isFound {
		return e, true
	}
	e, isFound := g.frozen[key]
	return e, isFound
}

// getEntry returns the zero entry for an absent file.
func (x *index) getEntry(key ids.FileKey) (entry, error) {
	g := x.lockGroup(key.GetGroup())
	e, isFound := g.findRecentEntry(key)
	g.mutex.Unlock()
	if isFound {
		return e, nil
	}
	return x.db.getEntry(key)
}

// setEntry requires the lock of g.
func (x *index) setEntry(g *indexGroup, key ids.FileKey, previous, next entry) {
	if previous == next {
		return
	}
	if g.changed == nil {
		g.changed = make(map[ids.FileKey]entry, len(g.frozen))
	}
	if g.buckets == nil {
		g.buckets = new(bucketSummaries)
	}
	g.changed[key] = next
	g.buckets.replaceEntry(key, previous, next)
	if previous.isPresent() != next.isPresent() {
		g.recentKeys.addKey(key)
	}
	x.packs.replaceEntry(previous, next)
	x.changeCount.Add(1)
}

// applyRecord applies a log record and returns the pack of the copy that it supersedes, if any.
// previous is a result of getEntry for the record's key from after the last freezeChanges; it saves
// a second lookup in Pebble.
func (x *index) applyRecord(h *header, recordLocation location, previous entry) (superseded packID) {
	g := x.lockGroup(h.key.GetGroup())
	defer g.mutex.Unlock()
	if recent, isFound := g.findRecentEntry(h.key); isFound {
		previous = recent
	}
	next := previous.applyRecord(h, recordLocation)
	x.setEntry(g, h.key, previous, next)
	if next.location == previous.location {
		return packID{}
	}
	return previous.pack
}

// removeUnlessPinned removes key and returns true, unless it may be pinned at epoch or later.
// previous is as in applyRecord.
func (x *index) removeUnlessPinned(key ids.FileKey, epoch uint64, previous entry) bool {
	g := x.lockGroup(key.GetGroup())
	defer g.mutex.Unlock()
	if g.pins.mayBePinned(key, epoch) {
		return false
	}
	if recent, isFound := g.findRecentEntry(key); isFound {
		previous = recent
	}
	x.setEntry(g, key, previous, entry{})
	return true
}

// setDamaged changes the state of the copy at copyLocation. It returns false if the entry of key refers to
// another copy, or has that state already.
func (x *index) setDamaged(key ids.FileKey, copyLocation location, isDamaged bool) (isChanged bool, err error) {
	x.freezeMutex.RLock()
	defer x.freezeMutex.RUnlock()
	g := x.lockGroup(key.GetGroup())
	defer g.mutex.Unlock()
	current, isFound := g.findRecentEntry(key)
	if !isFound {
		current, err = x.db.getEntry(key)
	}
	if err != nil || current.location != copyLocation || current.isDamaged == isDamaged {
		return false, err
	}
	next := current
	next.isDamaged = isDamaged
	x.setEntry(g, key, current, next)
	return true, nil
}

func (x *index) addPin(key ids.FileKey, epoch uint64) {
	g := x.lockGroup(key.GetGroup())
	defer g.mutex.Unlock()
	g.pins.addPin(key, epoch)
}

func (x *index) mayBePinned(key ids.FileKey, epoch uint64) bool {
	g := x.lockGroup(key.GetGroup())
	defer g.mutex.Unlock()
	return g.pins.mayBePinned(key, epoch)
}

func (x *index) getBucketSummaries(group ids.FileGroup) (buckets bucketSummaries) {
	g := x.lockGroup(group)
	defer g.mutex.Unlock()
	if g.buckets != nil {
		buckets = *g.buckets
	}
	return buckets
}

// listFiles returns the first limit files with start <= key <= end that satisfy isListed, in ascending order.
func (x *index) listFiles(start, end ids.FileKey, limit int, isListed func(entry) bool) (files []indexedFile, err error) {
	if ids.CompareFileKeys(start, end) > 0 {
		return nil, nil
	}
	for group := start.GetGroup(); group <= end.GetGroup() && len(files) < limit && err == nil; group++ {
		files, err = x.appendGroupFiles(files, group, start, end, limit, isListed)
	}
	return files, err
}

// appendGroupFiles appends the files of group from start to end, in key order, until files has
// limit elements.
func (x *index) appendGroupFiles(files []indexedFile, group ids.FileGroup, start, end ids.FileKey, limit int, isListed func(entry) bool) ([]indexedFile, error) {
	groupStart, _ := GetBucketRange(group, 0)
	_, groupEnd := GetBucketRange(group, BucketCount-1)
	start = slices.MaxFunc([]ids.FileKey{start, groupStart}, ids.CompareFileKeys)
	end = slices.MinFunc([]ids.FileKey{end, groupEnd}, ids.CompareFileKeys)

	// The overlay is copied first: an entry leaves it only after it has reached Pebble.
	g := x.lockGroup(group)
	isEmpty := g.buckets == nil
	overlay := make(map[ids.FileKey]entry, len(g.frozen)+len(g.changed))
	maps.Copy(overlay, g.frozen)
	maps.Copy(overlay, g.changed)
	g.mutex.Unlock()
	if isEmpty {
		return files, nil
	}

	firstIndex := len(files)
	err := x.db.visitEntries(start, end, func(key ids.FileKey, e entry) bool {
		if _, isOverlaid := overlay[key]; !isOverlaid && isListed(e) {
			files = append(files, indexedFile{key, e})
		}
		return len(files) < limit
	})
	if err != nil {
		return nil, err
	}
	for key, e := range overlay {
		if isListed(e) && ids.CompareFileKeys(start, key) <= 0 && ids.CompareFileKeys(key, end) <= 0 {
			files = append(files, indexedFile{key, e})
		}
	}
	slices.SortFunc(files[firstIndex:], func(a, b indexedFile) int { return ids.CompareFileKeys(a.key, b.key) })
	return files[:min(len(files), limit)], nil
}

// freezeChanges returns the checkpoint for logEnd, the end of the last applied record. The previous
// checkpoint must have been written.
func (x *index) freezeChanges(logEnd location) *checkpoint {
	x.freezeMutex.Lock()
	defer x.freezeMutex.Unlock()
	x.changeCount.Store(0)
	result := &checkpoint{logEnd: logEnd, progress: x.progress.encodeState(), packs: x.packs.freezeChanges(), finished: make(chan struct{})}
	for group := range ids.FileGroup(ids.FileGroupCount) {
		g := x.lockGroup(group)
		g.frozen, g.changed = g.changed, nil
		if g.frozen != nil {
			summaries := appendBucketSummaries(make([]byte, 0, BucketCount*summaryLength), g.buckets)
			result.groups = append(result.groups, groupCheckpoint{group: group, entries: g.frozen, summaries: summaries})
		}
		g.mutex.Unlock()
	}
	return result
}
