// Package progress provides a context that expires when an operation stops making progress.
package progress

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrStalled is the cause of a context that expired.
var ErrStalled = errors.New("operation made no progress within its timeout")

type contextKey struct{}

// operation is the context of one watched operation.
type operation struct {
	context.Context
	cancel    context.CancelCauseFunc
	timeout   time.Duration
	startTime time.Time
	// progressOffset is the time.Duration from startTime to the latest Report.
	progressOffset atomic.Int64
	isSuspended    atomic.Bool
}

func (o *operation) Value(key any) any {
	if _, ok := key.(contextKey); ok {
		return o
	}
	return o.Context.Value(key)
}

func (o *operation) getRemainingTime() time.Duration {
	if o.isSuspended.Load() {
		return o.timeout
	}
	return time.Duration(o.progressOffset.Load()) + o.timeout - time.Since(o.startTime)
}

// Watchdog watches consecutive operations with one timer, which it restarts only when it has fired. So
// a short operation touches no timer. The zero value is ready for use.
type Watchdog struct {
	mutex   sync.Mutex
	current *operation
	timer   *time.Timer
	// maxTimerDelay bounds the time until timer fires. It is 0 if timer is not running.
	maxTimerDelay time.Duration
}

// StartOperation returns a context that is canceled when timeout elapses without a call of Report.
// The previous operation must have ended.
func (w *Watchdog) StartOperation(parent context.Context, timeout time.Duration) context.Context {
	started := &operation{timeout: timeout, startTime: time.Now()}
	started.Context, started.cancel = context.WithCancelCause(parent)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.current = started; w.maxTimerDelay == 0 || w.maxTimerDelay > timeout {
		w.startTimerLocked(timeout)
	}
	return started
}

// EndOperation cancels the context of the current operation, if there is one.
func (w *Watchdog) EndOperation() {
	w.mutex.Lock()
	ended := w.current
	w.current = nil
	w.mutex.Unlock()
	if ended != nil {
		ended.cancel(nil)
	}
}

func (w *Watchdog) startTimerLocked(delay time.Duration) {
	if w.maxTimerDelay = delay; w.timer == nil {
		w.timer = time.AfterFunc(delay, w.checkProgress)
	} else {
		w.timer.Reset(delay)
	}
}

func (w *Watchdog) checkProgress() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.maxTimerDelay = 0; w.current == nil {
		return
	}
	if remaining := w.current.getRemainingTime(); remaining > 0 {
		w.startTimerLocked(remaining)
	} else {
		w.current.cancel(ErrStalled)
	}
}

// WithTimeout is StartOperation on a Watchdog of its own.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	watchdog := new(Watchdog)
	return watchdog.StartOperation(parent, timeout), func() {
		watchdog.EndOperation()
		watchdog.timer.Stop()
	}
}

// Report restarts the timeout of the nearest enclosing operation, if there is one.
func Report(ctx context.Context) {
	if found, ok := ctx.Value(contextKey{}).(*operation); ok {
		found.progressOffset.Store(int64(time.Since(found.startTime)))
	}
}

// maxInstantFileSize is the size up to which storing or fetching a file does not count as progress.
// Otherwise a small request could wait one timeout for its file and another for its step.
const maxInstantFileSize = 1 << 20

// ReportFile is Report after a file of size bytes was stored or fetched. It ignores small files.
func ReportFile(ctx context.Context, size int64) {
	if size > maxInstantFileSize {
		Report(ctx)
	}
}

// Suspend keeps the timeout of the nearest enclosing operation from expiring until Resume.
func Suspend(ctx context.Context) { setSuspended(ctx, true) }

// Resume undoes Suspend and restarts the timeout.
func Resume(ctx context.Context) {
	Report(ctx)
	setSuspended(ctx, false)
}

func setSuspended(ctx context.Context, isSuspended bool) {
	if found, ok := ctx.Value(contextKey{}).(*operation); ok {
		found.isSuspended.Store(isSuspended)
	}
}
