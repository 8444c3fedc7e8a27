package archiver

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/records/shard"
)

// identityTimeout bounds the time for which a hung archive delays a drain, which then avoids it.
const identityTimeout = 3 * time.Second

// identityKey holds the result of the latest check of the archive's identity.
var identityKey = taskKey{name: "identity"}

type failure struct {
	err   error
	count int
}

// failureTable holds the error of each task whose latest run has failed.
type failureTable struct {
	mutex      sync.Mutex
	failures   map[taskKey]failure
	totalCount int64
}

// isInterruption reports whether err says nothing about the archive.
func isInterruption(err error) bool {
	return errors.Is(err, shard.ErrNotLeader) || errors.Is(err, shard.ErrArchiveChangeRejected) || errors.Is(err, errAttachmentChanged)
}

// recordResult returns the number of consecutive failures.
func (t *failureTable) recordResult(key taskKey, err error) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case err == nil:
		delete(t.failures, key)
	case !isInterruption(err):
		if t.failures == nil {
			t.failures = map[taskKey]failure{}
		}
		if t.failures[key].count == 0 {
			slog.Warn("archive task failed", "task", key.name, "shard", key.shard, "error", err)
		}
		t.failures[key] = failure{err, t.failures[key].count + 1}
		t.totalCount++
	}
	return t.failures[key].count
}

func (t *failureTable) retainFailures(isActive map[taskKey]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.failures, func(key taskKey, _ failure) bool { return !isActive[key] })
}

func (t *failureTable) getError(key taskKey) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.failures[key].err
}

// getSummary prefers the error of the identity, which causes the others.
func (t *failureTable) getSummary() (totalCount int64, message string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, failed := range t.failures {
		if message = failed.err.Error(); key == identityKey {
			break
		}
	}
	return t.totalCount, message
}

// checkIdentity fails without a request until watchIdentity has found that a failed archive answers again.
func (s *session) checkIdentity(ctx context.Context) error {
	if err := s.failures.getError(identityKey); err != nil {
		return err
	}
	return s.requestIdentity(ctx)
}

func (s *session) requestIdentity(ctx context.Context) error {
	return s.runIdentityCheck(ctx, s.archive.CheckIdentity)
}

func (s *session) runIdentityCheck(ctx context.Context, check func(context.Context) error) error {
	requestCtx, cancel := context.WithTimeout(ctx, identityTimeout)
	defer cancel()
	err := runUntilCanceled(requestCtx, s.archive, check)
	if ctx.Err() == nil && s.options.Archives.GetAttachment().HasSameStore(s.archive.Attachment) {
		s.archive.SetStalled(err != nil && requestCtx.Err() != nil)
		s.failures.recordResult(identityKey, err)
		s.checkedStore.Store(&s.archive.Attachment)
	}
	return err
}

// watchIdentity checks the identity every pollInterval. Each check that a hung mount still blocks delays the next by as much again.
func (s *Service) watchIdentity() {
	var watched sitearchive.Attachment
	var blockedCount *atomic.Int64
	var lastCheckTime time.Time
	for ; s.lifetime.Err() == nil; _ = clock.Sleep(s.lifetime, pollInterval) {
		current, err := s.openSession(0)
		if err != nil {
			s.failures.recordResult(identityKey, err)
			continue
		}
		if !watched.HasSameStore(current.archive.Attachment) {
			watched, blockedCount = current.archive.Attachment, new(atomic.Int64)
		}
		if time.Since(lastCheckTime) < time.Duration(blockedCount.Load())*pollInterval {
			continue
		}
		runningCount := blockedCount
		err = current.runIdentityCheck(s.lifetime, func(ctx context.Context) error {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			return current.archive.CheckIdentity(ctx)
		})
		if lastCheckTime = time.Now(); err != nil {
			s.options.Archives.DiscardStore()
		}
	}
}
