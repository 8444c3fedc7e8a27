package api

import (
	"net/http"
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/flow/admission"
)

// runAdmitted runs handle for a tenant's request, unless admission refuses it before its body is read.
func (c *call) runAdmitted(handle func(*call) error) error {
	demand := c.computeDemand()
	c.account = demand.Account
	if demand.FileBytes > 0 && (c.request.ContentLength < 0 || c.request.ContentLength > admission.MaxPermitBytes) {
		c.account.Class = admission.ClassTransfer
	}
	if err := c.addReservation(reservation{c.slots.requests, c.account, 1}); err != nil {
		return err
	}
	span := timing.StartSpan(c.ctx)
	err := c.admitTransfer()
	if err == nil {
		err = c.ticket.AdmitRequest(c.ctx, c.Admission, demand)
	}
	if span.EndSpan(timing.StageAdmission, 0); err != nil {
		return err
	}
	if c.RecordTenantName != nil && c.route.policies.getPolicy(c.request.Method).Scopes != auth.AllScopes {
		c.RecordTenantName(c.identity.Tenant, c.identity.TenantName)
	}
	watchdog.AddQueueTime(c.ctx, time.Since(c.startTime))
	if err = handle(c); c.hasStoredData && c.request.ContentLength <= admission.MaxPermitBytes {
		c.ticket.RecordWrite()
		if c.isEnvelopeWrite() {
			c.ticket.RecordStep()
		}
	}
	if err != nil && c.hasSubmittedWrite && (c.ctx.Err() != nil || problem.HasCode(err, problem.Unavailable)) {
		c.ticket.RetainRecordPermit()
	}
	return err
}

func (c *call) computeDemand() admission.Demand {
	demand := admission.Demand{Account: admission.Account{Tenant: c.identity.Tenant, Class: admission.ClassStep}}
	pattern := c.route.pattern
	isFileRoute := c.isFileRoute()
	if c.request.Method != http.MethodPost && c.request.Method != http.MethodPut || pattern == eventsPattern || pattern == linksPattern {
		if isFileRoute {
			demand.Class = admission.ClassDownload
		} else if pattern == envelopesPattern || pattern == eventsPattern {
			demand.Class = admission.ClassBulk
		}
		return demand
	}
	hasFiles := isFileRoute || isMultipart(c.exchange.GetHeader("Content-Type"))
	demand.BodyBytes = estimateBodyBytes(c.request.ContentLength, hasFiles)
	if hasFiles {
		demand.Class, demand.FileBytes = admission.ClassUpload, demand.BodyBytes
	} else if c.isEnvelopeWrite() && pattern != bulkSendsPattern && c.request.ContentLength >= 0 {
		// The rows of a bulk send have a window of their own.
		demand.RecordBytes = demand.BodyBytes
	}
	switch pattern {
	case envelopesPattern, importsPattern, importDryRunPattern:
		demand.Class = admission.ClassCreate
	case bulkSendsPattern, bulkVoidPattern:
		demand.Class = admission.ClassBulk
	}
	return demand
}

func estimateBodyBytes(contentLength int64, hasFiles bool) int64 {
	switch {
	case contentLength >= 0:
		return min(contentLength, admission.MaxPermitBytes)
	case hasFiles:
		return transferBufferSize
	default:
		return initialBufferSize
	}
}

// finishBody may wait, if the client was slow and other requests have taken its turn.
func (c *call) finishBody() {
	defer timing.StartSpan(c.ctx).EndSpan(timing.StageAdmission, 0)
	c.ticket.FinishBody(c.ctx)
}

// reservation is what one request holds of a budget until it ends.
type reservation struct {
	budget  *admission.Budget
	account admission.Account
	amount  int64
}

func (c *call) reserveSlot(slots *admission.Budget) error {
	return c.addReservation(reservation{slots, admission.Account{Tenant: c.identity.Tenant, Class: admission.ClassStep}, 1})
}

// reserveMemory charges nothing to operators, who must get through to a node that tenants have overloaded.
func (c *call) reserveMemory(byteCount int64) error {
	if c.identity.IsOperator {
		return nil
	}
	return c.addReservation(reservation{c.Admission.Memory, c.account, byteCount})
}

func (c *call) addReservation(added reservation) error {
	err := added.budget.ReserveAmount(added.account, added.amount)
	if err == nil {
		c.reservations = append(c.reservations, added)
	}
	return err
}

func (c *call) releaseReservations() {
	c.ticket.ReleasePermits()
	for _, held := range c.reservations {
		held.budget.ReleaseAmount(held.account, held.amount)
	}
	c.reservations = c.reservations[:0]
}
