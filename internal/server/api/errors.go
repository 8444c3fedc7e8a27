package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"strings"

	"serafin.example/store/internal/base/problem"
)

// The codes that only the HTTP layer produces.
const (
	codeForbidden           problem.Code = "forbidden"
	codeMethodNotAllowed    problem.Code = "method_not_allowed"
	codeRangeNotSatisfiable problem.Code = "range_not_satisfiable"
)

// retryAfterSeconds is the smallest delay that Retry-After can express. A failover takes about as long.
const retryAfterSeconds = "1"

// CodeForbidden is the code of a 403 for a valid token.
const CodeForbidden = codeForbidden

var statusByCode = map[problem.Code]int{
	problem.InvalidRequest:       http.StatusBadRequest,
	problem.HashMismatch:         http.StatusBadRequest,
	problem.Unauthenticated:      http.StatusUnauthorized,
	codeForbidden:                http.StatusForbidden,
	problem.NotFound:             http.StatusNotFound,
	codeMethodNotAllowed:         http.StatusMethodNotAllowed,
	problem.VersionConflict:      http.StatusConflict,
	problem.InvalidTransition:    http.StatusConflict,
	problem.Purged:               http.StatusGone,
	problem.Retained:             http.StatusConflict,
	problem.QuotaExceeded:        http.StatusForbidden,
	problem.TooLarge:             http.StatusRequestEntityTooLarge,
	codeRangeNotSatisfiable:      http.StatusRequestedRangeNotSatisfiable,
	problem.FileNotFound:         http.StatusUnprocessableEntity,
	problem.IdempotencyKeyReused: http.StatusUnprocessableEntity,
	problem.Overloaded:           http.StatusTooManyRequests,
	problem.Unavailable:          http.StatusServiceUnavailable,
}

// problemDocument is the error format of RFC 9457.
type problemDocument struct {
	Type         string         `json:"type"`
	Title        string         `json:"title"`
	Status       int            `json:"status"`
	Detail       string         `json:"detail"`
	Code         problem.Code   `json:"code"`
	Retryable    bool           `json:"retryable"`
	Reason       problem.Reason `json:"reason,omitempty"`
	IsNotApplied bool           `json:"not_applied,omitempty"`
	// IsNotAppliedHere replaces IsNotApplied for an attempt that the other site may apply.
	IsNotAppliedHere bool `json:"not_applied_here,omitempty"`
}

// newProblemDocument returns the public form of err. It reveals only the text of a *problem.Error.
func (c *call) newProblemDocument(err error) problemDocument {
	public, ok := errors.AsType[*problem.Error](err)
	switch {
	case ok && statusByCode[public.Code] != 0:
	case c.ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded):
		public = problem.Unavailablef(problem.ReasonTimeout, "the request made no progress within %s", c.limits.progressTimeout)
	default:
		c.logError(err)
		public = problem.Unavailablef(problem.ReasonInternal, "internal error; the node's log has the cause")
	}
	status := statusByCode[public.Code]
	document := problemDocument{
		Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: public.Detail, Code: public.Code,
		Retryable: public.Code == problem.Overloaded || public.Code == problem.Unavailable,
	}
	if public.Code == problem.Overloaded {
		c.trace.refusalCause = public.Reason
		c.refusalLog.Do(func() {
			slog.Warn("refusing requests with 429", c.trace.addIDAttributes("cause", public.Reason, "route", c.route.pattern, "detail", public.Detail)...)
		})
	}
	if public.Code == problem.Unavailable {
		document.Reason = cmp.Or(public.Reason, problem.ReasonInternal)
		if c.isEnvelopeWrite() && (public.IsNotApplied || !c.hasSubmittedWrite) {
			document.IsNotApplied, document.IsNotAppliedHere = !public.MayApplyAtPeer, public.MayApplyAtPeer
		}
	}
	return document
}

// isEnvelopeWrite judges by the path, because a starting node has no routes yet.
func (c *call) isEnvelopeWrite() bool {
	return c.request.Method == http.MethodPost && (strings.HasPrefix(c.request.Path, envelopesPattern) || c.request.Path == bulkSendsPattern || c.request.Path == importsPattern)
}

func (d problemDocument) appendJSON(buffer []byte) []byte {
	encoded, _ := json.Marshal(d) // Strings, integers and booleans always encode.
	return append(buffer, encoded...)
}

// logError logs the first error of a request only, because a bulk send can have one per row.
func (c *call) logError(err error) {
	if !c.hasLoggedError {
		c.hasLoggedError = true
		slog.Error("request failed", c.trace.addIDAttributes("method", c.request.Method, "route", c.route.pattern, "error", err)...)
	}
}

func (c *call) writeError(err error) {
	// A failed body is the cause of whatever error followed, unless the store may have applied the request.
	if failure := c.body.getFailure(); failure != nil && !c.hasSubmittedWrite {
		err = failure
	}
	document := c.newProblemDocument(err)
	if c.audit != nil {
		cause, isProblem := errors.AsType[*problem.Error](err)
		c.audit.code, c.audit.isPartlyApplied = document.Code, isProblem && cause.IsPartlyApplied
	}
	if document.Retryable {
		c.exchange.AddHeader("Retry-After", retryAfterSeconds)
	}
	if document.Code == problem.Unauthenticated {
		c.exchange.AddHeader("WWW-Authenticate", `Bearer realm="serafin"`)
	}
	c.writeResponse(document.Status, contentTypeProblem, append(document.appendJSON(nil), '\n'))
}
