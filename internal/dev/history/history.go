// Package history records what HTTP clients sent to a cluster and what they received, with the faults
// that were in force. Its subpackages generate the load, inject the faults and check the record.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"serafin.example/store/client"
)

// Sites holds the names of both sites.
var Sites = []string{"a", "b"}

// History is the record of one run. Its times are offsets on the recording process's monotonic clock.
type History struct {
	// StartTime and ClockSteps relate the offsets to the wall clock, and so to the nodes' logs and to expires_at.
	StartTime  time.Time
	ClockSteps []ClockStep
	Operations []*Operation
	// Steps holds every step of every returned record, by hash.
	Steps  map[client.Hash]Step
	Faults []Fault
	// DiskLosses holds the faults that may have destroyed every copy of a write.
	DiskLosses []DiskLoss
	// CaseName is the type of a case of the storage sweep.
	CaseName string `json:",omitzero"`
	// HasUnrecordedFaults is true if Faults may be incomplete.
	HasUnrecordedFaults bool
	FileGracePeriod     time.Duration
	// RecoveryErrors holds each timeout of a wait for the cluster to recover.
	RecoveryErrors []string
	// Crashes describes each exit of a process that no fault caused, and each panic in a log.
	Crashes []string
}

// Kind is the type of an operation.
type Kind string

// The kinds of operation. Each row of a bulk send, and each import, is a Create.
const (
	Create   Kind = "create"
	Action   Kind = "action"
	Read     Kind = "read"
	Purge    Kind = "purge"
	Upload   Kind = "upload"
	Download Kind = "download"
	List     Kind = "list"
	Feed     Kind = "feed"
	Status   Kind = "status"

	PlaceHold   Kind = "hold"
	ReleaseHold Kind = "release"
	ListHolds   Kind = "holds"

	VoidBulkSend Kind = "bulk_void"
)

// Target is the receiver and the credential of an HTTP request.
type Target struct {
	Tenant, Site, Node string
	// IsAudit marks the requests of the final audit.
	IsAudit bool `json:",omitzero"`
}

// Operation is one HTTP request and its answer. A retry is another Operation with the same Request.
type Operation struct {
	Kind Kind
	Target
	Interval
	// Silence is the longest time in which no part of the answer arrived.
	Silence time.Duration
	// ConnectDuration is the wait for a connection, and AnswerID is the X-Request-Id under which the node logs the request.
	// They are set only if the answer began after SlowRequestDuration.
	ConnectDuration time.Duration `json:",omitzero"`
	AnswerID        string        `json:",omitzero"`

	// EnvelopeID of a Create is taken from its receipt.
	EnvelopeID string      `json:",omitzero"`
	Request    *Request    `json:",omitzero"`
	MinVersion int         `json:",omitzero"`
	FileHash   client.Hash `json:",omitzero"`
	// IsSession marks a Read with consistency=session. The record of a receipt is such a Read, with the interval of its write.
	IsSession bool `json:",omitzero"`
	// ListingStart is the Start of the read at the same site whose record listed FileHash, or 0.
	ListingStart time.Duration `json:",omitzero"`

	// Status is 0 if no complete answer arrived.
	Status int
	Code   client.Code `json:",omitzero"`
	// Detail holds the problem's reason and detail, or the network error.
	Detail string `json:",omitzero"`
	// IsUnsent is true if no connection was established.
	IsUnsent bool `json:",omitzero"`
	// IsNotApplied is true if a 503 says that neither site will apply this attempt.
	IsNotApplied bool `json:",omitzero"`
	// ReportsOtherSite is true for a create that tells its site of an earlier attempt at the other.
	ReportsOtherSite bool `json:",omitzero"`
	// Defect describes an answer that is wrong by itself, such as a broken hash chain or wrong bytes.
	Defect     string            `json:",omitzero"`
	Durability client.Durability `json:",omitzero"`
	Result     *Result           `json:",omitzero"`
	BulkSendID string            `json:",omitzero"`
	// Holds is set for each PlaceHold, ReleaseHold and ListHolds.
	Holds *Holds `json:",omitzero"`
	// BulkVoid is set for each VoidBulkSend.
	BulkVoid *BulkVoid `json:",omitzero"`
	// Page is set for each List and Feed, and SiteStatus for a successful Status.
	Page       *Page              `json:",omitzero"`
	SiteStatus *client.SiteStatus `json:",omitzero"`
}

// Result is the state of an envelope that a receipt or a record shows.
type Result struct {
	Version  int
	Status   client.EnvelopeStatus
	StepHash client.Hash
	// The other fields are set for a record only. Digest covers all its members but home_site.
	HomeSite string      `json:",omitzero"`
	Seal     string      `json:",omitzero"`
	Digest   client.Hash `json:",omitzero"`
}

