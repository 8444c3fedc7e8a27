package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

const (
	// maxBatchLength bounds the keys that the pass over a shard remembers.
	maxBatchLength = 1 << 14
	// With more than maxPendingCount unreadable envelopes, a shard keeps its old cursor instead of their keys.
	maxPendingCount = 256
	shardRetryDelay = 500 * time.Millisecond
)

// shardRun is the part of a run that concerns one shard.
type shardRun struct {
	*run
	shard ids.Shard
	// startCursor is nil for a full run.
	startCursor, cursor *backupapi.Cursor
	// startedKeys holds the envelopes of the current batch. One read after the start of the run covers an envelope.
	startedKeys map[ids.EnvelopeKey]bool
	jobs        sync.WaitGroup

	mutex    sync.Mutex
	failures map[ids.EnvelopeKey]error
	// hasUnlistedFailures means that failures was full.
	hasUnlistedFailures bool
	// undatedPurges holds the purged envelopes that have bundles, until the time of each purge is known.
	undatedPurges map[ids.EnvelopeKey]undatedPurge
}

func (r *run) backUpShard(ctx context.Context, shard ids.Shard, stored repository.ShardCheckpoint) (next repository.ShardCheckpoint, err error) {
	s := &shardRun{
		run: r, shard: shard,
		startedKeys: map[ids.EnvelopeKey]bool{}, failures: map[ids.EnvelopeKey]error{}, undatedPurges: map[ids.EnvelopeKey]undatedPurge{},
	}
	defer s.jobs.Wait()
	if !r.options.IsFull && !r.options.IsRepair {
		s.startCursor = &backupapi.Cursor{}
		if err := s.startCursor.UnmarshalVT(stored.Cursor); err != nil {
			return stored, err
		}
	}
	s.cursor = s.startCursor
	site, err := s.scanBothSites(ctx)
	if err == nil {
		err = s.retryFailures(ctx, site, stored.PendingKeys)
	}
	if err != nil {
		return stored, err
	}
	for key, failure := range s.failures {
		s.reportUnreadable(key, failure)
		next.PendingKeys = append(next.PendingKeys, key[:])
	}
	if s.hasUnlistedFailures {
		// A full scan may have failed on envelopes that the stored cursor covers.
		next.PendingKeys, s.cursor = stored.PendingKeys, s.startCursor
	}
	next.Cursor, err = s.cursor.MarshalVT()
	return next, err
}

// scanBothSites returns a site that has answered. During an outage each site has steps that the other lacks.
func (s *shardRun) scanBothSites(ctx context.Context) (ids.Site, error) {
	for deadline := s.progress.startTime.Add(s.RetryTimeout); ; {
		first := ids.Site(s.shard % 2)
		var isScanned [2]bool
		var failures [2]error
		// A void cursor may become valid by the scan of the other site, so a full scan comes last.
		for attempt, site := range []ids.Site{first, first.GetPeer(), first, first.GetPeer()} {
			if !isScanned[site] && failures[site] == nil {
				if isScanned[site], failures[site] = s.scanSite(ctx, site, attempt >= len(bothSites)); isFatal(ctx, failures[site]) {
					return 0, failures[site]
				}
			}
		}
		if index := slices.Index(isScanned[:], true); index >= 0 {
			if peer := ids.Site(index).GetPeer(); failures[peer] != nil {
				s.warnOfSite(peer, failures[peer])
			}
			return ids.Site(index), nil
		}
		if !time.Now().Before(deadline) || clock.Sleep(ctx, shardRetryDelay) != nil {
			return 0, fmt.Errorf("%w; %w", failures[ids.SiteA], failures[ids.SiteB])
		}
	}
}

// scanSite returns false without an error only if the cursor is void at site and mayScanAll is false.
func (s *shardRun) scanSite(ctx context.Context, site ids.Site, mayScanAll bool) (isScanned bool, err error) {
	startItem := func(key ids.EnvelopeKey, _ *backupapi.ScanItem) error { return s.startEnvelope(ctx, site, key, nil) }
	next, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_CHANGES, s.cursor, startItem)
	if err == nil && next == nil && mayScanAll {
		next, err = s.compareWithListing(ctx, site)
	}
	if err != nil || next == nil {
		return false, err
	}
	if _, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_FORKS, nil, startItem); err != nil {
		return false, err
	}
	if _, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_POLICIES, s.cursor, func(subject ids.EnvelopeKey, item *backupapi.ScanItem) error {
		return cmp.Or(s.copier.copyPolicy(ctx, subject, item.Policy), s.abortAfterError(s.checkpoints.limitPendingRecords(ctx)))
	}); err != nil {
		return false, err
	}
	s.cursor = next
	return true, nil
}

