package multiraft

import (
	"sync"
	"time"

	"serafin.example/store/internal/base/eventloop"
)

const (
	// tickInterval is also the interval of heartbeats.
	tickInterval = 100 * time.Millisecond
	// electionTicks gives election timeouts of 0.7 to 1.4 s, over twice a 300 ms fsync stall.
	electionTicks   = 7
	electionTimeout = electionTicks * tickInterval
)

// ticker ticks the subscribed groups at the same moment, so that their heartbeats share writes. It has
// no timer while it has no subscriber. A paused process gets one tick on resumption, not all it missed.
type ticker struct {
	extendTimeout func(time.Duration) time.Duration

	mutex       sync.Mutex
	subscribers map[*mailbox]struct{}
	isScheduled bool
}

func newTicker(extendTimeout func(time.Duration) time.Duration) *ticker {
	return &ticker{extendTimeout: extendTimeout, subscribers: map[*mailbox]struct{}{}}
}

// getInterval exceeds tickInterval in a process that waits for its cores, so that the election timeout grows with the other timeouts.
func (t *ticker) getInterval() time.Duration { return t.extendTimeout(electionTimeout) / electionTicks }

func (t *ticker) setSubscribed(subscriber *mailbox, isSubscribed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isSubscribed {
		delete(t.subscribers, subscriber)
		return
	}
	t.subscribers[subscriber] = struct{}{}
	if !t.isScheduled {
		t.isScheduled = true
		eventloop.AfterFunc(t.getInterval(), t.postTicks)
	}
}

func (t *ticker) postTicks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for subscriber := range t.subscribers {
		subscriber.postSignal(signalTick)
	}
	if t.isScheduled = len(t.subscribers) > 0; t.isScheduled {
		eventloop.AfterFunc(t.getInterval(), t.postTicks)
	}
}
