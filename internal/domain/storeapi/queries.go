package storeapi

import (
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// CursorNow is the FeedQuery.Cursor that skips all steps that exist.
const CursorNow = "now"

// ListQuery selects envelopes of one tenant.
type ListQuery struct {
	// Term is zero for all envelopes.
	Term envelope.Term
	// PartyEmailTerm, unless zero, is the envelope.NewEmailTerm of an address that a party must have or have had.
	PartyEmailTerm envelope.Term
	// Status is nil for all statuses.
	Status *envelope.Status
	// CreatedFrom is inclusive and CreatedBefore exclusive. nil sets no bound.
	CreatedFrom, CreatedBefore *time.Time
	// Limit is at least 1.
	Limit int
	// Cursor is empty, or a ListPage.NextCursor.
	Cursor string
}

// ListPage is a page of envelopes, newest first.
type ListPage struct {
	Items []ListItem
	// NextCursor is URL-safe, and empty on the last page.
	NextCursor string
	// IsComplete is false if envelopes may be missing. Those in Items are fresh either way.
	IsComplete bool
	// DependsOnOneSite means that the loss of a site may remove steps on which the page depends.
	DependsOnOneSite bool
}

// ListItem is an envelope of a list.
type ListItem struct {
	EnvelopeID ids.EnvelopeID
	Summary    *envelope.Summary
}

// FeedQuery selects a page of a tenant's change feed.
type FeedQuery struct {
	// Cursor is empty for the start, CursorNow, or a FeedPage.Cursor of either site.
	Cursor string
	// Limit is at least 1.
	Limit int
	// Wait is how long to wait if there is no event. The wait also ends when StopWaiting is closed.
	Wait        time.Duration
	StopWaiting <-chan struct{}
	// Disconnected has the same effect. It is closed when the client has closed its side of the connection.
	Disconnected <-chan struct{}
}

// FeedPage is the body of GET /v1/events.
type FeedPage struct {
	Events  []Event `json:"events"`
	Cursor  string  `json:"cursor"`
	HasMore bool    `json:"has_more"`
}

// Event is a final step or a purge.
type Event struct {
	ID              string   `json:"id"`
	EnvelopeID      string   `json:"envelope_id"`
	Version         uint32   `json:"version"`
	Type            string   `json:"type"`
	Status          string   `json:"status"`
	Time            string   `json:"time"`
	Site            string   `json:"site"`
	PartyID         string   `json:"party_id,omitempty"`
	PendingPartyIDs []string `json:"pending_party_ids"`
	ExternalID      string   `json:"external_id,omitempty"`
	BulkSendID      string   `json:"bulk_send_id,omitempty"`
	DuplicateOf     string   `json:"duplicate_of,omitempty"`
}

// CountIDBytes returns the length of the ids that the tenant chose. The rest of an event is short.
func (e *Event) CountIDBytes() int {
	byteCount := len(e.PartyID) + len(e.ExternalID)
	for _, id := range e.PendingPartyIDs {
		byteCount += len(id)
	}
	return byteCount
}
