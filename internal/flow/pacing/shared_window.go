package pacing

import (
	"slices"
	"sync"
)

// SharedWindow bounds the cost of the batches that the shards of a node have in flight, and grants it in the order
// of their requests. It is safe for concurrent use.
type SharedWindow struct {
	size int

	mutex sync.Mutex
	used  int
	queue []*WindowUser
}

// NewSharedWindow takes the size in the unit of WindowUser.SetCost.
func NewSharedWindow(size int) *SharedWindow { return &SharedWindow{size: size} }

// WindowUser is one shard's use of a SharedWindow, for one batch at a time. Its methods must not run concurrently.
type WindowUser struct {
	window   *SharedWindow
	wake     func()
	cost     int
	isQueued bool
}

// NewUser takes a function that other users call when this one should repeat ReserveFreeCost. It must not block.
func (w *SharedWindow) NewUser(wake func()) *WindowUser { return &WindowUser{window: w, wake: wake} }

// hasRoomLocked keeps batches from becoming small.
func (w *SharedWindow) hasRoomLocked() bool { return w.used <= w.size/2 }

// ReserveFreeCost takes the free part of the window, which is at least half. Otherwise it returns 0, and the user stays queued until SetCost.
func (u *WindowUser) ReserveFreeCost() int {
	w := u.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !u.isQueued {
		u.isQueued, w.queue = true, append(w.queue, u)
	}
	if w.queue[0] != u || !w.hasRoomLocked() {
		return 0
	}
	free := w.size - w.used
	u.isQueued, u.cost, w.queue, w.used = false, u.cost+free, w.queue[1:], w.size
	return free
}

// SetCost replaces what the user holds, and takes it out of the queue. cost may exceed the window.
func (u *WindowUser) SetCost(cost int) {
	if cost == u.cost && !u.isQueued {
		return
	}
	w := u.window
	var next *WindowUser
	w.mutex.Lock()
	if u.isQueued {
		w.queue = slices.DeleteFunc(w.queue, func(queued *WindowUser) bool { return queued == u })
	}
	w.used, u.cost, u.isQueued = w.used+cost-u.cost, cost, false
	if len(w.queue) > 0 && w.hasRoomLocked() {
		next = w.queue[0]
	}
	w.mutex.Unlock()
	if next != nil {
		next.wake()
	}
}
