package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

const (
	// maxActiveShardCount bounds the scans and listings in progress.
	maxActiveShardCount = 16
	// finishTimeout bounds the last writes of an interrupted command.
	finishTimeout = 30 * time.Second
)

// ErrForeignRepository is wrapped by the error for a repository that belongs to another cluster.
var ErrForeignRepository = errors.New("the repository belongs to another cluster")

// checkSource compares the seal keys if source has no ClusterID. A restored cluster has one more than its original, and no cluster drops one.
func (s Session) checkSource(ctx context.Context, source repository.Source, cluster backupapi.Cluster) error {
	if source.ClusterID == "" {
		stored, err := s.Repository.ReadSealKeys(ctx)
		if err != nil {
			return err
		}
		shardCount, err := s.Repository.InferShardCount(ctx, cluster.ShardCount)
		if err != nil {
			return err
		}
		if shardCount != cluster.ShardCount || len(stored.Keys) != len(cluster.SealKeys.Keys) || slices.ContainsFunc(cluster.SealKeys.Keys, func(key jose.JSONWebKey) bool { return len(stored.Key(key.KeyID)) == 0 }) {
			return fmt.Errorf("%w, or cannot prove the opposite: its object source is damaged, and it has other seal keys or shards than cluster %s; use a new repository", ErrForeignRepository, cluster.ID)
		}
	} else if source.ClusterID != cluster.ID || source.ShardCount != cluster.ShardCount {
		return fmt.Errorf("%w: it holds cluster %s, but --dir is that of cluster %s; a new or restored cluster needs a new repository", ErrForeignRepository, source.ClusterID, cluster.ID)
	}
	return nil
}

// RunOptions selects how much a run compares.
type RunOptions struct {
	// IsFull ignores the cursors.
	IsFull bool
	// IsRepair is IsFull, and also reads every object and replaces the damaged ones.
	IsRepair bool
}

func (o RunOptions) ignoresCursors() bool { return o.IsFull || o.IsRepair }

// run is one pass over all shards.
type run struct {
	Session
	*progress
	options RunOptions
	source  repository.Source
	// startTime is by the cluster's clock.
	startTime     time.Time
	copier        *envelopeCopier
	lock          *sharedLock
	transferSlots *semaphore.Weighted
	// abort ends the run after an error for which isFatal is true.
	abort context.CancelCauseFunc
	// isIncomplete is set if the repository may lack a step that was final at startTime.
	isIncomplete atomic.Bool
	// hasSkippedSite is set if a site has not answered a scan.
	hasSkippedSite atomic.Bool
	siteWarnings   [2]sync.Once

	inventory   *repository.Inventory
	recorder    *repository.Recorder
	checkpoints *checkpointWriter
}

// RunBackup stores what the repository lacks of the steps, purges and policies that were final at its start.
func (s Session) RunBackup(ctx context.Context, options RunOptions) (Report, error) {
	return s.runPass(ctx, &options, newSharingDetector())
}

// FollowCluster starts a run every interval until ctx ends. It returns early only with an error that no later run can avoid.
// options apply until a run is complete.
func (s Session) FollowCluster(ctx context.Context, options RunOptions, interval time.Duration, reportRun func(Report, error)) error {
	for sharing := newSharingDetector(); ; {
		startTime := time.Now()
		report, err := s.runPass(ctx, &options, sharing)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrForeignRepository) || isTokenRefused(err):
			return err
		}
		reportRun(report, err)
		_ = clock.Sleep(ctx, interval-time.Since(startTime)) // The next pass ends at once if ctx has ended.
	}
}

// runPass clears options after a complete run.
func (s Session) runPass(ctx context.Context, options *RunOptions, sharing *sharingDetector) (Report, error) {
	// A run may be complete without a site only if that site has failed in this run.
	s.Cluster.ClearPenalties()
	r := &run{Session: s, progress: s.startProgress("Backing up"), options: *options, transferSlots: s.newTransferSlots()}
	r.copier = newEnvelopeCopier(s, r.progress, sharing, options.IsRepair)
	r.lock = s.newSharedLock(r.progress, r.copier.storedRoots.forgetAll)
	r.copier.lock = r.lock
	err := r.loadState(ctx)
	if err == nil {
		r.lock.startPolling(ctx)
		err = r.backUpAndCommit(ctx)
	}
	if err = cmp.Or(err, r.lock.releaseLock(ctx)); err == nil && !r.isIncomplete.Load() {
		*options = RunOptions{}
		r.recordCompletion(ctx)
	}
	return r.finishReport(r.suggestRepair(err))
}

func (r *run) suggestRepair(err error) error {
	if r.options.IsRepair && errors.Is(err, repository.ErrDamaged) {
		return fmt.Errorf("%w; if that lasts, delete the object and repeat --repair", err)
	}
	return suggestRepair(err)
}

// backUpAndCommit also commits the progress of an interrupted run.
func (r *run) backUpAndCommit(ctx context.Context) error {
	err := r.backUpShards(ctx)
	if err == nil && r.recorder.CanClearOverlap && !r.options.ignoresCursors() && !r.isIncomplete.Load() && !r.hasSkippedSite.Load() {
		err = r.compareAfterOverlap(ctx)
	}
	if err == nil && r.options.ignoresCursors() {
		err = r.checkUnscannedObjects(ctx)
	}
	var completeTime time.Time
	if err == nil && !r.isIncomplete.Load() {
		completeTime = r.startTime
	}
	finishCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = clock.Sleep(finishCtx, finishTimeout); cancel() })()
	if err = cmp.Or(err, r.checkpoints.commitRun(finishCtx, completeTime)); err != nil {
		return err
	}
	hasVisitedAllChanges := !completeTime.IsZero() && !r.hasSkippedSite.Load()
	return r.lock.runJob(finishCtx, func() error {
		return r.recorder.FinishRun(finishCtx, r.lock.lock, hasVisitedAllChanges, hasVisitedAllChanges && r.options.ignoresCursors())
	})
}

