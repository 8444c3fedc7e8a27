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
	for key, known := range r.cleanup.losses.getLosses() {
		if known.kind == lossDamaged {
			r.cleanup.lostFiles.addKey(key) // Its grace period may have ended.
		}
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

// restoreFiles fetches the existing files of which this site has no intact copy, and returns those to try again.
func (r *Repairer) restoreFiles(ctx context.Context, keys []ids.FileKey) (failed []ids.FileKey) {
	locations, err := r.quorum.runQuery(ctx, queryOptions{mode: modeVerify, keys: keys})
	if err != nil {
		return keys
	}
	var missingKeys []ids.FileKey
	for index, key := range keys {
		if locations[index].holderCount == 0 {
			missingKeys = append(missingKeys, key)
		} else {
			r.releaseSurplusDamage(key)
		}
	}
	missing, failed := r.selectExistingFiles(ctx, missingKeys)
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

// selectExistingFiles returns those of keys that have a proof or a reference, and those for which that is not known yet. A fetch of any
// other would count as an upload of a file that may have been deleted.
func (r *Repairer) selectExistingFiles(ctx context.Context, keys []ids.FileKey) (files []ids.FileInfo, undecided []ids.FileKey) {
	unproven, err := r.downloader.FindUnprovenFiles(ctx, slices.DeleteFunc(slices.Clone(keys), func(key ids.FileKey) bool {
		info, isDamaged := r.options.Packs.StatDamagedCopy(key)
		return isDamaged && r.local.describeCopy(info) == recentUpload
	}))
	if err != nil {
		return nil, keys
	}
	var unprovenKeys []ids.FileKey
	for _, file := range unproven {
		unprovenKeys = append(unprovenKeys, file.Key)
	}
	var isReferenced []bool
	if records := r.SuspectFiles.records.Load(); records != nil && len(unproven) > 0 {
		isReferenced, _ = (*records).FindReferenced(ctx, unprovenKeys) // nil after an error
	}
	for _, key := range keys {
		switch index := slices.Index(unprovenKeys, key); {
		case index < 0 || isReferenced != nil && isReferenced[index]:
			files = append(files, ids.FileInfo{Key: key, Size: UnknownSize})
		case isReferenced == nil || !r.settleUnreferencedFile(ctx, unproven[index]):
			undecided = append(undecided, key)
		}
	}
	return files, undecided
}

// settleUnreferencedFile leaves a damaged copy to cleanup, and returns false if the file must be examined again. The file counts
// as lost only while it may be an upload inside its grace period.
func (r *Repairer) settleUnreferencedFile(ctx context.Context, file UnprovenFile) bool {
	packs := r.options.Packs
	info, isDamaged := packs.StatDamagedCopy(file.Key)
	switch described := r.local.describeCopy(info); {
	case isDamaged && described.grace == graceUnmeasured:
		return false
	case isDamaged && described.grace == graceRunning && described.origin.IsConfirmed():
		if file.Err != nil {
			return false
		}
		r.losses.recordLoss(ctx, file.Key, lossDamaged)
	case r.cleanup.losses.getKind(file.Key) == lossDamaged:
		r.cleanup.losses.removeLoss(file.Key)
	}
	return !isDamaged || packs.AddCandidates([]ids.FileKey{file.Key}, packs.GetTime()) == nil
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
