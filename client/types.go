package client

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"time"
)

// Hash is a SHA-256 digest. Its text form is 64 hexadecimal digits.
type Hash [sha256.Size]byte

// ParseHash parses 64 hexadecimal digits.
func ParseHash(text string) (Hash, error) {
	var hash Hash
	err := hash.UnmarshalText([]byte(text))
	return hash, err
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// AppendText implements encoding.TextAppender.
func (h Hash) AppendText(buffer []byte) ([]byte, error) { return hex.AppendEncode(buffer, h[:]), nil }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return h.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash %q does not have %d hexadecimal digits", text, hex.EncodedLen(len(h)))
	}
	if _, err := hex.Decode(h[:], text); err != nil {
		return fmt.Errorf("hash %q: %w", text, err)
	}
	return nil
}

// Durability is the failure that an acknowledged write survives.
type Durability string

const (
	// TwoSite survives the loss of either site.
	TwoSite Durability = "two_site"
	// SingleSite survives the loss of one machine. It is given while the other site is unreachable.
	SingleSite Durability = "single_site"
)

// Role is what a party does in an envelope.
type Role string

// The roles of a party.
const (
	RoleSigner   Role = "signer"
	RoleApprover Role = "approver"
	RoleCC       Role = "cc"
)

// PartyStatus is the progress of a party.
type PartyStatus string

// The statuses of a party.
const (
	PartyWaiting  PartyStatus = "waiting"
	PartyPending  PartyStatus = "pending"
	PartySigned   PartyStatus = "signed"
	PartyApproved PartyStatus = "approved"
	PartyDeclined PartyStatus = "declined"
	PartyCopied   PartyStatus = "copied"
)

// EnvelopeStatus is the progress of an envelope.
type EnvelopeStatus string

// The statuses of an envelope. All but StatusSent and StatusAwaitingSeal are terminal.
const (
	StatusSent         EnvelopeStatus = "sent"
	StatusCompleted    EnvelopeStatus = "completed"
	StatusDeclined     EnvelopeStatus = "declined"
	StatusVoided       EnvelopeStatus = "voided"
	StatusExpired      EnvelopeStatus = "expired"
	StatusAwaitingSeal EnvelopeStatus = "awaiting_seal"
)

// SealMode determines which step completes an envelope.
type SealMode string

const (
	// SealAutomatic is the default: the last signature or approval completes and seals the envelope.
	SealAutomatic SealMode = "automatic"
	// SealManual leads to StatusAwaitingSeal instead. One StepSeal then attaches the final document.
	SealManual SealMode = "manual"
)

// StepType is the type of a step or an action.
type StepType string

// The types of step. All but StepCreate, StepExpire, StepPurge and StepDuplicate are actions.
const (
	StepCreate   StepType = "create"
	StepView     StepType = "view"
	StepSign     StepType = "sign"
	StepApprove  StepType = "approve"
	StepDecline  StepType = "decline"
	StepVoid     StepType = "void"
	StepReassign StepType = "reassign"
	StepSeal     StepType = "seal"
	// StepExpire is appended by the store.
	StepExpire StepType = "expire"
	// StepPurge occurs only in the change feed.
	StepPurge StepType = "purge"
	// StepDuplicate occurs only in the change feed. It has the Event.DuplicateOf that a delivered create may have lacked,
	// and the version, status and pending parties of the envelope's previous event.
	StepDuplicate StepType = "duplicate"
)

// Party is a participant of an envelope.
type Party struct {
	ID    string `json:"id"`
	Name  string `json:"name"`
	Email string `json:"email"`
	// Role defaults to RoleSigner.
	Role Role `json:"role,omitzero"`
	// Order defaults to 1. Parties of equal order act in parallel.
	Order int `json:"order,omitzero"`
}

// PartyState is a party in a record.
type PartyState struct {
	Party
	Status PartyStatus `json:"status"`
}

