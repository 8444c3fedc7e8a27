package backup

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/repository"
)

// lockCheckInterval is the duration of a batch, after which its lock is released if a prune waits.
const lockCheckInterval = 2 * time.Second

// sharedLock admits a limited number of jobs, which run under a shared lock of the repository. It is safe for concurrent use.
type sharedLock struct {
	session  Session
	progress *progress
	jobSlots *semaphore.Weighted
	// onRelease is called while no job runs.
	onRelease func()

	mutex syncutil.ChannelMutex
	// lock is constant and not nil during a job.
	lock      *repository.Lock
	checkTime time.Time
	// stopPolling is set by startPolling, and waits for its end.
	stopPolling func()
}

func (s Session) newSharedLock(progress *progress, onRelease func()) *sharedLock {
	return &sharedLock{session: s, progress: progress, jobSlots: semaphore.NewWeighted(int64(pipelineFactor * s.Concurrency)), onRelease: onRelease, stopPolling: func() {}}
}

// startPolling runs empty jobs until releaseLock, so that a prune also gets the lock while the command starts no job.
func (l *sharedLock) startPolling(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		for clock.Sleep(ctx, repository.LockPollInterval) == nil {
			_ = l.runJob(ctx, func() error { return nil }) // The command's next job meets a lasting failure.
		}
	})
	l.stopPolling = func() {
		cancel()
		poller.Wait()
	}
}

func (l *sharedLock) runJob(ctx context.Context, job func() error) error {
	if err := l.startJob(ctx); err != nil {
		return err
	}
	defer l.endJob()
	return job()
}

func (l *sharedLock) reportBypass(cause error) {
	l.progress.printNote("Continuing beside a prune that may have been killed, so runs store shared files inside each bundle: %v", cause)
}

// startJob must be followed by endJob unless it fails.
func (l *sharedLock) startJob(ctx context.Context) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lock != nil && time.Since(l.checkTime) >= lockCheckInterval {
		needsRenewal, err := l.lock.NeedsRenewal(ctx)
		if err != nil {
			return err
		}
		if l.checkTime = time.Now(); needsRenewal {
			if err := l.releaseAfterJobs(ctx); err != nil {
				return err
			}
		}
	}
	if l.lock == nil {
		if l.lock, err = l.session.Repository.LockSharedOrBypass(ctx, l.session.RetryTimeout, l.reportBypass); err != nil {
			return err
		}
		l.checkTime = time.Now()
	}
	return l.jobSlots.Acquire(ctx, 1)
}

func (l *sharedLock) endJob() { l.jobSlots.Release(1) }

// releaseLock follows the command's last call of startJob.
func (l *sharedLock) releaseLock(ctx context.Context) error {
	l.stopPolling()
	return l.releaseAfterJobs(ctx)
}

// releaseAfterJobs must not run concurrently with startJob.
func (l *sharedLock) releaseAfterJobs(ctx context.Context) error {
	if l.lock == nil {
		return nil
	}
	if err := l.jobSlots.Acquire(context.WithoutCancel(ctx), int64(pipelineFactor*l.session.Concurrency)); err != nil {
		return err
	}
	defer l.jobSlots.Release(int64(pipelineFactor * l.session.Concurrency))
	released := l.lock
	l.lock = nil
	l.onRelease()
	return released.Release(ctx)
}
