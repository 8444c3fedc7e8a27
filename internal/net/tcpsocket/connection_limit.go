package tcpsocket

import (
	"cmp"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"serafin.example/store/internal/base/clock"
)

// This file keeps accepted connections from using up the descriptors of the process. At its limit it
// closes the least useful connections, so that a new client can always connect.

const (
	// LogInterval is the least time between two log lines of a kind that any client can cause.
	LogInterval = 10 * time.Second
	// One scan closes 1/evictionDivisor of the connections.
	evictionDivisor = 32
	// Active connections are closed only if neither other state has 1/minStateDivisor of the limit.
	minStateDivisor = 16
)

// ConnectionState says what a connection is doing.
type ConnectionState int32

// The states of a connection.
const (
	// StateNew precedes the end of the handshake and of the first request's head.
	StateNew ConnectionState = iota
	// StateIdle lasts from a response to the end of the next request's head.
	StateIdle
	StateActive
	stateCount
)

// ReadDescriptorLimit returns RLIMIT_NOFILE, which the Go runtime has raised to its hard limit.
func ReadDescriptorLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// ConnectionLimiter holds the connections of one port. It is safe for concurrent use.
type ConnectionLimiter struct {
	portName    string
	getLimit    func() int
	evictionLog rate.Sometimes

	mutex   sync.Mutex
	entries map[*TrackedConnection]struct{}
}

// NewConnectionLimiter calls getLimit for each connection, because an operator can change the limits of a running process.
func NewConnectionLimiter(portName string, getLimit func() int) *ConnectionLimiter {
	return &ConnectionLimiter{portName: portName, getLimit: getLimit, evictionLog: rate.Sometimes{Interval: LogInterval}, entries: map[*TrackedConnection]struct{}{}}
}

// TrackedConnection is one tracked connection.
type TrackedConnection struct {
	tracker    *ConnectionLimiter
	connection io.Closer
	state      atomic.Int32
	changeTime atomic.Int64
}

// AddConnection closes other connections if the limit is reached. The caller must call Remove on the result.
func (t *ConnectionLimiter) AddConnection(connection io.Closer) *TrackedConnection {
	added, limit := &TrackedConnection{tracker: t, connection: connection}, t.getLimit()
	added.SetState(StateNew)
	var evicted []*TrackedConnection
	t.mutex.Lock()
	if len(t.entries) >= limit {
		evicted = t.evictEntriesLocked(limit)
	}
	t.entries[added] = struct{}{}
	t.mutex.Unlock()
	for _, entry := range evicted {
		_ = entry.connection.Close() // Its owner may have closed it meanwhile.
		t.evictionLog.Do(func() {
			slog.Warn("closing idle connections, because the port has reached its limit", "port", t.portName, "limit", limit)
		})
	}
	return added
}

// evictEntriesLocked selects the oldest entries of the more frequent inactive state, so a flood displaces its own kind.
func (t *ConnectionLimiter) evictEntriesLocked(limit int) (evicted []*TrackedConnection) {
	type candidate struct {
		entry      *TrackedConnection
		changeTime int64
	}
	var candidatesByState [stateCount][]candidate
	for entry := range t.entries {
		state := entry.state.Load()
		candidatesByState[state] = append(candidatesByState[state], candidate{entry, entry.changeTime.Load()})
	}
	candidates := slices.MaxFunc(candidatesByState[:StateActive], func(a, b []candidate) int { return len(a) - len(b) })
	if len(candidates) <= limit/minStateDivisor {
		candidates = candidatesByState[StateActive]
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.changeTime, b.changeTime) })
	for _, oldest := range candidates[:min(len(candidates), limit/evictionDivisor+1)] {
		delete(t.entries, oldest.entry)
		evicted = append(evicted, oldest.entry)
	}
	return evicted
}

// SetState takes no lock.
func (e *TrackedConnection) SetState(state ConnectionState) {
	e.changeTime.Store(int64(clock.ReadClock()))
	e.state.Store(int32(state))
}

// Remove ends the tracking. It may be called repeatedly.
func (e *TrackedConnection) Remove() {
	e.tracker.mutex.Lock()
	defer e.tracker.mutex.Unlock()
	delete(e.tracker.entries, e)
}
