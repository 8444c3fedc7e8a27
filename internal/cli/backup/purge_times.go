package backup

import (
	"context"
	"sync"
	"time"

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
	stored := map[ids.EnvelopeKey]*backupapi.Record{}
	minPurgeTime := s.startTime
	for key, entry := range s.retainedPurges {
		tombstone, err := s.Repository.ReadTombstone(ctx, entry)
		if repository.IgnoreDamage(err) != nil {
			return err
		} else if err == nil {
			if stored[key] = tombstone; getPurgeTime(tombstone).Before(minPurgeTime) {
				minPurgeTime = getPurgeTime(tombstone)
			}
		}
	}
	scan := s.newPurgeScan(ctx, s.shard, minPurgeTime)
	for key, tombstone := range stored {
		if err := s.correctPurgeTime(ctx, s.retainedPurges[key], tombstone, scan); err != nil {
			return err
		}
	}
	return nil
}
