package query

// From cluster version 6, a node holds the watches of all tenants in one subscription per shard.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// updateInterval separates the calls that change one subscription, so that each covers many new long polls.
	updateInterval = 100 * time.Millisecond
	// A watch without a reader is kept for the tenant's next poll: for unusedWatchTimeout, and while its subscription
	// has a reader and at most maxRetainedWatches watches.
	unusedWatchTimeout = 5 * time.Minute
	maxRetainedWatches = 512
	// subscriptionTimeout is how long the calls of a subscription may fail before its readers do.
	subscriptionTimeout = shardhost.OperationTimeout - shardhost.ReplyMargin
)

// cursorWatch is shared by the readers that have one tenant and one cursor in the shard.
type cursorWatch struct {
	id uint64
	// request is the encoded shard.FeedRequest.
	request     string
	readers     map[*feedRead]struct{}
	lastUseTime time.Time
}

// shardSubscription has at most one update and one wait in flight under its present id.
type shardSubscription struct {
	shard     ids.Shard
	startCall func(ids.Shard, *shard.Call, time.Duration, func(*shard.Reply, error))
	// isFailing is set from a failed update until one succeeds.
	isFailing atomic.Bool

	mutex            sync.Mutex
	watchesByRequest map[string]*cursorWatch
	watchesByID      map[uint64]*cursorWatch
	watchesByReader  map[*feedRead]*cursorWatch
	lastWatchID      uint64
	// failureTime is the start of the first of the consecutive failed updates, or the zero time.
	failureTime time.Time
	subscriptionSession
}

// subscriptionSession is what a subscription has told one leader.
type subscriptionSession struct {
	id                             uint64
	addedWatchIDs, removedWatchIDs []uint64
	// isUpdating lasts until updateInterval after an update's reply. isKnown is set by the first reply.
	isUpdating, isKnown bool
	// removalTime is that of the latest search for unused watches.
	removalTime time.Time
}

func newSubscriptions(options Options) []*shardSubscription {
	subscriptions := make([]*shardSubscription, options.ShardCount)
	for id := range subscriptions {
		subscriptions[id] = &shardSubscription{shard: ids.Shard(id), startCall: options.Shards.StartCall}
		subscriptions[id].clearWatches()
	}
	return subscriptions
}

// clearWatches requires the lock, like all methods that do not take it.
func (s *shardSubscription) clearWatches() {
	s.watchesByRequest, s.watchesByID, s.watchesByReader = map[string]*cursorWatch{}, map[uint64]*cursorWatch{}, map[*feedRead]*cursorWatch{}
	s.subscriptionSession, s.failureTime = subscriptionSession{id: rand.Uint64()}, time.Time{}
	s.isFailing.Store(false)
}

// addReader sends reader a result without a page when the shard may have events for it, or one with an error.
func (s *shardSubscription) addReader(ctx context.Context, reader *feedRead) {
	request, _ := reader.newRequest(s.shard, shard.FeedMode_FEED_MODE_WATCH, 1).MarshalVT() // It cannot fail.
	if id, needsUpdate := s.registerReader(reader, request); needsUpdate {
		// The call's turn ends by its timeout. Other readers depend on the update, also if ctx has ended.
		_, _ = reader.startFanOutCall(ctx, reader.tenant)
		s.sendUpdate(id)
	}
}

func (s *shardSubscription) registerReader(reader *feedRead, request []byte) (subscriptionID uint64, needsUpdate bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	watch := s.watchesByRequest[string(request)]
	if watch == nil {
		s.lastWatchID++
		watch = &cursorWatch{id: s.lastWatchID, request: string(request), readers: map[*feedRead]struct{}{}}
		s.watchesByRequest[watch.request], s.watchesByID[watch.id], s.addedWatchIDs = watch, watch, append(s.addedWatchIDs, watch.id)
		needsUpdate, s.isUpdating = !s.isUpdating, true
	}
	watch.readers[reader], s.watchesByReader[reader] = struct{}{}, watch
	return s.id, needsUpdate
}

func (s *shardSubscription) removeReader(reader *feedRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if watch := s.watchesByReader[reader]; watch != nil {
		delete(watch.readers, reader)
		delete(s.watchesByReader, reader)
		watch.lastUseTime = time.Now()
	}
}

func (s *shardSubscription) endWatch(watch *cursorWatch, err error) {
	for reader := range watch.readers {
		reader.results <- feedResult{shard: s.shard, err: err}
		delete(s.watchesByReader, reader)
	}
	delete(s.watchesByRequest, watch.request)
	delete(s.watchesByID, watch.id)
}

// sendUpdate requires that isUpdating was set for the subscription id.
func (s *shardSubscription) sendUpdate(id uint64) {
	request, timeout := s.takeUpdate(id)
	if request == nil {
		return
	}
	startTime := time.Now()
	s.callLeader(request, timeout, func(answer *shard.SubscriptionReply) (next func()) {
		if answer == nil {
			s.failureTime = cmp.Or(s.failureTime, startTime)
			s.isFailing.Store(true)
		}
		if answer == nil || answer.IsUnknown {
			s.restartSession()
			return nil
		}
		s.failureTime = time.Time{}
		s.isFailing.Store(false)
		time.AfterFunc(updateInterval, func() { s.sendUpdate(id) })
		if s.isKnown {
			return nil
		}
		s.isKnown = true
		return func() { s.sendWait(id, 0) }
	})
}

