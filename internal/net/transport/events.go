package transport

import (
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

const (
	// maxSilenceBeforeExit is two heartbeat intervals, and less than a site needs to go on alone.
	maxSilenceBeforeExit = 600 * time.Millisecond
	closeAlertTimeout    = 10 * time.Millisecond
)

// Event is a change of the connections with another process.
type Event uint8

const (
	// EventDisconnected means that the control connection to the process broke or could not be established.
	EventDisconnected Event = iota
	// EventRaftAccepted precedes the first Raft message of each connection, so also the first after a restart.
	EventRaftAccepted
	// EventExited means that the process was heard until its kernel closed its control connection.
	// A power loss or a cut causes no such event.
	EventExited
)

// SetEventObserver registers the function that receives all events. It must not block.
func (t *Transport) SetEventObserver(observe func(ids.NodeID, Event)) { t.onEvent.Store(&observe) }

func (t *Transport) reportEvent(node ids.NodeID, event Event) {
	if observe := t.onEvent.Load(); observe != nil {
		(*observe)(node, event)
	}
}

// runObservedSession is runSession with the events of an accepted connection.
func (t *Transport) runObservedSession(channel Channel, s *session) error {
	if !s.isOutbound && channel == ChannelRaft {
		t.reportEvent(s.connection.peer, EventRaftAccepted)
	}
	if s.isOutbound || channel != ChannelControl {
		return runSession(channel, s)
	}
	var exitDeadline atomic.Int64
	handleFrame := s.handleFrame
	s.handleFrame = func(received frame) {
		exitDeadline.Store(int64(clock.ReadClock() + maxSilenceBeforeExit))
		handleFrame(received)
	}
	err := runSession(channel, s)
	if s.socket.hasEnded.Load() && int64(clock.ReadClock()) < exitDeadline.Load() {
		t.reportEvent(s.connection.peer, EventExited)
	}
	return err
}

// announceClose sends TLS's close_notify alert, by which the other end tells this from the exit of the process.
func (s *session) announceClose() {
	if s.secure.CloseWrite() == nil && s.tcp.SetWriteDeadline(time.Now().Add(closeAlertTimeout)) == nil {
		s.socket.flushMerged(s.tcp)
	}
}
