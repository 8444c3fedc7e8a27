// Package connlimit keeps accepted connections from using up the descriptors of the process. At its limit it
// closes the least useful connections, so that a new client can always connect.
package connlimit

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

	"serafin.example/store/internal/base/monotime"
)

const (
	// LogInterval is the least time between two log lines of a kind that any client can cause.
	LogInterval = 10 * time.Second
	// One scan closes 1/evictionDivisor of the connections.
	evictionDivisor = 32
	// Active connections are closed only if neither other state has 1/minStateDivisor of the limit.
	minStateDivisor = 16
)

// State says what a connection is doing.
type State int32

// The states of a connection.
const (
	// StateNew precedes the end of the handshake and of the first request's head.
	StateNew State = iota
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

// Tracker holds the connections of one port. It is safe for concurrent use.
type Tracker struct {
	portName    string
	getLimit    func() int
	evictionLog rate.Sometimes

	mutex   sync.Mutex
	entries map[*Entry]struct{}
}

// NewTracker calls getLimit for each connection, because an operator can change the limits of a running process.
func NewTracker(portName string, getLimit func() int) *Tracker {
	return &Tracker{portName: portName, getLimit: getLimit, evictionLog: rate.Sometimes{Interval: LogInterval}, entries: map[*Entry]struct{}{}}
}

// Entry is one tracked connection.
type Entry struct {
	tracker    *Tracker
	connection io.Closer
	state      atomic.Int32
	changeTime atomic.Int64
}

// AddConnection closes other connections if the limit is reached. The caller must call Remove on the result.
func (t *Tracker) AddConnection(connection io.Closer) *Entry {
	added, limit := &Entry{tracker: t, connection: connection}, t.getLimit()
	added.SetState(StateNew)
	var evicted []*Entry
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
func (t *Tracker) evictEntriesLocked(limit int) (evicted []*Entry) {
	type candidate struct {
		entry      *Entry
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
func (e *Entry) SetState(state State) {
	e.changeTime.Store(int64(monotime.ReadClock()))
	e.state.Store(int32(state))
}

// Remove ends the tracking. It may be called repeatedly.
func (e *Entry) Remove() {
	e.tracker.mutex.Lock()
	defer e.tracker.mutex.Unlock()
	delete(e.tracker.entries, e)
}
