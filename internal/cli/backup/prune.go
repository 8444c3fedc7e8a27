package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/repository"
)

const (
	// DefaultPurgeRetention is how long the bundles of a purged envelope stay.
	DefaultPurgeRetention = 14 * 24 * time.Hour
	// maxDeletionCount bounds the time for which a prune holds its lock.
	maxDeletionCount = 1024
)

// pruner finds its candidates without a lock, and deletes them in batches under the exclusive one.
type pruner struct {
	*catalog
	mutex     syncutil.ChannelMutex
	deletions []func(context.Context) error
	// queuedRoots has the roots of deletions. A value is true if a bundle needs the root, although its reference may be missing.
	queuedRoots map[ids.FileKey]bool
	// purgeScans shares one call of scanRecentPurges among the envelopes of a shard.
	purgeScans *lru.Cache[ids.Shard, purgeScan]
}

// PruneRepository deletes the bundles and holds of the envelopes that were purged at least retention ago, if the cluster
// still reports them purged, and then the shared files that no bundle needs.
func (s Session) PruneRepository(ctx context.Context, retention time.Duration) (Report, error) {
	progress := s.startProgress("Pruning")
	c, err := s.readCatalog(ctx, progress)
	if err == nil {
		p := &pruner{catalog: c, queuedRoots: map[ids.FileKey]bool{}}
		p.purgeScans, _ = lru.New[ids.Shard, purgeScan](2 * maxActiveShardCount) // Only a size below 1 fails.
		err = p.runPrune(ctx, retention)
	} else if errors.Is(err, errEmptyRepository) {
		err = nil
	}
	return progress.finishReport(err)
}

func (p *pruner) runPrune(ctx context.Context, retention time.Duration) error {
	cluster, err := p.Cluster.DescribeCluster(ctx)
	if err == nil {
		err = p.checkSource(ctx, p.source, cluster)
	}
	if err == nil {
		err = p.verifySelection(ctx, Selection{}, func(context.Context, repository.Entry, *oncePerFile) error { return nil })
	}
	if err == nil {
		err = p.inventory.VerifyReferenceSegments(ctx)
	}
	if problems := p.getProblems(); err == nil && problems != nil {
		// A missing object may be recoverable, and would then need its holds and shared files.
		return fmt.Errorf("nothing was pruned: %w", suggestRepair(problems))
	}
	if err == nil {
		// No single wrong clock shortens the retention.
		now := slices.MinFunc([]time.Time{cmp.Or(cluster.EarliestTime, cluster.Time), time.Now()}, time.Time.Compare)
		_, err = p.visitEntries(ctx, "Pruning envelopes", Selection{}, p.Concurrency, func(ctx context.Context, entry repository.Entry) error {
			return p.pruneEntry(ctx, entry, now.Add(-retention))
		})
	}
	for _, step := range []func(context.Context) error{p.runDeletions, p.pruneHolds, p.pruneRoots, p.runDeletions, p.Repository.DeleteExpiredRootDeletions} {
		if err == nil {
			err = step(ctx)
		}
	}
	return err
}

func (p *pruner) pruneEntry(ctx context.Context, entry repository.Entry, maxPurgeTime time.Time) error {
	if !entry.HasTombstone || entry.IsPruned && len(entry.Bundles) == 0 {
		return nil
	}
	switch isDue, err := p.isPruneDue(ctx, entry, maxPurgeTime); {
	case isFatal(ctx, err):
		return err
	case err != nil:
		p.reportEnvelope(entry.Key, fmt.Errorf("not pruned: %w", err))
		return nil
	case !isDue:
		if len(entry.Bundles) > 0 {
			p.countOutcome(OutcomeRetained)
		}
		return nil
	}
	if err := p.Repository.EraseUnfinishedBundles(ctx, entry); err != nil {
		return err
	}
	return p.queueDeletion(ctx, nil, func(ctx context.Context) error {
		// The listing of entry precedes the lock, so a run may have added a bundle since. The next prune checks that one.
		relisted, err := p.Repository.ReadEntry(ctx, p.source, entry.Key)
		if err != nil || !relisted.HasSameObjects(entry) {
			return err
		}
		if err = p.Repository.PruneBundles(ctx, entry); err == nil && len(entry.Bundles) > 0 {
			p.countOutcome(OutcomePruned)
		}
		return err
	})
}

// isPruneDue also applies maxPurgeTime to an entry without bundles, because a run may be uploading its first one.
func (p *pruner) isPruneDue(ctx context.Context, entry repository.Entry, maxPurgeTime time.Time) (bool, error) {
	if entry.IsPruned {
		return true, nil // Nothing of it can be recovered.
	}
	stored, err := p.Repository.ReadTombstone(ctx, entry)
	if err != nil || getPurgeTime(stored).After(maxPurgeTime) {
		return false, err
	} else if len(entry.Bundles) == 0 {
		return true, nil
	}
	live, err := p.Cluster.ReadRecord(ctx, entry.Key.GetOrigin(), entry.Key)
	if err == nil && live.GetTombstone() == nil {
		err = errors.New("the cluster does not report it purged")
	}
	if err == nil {
		err = p.correctPurgeTime(ctx, entry, stored, p.getPurgeScan(ctx, entry.Shard, maxPurgeTime))
	}
	return err == nil && !getPurgeTime(stored).After(maxPurgeTime), err
}

