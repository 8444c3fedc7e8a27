package transport

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An acceptor that receives bytes sends some within keepAliveInterval. A dialer closes a connection
	// after maxSilentChecks consecutive intervals in which its bytes stay unanswered. Counting checks
	// instead of elapsed time makes a pause of the dialer's own process harmless.
	keepAliveInterval = 500 * time.Millisecond
	maxSilentChecks   = 6
	// maxWriteSize is the number of plaintext bytes that are encrypted for one system call.
	maxWriteSize = 256 << 10
)

var errSilent = fmt.Errorf("no bytes received for %s", maxSilentChecks*keepAliveInterval)

// socket lies between TLS and TCP. It merges the TLS records of one batch into one system call.
type socket struct {
	net.Conn
	// onRead is called after each successful read. It is nil during the handshake.
	onRead func()

	// isMerging is set after the handshake. From then on the session writes the records.
	isMerging bool

	mutex  sync.Mutex
	merged []byte
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 && s.onRead != nil {
		s.onRead()
	}
	return count, err
}

func (s *socket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isMerging {
		return s.Conn.Write(record)
	}
	s.merged = append(s.merged, record...)
	return len(record), nil
}

// takeMerged returns the records that were written while isMerging, and reuses spare for the next ones.
func (s *socket) takeMerged(spare []byte) (records []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records, s.merged = s.merged, spare[:0]
	return records
}

// responseMonitor reports traffic in one direction that is not followed by traffic in the other. Its
// timer runs only while a response is due, so an idle connection costs nothing.
type responseMonitor struct {
	maxChecks int32
	onOverdue func()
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
		time.AfterFunc(keepAliveInterval, m.checkResponse)
	}
}

func (m *responseMonitor) checkResponse() {
	m.isArmed.Store(false)
	switch count := m.checkCount.Load(); {
	case count >= m.maxChecks:
		m.onOverdue()
	case count > 0:
		m.checkCount.CompareAndSwap(count, count+1)
		m.armTimer()
	}
}
