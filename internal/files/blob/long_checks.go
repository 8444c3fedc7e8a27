package blob

// A write has a fixed timeout, but the check of its files lasts as long as they take to read. So the check continues after
// the timeout, and the repeats of the write take its result.

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

const (
	// minCheckedSize is the size as which a smaller file counts toward the timeout of a check.
	minCheckedSize = 128 << 10
	// A faster check than minKeptCheckDuration is repeated by each attempt.
	minKeptCheckDuration = 250 * time.Millisecond
	// A result is kept for minCheckLifetime plus checkLifetimeFactor times the duration of its check, which covers the
	// later checks of the same write at both sites.
	minCheckLifetime    = time.Minute
	checkLifetimeFactor = 4
	maxWriteCheckCount  = 1024
)

type writeCheckKey struct {
	checkID ids.Check
	mode    lookupMode
}

// writeCheck holds the queries of one write in one mode. writeCheckTable.mutex guards it.
type writeCheck struct {
	isRunning bool
	waiters   []func()
	// expiryTimes has the files of which a query has found enough intact copies. The map is replaced, and never modified.
	expiryTimes map[ids.FileKey]time.Time
}

// writeCheckTable is ready for use as a zero value.
type writeCheckTable struct {
	mutex  sync.Mutex
	checks *simplelru.LRU[writeCheckKey, *writeCheck]
}

// beginCheck returns nil if a query for key is running, and then calls resume after its end.
func (t *writeCheckTable) beginCheck(key writeCheckKey, resume func()) (check *writeCheck, expiryTimes map[ids.FileKey]time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.checks == nil {
		t.checks, _ = simplelru.NewLRU[writeCheckKey, *writeCheck](maxWriteCheckCount, nil) // It fails only for a size below 1.
	}
	check, isFound := t.checks.Get(key)
	if !isFound {
		check = &writeCheck{}
		t.checks.Add(key, check)
	}
	if check.isRunning {
		check.waiters = append(check.waiters, resume)
		return nil, nil
	}
	check.isRunning = true
	return check, check.expiryTimes
}

func (t *writeCheckTable) endCheck(key writeCheckKey, check *writeCheck, intactKeys []ids.FileKey, duration time.Duration) {
	t.mutex.Lock()
	if duration >= minKeptCheckDuration {
		expiryTimes := map[ids.FileKey]time.Time{}
		maps.Copy(expiryTimes, check.expiryTimes)
		for _, file := range intactKeys {
			expiryTimes[file] = time.Now().Add(minCheckLifetime + checkLifetimeFactor*duration)
		}
		check.expiryTimes = expiryTimes
	}
	waiters := check.waiters
	check.isRunning, check.waiters = false, nil
	if current, _ := t.checks.Peek(key); current == check && len(check.expiryTimes) == 0 {
		t.checks.Remove(key)
	}
	t.mutex.Unlock()
	for _, resume := range waiters {
		resume()
	}
}

// computeCheckTimeout returns queryOptions.checkTimeout for files. A file of UnknownSize counts as one chunk.
func computeCheckTimeout(files []ids.FileInfo) time.Duration {
	var total queryOptions
	for _, file := range files {
		if file.Size == UnknownSize {
			file.Size = pack.ChunkSize
		}
		total.readSize += max(file.Size, minCheckedSize)
	}
	return total.getReadTime(minReadRate)
}

// startCheckQuery is startQuery for a query that reads files, in modePin or modeVerify. For the files that an earlier
// attempt of the write with options.checkID has found intact, it asks only the indexes.
func (r *Resolver) startCheckQuery(options queryOptions, files []ids.FileInfo, done func([]location)) {
	// Each attempt of a write waits for its speculative check, which must therefore end within the write's timeout.
	if options.keys = getKeys(files); options.checkID != ids.SpeculativeCheck {
		options.checkTimeout = computeCheckTimeout(files)
	}
	if options.checkTimeout > 0 {
		options.isBlocking = false
	}
	if options.checkTimeout == 0 || options.checkID == ids.AnonymousCheck {
		r.quorum.startQuery(options, done)
		return
	}
	key := writeCheckKey{options.checkID, options.mode}
	check, expiryTimes := r.writeChecks.beginCheck(key, func() { r.startCheckQuery(options, files, done) })
	if check == nil {
		return
	}
	startTime := time.Now()
	needsRead := func(file ids.FileKey) bool { return !startTime.Before(expiryTimes[file]) }
	readOptions, indexOptions := options, queryOptions{mode: modeStat, keys: slices.DeleteFunc(getKeys(files), needsRead)}
	readOptions.keys = slices.DeleteFunc(getKeys(files), func(file ids.FileKey) bool { return !needsRead(file) })
	if options.mode == modePin {
		indexOptions.mode, indexOptions.trustsIndex = modePin, true
	}
	r.quorum.startQuery(readOptions, func(read []location) {
		var intactKeys []ids.FileKey
		for index := range read {
			if found := &read[index]; found.isDurable() || options.mode == modeVerify && found.holderCount > 0 {
				intactKeys = append(intactKeys, readOptions.keys[index])
			}
		}
		r.writeChecks.endCheck(key, check, intactKeys, time.Since(startTime))
		r.quorum.startQuery(indexOptions, func(indexed []location) {
			locations := make([]location, len(files))
			for index, file := range files {
				if needsRead(file.Key) {
					locations[index], read = read[0], read[1:]
				} else {
					locations[index], indexed = indexed[0], indexed[1:]
				}
			}
			done(locations)
		})
	})
}

// isAwaitingReads reports whether an expired query continues. It does not after a negative answer, because a fetch then needs no slow node.
func (q *query) isAwaitingReads() bool {
	return time.Since(q.startTime) < q.getTimeout()+q.checkTimeout && !slices.ContainsFunc(q.locations, func(state location) bool {
		return q.getMissingCopyCount(&state) > 0 && state.isWorthFetching()
	})
}
