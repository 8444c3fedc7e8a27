package client

import (
	"bytes"
	"errors"
	"time"

	"github.com/go-json-experiment/json"
)

// Record is an envelope with its audit trail. Its fields are a read-only view of the JSON from which
// it was parsed; that JSON is what MarshalJSON returns and what the hashes cover.
type Record struct {
	ID         string            `json:"id"`
	Version    int               `json:"version"`
	Status     EnvelopeStatus    `json:"status"`
	HomeSite   string            `json:"home_site"`
	Title      string            `json:"title"`
	Parties    []PartyState      `json:"parties"`
	Documents  []StoredFile      `json:"documents"`
	Metadata   map[string]string `json:"metadata"`
	Steps      []Step            `json:"steps"`
	ExternalID string            `json:"external_id"`
	ExpiresAt  time.Time         `json:"expires_at"`
	// SealMode is empty for SealAutomatic.
	SealMode SealMode `json:"seal_mode"`
	// Seal is a compact JWS, only on envelopes that were completed here.
	Seal string `json:"seal"`
	// Import and ImportSeal are set if the envelope ended in another system. The seal proves what was imported when, but no signature.
	Import     *Import `json:"import"`
	ImportSeal string  `json:"import_seal"`

	source []byte
}

var errNoSource = errors.New("the record was not parsed from JSON")

// ParseRecord parses the JSON of a record, such as an archived response. Member names are
// case-sensitive and duplicates are refused, so the fields show the values that the hashes cover.
func ParseRecord(data []byte) (*Record, error) { return parseOwnedRecord(bytes.Clone(data)) }

func parseOwnedRecord(data []byte) (*Record, error) {
	type recordWithoutMethods Record
	// A wrong count of steps costs only memory, and at most twenty times the size of data.
	record := &Record{source: data, Steps: make([]Step, 0, bytes.Count(data, []byte(`"previous_hash":`)))}
	if err := json.Unmarshal(data, (*recordWithoutMethods)(record)); err != nil {
		return nil, newVerificationError("parse record: %v", err)
	}
	return record, nil
}

// MarshalJSON returns the JSON from which the record was parsed, including unknown members.
func (r Record) MarshalJSON() ([]byte, error) {
	if r.source == nil {
		return nil, errNoSource
	}
	return bytes.Clone(r.source), nil
}

// UnmarshalJSON is ParseRecord.
func (r *Record) UnmarshalJSON(data []byte) error {
	record, err := ParseRecord(data)
	if err == nil {
		*r = *record
	}
	return err
}

// Verify checks, without a server, that the steps form a hash chain from the envelope id, that they
// are valid transitions, that the top-level fields follow from them, and that a completed or imported
// envelope has a seal by one of keys. keys may be nil for any other. To require signatures made here, also check that Seal is set.
//
// Only the seal proves origin: anyone can compute a valid chain for an envelope that has none.
func (r *Record) Verify(keys *KeySet) error {
	if r.source == nil {
		return errNoSource
	}
	if err := r.verifyChain(); err != nil {
		return err
	}
	if err := r.verifyFields(); err != nil {
		return err
	}
	return r.verifySeal(keys)
}
