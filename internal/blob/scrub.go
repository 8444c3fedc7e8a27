package blob

// A damaged copy, found by the scrub or by any read, leaves the index, and repair pulls it from another
// replica. Repair compares replicas only with each other, so this file covers the loss of all copies.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/wakeup"
)

const (
	// maxLostFiles bounds the files that wait for a check. A read of its envelope still fetches an omitted one.
	maxLostFiles = 1 << 18
	// restoreDelay precedes each attempt to restore the lost files.
	restoreDelay = time.Second
)

// lostFileSet holds the files of which this node has lost its copy, until the site is known to have one.
type lostFileSet struct {
	// added wakes the loop that restores the files.
	added chan struct{}
	mutex sync.Mutex
	keys  map[ids.FileKey]struct{}
}

func (l *lostFileSet) addKey(key ids.FileKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.keys == nil {
		l.keys = map[ids.FileKey]struct{}{}
	}
	if len(l.keys) < maxLostFiles {
		l.keys[key] = struct{}{}
	}
	l.wakeRestore()
}

func (l *lostFileSet) wakeRestore() { wakeup.Notify(l.added) }

func (l *lostFileSet) takeKeys() []ids.FileKey {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keys := slices.Collect(maps.Keys(l.keys))
	l.keys = nil
	return keys
}

func (s *Service) startScrub() error {
	return errors.Join(s.startTask(func(ctx context.Context) { s.options.Packs.RunScrub(ctx, s.readGuarded) }), s.startTask(s.restoreLostFiles))
}

func (s *Service) restoreLostFiles(ctx context.Context) {
	lost := &s.cleanup.lostFiles
	defer s.cleanup.losses.saveOrWarn()
	for {
		select {
		case <-lost.added:
		case <-s.recheckLosses(ctx):
		case <-ctx.Done():
		}
		if ctxtime.Sleep(ctx, restoreDelay) != nil {
			return
		}
		for keys := range slices.Chunk(lost.takeKeys(), maxFlightsPerCall) {
			_ = runThrottled(ctx, func() error { // fails only if ctx ends
				for _, key := range s.restoreFiles(ctx, keys) {
					lost.addKey(key)
				}
				return nil
			})
		}
	}
}

// restoreFiles fetches the files of which this site has no intact copy, and returns those to try again.
func (s *Service) restoreFiles(ctx context.Context, keys []ids.FileKey) (failed []ids.FileKey) {
	locations, err := s.runQuery(ctx, queryOptions{mode: modeVerify, keys: keys})
	if err != nil {
		return keys
	}
	var missing []ids.FileInfo
	for index, key := range keys {
		if locations[index].holderCount == 0 {
			missing = append(missing, ids.FileInfo{Key: key, Size: unknownSize})
		}
	}
	for index, err := range runFlights(ctx, missing, s.startFetch) {
		if errors.Is(err, errAbsent) {
			s.recordLoss(ctx, missing[index].Key, lossDamaged)
		} else if err != nil {
			failed = append(failed, missing[index].Key)
		}
	}
	return failed
}
