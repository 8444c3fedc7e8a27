package backup

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

// correctPurgeTime updates a tombstone that may have the time of the last step, which release 0.3 reported for the purge of a fork.
func (s Session) correctPurgeTime(ctx context.Context, entry repository.Entry, stored *backupapi.Record, scan purgeScan) error {
	name, _ := entry.FindNewestBundle()
	record, err := s.Repository.ReadRecord(ctx, entry, name)
	if repository.IgnoreDamage(err) != nil || err == nil && !name.IsOpen && record.GetLastStep().TimeUnixMicro < stored.Tombstone.PurgeTimeUnixMicro {
		return err
	}
	recentPurges, err := scan()
	if purgeTime := recentPurges[entry.Key]; purgeTime > stored.Tombstone.PurgeTimeUnixMicro && err == nil {
		stored.Tombstone.PurgeTimeUnixMicro = purgeTime
		return s.Repository.PutTombstone(ctx, &entry, stored)
	}
	return err
}

// purgeTimes has Unix times in microseconds.
type purgeTimes = map[ids.EnvelopeKey]int64

// purgeScan calls scanRecentPurges at most once.
type purgeScan = func() (purgeTimes, error)

func (s Session) newPurgeScan(ctx context.Context, shard ids.Shard, maxPurgeTime time.Time) purgeScan {
	return sync.OnceValues(func() (purgeTimes, error) { return s.scanRecentPurges(ctx, shard, maxPurgeTime) })
}

// scanRecentPurges returns the purges of shard after maxPurgeTime.
func (s Session) scanRecentPurges(ctx context.Context, shard ids.Shard, maxPurgeTime time.Time) (recentPurges purgeTimes, err error) {
	recentPurges = purgeTimes{}
	for _, site := range bothSites {
		if _, err = s.Cluster.ScanShard(ctx, site, shard, backupapi.ScanMode_SCAN_MODE_PURGES, nil, func(key ids.EnvelopeKey, item *backupapi.ScanItem) error {
			if purgeTime := item.Tombstone.GetPurgeTimeUnixMicro(); purgeTime > maxPurgeTime.UnixMicro() {
				recentPurges[key] = purgeTime
			}
			return nil
		}); err == nil {
			break
		}
	}
	return recentPurges, err
}

// correctRetainedPurges is part of a full run. It applies correctPurgeTime to the tombstones for which --purged-since can matter.
func (s *shardRun) correctRetainedPurges(ctx context.Context) error {
	var mutex sync.Mutex
	stored, minPurgeTime := map[ids.EnvelopeKey]*backupapi.Record{}, s.startTime
	err := s.runForEachKey(ctx, maps.Keys(s.retainedPurges), func(ctx context.Context, key ids.EnvelopeKey) error {
		tombstone, err := s.Repository.ReadTombstone(ctx, s.retainedPurges[key])
		if err != nil {
			return repository.IgnoreDamage(err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if stored[key] = tombstone; getPurgeTime(tombstone).Before(minPurgeTime) {
			minPurgeTime = getPurgeTime(tombstone)
		}
		return nil
	})
	if err != nil || len(stored) == 0 {
		return err
	}
	scan := s.newPurgeScan(ctx, s.shard, minPurgeTime)
	recentPurges, err := scan()
	if err != nil {
		return err
	}
	maps.DeleteFunc(stored, func(key ids.EnvelopeKey, record *backupapi.Record) bool {
		return recentPurges[key] <= record.Tombstone.PurgeTimeUnixMicro
	})
	return s.runForEachKey(ctx, maps.Keys(stored), func(ctx context.Context, key ids.EnvelopeKey) error {
		return s.correctPurgeTime(ctx, s.retainedPurges[key], stored[key], scan)
	})
}

// runForEachKey calls work concurrently in the run's transferSlots, until a call fails.
func (s *shardRun) runForEachKey(ctx context.Context, keys iter.Seq[ids.EnvelopeKey], work func(context.Context, ids.EnvelopeKey) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for key := range keys {
		if err := s.transferSlots.Acquire(groupCtx, 1); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer s.transferSlots.Release(1)
			return work(groupCtx, key)
		})
	}
	return group.Wait()
}
