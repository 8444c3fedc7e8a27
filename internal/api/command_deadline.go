package api

import (
	"time"

	"serafin.example/store/internal/commanddeadline"
	"serafin.example/store/internal/problem"
)

// checkCommandDeadline returns nil if an operator's request may run.
func (c *call) checkCommandDeadline() error {
	value := string(c.exchange.GetHeader(commanddeadline.HeaderName))
	switch value {
	case "":
		return nil
	case commanddeadline.RequestValue:
		c.exchange.AddHeader(commanddeadline.HeaderName, time.Now().Add(commanddeadline.Timeout).UTC().Format(time.RFC3339Nano))
		return problem.Errorf(problem.InvalidRequest, "repeat the request with the header %s of this response", commanddeadline.HeaderName)
	}
	deadline, err := time.Parse(time.RFC3339Nano, value)
	if err != nil {
		return problem.Errorf(problem.InvalidRequest, "header %s is %.80q; expected %q or a time in RFC 3339 format", commanddeadline.HeaderName, value, commanddeadline.RequestValue)
	}
	if c.ctx = commanddeadline.AttachDeadline(c.ctx, deadline); commanddeadline.HasExpired(c.ctx) {
		return problem.Unavailablef(problem.ReasonTimeout, "the time in header %s has passed", commanddeadline.HeaderName).WithNotApplied()
	}
	return nil
}
