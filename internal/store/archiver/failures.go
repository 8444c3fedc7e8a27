package archiver

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/records/shard"
)

const (
	// identityTimeout bounds the time for which a hung archive delays a drain, which then avoids it.
	identityTimeout       = 3 * time.Second
	identityCheckInterval = time.Minute
)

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
	requestCtx, cancel := context.WithTimeout(ctx, identityTimeout)
	defer cancel()
	err := runUntilCanceled(requestCtx, func(ctx context.Context) error {
		if err := s.identitySlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.identitySlots.Release(1)
		return s.archive.CheckIdentity(ctx)
	})
	if ctx.Err() == nil {
		s.failures.recordResult(identityKey, err)
	}
	return err
}

func (s *Service) watchIdentity() {
	for lastCheckTime := (time.Time{}); clock.Sleep(s.lifetime, pollInterval) == nil; {
		if s.failures.getError(identityKey) == nil && time.Since(lastCheckTime) < identityCheckInterval {
			continue
		}
		lastCheckTime = time.Now()
		if current, err := s.openSession(0); err != nil {
			s.failures.recordResult(identityKey, err)
		} else if current.requestIdentity(s.lifetime) != nil {
			s.options.Archives.DiscardStore()
		}
	}
}
