// Package auditlog records who has purged, held or reconfigured what.
//
// A record is an envelope of ids.AuditTenant without files, so replication, seeding and merging need no rule for it.
// Its title is the Record as JSON, and its status is the outcome.
package auditlog

import (
	"encoding/json"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// Outcome is the result of a recorded operation.
type Outcome string

// The outcomes.
const (
	Succeeded Outcome = "succeeded"
	Refused   Outcome = "refused"
	// Unknown is the outcome of an operation that runs, was interrupted or answered 503. It may have taken effect.
	Unknown Outcome = "unknown"
)

// MalformedOperation is the Operation of a stored record that no node has written. Its ID is that of its envelope.
const MalformedOperation = "malformed"

// Record describes one request. It holds no content of an envelope.
type Record struct {
	ID        string    `json:"id"`
	Time      time.Time `json:"time"`
	TokenID   string    `json:"token_id"`
	Operation string    `json:"operation"`
	Target    string    `json:"target"`
	// Tenant is the name in the token, which is empty for an operator.
	Tenant string `json:"tenant,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Node received the request.
	Node    ids.NodeID `json:"node,omitzero"`
	Outcome Outcome    `json:"outcome,omitempty"`
	// OmittedRefusalCount counts the refusals of the token that Node has not recorded since its previous record of one.
	OmittedRefusalCount int `json:"omitted_refusal_count,omitempty"`
}

// partyID names the only party of a record's envelope.
const partyID = "node"

var outcomesByStatus = map[envelope.Status]Outcome{
	envelope.Status_STATUS_SENT: Unknown, envelope.Status_STATUS_VOIDED: Succeeded, envelope.Status_STATUS_DECLINED: Refused,
}

// newRequest derives the fingerprint from the key alone, because the nodes that share a record disagree about its time.
func newRequest(stepType envelope.StepType, idempotencyKey string) *envelope.Request {
	id := ids.DeriveRequestID(idempotencyKey)
	return &envelope.Request{Type: stepType, IdempotencyKey: idempotencyKey, RequestId: id, Fingerprint: id}
}

func (r Record) newCreateRequest() *envelope.Request {
	r.Outcome = ""
	title, _ := json.Marshal(r) // Every field of a Record encodes.
	request := newRequest(envelope.StepType_STEP_TYPE_CREATE, r.ID)
	request.Title, request.ExternalId, request.Parties = string(title), r.Target, []*envelope.Party{{Id: partyID, Order: 1}}
	return request
}

// newOutcomeRequest takes Succeeded or Refused.
func newOutcomeRequest(outcome Outcome) *envelope.Request {
	if outcome == Succeeded {
		return newRequest(envelope.StepType_STEP_TYPE_VOID, string(outcome))
	}
	request := newRequest(envelope.StepType_STEP_TYPE_DECLINE, string(outcome))
	request.PartyId = partyID
	return request
}

// isWellFormed reports whether a list with r can be encoded and decoded.
func (r Record) isWellFormed() bool {
	_, err := r.Time.MarshalJSON()
	return err == nil && r.ID != "" && r.Node != 0
}

// decodeRecord returns a record with MalformedOperation for an envelope whose title is no Record.
func decodeRecord(item storeapi.ListItem) (record Record) {
	if json.Unmarshal([]byte(item.Summary.Title), &record) != nil || !record.isWellFormed() || outcomesByStatus[item.Summary.Status] == "" {
		return Record{ID: item.EnvelopeID.String(), Operation: MalformedOperation, Outcome: Unknown}
	}
	record.Outcome = outcomesByStatus[item.Summary.Status]
	return record
}
