package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

const (
	// unfinishedRunKey holds the id of the last run that has started. While it exists, the inventory may lack objects.
	unfinishedRunKey = "unfinished-run"
	// concurrentRunsKey exists from an overlap of two runs until a run has compared all shards alone. One of the two
	// may have written an object behind the other's cursor, which no later scan of changes names.
	concurrentRunsKey     = "concurrent-runs"
	maxActiveSectionCount = 16
)

// Recorder adds the objects that one run has written or found to the inventory. The Record methods and CountPending are safe for concurrent use.
// The other methods need a shared lock, and must not run concurrently.
type Recorder struct {
	repository *Repository
	source     Source
	runID      string
	// isFirstWriter means that the inventory had all objects at the start, and wasAlone that no other process had a shared lock then.
	isFirstWriter, wasAlone bool
	// committedID is that of the checkpoint that this run has last written.
	committedID string
	// isOverwritten means that a concurrent run may have replaced that checkpoint by one without this run's segments.
	isOverwritten bool
	hasGarbage    bool
	// HasRaisedFormat means that the earlier runs had format version 1, whose lines may have replaced newer ones.
	HasRaisedFormat bool
	// CanClearOverlap means that earlier runs have overlapped, and that this one has the only lock. FinishRun then needs hasComparedAll to clear that state.
	CanClearOverlap bool

	mutex        sync.Mutex
	pending      map[Section]map[string]directory
	pendingCount int
}

// StartRun must precede the first write of a run, which holds lock.
func (r *Repository) StartRun(ctx context.Context, source Source, lock *Lock) (*Recorder, error) {
	w := &Recorder{repository: r, source: source, runID: rand.Text(), pending: map[Section]map[string]directory{}}
	found, err := r.readDescriptor(ctx)
	if err == nil {
		w.wasAlone, err = lock.isOnlyLock(ctx, sharedLockPrefix)
	}
	if w.HasRaisedFormat = found.Version < formatVersion; err == nil && (!w.wasAlone || w.HasRaisedFormat) {
		err = r.putBytes(ctx, concurrentRunsKey, nil)
	} else if err == nil {
		if w.CanClearOverlap, err = r.hasObject(ctx, concurrentRunsKey); w.CanClearOverlap {
			w.CanClearOverlap, err = lock.isOnlyLock(ctx, locksPrefix)
		}
	}
	if err == nil && w.HasRaisedFormat {
		err = r.putDescriptor(ctx)
	}
	if err != nil {
		return nil, err
	}
	isUnfinished, err := r.hasObject(ctx, unfinishedRunKey)
	if w.isFirstWriter, w.hasGarbage = !isUnfinished, isUnfinished; err != nil {
		return nil, err
	}
	return w, r.putBytes(ctx, unfinishedRunKey, []byte(w.runID))
}

func (w *Recorder) recordDirectory(section Section, recorded directory) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pending[section] == nil {
		w.pending[section] = map[string]directory{}
	}
	w.pending[section][recorded.key] = w.pending[section][recorded.key].applyLine(recorded)
	w.pendingCount++
}

// RecordEntry adds the objects of entry to the inventory, and removes only those that entry has deleted or forgotten.
func (w *Recorder) RecordEntry(entry Entry) {
	w.recordDirectory(getShardSection(entry.Shard), directory{
		key: backupapi.FormatKey(entry.Key), names: entry.objectNames, isAmendment: true, deletedNames: subtractNames(entry.deletedNames, entry.objectNames),
	})
}

// RecordPolicy replaces the names that the inventory has for a policy.
func (w *Recorder) RecordPolicy(entry PolicyEntry) {
	w.recordDirectory(policySection, directory{key: backupapi.FormatKey(entry.Subject), names: entry.objectNames})
}

// RecordRootReference is for Inventory.VisitRootReferences.
func (w *Recorder) RecordRootReference(root ids.FileKey, envelope ids.EnvelopeKey) {
	w.recordDirectory(referenceSection, directory{key: formatReference(root, envelope)})
}

// CountPending returns the number of records that await Commit.
func (w *Recorder) CountPending() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pendingCount
}

// Commit adds the pending records to the stored checkpoint, which update may also change. With isOverwritten, update must advance no cursor.
func (w *Recorder) Commit(ctx context.Context, update func(checkpoint *Checkpoint, isOverwritten bool)) error {
	w.mutex.Lock()
	pending := w.pending
	w.pending, w.pendingCount = map[Section]map[string]directory{}, 0
	w.mutex.Unlock()
	checkpoint, err := w.repository.ReadCheckpoint(ctx, w.source)
	if err == nil {
		w.isOverwritten = w.isOverwritten || w.committedID != "" && w.committedID != checkpoint.ID
		err = w.appendSegments(ctx, checkpoint, pending)
	}
	if err == nil {
		update(checkpoint, w.isOverwritten)
		err = w.repository.PutCheckpoint(ctx, checkpoint)
		w.committedID = checkpoint.ID
	}
	if err == nil {
		err = w.repository.CheckDescriptor(ctx)
	}
	// The records of a failed commit are lost too.
	w.isOverwritten = w.isOverwritten || err != nil
	return err
}

