// Package progress provides a context that expires when an operation stops making progress.
package progress

import (
	"context"
	"errors"
	"time"
)

// ErrStalled is the cause of a context that expired.
var ErrStalled = errors.New("operation made no progress within its timeout")

type contextKey struct{}

type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
}

// WithTimeout returns a context that is canceled when timeout elapses without a call of Report.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(ErrStalled) })
	return context.WithValue(ctx, contextKey{}, &watchdog{timer, timeout}), func() {
		timer.Stop()
		cancel(nil)
	}
}

// Report restarts the timeout of the nearest enclosing WithTimeout, if there is one.
func Report(ctx context.Context) {
	if found, ok := ctx.Value(contextKey{}).(*watchdog); ok {
		found.timer.Reset(found.timeout)
	}
}