// compareAfterOverlap follows a complete pass over the changes. Without that condition, every run would compare all shards during an outage or a fork.
func (r *run) compareAfterOverlap(ctx context.Context) error {
	err := r.checkpoints.commitRun(ctx, r.startTime)
	if err == nil {
		err = r.openInventory(ctx)
	}
	if err != nil {
		return err
	}
	r.recordCompletion(ctx)
	r.printNote("Comparing every shard, because an earlier run has found the lock of another command.")
	r.options.IsFull, r.checkpoints.startShards = true, r.inventory.GetCheckpoint().Shards
	return r.backUpShards(ctx)
}

// loadSource binds an unused repository to the cluster, and replaces a damaged source.
func (r *run) loadSource(ctx context.Context) (cluster backupapi.Cluster, err error) {
	if r.options.IsRepair {
		err = r.Repository.RepairDescriptor(ctx)
	} else {
		err = r.Repository.CheckDescriptor(ctx)
	}
	if err != nil {
		return cluster, err
	}
	stored, damage := r.Repository.ReadSource(ctx)
	if repository.IgnoreDamage(damage) != nil {
		return cluster, damage
	}
	if cluster, err = r.Cluster.DescribeCluster(ctx); err != nil {
		return cluster, err
	}
	r.startTime, r.source = cluster.Time, repository.Source{ClusterID: cluster.ID, ShardCount: cluster.ShardCount}
	if stored.ShardCount > 0 {
		err = r.checkSource(ctx, stored, cluster)
	}
	switch {
	case err != nil:
	case cluster.RestoringRepositoryID != "":
		err = errors.New("the cluster is being restored; finish that with `serafin backup restore --all` first")
	case stored.ShardCount == 0:
		err = r.Repository.PutSource(ctx, r.source)
	case damage != nil:
		r.printNote("Repairing: %v", damage)
		err = r.Repository.ReplaceSource(ctx, r.source)
	}
	return cluster, err
}

func (r *run) loadState(ctx context.Context) error {
	cluster, err := r.loadSource(ctx)
	if err != nil {
		return err
	}
	if err := r.lock.startJob(ctx); err != nil {
		return err
	}
	defer r.lock.endJob()
	if r.recorder, err = r.Repository.StartRun(ctx, r.source, r.lock.lock); err == nil && r.options.IsRepair {
		err = r.recorder.DropDamagedSegments(ctx)
	}
	if err == nil {
		err = r.openInventory(ctx)
	}
	if err != nil {
		return err
	}
	r.copier.recorder, r.options.IsFull = r.recorder, r.options.IsFull || r.recorder.HasRaisedFormat
	r.checkpoints = &checkpointWriter{
		recorder: r.recorder, lock: r.lock, sealKeys: &r.copier.sealKeys, startShards: r.inventory.GetCheckpoint().Shards,
		finishedShards: map[int]repository.ShardCheckpoint{}, commitTime: time.Now(),
	}
	return r.copier.sealKeys.storeKeys(ctx, cluster.SealKeys)
}

func (r *run) openInventory(ctx context.Context) (err error) {
	if r.inventory, err = r.Repository.OpenInventory(ctx, r.source, r.reportProblem); err == nil && r.inventory.GetCheckpoint() == nil {
		return r.getProblems()
	}
	return err
}

func suggestRepair(err error) error {
	if errors.Is(err, repository.ErrDamaged) && !errors.Is(err, errBundleNotPruned) {
		return fmt.Errorf("%w; `serafin backup run --repair` replaces what the cluster still has", err)
	}
	return err
}

func (r *run) backUpShards(ctx context.Context) error {
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	var shards errgroup.Group
	var finishedCount atomic.Int64
	shards.SetLimit(maxActiveShardCount)
	for index, stored := range r.checkpoints.startShards {
		shards.Go(func() error {
			next, err := r.backUpShard(ctx, ids.Shard(index), stored)
			if err == nil {
				err = r.abortAfterError(r.checkpoints.finishShard(ctx, index, next))
			}
			if isFatal(ctx, err) {
				r.abort(err)
			} else if err != nil {
				r.isIncomplete.Store(true)
				r.reportProblem(fmt.Errorf("shard %d is unreadable: %w", index, err))
			}
			r.setStage("Backing up, %d of %d shards done", finishedCount.Add(1), r.source.ShardCount)
			return nil
		})
	}
	return cmp.Or(shards.Wait(), context.Cause(ctx))
}

// abortAfterError returns err, which may be nil.
func (r *run) abortAfterError(err error) error {
	if err != nil {
		r.abort(err)
	}
	return err
}

func (r *run) warnOfSite(site ids.Site, err error) {
	r.hasSkippedSite.Store(true)
	r.siteWarnings[site].Do(func() {
		r.printNote("Site %s has not answered, so the backup lacks any single_site steps that only it has: %v", site, err)
	})
}

// recordCompletion fails no run, because the repository is complete either way.
func (r *run) recordCompletion(ctx context.Context) {
	var sites sync.WaitGroup
	for _, site := range bothSites {
		sites.Go(func() {
			if err := r.Cluster.RecordCompletion(ctx, site, r.startTime); err != nil {
				r.siteWarnings[site].Do(func() { r.printNote("The status of site %s does not show this run: %v", site, err) })
			}
		})
	}
	sites.Wait()
}

var bothSites = []ids.Site{ids.SiteA, ids.SiteB}