// getPurgeScan shares one scan among the envelopes of shard.
func (p *pruner) getPurgeScan(ctx context.Context, shard ids.Shard, maxPurgeTime time.Time) purgeScan {
	scan := p.newPurgeScan(ctx, shard, maxPurgeTime)
	if earlierScan, exists, _ := p.purgeScans.PeekOrAdd(shard, scan); exists {
		return earlierScan
	}
	return scan
}

// pruneHolds deletes the policies of the envelopes of which only the tombstone remains.
func (p *pruner) pruneHolds(ctx context.Context) error {
	p.setStage("Pruning holds")
	return visitConcurrently(ctx, p.Concurrency, p.inventory.ListPolicies(ctx, nil), func(ctx context.Context, policy repository.PolicyEntry) error {
		entry, err := p.Repository.ReadEntry(ctx, p.source, policy.Subject)
		if err != nil || !entry.HasOnlyTombstone() {
			return err
		}
		return p.Repository.DeletePolicy(ctx, policy.Subject)
	})
}

func (p *pruner) pruneRoots(ctx context.Context) error {
	p.setStage("Pruning shared files")
	return visitConcurrently(ctx, p.Concurrency, p.Repository.ListRoots(ctx), func(ctx context.Context, root ids.FileKey) error {
		hasStaleReference := false
		isNeeded, err := p.isRootNeeded(ctx, root, func(ids.EnvelopeKey) error {
			hasStaleReference = true
			return nil
		})
		if err != nil || isNeeded && !hasStaleReference {
			return err
		}
		// A run may be between the reference and the bundle, so the lock's holder checks again.
		return p.queueDeletion(ctx, &root, func(ctx context.Context) error {
			isNeeded, err := p.isRootNeeded(ctx, root, func(key ids.EnvelopeKey) error { return p.Repository.DeleteRootReference(ctx, root, key) })
			if err != nil || isNeeded || p.queuedRoots[root] {
				return err
			}
			p.countOutcome(OutcomeSharedFiles)
			return p.Repository.DeleteRoot(ctx, root)
		})
	})
}

// isRootNeeded calls visitStale for each reference before the first whose envelope needs root.
func (p *pruner) isRootNeeded(ctx context.Context, root ids.FileKey, visitStale func(ids.EnvelopeKey) error) (bool, error) {
	for key, err := range p.Repository.ListRootReferences(ctx, root) {
		if err != nil {
			return false, err
		}
		if isNeeded, err := p.isRootNeededBy(ctx, root, key); isNeeded || err != nil {
			return isNeeded, err
		}
		if err := visitStale(key); err != nil {
			return false, err
		}
	}
	return false, nil
}

// isRootNeededBy reports whether the envelope has a bundle that needs root, or a damaged one.
func (p *pruner) isRootNeededBy(ctx context.Context, root ids.FileKey, key ids.EnvelopeKey) (bool, error) {
	entry, err := p.Repository.ReadEntry(ctx, p.source, key)
	if err != nil {
		return false, err
	}
	for _, name := range entry.Bundles {
		roots, err := p.Repository.ReadSharedRoots(ctx, entry, name)
		if errors.Is(err, repository.ErrDamaged) || slices.ContainsFunc(roots, func(listed ids.FileInfo) bool { return listed.Key == root }) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// queueDeletion takes the root that deletion may delete, or nil.
func (p *pruner) queueDeletion(ctx context.Context, root *ids.FileKey, deletion func(context.Context) error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if root != nil {
		p.queuedRoots[*root] = false
	}
	if p.deletions = append(p.deletions, deletion); len(p.deletions) < maxDeletionCount {
		return nil
	}
	// The pause lets a waiting run take its lock.
	return cmp.Or(p.runDeletions(ctx), clock.Sleep(ctx, 2*repository.LockPollInterval))
}

// findNeededRoots reads the references from the inventory, because a deleted reference object must not cost a needed root.
func (p *pruner) findNeededRoots(ctx context.Context) error {
	if len(p.queuedRoots) == 0 {
		return nil
	}
	return p.inventory.VisitRootReferences(ctx, func(root ids.FileKey, key ids.EnvelopeKey) (err error) {
		if isNeeded, isQueued := p.queuedRoots[root]; isQueued && !isNeeded {
			p.queuedRoots[root], err = p.isRootNeededBy(ctx, root, key)
		}
		return err
	})
}

func (p *pruner) runDeletions(ctx context.Context) error {
	if len(p.deletions) == 0 {
		return nil
	}
	defer clear(p.queuedRoots)
	if err := p.findNeededRoots(ctx); err != nil {
		return err
	}
	lock, err := p.Repository.LockExclusive(ctx, p.RetryTimeout)
	if err != nil {
		return err
	}
	err = p.Repository.RunRootDeletions(ctx, slices.Collect(maps.Keys(p.queuedRoots)), func(ctx context.Context) error {
		var deletions errgroup.Group
		deletions.SetLimit(p.Concurrency)
		for _, deletion := range p.deletions {
			deletions.Go(func() error { return deletion(ctx) })
		}
		return deletions.Wait()
	})
	p.deletions = nil
	return cmp.Or(err, lock.Release(ctx))
}
