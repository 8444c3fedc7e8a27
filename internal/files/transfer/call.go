package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
)

// ErrSuperseded ends the wait for a call whose request has also been sent to another node.
var ErrSuperseded = errors.New("call has been repeated on another node")

// Call is a call in flight. It continues whether or not anyone waits for it.
type Call struct {
	links     *Links
	node      ids.NodeID
	startTime time.Time
	// finished is closed once reply and err are set.
	finished chan struct{}
	reply    []byte
	err      error
	// superseded is closed by MarkSuperseded.
	superseded   chan struct{}
	isSuperseded atomic.Bool
	// stream is the stream to the peer site that the call commits, or nil.
	stream *Stream
}

func (l *Links) newCall(node ids.NodeID) *Call {
	return &Call{links: l, node: node, startTime: time.Now(), finished: make(chan struct{}), superseded: make(chan struct{})}
}

func (c *Call) finish(reply []byte, err error) {
	c.reply, c.err = reply, err
	close(c.finished)
}

// BeginCall starts a call and does not block.
func (l *Links) BeginCall(message Message, parts ...[]byte) *Call {
	call := l.newCall(message.Node)
	l.StartCall(message, call.finish, parts...)
	return call
}

// NewPendingCall sends nothing. The caller passes the outcome of its own request to node to finish, once.
func (l *Links) NewPendingCall(node ids.NodeID) (call *Call, finish func([]byte, error)) {
	call = l.newCall(node)
	return call, call.finish
}

// GetFinished returns a channel that is closed when the call has ended.
func (c *Call) GetFinished() <-chan struct{} { return c.finished }

// IsFinished reports whether the call has ended.
func (c *Call) IsFinished() bool {
	select {
	case <-c.finished:
		return true
	default:
		return false
	}
}

// MarkSuperseded makes WaitForReply return ErrSuperseded until the call ends.
func (c *Call) MarkSuperseded() {
	if !c.isSuperseded.Swap(true) {
		close(c.superseded)
	}
}

// IsSuperseded reports whether MarkSuperseded has been called.
func (c *Call) IsSuperseded() bool { return c.isSuperseded.Load() }

// IsLost reports whether the call has failed, or waits for a node that is unresponsive or suspect.
func (c *Call) IsLost() bool {
	if c.IsFinished() {
		return c.err != nil
	}
	return !c.stream.isAdvancing() && (c.links.IsUnresponsive(c.node, c.startTime) || c.links.IsSuspect(c.node))
}

// WaitForReply returns the reply, or ErrUnresponsive as soon as the node is found to be silent. It may
// be called again afterwards.
func (c *Call) WaitForReply(ctx context.Context) ([]byte, error) {
	timer, dueTime := time.NewTimer(probeDelay), time.Now().Add(probeDelay)
	defer timer.Stop()
	for {
		select {
		case <-c.finished:
			return c.reply, c.err
		case <-c.superseded:
			if !c.IsFinished() {
				return nil, ErrSuperseded
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
			// A late timer shows that this process was paused or starved, and may not have read its replies.
			if time.Since(dueTime) < probeDelay && !c.stream.isAdvancing() && c.links.IsUnresponsive(c.node, c.startTime) {
				return nil, fmt.Errorf("node %s: %w", c.node, ErrUnresponsive)
			}
			delay := GetCheckDelay(c.startTime)
			dueTime = time.Now().Add(delay)
			timer.Reset(delay)
		}
	}
}