func (w *Recorder) appendSegments(ctx context.Context, checkpoint *Checkpoint, pending map[Section]map[string]directory) error {
	var writes errgroup.Group
	writes.SetLimit(maxActiveSectionCount)
	sections := slices.Collect(maps.Keys(pending))
	results := make([][]Segment, len(sections))
	for index, section := range sections {
		writes.Go(func() (err error) {
			results[index], err = w.repository.appendSegment(ctx, section, checkpoint.Inventory[section], pending[section])
			return err
		})
	}
	err := writes.Wait()
	for index, section := range sections {
		w.hasGarbage = w.hasGarbage || len(results[index]) <= len(checkpoint.Inventory[section])
		checkpoint.Inventory[section] = results[index]
	}
	return err
}

// DropDamagedSegments also replaces a damaged checkpoint. The run must then compare every shard.
func (w *Recorder) DropDamagedSegments(ctx context.Context) error {
	checkpoint, err := w.repository.ReadCheckpoint(ctx, w.source)
	if isProvenDamage(err) {
		return w.repository.PutCheckpoint(ctx, NewCheckpoint(w.source))
	} else if err != nil {
		return err
	}
	for section, segments := range checkpoint.Inventory {
		checkpoint.Inventory[section] = slices.DeleteFunc(segments, func(segment Segment) bool {
			readErr := w.repository.copySegment(ctx, segment, io.Discard)
			if isProvenDamage(readErr) {
				return true
			}
			err = cmp.Or(err, readErr)
			return false
		})
	}
	if w.hasGarbage = true; err != nil {
		return err
	}
	return w.repository.PutCheckpoint(ctx, checkpoint)
}

// FinishRun follows the last Commit of a run that has recorded all its writes. hasVisitedAllChanges means that it has also
// recorded those of interrupted runs, and hasComparedAll that it has done so from the listing. Beside another lock it does nothing,
// because that process may use the checkpoint that it has read.
func (w *Recorder) FinishRun(ctx context.Context, lock *Lock, hasVisitedAllChanges, hasComparedAll bool) error {
	var segmentKeys []string
	if w.hasGarbage {
		for objectKey, err := range w.repository.listValidKeys(ctx, segmentsPrefix) {
			if err != nil {
				return err
			}
			segmentKeys = append(segmentKeys, objectKey)
		}
	}
	if isAlone, err := lock.isOnlyLock(ctx, locksPrefix); !isAlone {
		return cmp.Or(err, w.markLateOverlap(ctx, lock))
	}
	var deletions errgroup.Group
	deletions.Go(func() error { return w.repository.deleteUnusedSegments(ctx, w.source, segmentKeys) })
	if w.wasAlone && !w.isOverwritten && (w.isFirstWriter || hasVisitedAllChanges) {
		deletions.Go(func() error { return w.deleteRunMarkers(ctx, hasComparedAll) })
	}
	return deletions.Wait()
}

// markLateOverlap finds a run that had released its lock for a prune when this one started.
func (w *Recorder) markLateOverlap(ctx context.Context, lock *Lock) error {
	if isAlone, err := lock.isOnlyLock(ctx, sharedLockPrefix); isAlone || err != nil || !w.wasAlone {
		return err
	}
	return w.repository.putBytes(ctx, concurrentRunsKey, nil)
}

func (w *Recorder) deleteRunMarkers(ctx context.Context, hasComparedAll bool) error {
	var lastRunID string
	err := w.repository.readBytes(ctx, unfinishedRunKey, func(content []byte) error {
		lastRunID = string(content)
		return nil
	})
	if lastRunID == w.runID && hasComparedAll {
		err = w.repository.eraseObjects(ctx, concurrentRunsKey)
	}
	if lastRunID == w.runID && err == nil {
		return w.repository.eraseObjects(ctx, unfinishedRunKey)
	} else if IsMissingObject(err) {
		return nil
	}
	return err
}

// deleteUnusedSegments takes keys that were listed before a moment at which no other process had a lock.
func (r *Repository) deleteUnusedSegments(ctx context.Context, source Source, segmentKeys []string) error {
	if len(segmentKeys) == 0 {
		return nil
	}
	checkpoint, err := r.ReadCheckpoint(ctx, source)
	if err != nil {
		return err
	}
	pinned, err := r.collectPinnedSegments(ctx)
	if err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, segment := range append(checkpoint.listSegments(), pinned...) {
		isUsed[segment.ObjectKey] = true
	}
	var deletions errgroup.Group
	deletions.SetLimit(maxActiveSectionCount)
	for _, objectKey := range segmentKeys {
		if !isUsed[objectKey] {
			deletions.Go(func() error { return r.eraseObjects(ctx, objectKey) })
		}
	}
	return deletions.Wait()
}
