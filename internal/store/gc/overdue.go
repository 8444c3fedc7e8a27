package gc

// This file finds the copies that cleanup has yet to delete from a node's index, whatever the queues hold.

import (
	"context"
	"fmt"
	"slices"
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
			err = f.Packs.AddCandidates(keys, f.getGraceCutoff())
		}
		if err != nil {
			return nil, err
		}
		overdueKeys = append(overdueKeys, keys...)
	}
	return overdueKeys, nil
}

// SelectOverdueFiles returns those of keys that are still overdue.
func (f OverdueFinder) SelectOverdueFiles(ctx context.Context, keys []ids.FileKey) (overdueKeys []ids.FileKey, err error) {
	for page := range slices.Chunk(keys, overduePageSize) {
		var copies []pack.Copy
		for _, key := range page {
			info, isHeld, err := f.Packs.StatHeldCopy(key)
			if err != nil {
				return nil, err
			}
			if isHeld {
				copies = append(copies, pack.Copy{Key: key, Info: info})
			}
		}
		selected, err := f.selectOverdueCopies(ctx, copies)
		if err != nil {
			return nil, err
		}
		overdueKeys = append(overdueKeys, selected...)
	}
	return overdueKeys, nil
}

// selectOverdueCopies does not exempt a recent repair, whose upload time says nothing about the age of the file.
func (f OverdueFinder) selectOverdueCopies(ctx context.Context, copies []pack.Copy) ([]ids.FileKey, error) {
	var keys []ids.FileKey
	graceCutoff := f.getGraceCutoff()
	for _, held := range copies {
		if held.StoredOrigin != pack.OriginUpload || held.UploadTime.Before(graceCutoff) {
			keys = append(keys, held.Key)
		}
	}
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
