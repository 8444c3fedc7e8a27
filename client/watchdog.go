package client

import (
	"context"
	"fmt"
	"io"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stallInterval is how long an attempt may move no bytes before its node is probed. Later checks of
	// a long wait are up to maxCheckInterval apart.
	stallInterval    = 150 * time.Millisecond
	maxCheckInterval = 400 * time.Millisecond
	// minFinalStall is the least stall after which an attempt that cannot be repeated is abandoned.
	minFinalStall = time.Second
)

var clockOrigin = time.Now()

// timestamp is a monotonic time that is safe for concurrent use.
type timestamp struct{ offset atomic.Int64 }

func (t *timestamp) setToNow() { t.setAge(0) }

func (t *timestamp) setAge(age time.Duration) { t.offset.Store(int64(time.Since(clockOrigin) - age)) }

func (t *timestamp) getAge() time.Duration {
	return time.Since(clockOrigin) - time.Duration(t.offset.Load())
}

// watchdog cancels an attempt that moves no bytes, if its node also ignores a probe or the idle
// timeout passes. A fixed timeout cannot tell a paused node from one that is replicating a large
// file or waiting for a handoff.
type watchdog struct {
	node *node
	// minStall is the time without progress below which even a silent node keeps the attempt.
	minStall, idleTimeout time.Duration
	cancel                context.CancelCauseFunc
	progressTime          timestamp
	connection            connectionObserver
	// sharedProgressTime is when the connection last moved bytes of any request. A probe waits behind those.
	sharedProgressTime timestamp
	// isConsuming is set while the caller processes bytes of the response, which is no stall of the node.
	isConsuming atomic.Bool

	mutex sync.Mutex
	timer *time.Timer // nil once stopped
}

func startWatchdog(target *node, minStall, idleTimeout time.Duration, cancel context.CancelCauseFunc) *watchdog {
	w := &watchdog{node: target, minStall: minStall, idleTimeout: idleTimeout, cancel: cancel}
	w.progressTime.setToNow()
	w.sharedProgressTime.setToNow()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(stallInterval, w.checkProgress)
	return w
}

// newTrace counts an interim response as progress. observeConnection misses it on HTTP/2 and on a wrapped connection.
func (w *watchdog) newTrace() *httptrace.ClientTrace {
	trace := w.connection.newTrace()
	trace.Got1xxResponse = func(int, textproto.MIMEHeader) error {
		w.progressTime.setToNow()
		return nil
	}
	return trace
}

// observeConnection counts the bytes that move below net/http, which reads no body while socket buffers drain.
// It returns the connection's round-trip time, or 0.
func (w *watchdog) observeConnection() time.Duration {
	sample, hasMoved := w.connection.readProgress()
	progressTime := &w.progressTime
	if sample.isShared {
		progressTime = &w.sharedProgressTime
	}
	if hasMoved && sample.idleDuration < progressTime.getAge() {
		progressTime.setAge(sample.idleDuration)
	}
	return sample.roundTripTime
}

func (w *watchdog) checkProgress() {
	w.observeConnection()
	// A node that answers other requests needs no probe.
	if min(w.progressTime.getAge(), w.node.responseTime.getAge()) >= stallInterval {
		<-w.node.site.startProbe()
	}
	minStall := max(w.minStall, probeLatencyFactor*w.observeConnection())
	if w.isConsuming.Load() {
		w.progressTime.setToNow()
	}
	stall := w.progressTime.getAge()
	silence := min(stall, w.node.responseTime.getAge(), w.sharedProgressTime.getAge())
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.timer == nil:
	case silence >= minStall && w.node.isSilent.Load():
		w.cancel(fmt.Errorf("%w: no response to any request or probe for %v", ErrStalled, silence.Round(time.Millisecond)))
	case stall > w.idleTimeout:
		w.cancel(fmt.Errorf("%w: no bytes moved for %v", ErrStalled, w.idleTimeout))
	default:
		w.timer.Reset(max(stallInterval-silence, min(stall/4, maxCheckInterval)))
	}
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
		r.watchdog.progressTime.setToNow()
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

// responseReader is a watchedReader whose watchdog ignores the time between a read that returned bytes and the next read.
type responseReader struct{ watchedReader }

func (r *responseReader) Read(buffer []byte) (int, error) {
	if r.watchdog.isConsuming.Load() {
		r.watchdog.progressTime.setToNow()
		r.watchdog.isConsuming.Store(false)
	}
	byteCount, err := r.watchedReader.Read(buffer)
	r.watchdog.isConsuming.Store(byteCount > 0)
	return byteCount, err
}
