package backup

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/repository"
)

// lockCheckInterval is the duration of a batch, after which its lock is released if a prune waits.
const lockCheckInterval = 2 * time.Second

// sharedLock admits a limited number of jobs, which run under a shared lock of the repository. It is safe for concurrent use.
type sharedLock struct {
	session  Session
	jobSlots *semaphore.Weighted
	// onRelease is called while no job runs.
	onRelease func()

	mutex     syncutil.ChannelMutex
	lock      *repository.Lock
	checkTime time.Time
}

func (s Session) newSharedLock(onRelease func()) *sharedLock {
	return &sharedLock{session: s, jobSlots: semaphore.NewWeighted(int64(pipelineFactor * s.Concurrency)), onRelease: onRelease}
}

// startJob must be followed by endJob unless it fails.
func (l *sharedLock) startJob(ctx context.Context) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lock != nil && time.Since(l.checkTime) >= lockCheckInterval {
		isRequested, err := l.session.Repository.IsExclusiveLockRequested(ctx)
		if l.checkTime = time.Now(); isRequested {
			err = l.releaseAfterJobs(ctx)
		}
		if err != nil {
			return err
		}
	}
	if l.lock == nil {
		if l.lock, err = l.session.Repository.LockShared(ctx, l.session.RetryTimeout); err != nil {
			return err
		}
		l.checkTime = time.Now()
	}
	return l.jobSlots.Acquire(ctx, 1)
}

func (l *sharedLock) endJob() { l.jobSlots.Release(1) }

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
