package backup

import (
	"cmp"
	"context"
	"math"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

// A cursor may pass a change only if the stored record has its version, or a read at the site that listed it has started after the scan.
// An earlier read misses a later step, and a read at the other site misses a step that is not final yet.

const (
	// maxBatchLength bounds the keys that the pass over a shard remembers.
	maxBatchLength = 1 << 14
	// With more than maxPendingCount pending envelopes, a shard keeps its old cursor instead of their keys.
	maxPendingCount = 256
)

// envelopeTask is the work on one envelope. The fields of its job are read only while no job runs.
type envelopeTask struct {
	// listedVersions has the highest version that each site has listed, or 0 once a later read at that site is stored.
	listedVersions [2]uint32
	// isRecorded means that a comparison has found the envelope's objects as the inventory expects them, and no repair must read them.
	isRecorded bool
	// The job sets these.
	readVersion uint32
	failure     error
}

func (t *envelopeTask) lacksVersionOf(site ids.Site) bool {
	return t.listedVersions[site] > t.readVersion
}

func (t *envelopeTask) isPending() bool {
	return t.failure != nil || t.lacksVersionOf(ids.SiteA) || t.lacksVersionOf(ids.SiteB)
}

// isOnlyAtUnreachableSite reports whether no scanned site has listed a stored envelope, and its home cannot be asked.
// That site lists any further step when it returns.
func (t *envelopeTask) isOnlyAtUnreachableSite() bool {
	return t.isRecorded && t.listedVersions == [2]uint32{} && clusterapi.GetReason(t.failure) == problem.ReasonHomeUnreachable
}

func (t *envelopeTask) addListedVersions(versions [2]uint32) {
	for site, version := range versions {
		t.listedVersions[site] = max(t.listedVersions[site], version)
	}
}

// getListedVersions takes an item of site, which may be nil.
func getListedVersions(site ids.Site, item *backupapi.ScanItem) (versions [2]uint32) {
	if versions[site] = item.GetVersion(); item.GetTombstone() != nil {
		versions[site] = math.MaxUint32
	}
	return versions
}

func getReadVersion(record *backupapi.Record) uint32 {
	if record.GetTombstone() != nil {
		return math.MaxUint32
	}
	return uint32(len(record.GetSteps()))
}

// takeUndecidedPurge returns and clears a field that no repository stores. record may be nil.
func takeUndecidedPurge(record *backupapi.Record) (isUndecided bool) {
	if isUndecided = record.GetHasUndecidedPurge(); isUndecided {
		record.HasUndecidedPurge = false
	}
	return isUndecided
}

// startEnvelope copies an envelope in the background, once per batch. listed is nil if its entry has not been read.
func (s *shardRun) startEnvelope(ctx context.Context, site ids.Site, key ids.EnvelopeKey, listedVersions [2]uint32, listed *repository.Entry) error {
	if task := s.batch[key]; task != nil {
		task.addListedVersions(listedVersions)
		return nil
	}
	if len(s.batch) == maxBatchLength {
		if err := s.finishBatch(ctx, site); err != nil {
			return err
		}
	}
	task := &envelopeTask{listedVersions: listedVersions, isRecorded: listed != nil && listed.IsRecorded && listed.MissingErr == nil && !s.options.IsRepair}
	s.batch[key] = task
	return s.startJob(ctx, key, func() error {
		entry, err := s.readEntryUnlessListed(ctx, key, listed)
		if err != nil {
			return err
		}
		record, err := s.Cluster.ReadRecord(clusterapi.AllowUndecidedPurge(ctx), site, key)
		if err != nil {
			return err
		}
		task.readVersion = getReadVersion(record)
		takeUndecidedPurge(record)
		return s.copyEnvelope(ctx, site, entry, record)
	})
}

func (s *shardRun) readEntryUnlessListed(ctx context.Context, key ids.EnvelopeKey, listed *repository.Entry) (entry repository.Entry, err error) {
	if listed != nil {
		return *listed, nil
	}
	err = runInSlot(ctx, s.transferSlots, func() error {
		entry, err = s.Repository.ReadEntry(ctx, s.source, key)
		return err
	})
	return entry, err
}

// rereadEnvelope leaves the task pending if site does not answer. The run stays complete, because its first read had all that was final at its start.
func (s *shardRun) rereadEnvelope(ctx context.Context, site ids.Site, key ids.EnvelopeKey, task *envelopeTask) error {
	entry, err := s.readEntryUnlessListed(ctx, key, nil)
	if err != nil {
		return err
	}
	record, err := s.Cluster.ReadRecordAtSite(clusterapi.AllowUndecidedPurge(ctx), site, key)
	if err != nil {
		return ctx.Err()
	}
	// With an undecided purge the task stays pending, so that a later run stores the tombstone.
	isUndecided := takeUndecidedPurge(record)
	if err = s.copyEnvelope(ctx, site, entry, record); !isUndecided && (err == nil || isVanished(err)) {
		task.listedVersions[site], task.readVersion = 0, getReadVersion(record)
	}
	return err
}

// startJob takes the key of a task in the batch.
func (s *shardRun) startJob(ctx context.Context, key ids.EnvelopeKey, job func() error) error {
	if err := s.abortAfterError(s.checkpoints.limitPendingRecords(ctx)); err != nil {
		return err
	}
	if err := s.abortAfterError(s.lock.startJob(ctx)); err != nil {
		return err
	}
	task := s.batch[key]
	s.jobs.Go(func() {
		defer s.lock.endJob()
		switch err := job(); {
		case isFatal(ctx, err):
			s.abort(err)
		case isVanished(err):
			s.reportEnvelope(key, err)
		default:
			task.failure = err
		}
	})
	return nil
}

// finishBatch moves the pending tasks to pendingTasks.
func (s *shardRun) finishBatch(ctx context.Context, site ids.Site) (err error) {
	for _, listingSite := range bothSites {
		s.jobs.Wait()
		for key, task := range s.batch {
			if err == nil && task.failure == nil && task.lacksVersionOf(listingSite) {
				err = s.startJob(ctx, key, func() error { return s.rereadEnvelope(ctx, listingSite, key, task) })
			}
		}
	}
	if s.jobs.Wait(); err == nil {
		err = s.storeUndatedPurges(ctx, site)
	}
	s.jobs.Wait()
	// After an error the batch stays, so that a later call stores the remaining tombstones.
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	for key, task := range s.batch {
		switch earlier := s.pendingTasks[key]; {
		case !task.isPending() || task.isOnlyAtUnreachableSite():
		case earlier != nil:
			earlier.addListedVersions(task.listedVersions)
			earlier.failure = cmp.Or(task.failure, earlier.failure)
		case len(s.pendingTasks) < maxPendingCount:
			s.pendingTasks[key] = task
		default:
			s.hasUnlistedTasks = true
			s.reportFailure(key, task)
		}
	}
	clear(s.batch)
	return nil
}

func (s *shardRun) reportFailure(key ids.EnvelopeKey, task *envelopeTask) {
	if task.failure != nil {
		s.isIncomplete.Store(true)
		s.reportEnvelope(key, describeCopyFailure(task.failure))
	}
}

// retryPendingTasks makes one more attempt for the pending envelopes of this run and of an earlier one.
func (s *shardRun) retryPendingTasks(ctx context.Context, site ids.Site, stored []repository.PendingEnvelope) error {
	if err := s.finishBatch(ctx, site); err != nil {
		return err
	}
	pending := append(s.listPendingEnvelopes(), stored...)
	clear(s.pendingTasks)
	for _, envelope := range pending {
		key, err := backupapi.DecodeKey(envelope.Key)
		if err == nil {
			err = s.startEnvelope(ctx, site, key, envelope.ListedVersions, nil)
		}
		if err != nil {
			return err
		}
	}
	return s.finishBatch(ctx, site)
}

// storeUnreadableCreates requires areScansComplete. No site can give a fresh read of a create that an isolated site has
// acknowledged, but the scans show that no later step was final.
func (s *shardRun) storeUnreadableCreates(ctx context.Context, site ids.Site) error {
	for key, task := range s.pendingTasks {
		origin, failure := key.GetOrigin(), task.failure
		if clusterapi.GetReason(failure) != problem.ReasonHomeUnreachable || task.listedVersions[origin] != 1 || task.listedVersions[origin.GetPeer()] > 1 {
			continue
		}
		delete(s.pendingTasks, key)
		s.batch[key] = task
		if err := s.startJob(ctx, key, func() error {
			entry, err := s.readEntryUnlessListed(ctx, key, nil)
			if err != nil || entry.HasTombstone {
				return cmp.Or(err, failure)
			}
			record, err := s.Cluster.ReadCreate(ctx, key)
			if err != nil || record == nil {
				return cmp.Or(ctx.Err(), failure)
			}
			// A bundle with other steps may be newer than record, which is no fresh read.
			if _, _, foreign := classifyBundles(entry.Bundles, record); len(foreign) > 0 {
				return failure
			}
			task.readVersion = getReadVersion(record)
			return s.copyEnvelope(ctx, origin, entry, record)
		}); err != nil {
			return err
		}
	}
	return s.finishBatch(ctx, site)
}

func (s *shardRun) listPendingEnvelopes() (pending []repository.PendingEnvelope) {
	for key, task := range s.pendingTasks {
		pending = append(pending, repository.PendingEnvelope{Key: key[:], ListedVersions: task.listedVersions, IsUnreadable: task.failure != nil})
	}
	return pending
}
