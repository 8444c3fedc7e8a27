package api

import (
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/net/httpserver"
)

const (
	// minAbandonedAge is below the time of a takeover. A younger request runs for a client that has half-closed its connection.
	minAbandonedAge = 500 * time.Millisecond
	// maxQueuedBodyLength fits the receive buffer of a socket. The end of a longer body waits in the client's kernel
	// until this node reads, so its arrival does not show the age of the request.
	maxQueuedBodyLength = 32 << 10
	// maxResetWait bounds the wait for the frames behind a request in its HTTP/2 connection.
	maxResetWait = 2 * time.Second
)

// refuseAbandonedCreate returns an error if the client of a create or bulk send has disconnected while the request waited,
// as at a paused node. It may have repeated the request at the other site, and a site that is cut off would keep both.
func (c *call) refuseAbandonedCreate(request *envelope.Request) error {
	if request.IdempotencyKey == "" {
		return nil
	}
	return c.refuseAbandonedRequest()
}

// refuseAbandonedRequest returns an error if the client has disconnected while the request waited.
func (c *call) refuseAbandonedRequest() error {
	client, length := c.exchange.GetClientState(), c.request.ContentLength
	if !client.WaitForQueuedResets(maxResetWait) {
		return problem.Unavailablef(problem.ReasonTimeout, "the node has not read within %v whether the sender has canceled the request", maxResetWait).WithNotApplied()
	}
	// The close alert of TLS also counts as an arrival.
	mayHaveWaited := c.TLSConfig != nil || length == httpserver.UnknownLength || length > maxQueuedBodyLength ||
		time.Since(client.GetLastArrivalTime()) >= minAbandonedAge
	if client.HasResetStream() || mayHaveWaited && client.HasDisconnected() {
		return problem.Unavailablef(problem.ReasonTimeout, "the sender closed its side of the connection before the request ran").WithNotApplied()
	}
	return nil
}
