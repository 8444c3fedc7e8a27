package blob

// A damaged copy, found by the scrub or by any read, counts as absent, and repair pulls it from another
// replica. Repair compares replicas only with each other, so this file covers the loss of all copies.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/files/pack"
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

func (l *lostFileSet) wakeRestore() { syncutil.Notify(l.added) }

func (l *lostFileSet) takeKeys() []ids.FileKey {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keys := slices.Collect(maps.Keys(l.keys))
	l.keys = nil
	return keys
}

func (r *Repairer) startScrub() error {
	guard := func(key ids.FileKey, verify func() error) error {
		err := r.local.readGuarded(key, verify)
		if errors.Is(err, pack.ErrStillCorrupt) {
			// A restart may have interrupted the repair.
			r.cleanup.lostFiles.addKey(key)
		}
		return err
	}
	return errors.Join(r.startTask(func(ctx context.Context) { r.options.Packs.RunScrub(ctx, guard) }), r.startTask(r.restoreLostFiles))
}

func (r *Repairer) restoreLostFiles(ctx context.Context) {
	lost := &r.cleanup.lostFiles
	defer r.cleanup.losses.saveOrWarn()
	for {
		select {
		case <-lost.added:
		case <-r.losses.recheckLosses(ctx):
		case <-ctx.Done():
		}
		if clock.Sleep(ctx, restoreDelay) != nil {
			return
		}
		r.SuspectFiles.announceLosses(ctx)
		for keys := range slices.Chunk(lost.takeKeys(), maxFlightsPerCall) {
			_ = r.runThrottled(ctx, func() error { // fails only if ctx ends
				for _, key := range r.restoreFiles(ctx, keys) {
					lost.addKey(key)
				}
				return nil
			})
		}
	}
}

// restoreFiles fetches the files of which this site has no intact copy, and returns those to try again.
func (r *Repairer) restoreFiles(ctx context.Context, keys []ids.FileKey) (failed []ids.FileKey) {
	locations, err := r.quorum.runQuery(ctx, queryOptions{mode: modeVerify, keys: keys})
	if err != nil {
		return keys
	}
	var missing []ids.FileInfo
	for index, key := range keys {
		if locations[index].holderCount == 0 {
			missing = append(missing, ids.FileInfo{Key: key, Size: UnknownSize})
		} else {
			r.releaseSurplusDamage(key)
		}
	}
	var lost []ids.FileKey
	for index, err := range runFlights(ctx, missing, r.peer.startFetch) {
		if errors.Is(err, errAbsent) {
			lost = append(lost, missing[index].Key)
		} else if err != nil {
			failed = append(failed, missing[index].Key)
		}
	}
	for index, kind := range r.SuspectFiles.classifyDamage(ctx, lost) {
		r.losses.recordLoss(ctx, lost[index], kind)
	}
	r.SuspectFiles.announceLosses(ctx)
	return failed
}

// releaseSurplusDamage takes a file with a verified copy at this site. It deletes the damaged copy of a
// node that is no replica, which no repair would replace. After a refusal the scrub reports the copy again.
func (r *Repairer) releaseSurplusDamage(key ids.FileKey) {
	sent, files := r.getStamp()
	group := &files.Groups[key.GetGroup()]
	if _, err := r.options.Packs.Stat(key); errors.Is(err, pack.ErrNotFound) && !group.IsMoving() && !isReplica(group.Nodes, r.self) {
		_ = r.local.deleteLocal(key, sent.epoch, r.options.Packs.GetTime())
	}
}
