package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/eventloop"
)

const (
	// An acceptor that receives bytes sends some within keepAliveInterval. A dialer closes a connection
	// after maxSilentChecks consecutive intervals in which its bytes stay unanswered. Counting checks
	// instead of elapsed time makes a pause of the dialer's own process harmless.
	keepAliveInterval = 500 * time.Millisecond
	maxSilentChecks   = 6
	// checkGranularity lets the checks of many connections share a thread wakeup.
	checkGranularity = keepAliveInterval / 5
	// maxWriteSize is the number of plaintext bytes that are encrypted for one system call.
	maxWriteSize = 256 << 10
)

var errSilent = fmt.Errorf("no bytes received for %s", maxSilentChecks*keepAliveInterval)

// recordBuffers holds the ciphertext of the writes that are running, so an idle connection has none.
var recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// socket lies between TLS and TCP. It merges the TLS records of one batch into one system call.
type socket struct {
	net.Conn
	// onRead is called after each successful read. It is nil during the handshake.
	onRead func()
	// hasEnded is true once a read has found the TCP connection closed or reset by the other end.
	hasEnded atomic.Bool

	// isMerging is set after the handshake. From then on the session writes the records.
	isMerging bool

	mutex  sync.Mutex
	merged *bytes.Buffer
	// taken belongs to the writer.
	taken *bytes.Buffer
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 && s.onRead != nil {
		s.onRead()
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		s.hasEnded.Store(true)
	}
	return count, err
}

func (s *socket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isMerging {
		return s.Conn.Write(record)
	}
	if s.merged == nil {
		s.merged = recordBuffers.Get().(*bytes.Buffer)
	}
	return s.merged.Write(record)
}

// takeMerged returns the records that were written while isMerging.
func (s *socket) takeMerged() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.taken, s.merged = s.merged, nil; s.taken == nil {
		return nil
	}
	return s.taken.Bytes()
}

// releaseMerged ends the use of a result of takeMerged that was not empty.
func (s *socket) releaseMerged() {
	s.taken.Reset()
	recordBuffers.Put(s.taken)
	s.taken = nil
}

// flushMerged writes the records that the writer has not taken. It may overlap the writer.
func (s *socket) flushMerged(tcp net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.merged != nil {
		_, _ = s.merged.WriteTo(tcp) // The connection may be broken already.
	}
}

// startTimer leaves the event loop out of the timeouts of a channel that it does not serve.
func (c Channel) startTimer(delay time.Duration, callback func()) *eventloop.Timer {
	if c.isPolled() {
		return eventloop.AfterFunc(delay, callback)
	}
	return eventloop.NewRuntimeTimer(delay, callback)
}

func (t *Transport) getMaxSilentChecks() int32 {
	return int32(t.ExtendTimeout(maxSilentChecks*keepAliveInterval) / keepAliveInterval)
}

// responseMonitor reports traffic in one direction that is not followed by traffic in the other. Its
// timer runs only while a response is due, so an idle connection costs nothing.
type responseMonitor struct {
	channel      Channel
	getMaxChecks func() int32
	onOverdue    func()
	// checkCount is 0 if no response is due, else 1 plus the number of checks since it became due.
	checkCount atomic.Int32
	isArmed    atomic.Bool
}

func (m *responseMonitor) expectResponse() {
	if m.checkCount.CompareAndSwap(0, 1) {
		m.armTimer()
	}
}

func (m *responseMonitor) recordResponse() { m.checkCount.Store(0) }

func (m *responseMonitor) armTimer() {
	if !m.isArmed.Swap(true) {
		m.channel.startTimer(clock.AlignDelay(keepAliveInterval, checkGranularity), m.checkResponse)
	}
}

func (m *responseMonitor) checkResponse() {
	m.isArmed.Store(false)
	switch count := m.checkCount.Load(); {
	case count >= m.getMaxChecks():
		m.onOverdue()
	case count > 0:
		m.checkCount.CompareAndSwap(count, count+1)
		m.armTimer()
	}
}
