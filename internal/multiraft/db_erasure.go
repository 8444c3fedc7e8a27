package multiraft

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/clock"
)

const (
	// erasureStepBytes of the lowest level are compacted at a time, which bounds the additional disk space.
	erasureStepBytes = 64 << 20
	// readerPollInterval is the pause between two checks for open snapshots or iterators.
	readerPollInterval = 100 * time.Millisecond
	// Pebble starts a manifest once the current one has manifestRotationBytes, and its edits name more tables than the DB has.
	manifestRotationBytes = 64 << 10
	// fillerKeyLength lets a few flushes reach manifestRotationBytes.
	fillerKeyLength = 4 << 10
)

// deletingCleaner deletes the logs of Pebble, which would otherwise keep up to seven for reuse, with their content.
// Pebble's only switch for that is an unexported method of ArchiveCleaner.
type deletingCleaner struct {
	pebble.DeleteCleaner
	recyclingSwitch
}

// recyclingSwitch embeds ArchiveCleaner one level deeper, so that DeleteCleaner provides all other methods.
type recyclingSwitch struct{ pebble.ArchiveCleaner }

// EraseDeletedRows returns once no file of db has a value that was deleted or replaced before the call. runStep paces the compactions.
func EraseDeletedRows(ctx context.Context, db *pebble.DB, runStep func(step func() error) error) error {
	sequence, err := deleteUnusedKey(db, []byte(formatKey))
	if err != nil {
		return err
	}
	err = waitForMetrics(ctx, db, func(metrics *pebble.Metrics) bool {
		return metrics.Snapshots.Count == 0 || metrics.Snapshots.EarliestSeqNum > sequence
	})
	if err == nil {
		err = compactToLowestLevel(ctx, db, runStep)
	}
	if err == nil {
		err = rewriteTablesWithDeletedRows(ctx, db, runStep)
	}
	if err != nil {
		return err
	}
	return waitForMetrics(ctx, db, func(metrics *pebble.Metrics) bool {
		return metrics.Table.ZombieCount == 0 && metrics.Table.ObsoleteCount == 0
	})
}

// ReplaceManifests returns once Pebble has deleted each manifest that listManifests returns at the call. A manifest names
// the first and last key of deleted tables. Pebble has no call that rotates it, so this flushes tombstones until that has happened.
func ReplaceManifests(ctx context.Context, db *pebble.DB, listManifests func() ([]string, error), runStep func(step func() error) error) error {
	oldNames, err := listManifests()
	if err != nil {
		return err
	}
	isOld := func(name string) bool { return slices.Contains(oldNames, name) }
	for {
		names, err := listManifests()
		if err != nil || !slices.ContainsFunc(names, isOld) {
			return err
		}
		err = runStep(func() error {
			if _, err := deleteUnusedKey(db, slices.Concat([]byte(formatKey), make([]byte, fillerKeyLength))); err != nil {
				return err
			}
			if err := db.Flush(); err != nil {
				return err
			}
			// This keeps the flushes from filling level 0, which would stall the writes.
			return db.Compact(ctx, []byte(formatKey), []byte(formatKey+"\x01"), false)
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
}

// deleteUnusedKey writes a tombstone directly after key. No key of the DB is another followed by zeros and 128 random bits.
func deleteUnusedKey(db *pebble.DB, key []byte) (pebble.SeqNum, error) {
	batch := db.NewBatch()
	defer batch.Close()
	err := batch.Delete(slices.Concat(key, make([]byte, 8), []byte(rand.Text())), nil)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return batch.SeqNum(), err
}

func waitForMetrics(ctx context.Context, db *pebble.DB, isExpected func(*pebble.Metrics) bool) (err error) {
	for err == nil && !isExpected(db.Metrics()) {
		err = clock.Sleep(ctx, readerPollInterval)
	}
	return err
}

// compactToLowestLevel makes each tombstone meet the values that it deletes.
func compactToLowestLevel(ctx context.Context, db *pebble.DB, runStep func(func() error) error) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	bounds, byteCount := [][]byte{{0}}, uint64(0)
	for _, table := range levels[len(levels)-1] {
		if byteCount += table.Size; byteCount >= erasureStepBytes {
			bounds, byteCount = append(bounds, bytes.Clone(table.Largest.UserKey)), 0
		}
	}
	bounds = append(bounds, []byte{0xff})
	for index := 1; index < len(bounds) && err == nil; index++ {
		err = runStep(func() error { return db.Compact(ctx, bounds[index-1], bounds[index], false) })
	}
	return err
}

// rewriteTablesWithDeletedRows covers the tables of the lowest level in which a snapshot has kept a value, and those of
// which the installation of a Raft snapshot has only hidden a part. Pebble rewrites such a table only if a newer key overlaps it.
func rewriteTablesWithDeletedRows(ctx context.Context, db *pebble.DB, runStep func(func() error) error) error {
	levels, err := db.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	for _, table := range levels[len(levels)-1] {
		if !table.Virtual && table.Properties.NumDeletions == 0 && table.Properties.SnapshotPinnedKeys == 0 {
			continue
		}
		if err := runStep(func() error { return rewriteTable(ctx, db, table.Smallest.UserKey) }); err != nil {
			return err
		}
	}
	return nil
}

// rewriteTable surrounds firstKey with two tombstones, which overlap even a table that has no other key.
func rewriteTable(ctx context.Context, db *pebble.DB, firstKey []byte) error {
	preceding := bytes.Clone(bytes.TrimRight(firstKey, "\x00"))
	preceding[len(preceding)-1]--
	preceding = append(preceding, bytes.Repeat([]byte{0xff}, 8)...)
	for _, key := range [][]byte{preceding, firstKey} {
		if _, err := deleteUnusedKey(db, key); err != nil {
			return err
		}
	}
	return db.Compact(ctx, preceding, slices.Concat(firstKey, []byte{1}), false)
}