// takeUpdate returns nil if there is no change to send.
func (s *shardSubscription) takeUpdate(id uint64) (_ *shard.SubscriptionRequest, timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id != s.id {
		return nil, 0
	}
	if s.isUpdating = len(s.addedWatchIDs)+len(s.removedWatchIDs) > 0; !s.isUpdating {
		return nil, 0
	}
	request := &shard.SubscriptionRequest{SubscriptionId: id, IsNew: !s.isKnown, RemovedWatchIds: s.removedWatchIDs}
	count := min(len(s.addedWatchIDs), shard.MaxAddedWatches)
	for _, watchID := range s.addedWatchIDs[:count] {
		if watch := s.watchesByID[watchID]; watch != nil {
			request.AddedWatches = append(request.AddedWatches, &shard.SubscribedWatch{Id: watchID, Request: []byte(watch.request)})
		}
	}
	s.addedWatchIDs, s.removedWatchIDs = s.addedWatchIDs[count:], nil
	return request, max(subscriptionTimeout-time.Since(cmp.Or(s.failureTime, time.Now())), 0) + shardhost.ReplyMargin
}

func (s *shardSubscription) sendWait(id, waitCount uint64) {
	request := &shard.SubscriptionRequest{SubscriptionId: id, IsWait: true, WaitCount: waitCount}
	s.callLeader(request, shard.FeedWatchTimeout+watchReplyMargin, func(answer *shard.SubscriptionReply) (next func()) {
		if answer == nil || answer.IsUnknown {
			s.restartSession()
			return nil
		}
		if len(answer.EndedWatchIds) == 0 && len(s.watchesByReader) == 0 {
			s.clearWatches()
			return nil
		}
		for _, watchID := range answer.EndedWatchIds {
			if watch := s.watchesByID[watchID]; watch != nil {
				s.endWatch(watch, nil)
			}
		}
		s.removeUnusedWatches()
		return func() { s.sendWait(id, waitCount+1) }
	})
}

// removeUnusedWatches acts once per shard.FeedWatchTimeout.
func (s *shardSubscription) removeUnusedWatches() {
	now, timeout := time.Now(), unusedWatchTimeout
	if now.Sub(s.removalTime) < shard.FeedWatchTimeout {
		return
	}
	if s.removalTime = now; len(s.watchesByID) > maxRetainedWatches {
		timeout = time.Second
	}
	for _, watch := range s.watchesByID {
		if len(watch.readers) == 0 && now.Sub(watch.lastUseTime) > timeout {
			s.endWatch(watch, nil)
			s.removedWatchIDs = append(s.removedWatchIDs, watch.id)
		}
	}
	if len(s.removedWatchIDs) > 0 {
		s.scheduleUpdate()
	}
}

func (s *shardSubscription) scheduleUpdate() {
	if id := s.id; !s.isUpdating {
		s.isUpdating = true
		time.AfterFunc(feedRetryDelay, func() { s.sendUpdate(id) })
	}
}

// restartSession follows a failed call, whose reply may have named ended watches. The leader compares each cursor
// with its rows again, so the readers need no read of their own.
func (s *shardSubscription) restartSession() {
	var err error
	if !s.failureTime.IsZero() && time.Since(s.failureTime) >= subscriptionTimeout {
		err = problem.Unavailablef(problem.ReasonNoQuorum, "shard %d has no working leader at this site", s.shard)
	}
	s.subscriptionSession = subscriptionSession{id: rand.Uint64()}
	for _, watch := range s.watchesByID {
		if err != nil || len(watch.readers) == 0 {
			s.endWatch(watch, err)
		} else {
			s.addedWatchIDs = append(s.addedWatchIDs, watch.id)
		}
	}
	if len(s.addedWatchIDs) == 0 {
		s.clearWatches()
	} else {
		s.scheduleUpdate()
	}
}

// callLeader runs handleAnswer under the lock, with nil after a failure, unless the session has ended. It runs the result without the lock.
func (s *shardSubscription) callLeader(request *shard.SubscriptionRequest, timeout time.Duration, handleAnswer func(*shard.SubscriptionReply) (next func())) {
	call := &shard.Call{FeedRequest: &shard.FeedRequest{Mode: shard.FeedMode_FEED_MODE_WATCH, Subscription: request}}
	s.startCall(s.shard, call, timeout, func(reply *shard.Reply, _ error) {
		var next func()
		s.mutex.Lock()
		if request.SubscriptionId == s.id {
			next = handleAnswer(reply.GetFeedPage().GetSubscription())
		}
		s.mutex.Unlock()
		if next != nil {
			next()
		}
	})
}
