package api

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"serafin.example/store/internal/base/problem"
)

const (
	requestIDHeaderName = "X-Request-Id"
	// slowRequestDuration applies to requestTrace.serverDuration.
	slowRequestDuration    = 250 * time.Millisecond
	slowRequestLogInterval = time.Second
)

// Observation describes a finished request.
type Observation struct {
	// Route is the matched pattern, or "/" if none matched. A nonstandard Method is "OTHER", so both have few values.
	Route, Method string
	Status        int
	// RefusalCause may be set with status 429.
	RefusalCause problem.Reason
	// Duration ends with the response's body.
	Duration time.Duration
}

// RequestObserver is called after each response, from the request's goroutine.
type RequestObserver func(Observation)

// requestTrace is the part of callState that identifies and times the request.
type requestTrace struct {
	// requestID and serverDuration are set with the response's header.
	requestID string
	// serverDuration is the time until the response begins, without the wait for the client's bytes.
	serverDuration time.Duration
	refusalCause   problem.Reason
	// isLongRunning exempts a request that waits on purpose from the log of slow requests.
	isLongRunning bool
}

// addTraceHeaders uses a random id, because a counter would reveal the traffic of other tenants.
func (c *call) addTraceHeaders() {
	var random [8]byte
	binary.BigEndian.PutUint64(random[:], rand.Uint64())
	c.trace.requestID, c.trace.serverDuration = hex.EncodeToString(random[:]), time.Since(c.startTime)-c.body.waitDuration
	c.exchange.AddHeader(requestIDHeaderName, c.trace.requestID)
}

func (c *call) reportRequest() {
	// Only a handler that panicked has set no status.
	observed := Observation{
		Route: c.route.pattern, Method: c.request.Method, Status: cmp.Or(c.status, http.StatusInternalServerError),
		Duration: time.Since(c.startTime), RefusalCause: c.trace.refusalCause,
	}
	switch observed.Method {
	case http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete, http.MethodOptions:
	default:
		observed.Method = "OTHER"
	}
	if c.ObserveRequest != nil {
		c.ObserveRequest(observed)
	}
	if !c.trace.isLongRunning {
		c.slowRequests.logIfSlow(slog.Default(), c.startTime.Add(observed.Duration), &c.trace, &observed)
	}
}

// slowRequestLog writes at most one line per slowRequestLogInterval.
type slowRequestLog struct {
	mutex           sync.Mutex
	nextLineTime    time.Time
	suppressedCount int
}

func (l *slowRequestLog) logIfSlow(logger *slog.Logger, now time.Time, trace *requestTrace, observed *Observation) {
	if trace.serverDuration < slowRequestDuration {
		return
	}
	suppressedCount, isAllowed := l.reserveLine(now)
	if !isAllowed {
		return
	}
	logger.Warn("slow request", "request_id", trace.requestID, "method", observed.Method, "route", observed.Route, "status", observed.Status,
		"duration", trace.serverDuration, "suppressed", suppressedCount)
}

// reserveLine returns the number of lines that were refused since the previous allowed one.
func (l *slowRequestLog) reserveLine(now time.Time) (suppressedCount int, isAllowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Before(l.nextLineTime) {
		l.suppressedCount++
		return 0, false
	}
	suppressedCount, l.suppressedCount, l.nextLineTime = l.suppressedCount, 0, now.Add(slowRequestLogInterval)
	return suppressedCount, true
}
