package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

const shardRetryDelay = 500 * time.Millisecond

// shardRun is the part of a run that concerns one shard.
type shardRun struct {
	*run
	shard ids.Shard
	// startCursor is nil for a full run.
	startCursor, cursor *backupapi.Cursor
	batch, pendingTasks map[ids.EnvelopeKey]*envelopeTask
	// hasUnlistedTasks means that pendingTasks was full.
	hasUnlistedTasks bool
	// retainedPurges has the entries with a tombstone and bundles that a comparison has listed.
	retainedPurges map[ids.EnvelopeKey]repository.Entry
	// gaps is indexed by site.
	gaps [2]clusterapi.ScanGaps
	// areScansComplete means that both sites have listed every step that was final when the run began.
	areScansComplete bool
	jobs             sync.WaitGroup

	mutex sync.Mutex
	// undatedPurges holds the purged envelopes that have bundles, until the time of each purge is known.
	undatedPurges map[ids.EnvelopeKey]undatedPurge
}

func (r *run) backUpShard(ctx context.Context, shard ids.Shard, stored repository.ShardCheckpoint) (next repository.ShardCheckpoint, err error) {
	s := &shardRun{
		run: r, shard: shard, retainedPurges: map[ids.EnvelopeKey]repository.Entry{},
		batch: map[ids.EnvelopeKey]*envelopeTask{}, pendingTasks: map[ids.EnvelopeKey]*envelopeTask{}, undatedPurges: map[ids.EnvelopeKey]undatedPurge{},
	}
	defer s.jobs.Wait()
	if !r.options.ignoresCursors() {
		s.startCursor = &backupapi.Cursor{}
		if err := s.startCursor.UnmarshalVT(stored.Cursor); err != nil {
			return stored, err
		}
	}
	s.cursor = s.startCursor
	site, err := s.scanBothSites(ctx)
	if err == nil {
		err = s.retryPendingTasks(ctx, site, stored.Pending)
	}
	if err == nil && s.areScansComplete {
		err = s.storeUnreadableCreates(ctx, site)
	}
	if err == nil && r.options.ignoresCursors() {
		err = s.correctRetainedPurges(ctx)
	}
	if err != nil {
		return stored, err
	}
	for key, task := range s.pendingTasks {
		s.reportFailure(key, task)
	}
	if next.Pending = s.listPendingEnvelopes(); s.hasUnlistedTasks {
		// A full scan may have failed on envelopes that the stored cursor covers.
		next.Pending, s.cursor = stored.Pending, s.startCursor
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
			s.reportGaps(isScanned)
			s.areScansComplete = isScanned == [2]bool{true, true} && s.gaps == [2]clusterapi.ScanGaps{}
			return ids.Site(index), nil
		}
		if !time.Now().Before(deadline) || clock.Sleep(ctx, shardRetryDelay) != nil {
			return 0, fmt.Errorf("%w; %w", failures[ids.SiteA], failures[ids.SiteB])
		}
	}
}

// reportGaps makes the run incomplete unless the scans vouch for the shard. The cursor may advance, because the
// omitted steps will have later positions.
func (s *shardRun) reportGaps(isScanned [2]bool) {
	for _, site := range bothSites {
		var gap string
		switch {
		case isScanned[site] && s.gaps[site].MayLackEnvelopes:
			gap = "is in doubt, and may lack envelopes; see `serafin status`"
		case isScanned[site] && s.gaps[site].OmitsPeerSteps && !isScanned[site.GetPeer()]:
			gap = fmt.Sprintf("is catching up, and has two_site steps that only site %s can list", site.GetPeer())
		default:
			continue
		}
		s.isIncomplete.Store(true)
		s.reportProblem(fmt.Errorf("the run is incomplete: shard %d at site %s %s", s.shard, site, gap))
	}
}

// scanSite returns false without an error only if the cursor is void at site and mayScanAll is false.
func (s *shardRun) scanSite(ctx context.Context, site ids.Site, mayScanAll bool) (isScanned bool, err error) {
	startItem := func(key ids.EnvelopeKey, item *backupapi.ScanItem) error {
		return s.startEnvelope(ctx, site, key, getListedVersions(site, item), nil)
	}
	scan, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_CHANGES, s.cursor, startItem)
	if err == nil && scan.Cursor == nil && mayScanAll {
		scan, err = s.compareWithListing(clusterapi.MarkComparison(ctx), site)
	}
	if err != nil || scan.Cursor == nil {
		return false, err
	}
	if _, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_FORKS, nil, startItem); err != nil {
		return false, err
	}
	if _, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_POLICIES, s.cursor, func(subject ids.EnvelopeKey, item *backupapi.ScanItem) error {
		return cmp.Or(s.copier.copyPolicy(ctx, site, subject, item.Policy), s.abortAfterError(s.checkpoints.limitPendingRecords(ctx)))
	}); err != nil {
		return false, err
	}
	s.cursor, s.gaps[site] = scan.Cursor, scan.ScanGaps
	return true, nil
}

