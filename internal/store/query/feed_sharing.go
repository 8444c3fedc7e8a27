package query

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
)

// feedReadKey is equal for requests that can have the same answer. A tenant's idle consumers all have one cursor.
type feedReadKey struct {
	tenant     ids.Tenant
	cursor     string
	limit      int
	isLongPoll bool
}

// sharedFeedRead is one read of the feed for all requests that have joined it.
type sharedFeedRead struct {
	key         feedReadKey
	cancel      context.CancelFunc
	memberCount int
	// waiting is closed, with emptyPage set, when a long poll has found no event at any shard.
	waiting   chan struct{}
	emptyPage storeapi.FeedPage
	// hasMore is the present value for emptyPage.
	hasMore atomic.Bool
	// done is closed with page and err set.
	done chan struct{}
	page storeapi.FeedPage
	err  error
	// eventReadTime is set with page, and precedes the reads that found its events.
	eventReadTime time.Time
}

type feedReadFunction func(context.Context, *sharedFeedRead) (storeapi.FeedPage, error)

// sharedFeedReads lets equal requests share a read. The zero value is ready for use.
type sharedFeedReads struct {
	mutex    sync.Mutex
	joinable map[feedReadKey]*sharedFeedRead
}

// readPage takes no events that were read before the request arrived, since a purge may have removed their ids meanwhile.
func (s *sharedFeedReads) readPage(ctx context.Context, key feedReadKey, query storeapi.FeedQuery, runRead feedReadFunction) (storeapi.FeedPage, error) {
	for arrivalTime := time.Now(); ; {
		shared := s.joinRead(key, runRead)
		page, err := shared.waitForPage(ctx, arrivalTime.Add(query.Wait), query)
		if s.leaveRead(shared); len(page.Events) == 0 || !shared.eventReadTime.Before(arrivalTime) {
			return page, err
		}
	}
}

// joinRead starts runRead unless a read with key can be joined. The caller must call leaveRead.
func (s *sharedFeedReads) joinRead(key feedReadKey, runRead feedReadFunction) *sharedFeedRead {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := s.joinable[key]
	if shared == nil {
		ctx, cancel := context.WithCancel(context.Background())
		shared = &sharedFeedRead{key: key, cancel: cancel, waiting: make(chan struct{}), done: make(chan struct{})}
		if s.joinable == nil {
			s.joinable = map[feedReadKey]*sharedFeedRead{}
		}
		s.joinable[key] = shared
		go func() {
			shared.page, shared.err = runRead(ctx, shared)
			s.endJoining(shared)
			close(shared.done)
		}()
	}
	shared.memberCount++
	return shared
}

func (s *sharedFeedReads) endJoining(shared *sharedFeedRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endJoiningLocked(shared)
}

func (s *sharedFeedReads) endJoiningLocked(shared *sharedFeedRead) {
	if s.joinable[shared.key] == shared {
		delete(s.joinable, shared.key)
	}
}

func (s *sharedFeedReads) leaveRead(shared *sharedFeedRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shared.memberCount--; shared.memberCount == 0 {
		s.endJoiningLocked(shared)
		shared.cancel()
	}
}

// waitForPage ends a long poll with the empty page at deadline, or when a channel of query is closed.
func (r *sharedFeedRead) waitForPage(ctx context.Context, deadline time.Time, query storeapi.FeedQuery) (storeapi.FeedPage, error) {
	select {
	case <-r.waiting:
	case <-r.done:
		return r.page, r.err
	case <-ctx.Done():
		return storeapi.FeedPage{}, ctx.Err()
	}
	watchdog.Suspend(ctx)
	defer watchdog.Resume(ctx)
	select {
	case <-time.After(time.Until(deadline)):
	case <-query.StopWaiting:
	case <-query.Disconnected:
	case <-r.done:
		return r.page, r.err
	case <-ctx.Done():
		return storeapi.FeedPage{}, ctx.Err()
	}
	return r.getEmptyPage(), nil
}

func (r *sharedFeedRead) getEmptyPage() storeapi.FeedPage {
	page := r.emptyPage
	page.HasMore = r.hasMore.Load()
	return page
}
