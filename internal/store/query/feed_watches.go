package query

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// watchReplyMargin lets a leader end a watch before the call times out.
const watchReplyMargin = time.Second

type feedWatchKey struct {
	tenant ids.Tenant
	shard  ids.Shard
}

// feedWatches shares one watch per tenant and shard among this node's long polls. A watch ends at the
// tenant's next final step, whatever the cursor, and outlives its poll, so the next poll can reuse it.
type feedWatches struct {
	mutex sync.Mutex
	// readers has an entry for each watch in progress.
	readers map[feedWatchKey]map[*feedRead]struct{}
	// positions holds, for each of those, the cursor after which its latest call has looked for events.
	positions map[feedWatchKey][2]uint64
}

// registerReader returns false only if a watch in progress covers every event after the cursor of reader. One that
// began at a later cursor does not end for an event that the shard already had.
func (w *feedWatches) registerReader(key feedWatchKey, reader *feedRead) (needsCall bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.readers == nil {
		w.readers, w.positions = map[feedWatchKey]map[*feedRead]struct{}{}, map[feedWatchKey][2]uint64{}
	}
	watched, isWatched := w.positions[key]
	if !isWatched {
		w.readers[key] = map[*feedRead]struct{}{}
	}
	w.readers[key][reader] = struct{}{}
	own := reader.getCompletePositions(key.shard)
	if needsCall = !isWatched || own[ids.SiteA] < watched[ids.SiteA] || own[ids.SiteB] < watched[ids.SiteB]; needsCall {
		w.positions[key] = own
	}
	return needsCall
}

// addReader sends reader a result without a page when the shard may have events for it.
func (w *feedWatches) addReader(ctx context.Context, reader *feedRead, id ids.Shard) {
	key := feedWatchKey{reader.tenant, id}
	if needsCall := w.registerReader(key, reader); !needsCall {
		return
	}
	// The call's turn ends by its timeout, because the reply may take seconds.
	if _, err := reader.startFanOutCall(ctx, reader.tenant); err != nil {
		w.endWatch(key)
		return
	}
	call := &shard.Call{FeedRequest: reader.newRequest(id, shard.FeedMode_FEED_MODE_WATCH, 1)}
	reader.options.Shards.StartCall(id, call, shard.FeedWatchTimeout+watchReplyMargin, func(reply *shard.Reply, err error) {
		if err == nil && !reply.IsRefused {
			w.endWatch(key)
		} else {
			time.AfterFunc(feedRetryDelay, func() { w.endWatch(key) })
		}
	})
}

func (w *feedWatches) endWatch(key feedWatchKey) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for reader := range w.readers[key] {
		reader.results <- feedResult{shard: key.shard}
	}
	delete(w.readers, key)
	delete(w.positions, key)
}

func (w *feedWatches) removeReader(reader *feedRead) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id := range reader.pages {
		delete(w.readers[feedWatchKey{reader.tenant, ids.Shard(id)}], reader)
	}
}
