package admission

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/watchdog"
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
	// recordWait is the total wait of the request for its record permit.
	recordWait time.Duration
	// arrivalCount is the saturatedIntervalCount of controller at the arrival of the request.
	arrivalCount int64

	// mutex guards the fields below against slowBodyTimer.
	mutex         sync.Mutex
	isBodyPending bool
	// releaseCount rises in ReleasePermits, so that a late acknowledgement does not count for the next request of the connection.
	releaseCount uint64
	// acknowledgedBytes is the size of the files of the request that the peer site has stored.
	acknowledgedBytes int64
	permits
}

// AdmitRequest precedes the first read of the body. It returns an error with code Overloaded, or that of ctx.
func (t *Ticket) AdmitRequest(ctx context.Context, controller *Controller, demand Demand) error {
	t.controller, t.demand = controller, demand
	t.recordWait, t.arrivalCount = 0, controller.saturatedIntervalCount.Load()
	if err := t.acquireRecordPermit(ctx, demand.RecordBytes); err != nil {
		return err
	}
	if err := t.acquirePermits(ctx, (*Limiter).AcquirePermit, demand.BodyBytes > 0); err != nil || demand.BodyBytes == 0 {
		return err
	}
	if t.slowBodyTimer == nil {
		t.slowBodyTimer = time.AfterFunc(slowBodyDuration, t.suspendPermits)
	} else {
		t.slowBodyTimer.Reset(slowBodyDuration)
	}
	return nil
}

// AdmitRecord follows a body with recordBytes of JSON. It can wait and refuse, like AdmitRequest, if the head
// did not show that length or the body was slow.
func (t *Ticket) AdmitRecord(ctx context.Context, recordBytes int64) error {
	t.mutex.Lock()
	isAdmitted := recordBytes <= maxSmallRecordBytes || t.record.limiter != nil
	if t.isBodyPending = false; !isAdmitted {
		// The holder of a record permit may be waiting for this one.
		t.processing.Release()
	}
	t.mutex.Unlock()
	if isAdmitted {
		return nil
	}
	defer func(startTime time.Time) {
		watchdog.AddQueueTime(ctx, time.Since(startTime))
		t.startTime = time.Now()
	}(time.Now())
	return t.acquireRecordPermit(ctx, recordBytes)
}

func (t *Ticket) acquireRecordPermit(ctx context.Context, recordBytes int64) error {
	if recordBytes <= maxSmallRecordBytes {
		return nil
	}
	startTime := time.Now()
	// The record needs the rest of the request's timeout to cross the link, so the waits in other queues count too.
	timeout := maxBurstWait - max(t.recordWait, watchdog.GetUsedTime(ctx))
	permit, err := t.controller.acquireRecordPermit(ctx, t.demand.Tenant, recordBytes, t.arrivalCount, timeout)
	t.recordWait += time.Since(startTime)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.record = permit
	return err
}

func (t *Ticket) acquirePermits(ctx context.Context, acquire acquireFunc, isBodyPending bool) error {
	held, err := t.controller.acquirePermits(ctx, acquire, t.demand)
	if err != nil {
		return err
	}
	t.startTime = time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.link, t.processing, t.isBodyPending = held.link, held.processing, isBodyPending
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
		_ = t.acquirePermits(ctx, (*Limiter).WaitForPermit, false) // The request notices the end of ctx itself.
	}
}

// RecordWrite reports the latency of a write that has succeeded.
func (t *Ticket) RecordWrite() { t.controller.RecordWriteLatency(time.Since(t.startTime)) }

// RecordStep follows RecordWrite for a create or an action.
func (t *Ticket) RecordStep() {
	t.controller.Throttle.recordStep(t.demand.Tenant, time.Since(t.startTime))
}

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
	t.isBodyPending, t.acknowledgedBytes = false, 0
	t.releaseCount++
	t.releaseAll()
}