// compareWithListing merges the site's sorted scan with the repository's listing.
func (s *shardRun) compareWithListing(ctx context.Context, site ids.Site) (*backupapi.Cursor, error) {
	s.jobs.Wait()
	readEntry, stopListing := iter.Pull2(s.inventory.ListEntries(ctx, s.shard, nil))
	defer stopListing()
	entry, listErr, hasEntry := readEntry()
	// skipEntries checks the listed envelopes before end, which the scan lacks. A nil end follows all keys.
	skipEntries := func(end []byte) error {
		for ; hasEntry && listErr == nil && (end == nil || bytes.Compare(entry.Key[:], end) < 0); entry, listErr, hasEntry = readEntry() {
			if !entry.HasTombstone || !entry.IsRecorded {
				if err := s.startEnvelope(ctx, site, entry.Key, new(entry)); err != nil {
					return err
				}
			}
		}
		return listErr
	}
	next, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_ALL, nil, func(key ids.EnvelopeKey, item *backupapi.ScanItem) error {
		if err := skipEntries(key[:]); err != nil {
			return err
		}
		listed := repository.Entry{Shard: s.shard, Key: key}
		if hasEntry && entry.Key == key {
			listed = entry
			entry, listErr, hasEntry = readEntry()
		}
		if isEntryCurrent(listed, item) && listed.MissingErr == nil && !s.options.IsRepair {
			if s.countEnvelope(key, OutcomeUnchanged); !listed.IsRecorded {
				s.recorder.RecordEntry(listed)
			}
			return s.abortAfterError(s.checkpoints.limitPendingRecords(ctx))
		}
		return s.startEnvelope(ctx, site, key, &listed)
	})
	if err == nil {
		err = skipEntries(nil)
	}
	if err != nil {
		return nil, err
	}
	s.countOutcome(OutcomeScannedShards)
	return next, nil
}

// startEnvelope copies an envelope in the background. listed is nil if its entry has not been read.
func (s *shardRun) startEnvelope(ctx context.Context, site ids.Site, key ids.EnvelopeKey, listed *repository.Entry) error {
	if s.startedKeys[key] {
		return nil
	}
	if len(s.startedKeys) == maxBatchLength {
		if err := s.finishBatch(ctx, site); err != nil {
			return err
		}
	}
	s.startedKeys[key] = true
	return s.startJob(ctx, key, func() error {
		if listed == nil {
			listed = &repository.Entry{}
			if err := runInSlot(ctx, s.transferSlots, func() (err error) {
				*listed, err = s.Repository.ReadEntry(ctx, s.source, key)
				return err
			}); err != nil {
				return err
			}
		}
		return s.copyEnvelope(ctx, site, *listed)
	})
}

func (s *shardRun) startJob(ctx context.Context, key ids.EnvelopeKey, job func() error) error {
	if err := s.abortAfterError(s.checkpoints.limitPendingRecords(ctx)); err != nil {
		return err
	}
	if err := s.abortAfterError(s.lock.startJob(ctx)); err != nil {
		return err
	}
	s.jobs.Go(func() {
		defer s.lock.endJob()
		switch err := job(); {
		case err == nil:
		case isFatal(ctx, err):
			s.abort(err)
		case errors.Is(err, errVanished):
			s.reportEnvelope(key, err)
		default:
			s.recordFailure(key, err)
		}
	})
	return nil
}

func (s *shardRun) copyEnvelope(ctx context.Context, site ids.Site, listed repository.Entry) error {
	entry := listed
	record, err := s.copier.readRecord(ctx, site, entry.Key)
	if err == nil && s.options.IsRepair {
		err = s.Repository.DeleteDamagedMarks(ctx, &entry)
	}
	switch {
	case err != nil:
		return err
	case record == nil && len(entry.Bundles) > 0 && !entry.HasTombstone:
		err = fmt.Errorf("%w: the cluster does not know it, and the repository keeps it", errVanished)
	case record == nil:
	case record.Tombstone == nil:
		err = runInSlot(ctx, s.transferSlots, func() error { return s.copier.copySteps(ctx, site, &entry, record) })
	default:
		if isStored, err := s.isTombstoneStored(ctx, entry); err != nil {
			return err
		} else if !isStored {
			return s.copyTombstone(ctx, entry, record)
		}
	}
	s.recordEntry(listed, entry, err == nil || errors.Is(err, errVanished))
	return err
}

// recordEntry takes the entry before and after a copy. Only a repair drops a missing object that the copy has not replaced.
func (s *shardRun) recordEntry(listed, entry repository.Entry, isCopied bool) {
	switch {
	case !entry.HasSameObjects(listed):
		if listed.MissingErr != nil {
			s.printNote("Repairing envelope %s: %v", entry.Key.GetID(), listed.MissingErr)
		}
	case !isCopied || listed.IsRecorded:
		return
	case listed.MissingErr != nil && !s.reportLoss(listed.MissingErr), listed.MissingErr == nil && listed.IsEmpty():
		return
	}
	s.recorder.RecordEntry(entry)
}

func (s *shardRun) recordFailure(key ids.EnvelopeKey, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.failures) < maxPendingCount {
		s.failures[key] = err
	} else {
		s.hasUnlistedFailures = true
		s.reportUnreadable(key, err)
	}
}

func (s *shardRun) reportUnreadable(key ids.EnvelopeKey, err error) {
	s.isIncomplete.Store(true)
	s.reportEnvelope(key, describeCopyFailure(err))
}

func (s *shardRun) finishBatch(ctx context.Context, site ids.Site) error {
	s.jobs.Wait()
	clear(s.startedKeys)
	err := s.storeUndatedPurges(ctx, site)
	s.jobs.Wait()
	return cmp.Or(err, ctx.Err())
}

// retryFailures makes one more attempt for the envelopes that this run, or an earlier one, could not read.
func (s *shardRun) retryFailures(ctx context.Context, site ids.Site, pendingKeys [][]byte) error {
	if err := s.finishBatch(ctx, site); err != nil {
		return err
	}
	failed := s.failures
	s.failures = map[ids.EnvelopeKey]error{}
	for _, encoded := range pendingKeys {
		key, err := backupapi.DecodeKey(encoded)
		if err != nil {
			return err
		}
		failed[key] = nil
	}
	for key := range failed {
		if err := s.startEnvelope(ctx, site, key, nil); err != nil {
			return err
		}
	}
	return s.finishBatch(ctx, site)
}
