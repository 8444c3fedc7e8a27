package admission

import (
	"context"

	"serafin.example/store/internal/base/ids"
)

type ticketKey struct{}

// WithTicket returns a child of parent under which a large file takes over the permits of ticket.
func WithTicket(parent context.Context, ticket *Ticket) context.Context {
	return context.WithValue(parent, ticketKey{}, ticket)
}

// ReleaseTicket returns the permits of the request of ctx, if there is one, whose transfers now take their own.
func ReleaseTicket(ctx context.Context) {
	if ticket, isFound := ctx.Value(ticketKey{}).(*Ticket); isFound {
		ticket.ReleasePermits()
	}
}

// TrackCrossing returns the function to call, on any goroutine, when the peer site has stored a file of the request of ctx.
// The last such file returns the link permit: the step may wait far longer, for files that another node pushes under permits of its own.
func TrackCrossing(ctx context.Context, fileSize int64) (recordAcknowledgement func()) {
	ticket, isFound := ctx.Value(ticketKey{}).(*Ticket)
	if !isFound || fileSize <= maxSmallFileBytes {
		return func() {}
	}
	ticket.mutex.Lock()
	defer ticket.mutex.Unlock()
	releaseCount := ticket.releaseCount
	return func() {
		ticket.mutex.Lock()
		defer ticket.mutex.Unlock()
		if ticket.releaseCount != releaseCount {
			return
		}
		// The cost of the permit includes the JSON and the part headers.
		if ticket.acknowledgedBytes += fileSize; ticket.link.cost-ticket.acknowledgedBytes <= maxSmallFileBytes {
			ticket.link.Release()
		}
	}
}

// SegmentGate lets one large file take turns with other work. It is not safe for concurrent use.
type SegmentGate struct {
	Controller *Controller
	Tenant     ids.Tenant
	hasStarted bool
}

// AdmitSegment precedes each segment that the peer site acknowledges, after which the caller calls release.
// The first one completes the MaxPermitBytes that were admitted with the request. The error is that of ctx.
func (g *SegmentGate) AdmitSegment(ctx context.Context, length int) (release func(), err error) {
	account, held := Account{g.Tenant, ClassUpload}, permits{}
	if g.hasStarted {
		held, err = g.Controller.acquirePermits(ctx, (*Limiter).WaitForPermit, Demand{Account: account, BodyBytes: int64(length), FileBytes: int64(length)})
		return held.releaseAll, err
	}
	g.hasStarted = true
	held = permits{link: g.Controller.Link.takePermit(account, MaxPermitBytes), processing: g.Controller.Processing.takePermit(account, MaxPermitBytes)}
	ReleaseTicket(ctx)
	return held.releaseAll, nil
}