// compareWithListing merges the site's sorted scan with the repository's listing.
func (s *shardRun) compareWithListing(ctx context.Context, site ids.Site) (clusterapi.ScanResult, error) {
	s.jobs.Wait()
	readEntry, stopListing := iter.Pull2(s.inventory.ListEntries(ctx, s.shard, nil))
	defer stopListing()
	entry, listErr, hasEntry := readEntry()
	// skipEntries checks the listed envelopes before end, which the scan lacks. A nil end follows all keys.
	skipEntries := func(end []byte) error {
		for ; hasEntry && listErr == nil && (end == nil || bytes.Compare(entry.Key[:], end) < 0); entry, listErr, hasEntry = readEntry() {
			if !entry.HasTombstone || !entry.IsRecorded || s.options.IsRepair {
				if err := s.startEnvelope(ctx, site, entry.Key, [2]uint32{}, new(entry)); err != nil {
					return err
				}
			}
		}
		return listErr
	}
	scan, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_ALL, nil, func(key ids.EnvelopeKey, item *backupapi.ScanItem) error {
		if err := skipEntries(key[:]); err != nil {
			return err
		}
		listed := repository.Entry{Shard: s.shard, Key: key}
		if hasEntry && entry.Key == key {
			listed = entry
			entry, listErr, hasEntry = readEntry()
		}
		if listed.HasTombstone && !listed.HasOnlyTombstone() {
			s.retainedPurges[key] = listed
		}
		if isEntryCurrent(listed, item) && listed.MissingErr == nil && !s.options.IsRepair {
			if s.countEnvelope(key, OutcomeUnchanged); !listed.IsRecorded {
				listed.ForgetMissingObjects()
				s.recorder.RecordEntry(listed)
			}
			return s.abortAfterError(s.checkpoints.limitPendingRecords(ctx))
		}
		return s.startEnvelope(ctx, site, key, getListedVersions(site, item), &listed)
	})
	if err == nil {
		err = skipEntries(nil)
	}
	if err == nil {
		s.countOutcome(OutcomeScannedShards)
	}
	return scan, err
}

// copyEnvelope takes an entry that was listed before record was read. record is nil for an unknown envelope.
func (s *shardRun) copyEnvelope(ctx context.Context, site ids.Site, listed repository.Entry, record *backupapi.Record) (err error) {
	entry := listed
	if record != nil {
		err = s.copier.sealKeys.verifyRecord(ctx, entry.Key, record)
	}
	if err == nil && s.options.IsRepair {
		err = s.Repository.DeleteDamagedMarks(ctx, &entry)
	}
	if err == nil && s.options.IsRepair {
		err = runInSlot(ctx, s.transferSlots, func() error { return s.verifyRetainedObjects(ctx, entry, record) })
	}
	switch {
	case err != nil:
		return err
	case record == nil && len(entry.Bundles) > 0 && !entry.HasTombstone:
		err = fmt.Errorf("%w: the cluster does not know it, and the repository keeps it", errVanished)
	case record == nil:
	case record.Tombstone == nil:
		err = runInSlot(ctx, s.transferSlots, func() error { return s.copier.copySteps(ctx, site, &entry, record) })
		entry.ForgetMarks(record)
	default:
		if isStored, err := s.isTombstoneStored(ctx, entry); err != nil {
			return err
		} else if !isStored {
			return s.copyTombstone(ctx, entry, record)
		}
	}
	return cmp.Or(s.recordEntry(ctx, listed, entry, err == nil || isVanished(err)), err)
}

// recordEntry takes the entry before and after a copy. Only a repair drops a missing object that the copy has not replaced.
func (s *shardRun) recordEntry(ctx context.Context, listed, entry repository.Entry, isCopied bool) (err error) {
	if entry.HasSameObjects(listed) && (!isCopied || listed.IsRecorded || listed.MissingErr == nil && listed.IsEmpty()) {
		return nil
	}
	if listed.MissingErr == nil {
		entry.ForgetMissingObjects()
	} else if isCopied {
		var remaining repository.Discrepancy
		if remaining, err = s.inventory.CheckChangedEntry(ctx, entry); err == nil && remaining.MissingErr == nil {
			s.printNote("Repairing envelope %s: %v", entry.Key.GetID(), listed.MissingErr)
		}
		if err == nil && (remaining.MissingErr == nil || s.reportLoss(remaining.MissingErr)) {
			entry.ForgetMissingObjects()
		}
	}
	s.recorder.RecordEntry(entry)
	return err
}
