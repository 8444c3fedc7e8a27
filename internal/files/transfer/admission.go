package transfer

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
)

// ErrCongested is the error of a write that was not sent because earlier ones were still pending.
var ErrCongested = errors.New("node is congested")

// WaitForAdmission precedes a write, and waits at most timeout for a congested node. Waiting writes proceed in
// arrival order, as soon as an earlier one ends. It returns ErrUnresponsive if it would wait for a suspect node.
func (l *Links) WaitForAdmission(ctx context.Context, node ids.NodeID, timeout time.Duration) error {
	state := l.getLink(node)
	if len(state.admission) == 0 && !l.IsCongested(node) {
		return nil
	}
	defer func(startTime time.Time) { watchdog.AddQueueTime(ctx, time.Since(startTime)) }(time.Now())
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, ErrCongested)
	defer cancel()
	select {
	case state.admission <- struct{}{}:
		defer func() { <-state.admission }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for l.IsCongested(node) {
		if l.IsSuspect(node) {
			return ErrUnresponsive
		}
		select {
		case <-state.writeEnded:
		case <-time.After(CheckInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
