package admission

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/progress"
)

// slowBodyDuration is the time after which a request whose body is still arriving returns its permits.
const slowBodyDuration = 200 * time.Millisecond

// maxSmallFileBytes is the size up to which files have their own connection, and the priority of steps on the link.
const maxSmallFileBytes = 32 << 10

// Demand is the cost of a request, as far as its head shows it.
type Demand struct {
	Account
	// BodyBytes and FileBytes are at most MaxPermitBytes. FileBytes is the part of the body that may cross the link as files.
	BodyBytes, FileBytes int64
	// RecordBytes is the length of the JSON of a create or an action, or 0 if the head does not show it.
	RecordBytes int64
}

// permits holds what one Demand takes of the limiters.
type permits struct{ record, link, processing Permit }

type acquireFunc func(*Limiter, context.Context, Account, int64) (Permit, error)

func (c *Controller) acquirePermits(ctx context.Context, acquire acquireFunc, demand Demand) (held permits, err error) {
	if demand.FileBytes > 0 {
		account := demand.Account
		if demand.FileBytes <= maxSmallFileBytes {
			account.Class = ClassStep
		}
		held.link, err = acquire(c.Link, ctx, account, demand.FileBytes)
	}
	if err == nil {
		held.processing, err = acquire(c.Processing, ctx, demand.Account, c.getRequestCost()+demand.BodyBytes)
	}
	if err != nil {
		held.releaseAll()
	}
	return held, err
}

func (p *permits) releaseAll() {
	p.record.Release()
	p.link.Release()
	p.processing.Release()
}

// Ticket holds the permits of one request at a time, but not while its client is slow. The zero value is
// ready for use. Only ReleasePermits may be called by other goroutines than that of the request.
type Ticket struct {
	controller *Controller
	demand     Demand
	// startTime is the grant or the end of the body, whichever is later.
	startTime     time.Time
	slowBodyTimer *time.Timer

	// mutex guards the fields below against slowBodyTimer.
	mutex         sync.Mutex
	isBodyPending bool
	permits
}

// AdmitRequest precedes the first read of the body. It returns an error with code Overloaded, or that of ctx.
func (t *Ticket) AdmitRequest(ctx context.Context, controller *Controller, demand Demand) error {
	t.controller, t.demand = controller, demand
	return t.acquirePermits(ctx, (*Limiter).AcquirePermit, true, demand.BodyBytes > 0)
}

// AdmitRecord follows the read of recordBytes of JSON. It is a second AdmitRequest if Demand.RecordBytes has not covered them.
func (t *Ticket) AdmitRecord(ctx context.Context, recordBytes int64) error {
	if recordBytes <= maxSmallRecordBytes || t.demand.RecordBytes > 0 {
		return nil
	}
	t.mutex.Lock()
	isBodyPending := t.isBodyPending
	t.mutex.Unlock()
	// All requests take their permits in the same order, which prevents a deadlock.
	t.ReleasePermits()
	t.demand.RecordBytes = recordBytes
	defer func(startTime time.Time) { progress.AddQueueTime(ctx, time.Since(startTime)) }(time.Now())
	return t.acquirePermits(ctx, (*Limiter).WaitForPermit, true, isBodyPending)
}

func (t *Ticket) acquirePermits(ctx context.Context, acquire acquireFunc, mayRefuseRecord, isBodyPending bool) error {
	record, err := t.controller.acquireRecordPermit(ctx, t.demand, mayRefuseRecord)
	if err != nil {
		return err
	}
	held, err := t.controller.acquirePermits(ctx, acquire, t.demand)
	if err != nil {
		record.Release()
		return err
	}
	held.record, t.startTime = record, time.Now()
	t.mutex.Lock()
	t.permits, t.isBodyPending = held, isBodyPending
	t.mutex.Unlock()
	switch {
	case !isBodyPending:
	case t.slowBodyTimer == nil:
		t.slowBodyTimer = time.AfterFunc(slowBodyDuration, t.suspendPermits)
	default:
		t.slowBodyTimer.Reset(slowBodyDuration)
	}
	return nil
}

// suspendPermits returns the permits until FinishBody, if that has not been called yet.
func (t *Ticket) suspendPermits() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isBodyPending {
		t.releaseAll()
	}
}

// FinishBody waits for suspended permits, so that slow clients count towards the load too. It never refuses.
func (t *Ticket) FinishBody(ctx context.Context) {
	t.mutex.Lock()
	isSuspended := t.isBodyPending && t.processing.limiter == nil
	t.isBodyPending = false
	t.mutex.Unlock()
	if t.startTime = time.Now(); isSuspended {
		_ = t.acquirePermits(ctx, (*Limiter).WaitForPermit, false, false) // The request notices the end of ctx itself.
	}
}

// RecordWrite reports the latency of a write that has succeeded.
func (t *Ticket) RecordWrite() { t.controller.RecordWriteLatency(time.Since(t.startTime)) }

// RetainRecordPermit follows a write with an unknown outcome, whose record still crosses the link if it was appended.
func (t *Ticket) RetainRecordPermit() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.record.limiter != nil {
		t.controller.retainPermit(t.record)
		t.record = Permit{}
	}
}

// ReleasePermits ends the request. It may be called repeatedly.
func (t *Ticket) ReleasePermits() {
	if t.slowBodyTimer != nil {
		t.slowBodyTimer.Stop()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isBodyPending = false
	t.releaseAll()
}
