// Package watchdog provides a context that expires when an operation stops making progress.
package watchdog

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrStalled is the cause of a context that expired.
var ErrStalled = errors.New("operation made no progress within its timeout")

// pauseCheckInterval is the period at which a due timer checks whether a Pause has ended.
const pauseCheckInterval = 50 * time.Millisecond

type contextKey struct{}

// operation is the context of one watched operation.
type operation struct {
	context.Context
	cancel    context.CancelCauseFunc
	timeout   time.Duration
	startTime time.Time
	// progressOffset is the time.Duration from startTime to the latest Report.
	progressOffset atomic.Int64
	// queueTime is the sum of the arguments of AddQueueTime.
	queueTime   atomic.Int64
	isSuspended atomic.Bool
	isPaused    atomic.Bool
	// untimedCount is the number of running calls of RunUntimed.
	untimedCount atomic.Int32
}

func (o *operation) Value(key any) any {
	if _, ok := key.(contextKey); ok {
		return o
	}
	return o.Context.Value(key)
}

func (o *operation) getRemainingTime() time.Duration {
	if o.isSuspended.Load() || o.untimedCount.Load() > 0 {
		return o.timeout
	}
	if o.isPaused.Load() {
		return pauseCheckInterval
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
	return w.StartQueuedOperation(parent, timeout, 0)
}

// StartQueuedOperation is StartOperation for an operation that has spent queueTime of its timeout already.
func (w *Watchdog) StartQueuedOperation(parent context.Context, timeout, queueTime time.Duration) context.Context {
	started := &operation{timeout: timeout, startTime: time.Now().Add(-queueTime)}
	started.queueTime.Store(int64(queueTime))
	started.Context, started.cancel = context.WithCancelCause(parent)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.current = started; w.maxTimerDelay == 0 || w.maxTimerDelay > timeout-queueTime {
		w.startTimerLocked(timeout - queueTime)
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

// ReportProgress restarts the timeout of the nearest enclosing operation, if there is one.
func ReportProgress(ctx context.Context) {
	if found, ok := ctx.Value(contextKey{}).(*operation); ok {
		elapsed := time.Since(found.startTime)
		if elapsed < found.timeout {
			elapsed -= time.Duration(found.queueTime.Load())
		}
		found.progressOffset.Store(max(int64(elapsed), found.progressOffset.Load()))
	}
}

// GetUsedTime returns the elapsed part of the timeout of the nearest enclosing operation, or 0 if there is none.
func GetUsedTime(ctx context.Context) time.Duration {
	if found, ok := ctx.Value(contextKey{}).(*operation); ok {
		return found.timeout - found.getRemainingTime()
	}
	return 0
}

// AddQueueTime backdates the reports within the first timeout by the time for which the operation was queued.
// Otherwise reading input that arrived meanwhile would add a whole timeout to that time.
func AddQueueTime(ctx context.Context, queueTime time.Duration) {
	if found, ok := ctx.Value(contextKey{}).(*operation); ok {
		found.queueTime.Add(int64(queueTime))
	}
}

// maxInstantFileSize is the size up to which storing or fetching a file does not count as progress.
// Otherwise a small request could wait one timeout for its file and another for its step.
const maxInstantFileSize = 1 << 20

// ReportFile is Report after a file of size bytes was stored or fetched. It ignores small files.
func ReportFile(ctx context.Context, size int64) {
	if size > maxInstantFileSize {
		ReportProgress(ctx)
	}
}

// Pause is a wait that does not count towards a timeout. Unlike Suspend and Resume, it keeps the time already used.
type Pause struct {
	operation *operation
	startTime time.Time
}

// StartPause stops the clock of the nearest enclosing operation, if there is one. Pauses must not overlap.
func StartPause(ctx context.Context) Pause {
	found, ok := ctx.Value(contextKey{}).(*operation)
	if !ok {
		return Pause{}
	}
	found.isPaused.Store(true)
	return Pause{found, time.Now()}
}

// EndPause starts the clock again.
func (p Pause) EndPause() {
	if o := p.operation; o != nil {
		o.progressOffset.Store(min(o.progressOffset.Load()+int64(time.Since(p.startTime)), int64(time.Since(o.startTime))))
		o.isPaused.Store(false)
	}
}

// Suspend keeps the timeout of the nearest enclosing operation from expiring until Resume.
func Suspend(ctx context.Context) { setSuspended(ctx, true) }

// Resume undoes Suspend and restarts the timeout.
func Resume(ctx context.Context) {
	ReportProgress(ctx)
	setSuspended(ctx, false)
}

// RunUntimed is Suspend and Resume around work that has a timeout of its own. Calls may overlap.
func RunUntimed(ctx context.Context, work func() error) error {
	if found, ok := ctx.Value(contextKey{}).(*operation); ok {
		found.untimedCount.Add(1)
		defer found.untimedCount.Add(-1)
		defer ReportProgress(ctx)
	}
	return work()
}

func setSuspended(ctx context.Context, isSuspended bool) {
	if found, ok := ctx.Value(contextKey{}).(*operation); ok {
		found.isSuspended.Store(isSuspended)
	}
}
