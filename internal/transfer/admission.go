package transfer

import (
	"context"
	"errors"
	"time"
)

// ErrCongested is the error of a write that was not sent because earlier ones were still pending.
var ErrCongested = errors.New("node is congested")

// BeginWrite is BeginCall after a wait of at most timeout for a congested node. Waiting writes are sent in
// arrival order, as soon as an earlier one ends. It returns ErrUnresponsive if it would wait for a suspect node.
func (l *Links) BeginWrite(ctx context.Context, message Message, timeout time.Duration, parts ...[]byte) (*Call, error) {
	state := l.getLink(message.Node)
	if len(state.admission) == 0 && !l.IsCongested(message.Node) {
		return l.BeginCall(message, parts...), nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, ErrCongested)
	defer cancel()
	select {
	case state.admission <- struct{}{}:
		defer func() { <-state.admission }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for l.IsCongested(message.Node) {
		if l.IsSuspect(message.Node) {
			return nil, ErrUnresponsive
		}
		select {
		case <-state.writeEnded:
		case <-time.After(CheckInterval):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return l.BeginCall(message, parts...), nil
}
