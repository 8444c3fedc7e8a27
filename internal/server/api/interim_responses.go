package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/net/httpserver"
)

const (
	// interimInterval keeps the silence of a request below 4 s.
	interimInterval = 3 * time.Second
	// interimCheckInterval is below the 200 ms between the progress timeout and those 4 s.
	interimCheckInterval = 150 * time.Millisecond
)

// interimExchange sends interim responses until the response begins.
type interimExchange struct {
	httpserver.Exchange
	// isStopped belongs to the user of the exchange.
	isStopped bool

	mutex syncutil.ChannelMutex
	// timer is nil once it has been stopped.
	timer *time.Timer
	// silenceStartTime is the time of the last interim response or else of the request's arrival, plus the duration of the body's transfer.
	silenceStartTime, lastReadTime time.Time
	// onClientGone may be nil.
	onClientGone func()
}

// startInterimResponses sends an interim response after each interimInterval of silence, while the store's progress keeps the request from timing out.
func (c *call) startInterimResponses() {
	e := &interimExchange{Exchange: c.exchange, silenceStartTime: c.startTime}
	ctx, status, progressTimeout, hasSent := c.ctx, c.selectInterimStatus(), c.limits.progressTimeout, false
	c.exchange, c.interim = e, e
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timer = time.AfterFunc(interimInterval-time.Since(c.startTime), func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		switch silence := time.Since(e.silenceStartTime); {
		case e.timer == nil:
		case silence < interimInterval:
			e.timer.Reset(interimInterval - silence)
		case !hasSent && silence <= progressTimeout && watchdog.GetUsedTime(ctx)+interimCheckInterval >= silence:
			e.timer.Reset(interimCheckInterval) // The 503 would arrive in time.
		case e.WriteInterimResponse(status) == nil:
			e.silenceStartTime, e.lastReadTime, hasSent = time.Now(), time.Time{}, true
			e.timer.Reset(interimInterval)
		case e.onClientGone != nil:
			e.onClientGone()
		}
	})
}

// cancelOnFailedInterimResponse ends a read whose client has gone. A write continues, so that its repeat finds the work done.
func (c *call) cancelOnFailedInterimResponse() {
	ctx, cancel := context.WithCancel(c.ctx)
	c.interim.mutex.Lock()
	defer c.interim.mutex.Unlock()
	c.ctx, c.interim.onClientGone = ctx, cancel
}

// selectInterimStatus exists because no status suits all clients. Python's http.client skips only 100, and Node's fetch
// every status but 100. Implementations of the Fetch standard send Sec-Fetch-Mode.
func (c *call) selectInterimStatus() int {
	if c.exchange.CountHeaders("Sec-Fetch-Mode") > 0 {
		return http.StatusEarlyHints
	}
	return http.StatusContinue
}

func (e *interimExchange) ReadBody(buffer []byte) (int, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lastReadTime.IsZero() {
		e.lastReadTime = time.Now()
	}
	length, err := e.Exchange.ReadBody(buffer)
	if length > 0 || !errors.Is(err, io.EOF) {
		now := time.Now()
		e.silenceStartTime, e.lastReadTime = e.silenceStartTime.Add(now.Sub(e.lastReadTime)), now
	}
	return length, err
}

func (e *interimExchange) AddHeader(name, value string) {
	e.stopInterimResponses()
	e.Exchange.AddHeader(name, value)
}

func (e *interimExchange) WriteHeader(status int, contentLength int64) {
	e.stopInterimResponses()
	e.Exchange.WriteHeader(status, contentLength)
}

func (e *interimExchange) stopInterimResponses() {
	if e.isStopped {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timer.Stop()
	e.timer, e.isStopped = nil, true
}
