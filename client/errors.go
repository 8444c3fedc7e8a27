package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
)

const maxProblemSize = 64 << 10

var (
	// ErrVerification is wrapped by every error that means the server's answer is wrong: a broken
	// hash chain, an invalid seal, bytes with another hash, or a malformed response.
	ErrVerification = errors.New("verification failed")
	// ErrStalled is wrapped by a NetworkError whose attempt was abandoned because no bytes moved.
	ErrStalled = errors.New("request stalled")
)

// Code is the `code` member of a Problem.
type Code string

// The codes of the API.
const (
	CodeInvalidRequest       Code = "invalid_request"
	CodeHashMismatch         Code = "hash_mismatch"
	CodeUnauthenticated      Code = "unauthenticated"
	CodeForbidden            Code = "forbidden"
	CodeNotFound             Code = "not_found"
	CodeMethodNotAllowed     Code = "method_not_allowed"
	CodeVersionConflict      Code = "version_conflict"
	CodeInvalidTransition    Code = "invalid_transition"
	CodePurged               Code = "purged"
	CodeRetained             Code = "retained"
	CodeQuotaExceeded        Code = "quota_exceeded"
	CodeTooLarge             Code = "too_large"
	CodeRangeNotSatisfiable  Code = "range_not_satisfiable"
	CodeFileNotFound         Code = "file_not_found"
	CodeIdempotencyKeyReused Code = "idempotency_key_reused"
	CodeOverloaded           Code = "overloaded"
	CodeUnavailable          Code = "unavailable"
)

// The reasons for a 503 that every node of a site would give.
const (
	reasonFenced          = "fenced"
	reasonHomeUnreachable = "home_unreachable"
	reasonOriginDestroyed = "origin_destroyed"
	reasonKeyInDoubt      = "key_in_doubt"
	reasonOutcomeUnknown  = "outcome_unknown"
)

// Problem is an error response (RFC 9457).
type Problem struct {
	Status int `json:"status"`
	// Code is empty if the response was not a problem document, for example from a proxy.
	Code      Code   `json:"code"`
	Title     string `json:"title"`
	Detail    string `json:"detail"`
	Reason    string `json:"reason"`
	Retryable bool   `json:"retryable"`
	// IsNotApplied is set on a 503 if this attempt has not taken effect and never will.
	IsNotApplied bool `json:"not_applied,omitzero"`
	// IsNotAppliedHere is set instead if the answering site has forwarded the attempt, so that only the other site may apply it.
	IsNotAppliedHere bool `json:"not_applied_here,omitzero"`
	// RetryAfter is the Retry-After header, or 0.
	RetryAfter time.Duration `json:"-"`
}

func (p *Problem) Error() string {
	text := fmt.Sprintf("HTTP %d", p.Status)
	if p.Code != "" {
		text += " " + string(p.Code)
	}
	if p.Reason != "" {
		text += " (" + p.Reason + ")"
	}
	if p.Detail != "" {
		text += ": " + p.Detail
	}
	return text
}

// HasCode reports whether err wraps a Problem with the given code.
func HasCode(err error, code Code) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && problem.Code == code
}

// NetworkError is an attempt that got no complete response. A write may have taken effect.
type NetworkError struct {
	// URL is the base URL of the node.
	URL string
	Err error
}

func (e *NetworkError) Error() string { return "node " + e.URL + ": " + e.Err.Error() }

// Unwrap returns the cause.
func (e *NetworkError) Unwrap() error { return e.Err }

// WriteError is a failed create, action or bulk send, or a purge or an operator's request with an unknown outcome.
type WriteError struct {
	// IdempotencyKey is empty for a purge and an operator's request.
	IdempotencyKey string
	// Err is the failure of the last attempt.
	Err error
	// IsOutcomeUnknown means that an attempt may have taken effect, or still may, even if Err is a refusal
	// such as a 409. Repeat the write with IdempotencyKey.
	IsOutcomeUnknown bool
}

func (e *WriteError) Error() string {
	if e.IsOutcomeUnknown && e.IdempotencyKey == "" {
		return fmt.Sprintf("an attempt has an unknown outcome, and may still take effect: %v", e.Err)
	}
	if e.IsOutcomeUnknown {
		return fmt.Sprintf("write with idempotency key %q has an unknown outcome: %v", e.IdempotencyKey, e.Err)
	}
	if e.IdempotencyKey == "" {
		return e.Err.Error()
	}
	return fmt.Sprintf("write with idempotency key %q: %v", e.IdempotencyKey, e.Err)
}

// Unwrap returns the cause.
func (e *WriteError) Unwrap() error { return e.Err }

func newVerificationError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrVerification, fmt.Sprintf(format, arguments...))
}

func readProblem(response *http.Response) *Problem {
	problem := &Problem{}
	if err := json.UnmarshalRead(io.LimitReader(response.Body, maxProblemSize), problem); err != nil {
		problem = &Problem{Detail: http.StatusText(response.StatusCode)}
	}
	problem.Status = response.StatusCode
	if location := response.Header.Get("Location"); location != "" && response.StatusCode < http.StatusBadRequest {
		problem.Detail = fmt.Sprintf("the request was redirected to %.200q; use the URL of the redirect's target", location)
	}
	switch response.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		problem.Retryable = true
	}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		problem.RetryAfter = time.Duration(seconds) * time.Second
	}
	return problem
}
