package api

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/timing"
)

const (
	requestIDHeaderName = "X-Request-Id"
	// maxClientRequestIDLength is the length to which the log truncates the id that a client has sent.
	maxClientRequestIDLength = 128
	// slowRequestDuration applies to the time until the response begins, without the wait for the client's bytes.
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
	// Duration ends with the response's body, and Stages with its header.
	Duration time.Duration
	Stages   timing.Breakdown
}

// RequestObserver is called after each response, from the request's goroutine.
type RequestObserver func(Observation)

// requestTrace is the part of callState that identifies and times the request.
type requestTrace struct {
	recorder *timing.Recorder
	// clientRequestID is the header of the request. It is valid until the handler returns.
	clientRequestID []byte
	// requestID is random, because a counter would reveal the traffic of other tenants.
	requestID uint64
	// stages is set with the response's header.
	stages       timing.Breakdown
	refusalCause problem.Reason
	// isLongRunning exempts a request that waits on purpose from the log of slow requests.
	isLongRunning bool
}

func (t *requestTrace) appendRequestID(buffer []byte) []byte {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], t.requestID)
	return hex.AppendEncode(buffer, id[:])
}

// addIDAttributes surrounds the attributes of a log line with the ids of the request. The log's handler escapes the client's id.
func (t *requestTrace) addIDAttributes(attributes ...any) []any {
	attributes = append([]any{"request_id", string(t.appendRequestID(nil))}, attributes...)
	if id := t.clientRequestID; len(id) > 0 {
		attributes = append(attributes, "client_request_id", string(id[:min(len(id), maxClientRequestIDLength)]))
	}
	return attributes
}

func (c *call) addTraceHeaders() {
	var buffer [320]byte
	id := c.trace.appendRequestID(buffer[:0])
	c.trace.stages = c.trace.recorder.GetBreakdown(time.Since(c.startTime))
	// Both values share one allocation.
	values := string(c.trace.stages.AppendHeader(id))
	c.exchange.AddHeader(requestIDHeaderName, values[:len(id)])
	c.exchange.AddHeader(timing.HeaderName, values[len(id):])
	if c.NodeName != "" {
		c.exchange.AddHeader(nodeHeaderName, c.NodeName)
	}
}

func (c *call) reportRequest() {
	if c.status == 0 {
		c.logError(errors.New("the handler panicked before the response began"))
	}
	observed := Observation{
		Route: c.route.pattern, Method: c.request.Method, Status: cmp.Or(c.status, http.StatusInternalServerError),
		Duration: time.Since(c.startTime), Stages: c.trace.stages, RefusalCause: c.trace.refusalCause,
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
	own := observed.Stages
	own.Total, own.Durations[timing.StageBody] = own.Total-own.Durations[timing.StageBody], 0
	if own.Total < slowRequestDuration {
		return
	}
	suppressedCount, isAllowed := l.reserveLine(now)
	if !isAllowed {
		return
	}
	stageName, nodeName := timing.UnattributedName, ""
	if stage := own.FindLongestStage(); own.Durations[stage] >= own.GetUnattributed() {
		if stageName = stage.String(); own.Nodes[stage] != 0 {
			nodeName = own.Nodes[stage].String()
		}
	}
	attributes := []any{
		"method", observed.Method, "route", observed.Route, "status", observed.Status, "duration", own.Total,
		"stage", stageName, "stage_node", nodeName, "timing", string(observed.Stages.AppendHeader(nil)), "suppressed", suppressedCount,
	}
	if shard, isKnown := trace.recorder.GetSlowestShard(); isKnown {
		attributes = append(attributes, "shard", shard)
	}
	logger.Warn("slow request", trace.addIDAttributes(attributes...)...)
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
