// Package problem defines the errors that the public API reports.
package problem

import (
	"errors"
	"fmt"
)

// Code is the `code` member of a problem document.
type Code string

// The codes of the public API.
const (
	InvalidRequest       Code = "invalid_request"
	HashMismatch         Code = "hash_mismatch"
	Unauthenticated      Code = "unauthenticated"
	NotFound             Code = "not_found"
	VersionConflict      Code = "version_conflict"
	InvalidTransition    Code = "invalid_transition"
	Purged               Code = "purged"
	Retained             Code = "retained"
	QuotaExceeded        Code = "quota_exceeded"
	TooLarge             Code = "too_large"
	FileNotFound         Code = "file_not_found"
	IdempotencyKeyReused Code = "idempotency_key_reused"
	Overloaded           Code = "overloaded"
	Unavailable          Code = "unavailable"
)

// Reason is the `reason` member of a problem document with code Unavailable.
type Reason string

// The reasons for Unavailable.
const (
	// ReasonTimeout means that the request made no progress within the time limit.
	ReasonTimeout Reason = "timeout"
	// ReasonStarting means that the node or the shard is not ready to serve.
	ReasonStarting Reason = "starting"
	// ReasonNoQuorum means that too few replicas at this site respond.
	ReasonNoQuorum Reason = "no_quorum"
	// ReasonHomeUnreachable means that the envelope's home is unreachable and not handed off.
	ReasonHomeUnreachable Reason = "home_unreachable"
	// ReasonOriginDestroyed means that this site lacks the envelope, and its origin is declared destroyed and not yet rebuilt.
	ReasonOriginDestroyed Reason = "origin_destroyed"
	// ReasonPeerUnreachable means that the answer requires the other site or the witness.
	ReasonPeerUnreachable Reason = "peer_unreachable"
	// ReasonFileUnavailable means that this site cannot serve a referenced file.
	ReasonFileUnavailable Reason = "file_unavailable"
	// ReasonVersionUnavailable means that the envelope's version is below min_version.
	ReasonVersionUnavailable Reason = "version_unavailable"
	// ReasonOutcomeUnknown means that an earlier attempt of the write may still take effect.
	ReasonOutcomeUnknown Reason = "outcome_unknown"
	// ReasonKeyInDoubt means that the other site may have created an envelope with the idempotency key.
	ReasonKeyInDoubt Reason = "key_in_doubt"
	// ReasonDiskFull means that too few replicas have free space, or the node that received a step has none.
	ReasonDiskFull Reason = "disk_full"
	// ReasonFenced means that the site has taken itself out of service.
	ReasonFenced Reason = "fenced"
	// ReasonDraining means that an operator is moving work away from the site. Only readiness checks report it.
	ReasonDraining Reason = "draining"
	// ReasonDegraded means that the node has lost a route or has a full disk, so that another node serves better.
	ReasonDegraded Reason = "degraded"
	// ReasonForked means that the envelope has conflicting histories, and awaits the operator's choice.
	ReasonForked Reason = "forked"
	// ReasonEnvelopeMissing means that the store issued the envelope's id, but no disk in use holds the envelope.
	ReasonEnvelopeMissing Reason = "envelope_missing"
	// ReasonRestoring means that a full restore from a backup is unfinished.
	ReasonRestoring Reason = "restoring"
	// ReasonEnvelopePartial means that the envelope has only the first steps of a history that a restore or a merge is adding.
	ReasonEnvelopePartial Reason = "envelope_partial"
	// ReasonInternal means an unclassified error.
	ReasonInternal Reason = "internal"
)

// Error is an error with a public code and a detail that is safe to show to the tenant.
type Error struct {
	Code   Code
	Reason Reason
	Detail string
	// IsPermanent is set on a rejection that no later step of the envelope can lift.
	IsPermanent bool
	// IsNotApplied is set with Unavailable if this site has not applied the write and never will.
	IsNotApplied bool
	// MayApplyAtPeer is set with IsNotApplied if this site has forwarded the write, and the other site may apply it.
	MayApplyAtPeer bool
	// IsPartlyApplied is set on a rejection of a command whose other changes are in force.
	IsPartlyApplied bool
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }

// Errorf returns an Error with a formatted detail.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// Permanentf returns an Error that has IsPermanent set.
func Permanentf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, arguments...), IsPermanent: true}
}

// Unavailablef returns an Error with code Unavailable.
func Unavailablef(reason Reason, format string, arguments ...any) *Error {
	return &Error{Code: Unavailable, Reason: reason, Detail: fmt.Sprintf(format, arguments...)}
}

// WithNotApplied returns a copy that has IsNotApplied set.
func (e *Error) WithNotApplied() *Error {
	marked := *e
	marked.IsNotApplied = true
	return &marked
}

// MarkNotApplied is WithNotApplied for an err that wraps an Error. It returns any other err unchanged.
func MarkNotApplied(err error) error {
	if found, ok := errors.AsType[*Error](err); ok {
		return found.WithNotApplied()
	}
	return err
}

// HasCode reports whether err wraps an Error with the given code.
func HasCode(err error, code Code) bool {
	found, ok := errors.AsType[*Error](err)
	return ok && found.Code == code
}
