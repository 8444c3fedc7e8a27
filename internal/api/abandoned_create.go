package api

import (
	"time"

	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/problem"
)

// minAbandonedAge is below the time of a takeover. A younger request runs for a client that has half-closed its connection.
const minAbandonedAge = 500 * time.Millisecond

// refuseAbandonedCreate returns an error if the client of a create or bulk send has disconnected while the request waited,
// as at a paused node. It may have repeated the request at the other site, and a site that is cut off would keep both.
func (c *call) refuseAbandonedCreate(request *envelope.Request) error {
	client := c.exchange.GetClientState()
	if request.IdempotencyKey != "" &&
		(client.HasResetStream() || time.Since(client.GetLastArrivalTime()) >= minAbandonedAge && client.HasDisconnected()) {
		return problem.Unavailablef(problem.ReasonTimeout, "the sender closed its side of the connection while the request waited").WithNotApplied()
	}
	return nil
}