// Request is a create or an action. It is not modified after its first attempt.
type Request struct {
	// ID is unique. It is sent as metadata, so that each step names the request that caused it, and as the
	// external id of a create, so that lists and events do.
	ID  string
	Key string
	// RowNumber counts the rows of a bulk send from 1. It is 0 for other requests.
	RowNumber       int `json:",omitzero"`
	Type            client.StepType
	PartyID         string         `json:",omitzero"`
	ExpectedVersion int            `json:",omitzero"`
	Parties         []client.Party `json:",omitzero"`
	Files           []File         `json:",omitzero"`
	// IsMultipart is true if the request carries the content of Files.
	IsMultipart bool            `json:",omitzero"`
	ExpiresAt   time.Time       `json:",omitzero"`
	SealMode    client.SealMode `json:",omitzero"`
	// ReportsAttempts makes the attempts of a create set Operation.ReportsOtherSite, as the Go client does.
	ReportsAttempts bool `json:",omitzero"`
	// IncludesRecord sends Prefer: return=representation.
	IncludesRecord bool `json:",omitzero"`
	// Replaces, unless zero, is the precondition of the first of Files.
	Replaces client.Hash `json:",omitzero"`
	// ImportStatus is the original status of an import.
	ImportStatus client.EnvelopeStatus `json:",omitzero"`
	// Email is the new address of a reassignment.
	Email string `json:",omitzero"`
}

// Step is an entry of an audit trail.
type Step struct {
	Version        int
	Type           client.StepType
	PartyID        string
	Key, RequestID string
	Site           string
	PreviousHash   client.Hash
	FileHashes     []client.Hash
	Time           time.Time
	Email          string `json:",omitzero"`
	// Replaces is not in a record. The checker takes it from the step's request.
	Replaces client.Hash `json:"-"`
}

// IsTerminal reports a status after which an envelope never changes.
func IsTerminal(status client.EnvelopeStatus) bool {
	return status != client.StatusSent && status != client.StatusAwaitingSeal
}

// IsSuccess reports a 2xx answer.
func (o *Operation) IsSuccess() bool {
	return o.Status >= http.StatusOK && o.Status < http.StatusMultipleChoices
}

// IsRetryable reports that the client has no final answer yet.
func (o *Operation) IsRetryable() bool {
	return o.Status == 0 || o.Status == http.StatusTooManyRequests || o.Status >= http.StatusInternalServerError
}

// IsEnvelopeMissing reports the 503 for an envelope that no disk in use holds, which no retry ends.
func (o *Operation) IsEnvelopeMissing() bool {
	return o.Status == http.StatusServiceUnavailable && strings.HasPrefix(o.Detail, "envelope_missing")
}

// MayHaveApplied is false if the answer promises that this attempt of a write had no effect.
func (o *Operation) MayHaveApplied() bool {
	// A write can take effect and be purged before its answer is built.
	isRefused := o.Status >= http.StatusBadRequest && o.Status < http.StatusInternalServerError && o.Status != http.StatusGone
	return !o.IsUnsent && !o.IsNotApplied && !isRefused
}

func (o *Operation) String() string {
	text := fmt.Sprintf("%s %s at %s", o.Interval, o.Kind, o.Node)
	if o.EnvelopeID != "" {
		text += " envelope " + o.EnvelopeID
	}
	if o.IsSession {
		text += fmt.Sprintf(" session from version %d", o.MinVersion)
	}
	if o.Request != nil {
		text += fmt.Sprintf(" request %s (%s %s)", o.Request.ID, o.Request.Type, o.Request.PartyID)
	}
	if o.FileHash != (client.Hash{}) {
		text += " file " + o.FileHash.String()
	}
	text += fmt.Sprintf(": %d", o.Status)
	if o.Result != nil {
		text += fmt.Sprintf(" version %d %s hash %.8s", o.Result.Version, o.Result.Status, o.Result.StepHash)
	}
	if o.Page != nil && len(o.Page.Items) == 1 {
		text += fmt.Sprintf(" version %d %s", o.Page.Items[0].Version, o.Page.Items[0].Status)
	}
	if o.Holds != nil {
		text += fmt.Sprintf(" %+v", *o.Holds)
	}
	if o.BulkVoid != nil {
		text += fmt.Sprintf(" %+v", *o.BulkVoid)
	}
	if o.SiteStatus != nil {
		text += fmt.Sprintf(" %+v", *o.SiteStatus)
	}
	for _, part := range []string{string(o.Durability), string(o.Code), o.Detail} {
		if part != "" {
			text += " " + part
		}
	}
	return text
}

// ListSteps returns the audit trail that ends with the step lastHash, or nil if no record has shown that step.
func (h *History) ListSteps(lastHash client.Hash) []client.Hash {
	hashes := make([]client.Hash, h.Steps[lastHash].Version)
	for index := len(hashes) - 1; index >= 0; index-- {
		hashes[index], lastHash = lastHash, h.Steps[lastHash].PreviousHash
	}
	return hashes
}

// Save writes the history to path as gzip-compressed JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(h), compressor.Close(), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	loaded := &History{}
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(loaded)
	}
	if err != nil {
		return nil, fmt.Errorf("parse history %s: %w", path, err)
	}
	return loaded, nil
}
