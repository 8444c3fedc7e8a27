package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

// Selection names envelopes of a repository. The zero value selects all.
type Selection struct {
	EnvelopeIDs []ids.EnvelopeID
	// TenantName excludes EnvelopeIDs.
	TenantName string
	// PurgedSince, unless zero, ignores the purges from that time on.
	PurgedSince time.Time
}

func (s Selection) isAll() bool { return len(s.EnvelopeIDs) == 0 && s.TenantName == "" }

func (s Selection) getKeyPrefix() []byte {
	if s.TenantName == "" {
		return nil
	}
	tenant := ids.NewTenant(s.TenantName)
	return tenant[:]
}

var errEmptyRepository = errors.New("the repository is empty: no `serafin backup run` has used it, or its objects were deleted")

// catalog is what a command reads before the envelopes.
type catalog struct {
	Session
	*progress
	source    repository.Source
	inventory *repository.Inventory
	sealKeys  jose.JSONWebKeySet
	// rejectsExtraObjects makes an unexpected object a problem, although it is intact and no reader uses it.
	rejectsExtraObjects bool
}

// readCatalog reports a damaged descriptor, source, checkpoint or seal key as a problem, because envelopes may be intact.
func (s Session) readCatalog(ctx context.Context, progress *progress) (_ *catalog, err error) {
	c := &catalog{Session: s, progress: progress}
	if err := c.reportDamage(s.Repository.CheckDescriptor(ctx)); err != nil {
		return nil, err
	}
	if c.source, err = s.Repository.ReadSource(ctx); c.source.ShardCount == 0 {
		return nil, cmp.Or(err, c.getProblems(), errEmptyRepository)
	} else if err := c.reportDamage(err); err != nil {
		return nil, err
	}
	if c.inventory, err = s.Repository.OpenInventory(ctx, c.source, progress.reportProblem); err != nil {
		return nil, err
	}
	if c.sealKeys, err = s.Repository.ReadSealKeys(ctx); c.inventory.GetCheckpoint() != nil {
		err = cmp.Or(err, c.inventory.GetCheckpoint().CompleteSealKeys(&c.sealKeys))
	}
	return c, c.reportDamage(err)
}

// reportDamage returns any other error.
func (c *catalog) reportDamage(err error) error {
	if errors.Is(err, repository.ErrDamaged) {
		c.reportProblem(err)
		return nil
	}
	return err
}

// visitEntries calls visit concurrently, until its first error. It returns the number of selected entries of each shard.
func (c *catalog) visitEntries(ctx context.Context, stage string, selection Selection, concurrency int, visit func(context.Context, repository.Entry) error) ([]int64, error) {
	visits, visitCtx := errgroup.WithContext(ctx)
	listings, listCtx := errgroup.WithContext(visitCtx)
	visits.SetLimit(concurrency)
	listings.SetLimit(maxActiveShardCount)
	startVisit := func(entry repository.Entry, err error) error {
		if err == nil {
			visits.Go(func() error { return visit(visitCtx, entry) })
			return listCtx.Err()
		}
		return err
	}
	c.setStage("%s", stage)
	for _, id := range selection.EnvelopeIDs {
		listings.Go(func() error { return startVisit(c.inventory.FindEntry(listCtx, id)) })
	}
	entryCounts := make([]int64, c.source.ShardCount)
	var listedCount atomic.Int64
	for shard := 0; shard < len(entryCounts) && len(selection.EnvelopeIDs) == 0; shard++ {
		listings.Go(func() error {
			for entry, err := range c.inventory.ListEntries(listCtx, ids.Shard(shard), selection.getKeyPrefix()) {
				if err := startVisit(entry, err); err != nil {
					return err
				}
				entryCounts[shard]++
			}
			c.setStage("%s, %d of %d shards done", stage, listedCount.Add(1), len(entryCounts))
			return nil
		})
	}
	listErr := listings.Wait()
	if err := visits.Wait(); err != nil {
		return nil, err
	}
	return entryCounts, listErr
}

// findEffectiveTombstone returns nil if the envelope is not purged, or if selection ignores its purge and a bundle remains.
// It fails if a missing object may be a tombstone, or a later version than the one that would be restored.
func (c *catalog) findEffectiveTombstone(ctx context.Context, entry repository.Entry, selection Selection) (*backupapi.Record, error) {
	if entry.MayBeOutdated {
		return nil, entry.MissingErr
	} else if !entry.HasTombstone {
		return nil, nil
	}
	record, err := c.Repository.ReadTombstone(ctx, entry)
	if err != nil {
		return nil, err
	}
	hadBundles := !entry.HasOnlyTombstone() || entry.MissingErr != nil
	if hadBundles && !selection.PurgedSince.IsZero() && !getPurgeTime(record).Before(selection.PurgedSince) {
		return nil, entry.MissingErr
	}
	return record, nil
}

func getPurgeTime(record *backupapi.Record) time.Time {
	return time.UnixMicro(record.Tombstone.PurgeTimeUnixMicro).UTC()
}

// readNewestBundle calls read again if a concurrent run has replaced the bundle since entry was listed.
func (c *catalog) readNewestBundle(ctx context.Context, entry repository.Entry, read func(repository.BundleName) error) error {
	name, isFound := entry.FindNewestBundle()
	for isFound {
		err := read(name)
		if !repository.IsMissingObject(err) {
			return err
		}
		relisted, listErr := c.Repository.ReadEntry(ctx, c.source, entry.Key)
		if listErr != nil {
			return listErr
		}
		previous := name
		if name, isFound = relisted.FindNewestBundle(); name == previous {
			return err
		}
	}
	return errPruned
}

var errPruned = errors.New("it was purged, and the repository has only its tombstone")

// checkTenantIsKnown takes the result of visitEntries, and reveals a misspelled name.
func (s Selection) checkTenantIsKnown(entryCounts []int64) error {
	if s.TenantName != "" && slices.Max(entryCounts) == 0 {
		return fmt.Errorf("the repository has no envelope of tenant %q", s.TenantName)
	}
	return nil
}
