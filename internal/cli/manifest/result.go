package manifest

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"syscall"

	"serafin.example/store/client"
)

// Outcome is what has become of a line.
type Outcome string

// The outcomes.
const (
	Imported Outcome = "imported"
	// New replaces Imported in a dry run.
	New Outcome = "new"
	// AlreadyImported means that the store has an import with the same identity and content.
	AlreadyImported Outcome = "already_imported"
	// Purged means that it had one. The envelope is not imported again.
	Purged Outcome = "purged"
	// Changed means that the store has an import with the same identity and other content.
	Changed Outcome = "changed"
	// Invalid means that the line or one of its files must be corrected.
	Invalid Outcome = "invalid"
	// Unfinished means that the line has no verdict, because the cluster or this machine has failed. It may have been imported.
	Unfinished Outcome = "unfinished"
)

// Result describes one line.
type Result struct {
	LineNumber int               `json:"line"`
	Outcome    Outcome           `json:"outcome"`
	Source     string            `json:"source,omitzero"`
	ExternalID string            `json:"external_id,omitzero"`
	EnvelopeID string            `json:"envelope_id,omitzero"`
	Durability client.Durability `json:"durability,omitzero"`
	// Message is set with Changed, Invalid and Unfinished.
	Message string `json:"message,omitzero"`

	// failure is the error behind Unfinished.
	failure error
}

func (r *Result) setReceipt(outcome Outcome, receipt client.Receipt) {
	r.Outcome, r.EnvelopeID, r.Durability = outcome, receipt.EnvelopeID, receipt.Durability
}

func (r *Result) setError(err error) {
	if writeErr, ok := errors.AsType[*client.WriteError](err); ok {
		err = writeErr.Err // The line is the import's identity, and a repeat of the command resolves an unknown outcome.
	}
	r.Outcome, r.Message = classifyError(err), err.Error()
	switch problem, isProblem := errors.AsType[*client.Problem](err); {
	case r.Outcome == Unfinished:
		r.failure = err
	case r.Outcome == Purged:
		r.Message = ""
	case isProblem:
		r.Message = problem.Detail
	}
}

func classifyError(err error) Outcome {
	problem, isProblem := errors.AsType[*client.Problem](err)
	_, isNetworkError := errors.AsType[*client.NetworkError](err)
	switch {
	case isNetworkError || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrVerification):
		return Unfinished
	case !isProblem && isSystemFailure(err):
		return Unfinished
	case !isProblem:
		return Invalid
	}
	switch problem.Code {
	case client.CodePurged:
		return Purged
	case client.CodeIdempotencyKeyReused:
		return Changed
	case client.CodeInvalidRequest, client.CodeTooLarge, client.CodeHashMismatch, client.CodeFileNotFound:
		return Invalid
	default:
		return Unfinished
	}
}

// isSystemFailure reports whether err is an error of the operating system, such as EMFILE or EIO, that a document's path does not explain.
func isSystemFailure(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && !slices.Contains([]syscall.Errno{
		syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.EACCES, syscall.EPERM, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.ENXIO,
	}, errno)
}

// affectsAllLines reports whether every later line would fail too, as for a token without the scope or a full quota.
func (r *Result) affectsAllLines() bool {
	problem, isProblem := errors.AsType[*client.Problem](r.failure)
	return isProblem && problem.Code != "" && !problem.Retryable && problem.Status < http.StatusInternalServerError
}