// File is a file in a request. With Content, its bytes are sent in the same request; without, it
// references a file that is already stored.
type File struct {
	Name   string `json:"name"`
	SHA256 Hash   `json:"sha256"`
	// Replaces, unless zero, is the file of the envelope from which this one was made. The action then fails with
	// CodeVersionConflict if another step has replaced that file. Documents cannot have it.
	Replaces Hash `json:"replaces,omitzero"`
	// Content holds Size bytes. It is read again on every attempt.
	Content io.ReaderAt `json:"-"`
	Size    int64       `json:"-"`
}

// StoredFile is a file in a record.
type StoredFile struct {
	Name   string `json:"name"`
	SHA256 Hash   `json:"sha256"`
	Size   int64  `json:"size"`
}

// FileReceipt acknowledges an upload.
type FileReceipt struct {
	SHA256     Hash       `json:"sha256"`
	Size       int64      `json:"size"`
	Durability Durability `json:"durability"`
}

// CreateRequest describes a new envelope.
type CreateRequest struct {
	// IdempotencyKey is random if empty.
	IdempotencyKey string `json:"-"`
	// IncludesRecord asks for Receipt.Record.
	IncludesRecord bool              `json:"-"`
	Title          string            `json:"title"`
	Parties        []Party           `json:"parties"`
	Documents      []File            `json:"documents"`
	Metadata       map[string]string `json:"metadata,omitempty"`
	// ExternalID is the caller's own id, by which ListEnvelopes finds the envelope. It need not be unique.
	ExternalID string `json:"external_id,omitzero"`
	// ExpiresAt, unless zero, is when the envelope expires if its status is still StatusSent.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	SealMode  SealMode  `json:"seal_mode,omitzero"`
}

// ActionRequest describes an action on an envelope.
type ActionRequest struct {
	// IdempotencyKey is random if empty.
	IdempotencyKey string `json:"-"`
	// IncludesRecord asks for Receipt.Record.
	IncludesRecord bool     `json:"-"`
	Type           StepType `json:"type"`
	// PartyID is empty for StepVoid and StepSeal.
	PartyID string `json:"party_id,omitzero"`
	// Name and Email replace those of the party. They are for StepReassign, which requires Email.
	Name  string `json:"name,omitzero"`
	Email string `json:"email,omitzero"`
	// Files must not be empty for StepSeal.
	Files []File `json:"files,omitempty"`
	// ExpectedVersion, unless 0, makes the action fail with CodeVersionConflict at any other version.
	ExpectedVersion int               `json:"expected_version,omitzero"`
	Metadata        map[string]string `json:"metadata,omitempty"`
}

// Receipt acknowledges a create or an action.
type Receipt struct {
	EnvelopeID string         `json:"envelope_id"`
	Version    int            `json:"version"`
	Status     EnvelopeStatus `json:"status"`
	StepHash   Hash           `json:"step_hash"`
	Durability Durability     `json:"durability"`
	// BulkSendID is set in the receipts of a bulk send, and is the same for all its rows and repeats.
	BulkSendID string `json:"bulk_send_id,omitzero"`
	// Record is the envelope as of Version or later. It is nil unless the request had IncludesRecord, and the site could confirm
	// the envelope's files at once.
	Record *Record `json:"record,omitzero"`
}

// Step is an entry of an envelope's audit trail.
type Step struct {
	Version        int               `json:"version"`
	Type           StepType          `json:"type"`
	PartyID        string            `json:"party_id"`
	Files          []StoredFile      `json:"files"`
	Metadata       map[string]string `json:"metadata"`
	IdempotencyKey string            `json:"idempotency_key"`
	Time           time.Time         `json:"time"`
	// Site is the site that ordered the step.
	Site         string `json:"site"`
	PreviousHash Hash   `json:"previous_hash"`
	Hash         Hash   `json:"hash"`
	// Name and Email are set on StepReassign only.
	Name  string `json:"name,omitzero"`
	Email string `json:"email,omitzero"`
	// The remaining fields are set on step 1 only.
	Title      string    `json:"title"`
	Parties    []Party   `json:"parties"`
	ExternalID string    `json:"external_id,omitzero"`
	ExpiresAt  time.Time `json:"expires_at,omitzero"`
	SealMode   SealMode  `json:"seal_mode,omitzero"`
	// Import is set on StepImport only.
	Import *Import `json:"import,omitzero"`
}
