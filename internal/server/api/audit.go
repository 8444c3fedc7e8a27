package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/store/auditlog"
)

const (
	// maxAuditTextLength bounds the target of a record and a query as its detail, in characters.
	maxAuditTextLength = 255
	// maxAuditDetailSize is the limit in bytes for the description of a request, which is never truncated.
	maxAuditDetailSize = 128 << 10
)

// sitePatternPrefix starts the routes whose target is the site of the answering node.
const sitePatternPrefix = "/v1/admin/site/"

// auditState is the part of a callState that belongs to the audit log.
type auditState struct {
	// record has no Operation unless a refusal of the request is still to be recorded.
	record auditlog.Record
	// finish is nil until the record is durable.
	finish auditlog.FinishFunc
	// isSharedRead makes a 404 a success. Until one, each request that shares the record writes it again.
	isSharedRead bool
	// code is that of the request's error.
	code problem.Code
	// isPartlyApplied makes the outcome of a rejected request unknown.
	isPartlyApplied bool
}

// AuditPost returns the Policies of an operator's route whose POST is recorded as operation.
func AuditPost(operation string, describe func(*http.Request) (target, detail string, err error)) Policies {
	return Policies{http.MethodPost: {Audit: &Audit{Operation: operation, Describe: describe}}}
}

func (c *call) isRead() bool {
	return c.request.Method == http.MethodGet || c.request.Method == http.MethodHead
}

// findAudit returns nil if the authenticated request is not recorded.
func (c *call) findAudit() *Audit {
	policy := c.route.policies.getPolicy(c.request.Method)
	isCommand := c.route.access == AccessOperator && !policy.IsQuery && !c.isRead()
	switch {
	case policy.Audit == nil && !isCommand || c.identity.TokenID == "" || c.AuditLog == nil || !c.AuditLog.IsEnabled():
		return nil
	case policy.Audit == nil:
		return &Audit{Operation: c.request.Method + " " + c.route.pattern}
	}
	return policy.Audit
}

// prepareRecord describes the request by its path, which suffices for a refusal.
func (c *call) prepareRecord(audit *Audit) {
	record := auditlog.Record{TokenID: c.identity.TokenID, Tenant: c.identity.TenantName, Operation: audit.Operation}
	switch _, err := ids.ParseEnvelopeID(c.pathValue); {
	case strings.HasPrefix(c.route.pattern, sitePatternPrefix):
		record.Target = c.AuditLog.Node.GetSite().String()
		if c.identity.IsOperator {
			record.Detail = limitAuditText(c.request.RawQuery)
		}
	case !audit.IsBulk && (err == nil || c.identity.IsOperator): // Other text of a tenant may be personal data.
		record.Target = limitAuditText(c.pathValue)
	}
	c.audit = &auditState{record: record}
}

// limitAuditText returns a copy, which outlives the request's buffer.
func limitAuditText(text string) string {
	return fmt.Sprintf("%.*s", maxAuditTextLength, strings.ToValidUTF8(text, "\uFFFD"))
}

// runAudited calls handle only once the request's record is durable.
func (c *call) runAudited(audit *Audit, handle func(*call) error) (err error) {
	if audit.Describe != nil {
		if err := c.describeRequest(audit); err != nil {
			return err
		}
	}
	if audit.check != nil {
		if err := audit.check(c); err != nil || c.status != 0 {
			return err
		}
	}
	options := auditlog.BeginOptions{IsShared: audit.IsBulk, AllowsSingleSite: audit.AllowsSingleSite, NeedsShards: audit.NeedsShards}
	if c.audit.finish, err = c.AuditLog.BeginOperation(c.ctx, c.audit.record, options); err != nil {
		return err
	}
	if c.audit.isSharedRead = audit.IsBulk && c.isRead(); !audit.IsBulk || c.audit.isSharedRead {
		c.audit.record.Operation = ""
	}
	if c.identity.IsOperator {
		if err := c.checkCommandExpiry(); err != nil {
			return err
		}
	}
	return handle(c)
}

func (c *call) describeRequest(audit *Audit) error {
	var consumed bytes.Buffer
	request := c.newStandardRequest()
	request.Body = io.NopCloser(io.TeeReader(io.LimitReader(&c.body, maxJSONLength), &consumed))
	target, detail, err := audit.Describe(request)
	if c.body.unread = consumed.Bytes(); err != nil {
		return err
	}
	if len(detail) > maxAuditDetailSize {
		return problem.Errorf(problem.TooLarge, "the request needs %d bytes in the audit log, and the limit is %d; split it", len(detail), maxAuditDetailSize)
	}
	if c.audit.record.Detail = strings.Clone(strings.ToValidUTF8(detail, "\uFFFD")); target != "" {
		c.audit.record.Target = limitAuditText(target)
	}
	return nil
}

// finishAudit precedes the response, so that a client that has one normally finds its outcome in the log.
func (c *call) finishAudit(status int) {
	state, outcome := c.audit, auditlog.Unknown
	switch c.audit = nil; {
	case status >= http.StatusOK && status < http.StatusBadRequest, status == http.StatusNotFound && state.isSharedRead:
		outcome = auditlog.Succeeded
	case status >= http.StatusBadRequest && status < http.StatusInternalServerError && !state.isPartlyApplied:
		outcome = auditlog.Refused
	}
	if state.finish != nil {
		state.finish(c.ctx, outcome)
	}
	if record := state.record; outcome == auditlog.Refused && record.Operation != "" && status != http.StatusTooManyRequests {
		record.Detail = strings.TrimSpace(record.Detail + " " + string(state.code))
		c.AuditLog.RecordRefusal(c.ctx, record)
	}
}

// checkPurge answers a purge that would change nothing, so that repeats and refusals write no unlimited records.
func (c *call) checkPurge() error {
	key, err := c.getEnvelopeKey()
	if err == nil {
		err = c.Store.CheckPurge(c.ctx, key)
	}
	if problem.HasCode(err, problem.Purged) {
		c.writeHeader(http.StatusNoContent, 0)
		return nil
	}
	return err
}

// describeSiteMode leaves the refusal of an invalid body to the handler.
func describeSiteMode(request *http.Request) (target, detail string, _ error) {
	data, readErr := io.ReadAll(request.Body)
	if mode, err := parseSiteMode(data); errors.Join(readErr, err) == nil {
		detail = string(mode)
	}
	return "", detail, nil
}

// NewAuditRoute returns the endpoint that lists the records of log.
func NewAuditRoute(log *auditlog.Log) Route {
	listRecords := func(writer http.ResponseWriter, request *http.Request) error {
		p := newQueryParser(request.URL.RawQuery, "token_id", "tenant", "operation", "target", "since", "before", "limit", "cursor")
		query := auditlog.Query{
			TokenID: p.values.Get("token_id"), Tenant: p.values.Get("tenant"), Operation: p.values.Get("operation"), Target: p.values.Get("target"),
			Since: p.readTime("since"), Before: p.readTime("before"), Limit: p.readInteger("limit", maxPageLimit, 1, maxPageLimit), Cursor: p.values.Get("cursor"),
		}
		if p.err != nil {
			return p.err
		}
		page, err := log.ListRecords(request.Context(), query)
		if err != nil {
			return err
		}
		return WriteJSON(writer, page)
	}
	return Route{Pattern: auditlog.Path, Access: AccessOperator, Handlers: map[string]Handler{http.MethodGet: listRecords}}
}
