package client

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// stallInterval is how long an attempt may move no bytes before its node is probed.
const stallInterval = 400 * time.Millisecond

// watchdog cancels an attempt that moves no bytes, if its node also ignores a probe or the idle
// timeout passes. A fixed timeout cannot tell a paused node from one that is replicating a large
// file or waiting for a handoff.
type watchdog struct {
	node        *node
	idleTimeout time.Duration
	cancel      context.CancelCauseFunc
	hasProgress atomic.Bool

	mutex        sync.Mutex
	timer        *time.Timer // nil once stopped
	progressTime time.Time
}

func startWatchdog(target *node, idleTimeout time.Duration, cancel context.CancelCauseFunc) *watchdog {
	w := &watchdog{node: target, idleTimeout: idleTimeout, cancel: cancel, progressTime: time.Now()}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(stallInterval, w.checkProgress)
	return w
}

func (w *watchdog) checkProgress() {
	if !w.hasProgress.Load() {
		<-w.node.site.startProbe()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.timer == nil:
		return
	case w.hasProgress.Swap(false):
		w.progressTime = time.Now()
	case w.node.isSilent.Load():
		w.cancel(fmt.Errorf("%w: no response to a probe within %v", ErrStalled, w.node.site.probeTimeout))
		return
	case time.Since(w.progressTime) > w.idleTimeout:
		w.cancel(fmt.Errorf("%w: no bytes moved for %v", ErrStalled, w.idleTimeout))
		return
	}
	w.timer.Reset(stallInterval)
}

func (w *watchdog) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Stop()
	w.timer = nil
}

// watchedReader reports progress to a watchdog, and remembers the first error so that a failure
// of the reader can be told from a failure of whatever consumes it.
type watchedReader struct {
	reader   io.Reader
	watchdog *watchdog
	err      atomic.Pointer[error]
}

func (r *watchedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	if byteCount > 0 {
		r.watchdog.hasProgress.Store(true)
	}
	if err != nil && err != io.EOF {
		r.err.CompareAndSwap(nil, new(err))
	}
	return byteCount, err
}

func (r *watchedReader) Close() error { return nil }

func (r *watchedReader) getError() error {
	if err := r.err.Load(); err != nil {
		return *err
	}
	return nil
}
