package gc

// This file finds the copies that cleanup has yet to delete from a node's index, whatever the queues hold.

import (
	"context"
	"fmt"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/flow/pacing"
)

const (
	overduePageSize = 8 * keysPerNode
	// A search is repeated, because a node refuses it while all its handlers are busy.
	maxOverdueSearchAttempts = 4
	overdueSearchRetryDelay  = 250 * time.Millisecond
)

// OverdueFinder finds a node's copies of unreferenced files, damaged ones included, other than uploads inside the grace period.
type OverdueFinder struct {
	// Options needs only Transport, Liveness, SiteMap, ShardCount and GracePeriod.
	Options    Options
	Packs      *pack.Store
	Background *pacing.BackgroundBudget
}

func (f OverdueFinder) getGraceCutoff() time.Time {
	return f.Packs.GetTime().Add(-f.Options.GracePeriod)
}

// QueueOverdueFiles examines the whole index, and returns the overdue files. It queues them as candidates, in case their
// entries were lost. It fails unless every shard of the site is in sync.
func (f OverdueFinder) QueueOverdueFiles(ctx context.Context) (overdueKeys []ids.FileKey, err error) {
	_, lastKey := pack.GetBucketRange(ids.FileGroupCount-1, pack.BucketCount-1)
	for start, hasMore := (ids.FileKey{}), true; hasMore; {
		var copies []pack.Copy
		err := f.Background.RunWork(ctx, pacing.WeightMaintenance, func() (err error) {
			copies, err = f.Packs.ListHeldCopies(start, lastKey, overduePageSize+1)
			return err
		})
		if err != nil {
			return nil, err
		}
		if hasMore = len(copies) > overduePageSize; hasMore {
			start, copies = copies[overduePageSize].Key, copies[:overduePageSize]
		}
		keys, err := f.selectOverdueCopies(ctx, copies)
		if err == nil && len(keys) > 0 {
			f.Packs.ExpediteCandidates(keys)
			err = f.Packs.AddCandidates(keys, f.getGraceCutoff())
		}
		if err != nil {
			return nil, err
		}
		overdueKeys = append(overdueKeys, keys...)
	}
	return overdueKeys, nil
}

// GetStoreTime reads the clock of the upload times.
func (f OverdueFinder) GetStoreTime() time.Time { return f.Packs.GetTime() }

// SelectHeldFiles returns those of keys whose copy is overdue unless it is referenced, and the latest time at which a repair or a move has made
// one of them, or any copy that has been deleted.
func (f OverdueFinder) SelectHeldFiles(keys []ids.FileKey) (heldKeys []ids.FileKey, repairTime time.Time, err error) {
	for _, key := range keys {
		info, isHeld, err := f.Packs.StatHeldCopy(key)
		if err != nil {
			return nil, time.Time{}, err
		}
		if !isHeld || f.isRecentUpload(info) {
			continue
		}
		if heldKeys = append(heldKeys, key); info.StoredOrigin != pack.OriginUpload && info.UploadTime.After(repairTime) {
			repairTime = info.UploadTime
		}
	}
	// The bytes of a copy that was deleted between two calls stay in its pack and in the write-ahead log.
	if deletedTime := f.Packs.GetDeletedRepairTime(); deletedTime.UnixMicro() > 0 && deletedTime.After(repairTime) {
		repairTime = deletedTime
	}
	return heldKeys, repairTime, nil
}

// isRecentUpload is false for a copy that has the time of its repair, which says nothing about the age of the file.
func (f OverdueFinder) isRecentUpload(info pack.Info) bool {
	return info.StoredOrigin == pack.OriginUpload && !info.UploadTime.Before(f.getGraceCutoff())
}

func (f OverdueFinder) selectOverdueCopies(ctx context.Context, copies []pack.Copy) ([]ids.FileKey, error) {
	var keys []ids.FileKey
	for _, held := range copies {
		if !f.isRecentUpload(held.Info) {
			keys = append(keys, held.Key)
		}
	}
	return f.SelectUnreferencedFiles(ctx, keys)
}

// SelectUnreferencedFiles takes at most maxBatchKeys keys. It fails unless every shard of the site is in sync.
func (f OverdueFinder) SelectUnreferencedFiles(ctx context.Context, keys []ids.FileKey) ([]ids.FileKey, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	request := &Request{Action: Action_ACTION_FIND, FileKeys: ids.JoinFileKeys(keys)}
	for attemptCount := 1; ; attemptCount++ {
		found, err := searchSite(&Service{options: f.Options, ctx: ctx}, f.Options.ShardCount, request)
		if err == nil {
			return selectKeys(keys, found.Needs, FileNeed_FILE_NEED_NONE), nil
		}
		if attemptCount == maxOverdueSearchAttempts || clock.Sleep(ctx, overdueSearchRetryDelay) != nil {
			return nil, fmt.Errorf("find the references to %d files: %w", len(keys), err)
		}
	}
}
