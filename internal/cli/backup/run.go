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

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

const (
	// maxActiveShardCount bounds the scans and listings in progress.
	maxActiveShardCount = 16
	checkpointInterval  = 10 * time.Second
	// finishTimeout bounds the last writes of an interrupted command.
	finishTimeout = 30 * time.Second
)

// ErrForeignRepository is wrapped by the error for a repository that belongs to another cluster.
var ErrForeignRepository = errors.New("the repository belongs to another cluster")

func checkSource(source repository.Source, cluster backupapi.Cluster) error {
	if source.ClusterID != cluster.ID || source.ShardCount != cluster.ShardCount {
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
	siteWarnings [2]sync.Once

	checkpointMutex syncutil.ChannelMutex
	checkpoint      *repository.Checkpoint
	checkpointTime  time.Time
}

// RunBackup stores what the repository lacks of the steps, purges and policies that were final at its start.
func (s Session) RunBackup(ctx context.Context, options RunOptions) (Report, error) {
	return s.runPass(ctx, options, newSharingDetector())
}

// FollowCluster starts a run every interval until ctx ends. It returns early only with an error that no later run can avoid.
func (s Session) FollowCluster(ctx context.Context, options RunOptions, interval time.Duration, reportRun func(Report, error)) error {
	for sharing := newSharingDetector(); ; options = (RunOptions{}) {
		startTime := time.Now()
		report, err := s.runPass(ctx, options, sharing)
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

func (s Session) runPass(ctx context.Context, options RunOptions, sharing *sharingDetector) (Report, error) {
	r := &run{Session: s, progress: s.startProgress("Backing up"), options: options, transferSlots: s.newTransferSlots()}
	r.copier = newEnvelopeCopier(s, r.progress, sharing, options.IsRepair)
	r.lock = s.newSharedLock(r.copier.storedRoots.forgetAll)
	if err := r.loadState(ctx); err != nil {
		return r.finishReport(err)
	}
	err := r.backUpShards(ctx)
	if r.checkpoint.MinPolicyCount += r.copier.newPolicyCount.Load(); err == nil && (options.IsFull || options.IsRepair) {
		r.checkpoint.MinPolicyCount, err = s.Repository.CountPolicySubjects(ctx)
	}
	isComplete := err == nil && !r.isIncomplete.Load()
	if isComplete {
		r.checkpoint.CompleteTime = r.startTime
	}
	finishCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	if err = cmp.Or(err, r.lock.releaseAfterJobs(finishCtx), s.Repository.PutCheckpoint(finishCtx, r.checkpoint)); err == nil && isComplete {
		r.recordCompletion(ctx)
	}
	return r.finishReport(err)
}

func (r *run) loadState(ctx context.Context) (err error) {
	if r.source, err = r.Repository.ReadSource(ctx); err != nil {
		return err
	}
	cluster, err := r.Cluster.DescribeCluster(ctx)
	if err != nil {
		return err
	}
	isFirstRun := r.source == repository.Source{}
	if r.startTime = cluster.Time; isFirstRun {
		r.source = repository.Source{ClusterID: cluster.ID, ShardCount: cluster.ShardCount}
	}
	switch err = checkSource(r.source, cluster); {
	case err == nil && cluster.RestoringRepositoryID != "":
		err = errors.New("the cluster is being restored; finish that with `serafin backup restore --all` first")
	case isFirstRun:
		err = r.Repository.PutSource(ctx, r.source)
	}
	if err != nil {
		return err
	}
	if r.checkpoint, err = r.Repository.ReadCheckpoint(ctx, r.source); r.options.IsRepair && errors.Is(err, repository.ErrDamaged) {
		r.checkpoint, err = repository.NewCheckpoint(r.source), nil
	}
	if err == nil {
		err = r.copier.sealKeys.storeKeys(ctx, cluster.SealKeys)
	}
	return suggestRepair(err)
}

func suggestRepair(err error) error {
	if errors.Is(err, repository.ErrDamaged) {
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
	for index, stored := range slices.Clone(r.checkpoint.Shards) {
		shards.Go(func() error {
			next, err := r.backUpShard(ctx, ids.Shard(index), stored)
			if err == nil {
				err = r.updateCheckpoint(ctx, index, next)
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

func (r *run) updateCheckpoint(ctx context.Context, shardIndex int, next repository.ShardCheckpoint) error {
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	if r.checkpoint.Shards[shardIndex] = next; time.Since(cmp.Or(r.checkpointTime, r.progress.startTime)) < checkpointInterval {
		return nil
	}
	r.checkpointTime = time.Now()
	return r.Repository.PutCheckpoint(ctx, r.checkpoint)
}

func (r *run) warnOfSite(site ids.Site, err error) {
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
