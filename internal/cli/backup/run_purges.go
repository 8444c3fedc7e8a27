package backup

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

var errDisputedPurgeTime = errors.New("the cluster has no time for its purge, and the current time is disputed; see `serafin status`")

// undatedPurge is a tombstone that awaits the time of its purge.
type undatedPurge struct {
	entry  repository.Entry
	record *backupapi.Record
}

// isTombstoneStored reads the tombstone only in a repair.
func (s *shardRun) isTombstoneStored(ctx context.Context, entry repository.Entry) (bool, error) {
	if !entry.HasTombstone || !s.options.IsRepair {
		return entry.HasTombstone, nil
	}
	if _, err := s.Repository.ReadTombstone(ctx, entry); !errors.Is(err, repository.ErrDamaged) {
		return true, err
	}
	return false, nil
}

// copyTombstone defers the tombstone of an envelope with bundles, because only the change feed has the time of a purge.
func (s *shardRun) copyTombstone(ctx context.Context, entry repository.Entry, record *backupapi.Record) error {
	if len(entry.Bundles) == 0 {
		return s.storeTombstone(ctx, undatedPurge{entry, record}, s.readClusterTime().UnixMicro())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.undatedPurges[entry.Key] = undatedPurge{entry, record}
	return nil
}

func (r *run) readClusterTime() time.Time { return r.startTime.Add(time.Since(r.progress.startTime)) }

func (s *shardRun) storeTombstone(ctx context.Context, purge undatedPurge, purgeTimeUnixMicro int64) error {
	purge.record.Tombstone.PurgeTimeUnixMicro = purgeTimeUnixMicro
	entry := purge.entry
	err := runInSlot(ctx, s.transferSlots, func() error { return s.Repository.PutTombstone(ctx, &entry, purge.record) })
	if err == nil {
		err = s.recordEntry(ctx, purge.entry, entry, true)
		s.countEnvelope(entry.Key, OutcomePurged)
	}
	return err
}

// storeUndatedPurges requires that no job runs. A purge precedes the cursor only if an earlier run could not read it.
func (s *shardRun) storeUndatedPurges(ctx context.Context, site ids.Site) error {
	startPurge := func(key ids.EnvelopeKey, timeUnixMicro int64) error {
		purge, isFound := s.undatedPurges[key]
		if delete(s.undatedPurges, key); !isFound {
			return nil
		}
		return s.startJob(ctx, key, func() error { return s.storeTombstone(ctx, purge, timeUnixMicro) })
	}
	for _, cursor := range []*backupapi.Cursor{s.startCursor, nil} {
		if len(s.undatedPurges) == 0 {
			return nil
		}
		if _, err := s.Cluster.ScanShard(ctx, site, s.shard, backupapi.ScanMode_SCAN_MODE_PURGES, cursor, func(key ids.EnvelopeKey, item *backupapi.ScanItem) error {
			return startPurge(key, item.Tombstone.GetPurgeTimeUnixMicro())
		}); err != nil {
			return err
		}
	}
	if len(s.undatedPurges) == 0 {
		return nil
	}
	// A prune counts the retention of the bundles from this time.
	cluster, err := s.Cluster.DescribeCluster(ctx)
	if err != nil {
		return err
	}
	for key := range s.undatedPurges {
		if cluster.IsTimeDisputed {
			delete(s.undatedPurges, key)
			err = s.startJob(ctx, key, func() error { return errDisputedPurgeTime })
		} else {
			err = startPurge(key, cluster.Time.UnixMicro())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
