package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

const (
	// methodGetCommandDeadline returns a random id of the process, and a reading of its monotime.ReadClock.
	methodGetCommandDeadline = MethodTransportGetCommandDeadline
	commandDeadlineSize      = 16
	commandTimeout           = 3 * time.Second
)

// MarkOperatorMethod keeps a call of method from taking effect long after it was sent, as at a node that was paused.
// Call and StartCall first obtain a deadline from the receiver, and send it ahead of the payload.
// The mark must precede Handle.
func (t *Transport) MarkOperatorMethod(method Method) { t.isOperatorMethod[method].Store(true) }

func (t *Transport) serveCommandDeadlines() {
	t.commandDeadlineID = rand.Uint64()
	t.Handle(methodGetCommandDeadline, ScopeSite, func(request *Request) {
		request.Reply(binary.BigEndian.AppendUint64(nil, t.commandDeadlineID), binary.BigEndian.AppendUint64(nil, uint64(clock.ReadClock()+commandTimeout)))
	})
}

func (t *Transport) fetchCommandDeadline(ctx context.Context, node ids.NodeID, channel Channel) ([]byte, error) {
	return t.Call(ctx, node, channel, methodGetCommandDeadline)
}

func (t *Transport) enforceCommandDeadline(handler Handler) Handler {
	return func(request *Request) {
		payload := request.Payload
		isInTime := len(payload) >= commandDeadlineSize && binary.BigEndian.Uint64(payload) == t.commandDeadlineID &&
			uint64(clock.ReadClock()) < binary.BigEndian.Uint64(payload[commandDeadlineSize/2:])
		if !isInTime {
			request.Fail(fmt.Errorf("the operator's command took over %s to reach node %s", commandTimeout, t.options.Self))
			return
		}
		request.Payload = payload[min(len(payload), commandDeadlineSize):]
		handler(request)
	}
}

func (t *Transport) callWithTimeout(to ids.NodeID, channel Channel, method Method, timeout time.Duration, done func([]byte, error), parts [][]byte) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	done(t.Call(ctx, to, channel, method, parts...))
}
