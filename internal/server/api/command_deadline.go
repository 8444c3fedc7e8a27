package api

import (
	"net/http"
	"time"

	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/internal/base/problem"
)

// disconnectDelay lets the end of a connection or stream arrive, if that was queued behind the request.
const disconnectDelay = 100 * time.Millisecond

// checkCommandDeadline returns nil if an operator's request may run.
func (c *call) checkCommandDeadline() (err error) {
	var deadline time.Time
	client := c.exchange.GetClientState()
	switch value := string(c.exchange.GetHeader(commanddeadline.HeaderName)); value {
	case "":
		if c.request.Method == http.MethodGet || c.request.Method == http.MethodHead {
			return nil
		}
		deadline = client.GetLastArrivalTime().Add(commanddeadline.Timeout)
		time.Sleep(disconnectDelay)
	case commanddeadline.RequestValue:
		c.exchange.AddHeader(commanddeadline.HeaderName, time.Now().Add(commanddeadline.Timeout).UTC().Format(time.RFC3339Nano))
		return problem.Errorf(problem.InvalidRequest, "repeat the request with the header %s of this response", commanddeadline.HeaderName)
	default:
		if deadline, err = time.Parse(time.RFC3339Nano, value); err != nil {
			return problem.Errorf(problem.InvalidRequest, "header %s is %.80q; expected %q or a time in RFC 3339 format", commanddeadline.HeaderName, value, commanddeadline.RequestValue)
		}
	}
	c.ctx = commanddeadline.AttachDisconnectCheck(commanddeadline.AttachDeadline(c.ctx, deadline), client.HasDisconnected)
	return c.checkCommandExpiry()
}

func (c *call) checkCommandExpiry() error {
	switch {
	case c.exchange.GetClientState().HasDisconnected():
		return problem.Unavailablef(problem.ReasonTimeout, "the sender closed its side of the connection before the request ran").WithNotApplied()
	case commanddeadline.HasExpired(c.ctx):
		return problem.Unavailablef(problem.ReasonTimeout, "the time in header %s, by default %s after the request's arrival, has passed", commanddeadline.HeaderName, commanddeadline.Timeout).WithNotApplied()
	}
	return nil
}
