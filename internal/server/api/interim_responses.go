package api

import (
	"context"
	"net/http"
	"time"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/base/watchdog"
)

const (
	// interimInterval keeps the silence of a request below 4 s.
	interimInterval = 3 * time.Second
	// interimCheckInterval is below the 200 ms between the progress timeout and those 4 s.
	interimCheckInterval = 150 * time.Millisecond
)

// interimTimer is the only user of an exchange from startInterimResponses until stopInterimResponses.
type interimTimer struct {
	mutex syncutil.ChannelMutex
	// timer is nil once it has been stopped.
	timer *time.Timer
}

// startInterimResponses sends an interim response every interimInterval while the store's progress keeps the request from
// timing out, and ends the request if the client has gone.
func (c *call) startInterimResponses() {
	ctx, cancel := context.WithCancel(c.ctx)
	interim := &interimTimer{}
	c.ctx, c.interim = ctx, interim
	interim.mutex.Lock()
	defer interim.mutex.Unlock()
	interim.timer = time.AfterFunc(interimInterval-time.Since(c.startTime), func() {
		interim.mutex.Lock()
		defer interim.mutex.Unlock()
		switch {
		case interim.timer == nil:
		case watchdog.GetUsedTime(ctx)+interimCheckInterval >= time.Since(c.startTime):
			interim.timer.Reset(interimCheckInterval) // The 503 would arrive in time.
		case c.exchange.WriteInterimResponse(c.selectInterimStatus()) != nil:
			cancel()
		default:
			interim.timer.Reset(interimInterval)
		}
	})
}

// selectInterimStatus exists because no status suits all clients. Python's http.client skips only 100, and Node's fetch
// every status but 100. Implementations of the Fetch standard send Sec-Fetch-Mode.
func (c *call) selectInterimStatus() int {
	if c.exchange.CountHeaders("Sec-Fetch-Mode") > 0 {
		return http.StatusEarlyHints
	}
	return http.StatusContinue
}

// stopInterimResponses may be called repeatedly, and without startInterimResponses.
func (c *call) stopInterimResponses() {
	if interim := c.interim; interim != nil {
		interim.mutex.Lock()
		defer interim.mutex.Unlock()
		interim.timer.Stop()
		interim.timer, c.interim = nil, nil
	}
}
