package client

import (
	"context"
	"errors"
	"net/http"
	"time"
)

const (
	// CursorNow starts a feed after the steps that exist now. An empty cursor starts at the first step.
	// A site that may lack steps of the other refuses CursorNow with CodeUnavailable.
	CursorNow = "now"

	// followWait is below the 30 s after which many proxies close a silent connection.
	followWait      = 25 * time.Second
	followPageLimit = 1000
)

// Event is a final step of one of the tenant's envelopes, or its purge.
type Event struct {
	// ID is the same at both sites and in every delivery.
	ID         string `json:"id"`
	EnvelopeID string `json:"envelope_id"`
	// Version rises by 1 with each event of an envelope, including its purge, except one of StepDuplicate.
	Version int      `json:"version"`
	Type    StepType `json:"type"`
	// Status is the envelope's status after the step.
	Status EnvelopeStatus `json:"status"`
	Time   time.Time      `json:"time"`
	Site   string         `json:"site"`
	// PartyID, PendingPartyIDs, ExternalID and BulkSendID are empty once the envelope is purged.
	PartyID string `json:"party_id,omitzero"`
	// PendingPartyIDs lists the parties that can act after the step.
	PendingPartyIDs []string `json:"pending_party_ids"`
	ExternalID      string   `json:"external_id,omitzero"`
	// BulkSendID is set for a row of a bulk send.
	BulkSendID string `json:"bulk_send_id,omitzero"`
	// DuplicateOf is set on a create or a StepDuplicate if another envelope has the same idempotency key, and is the id of that envelope.
	DuplicateOf string `json:"duplicate_of,omitzero"`
}

// EventQuery selects a page of the change feed.
type EventQuery struct {
	// Cursor is empty, CursorNow, or the Cursor of an EventPage from either site.
	Cursor string
	// Limit is the maximum size of a page, up to 1,000. The default is 100.
	Limit int
	// Wait is how long the server waits for an event if there is none. It is rounded up to whole
	// seconds, and may be 60 s at most.
	Wait time.Duration
}

// EventPage is a page of the change feed. The events of one envelope are in version order.
type EventPage struct {
	Events []Event `json:"events"`
	// Cursor continues after Events. Store it once they are processed.
	Cursor string `json:"cursor"`
	// HasMore means that the next page may have events.
	HasMore bool `json:"has_more"`
}

// maxFeedQueryLength keeps a request line within the 8 KiB that proxies commonly allow. A longer query goes into the body.
const maxFeedQueryLength = 7000

// ReadEvents returns one page of the tenant's change feed.
func (c *Client) ReadEvents(ctx context.Context, query EventQuery) (EventPage, error) {
	return c.readEventPage(ctx, query, nil)
}

func (c *Client) readEventPage(ctx context.Context, query EventQuery, canRetry func() bool) (EventPage, error) {
	waitSeconds := int((query.Wait + time.Second - 1) / time.Second)
	encoded := encodeQuery(map[string]string{
		"cursor": query.Cursor, "limit": formatOptionalInteger(query.Limit), "wait_seconds": formatOptionalInteger(waitSeconds),
	})
	request := &call{method: http.MethodGet, path: "/v1/events", query: encoded, extraIdleTimeout: query.Wait, isLongPoll: true, canRetry: canRetry}
	if len(encoded) > maxFeedQueryLength {
		request.method, request.query = http.MethodPost, ""
		request.body = requestBody{contentType: "application/x-www-form-urlencoded", data: []byte(encoded)}
	}
	page, err := sendForJSON[EventPage](ctx, c, request)
	if err == nil && page.Cursor == "" {
		return EventPage{}, newVerificationError("event page has no cursor")
	}
	for _, event := range page.Events {
		if event.Type == StepPurge {
			event.Version-- // No record has the version of a purge.
		}
		c.pageVersions.raiseVersion(event.EnvelopeID, event.Version)
	}
	return page, err
}

// FollowEvents long-polls the change feed from cursor, and calls handlePage for each page that has events
// or a new cursor. It returns the first error of handlePage or of a request, or the error of ctx.
func (c *Client) FollowEvents(ctx context.Context, cursor string, handlePage func(EventPage) error) error {
	for {
		page, err := c.ReadEvents(ctx, EventQuery{Cursor: cursor, Limit: followPageLimit, Wait: followWait})
		if c.retryTimeout > 0 && isPossibleGatewayTimeout(err) {
			// One attempt without a wait distinguishes an idle feed from a dead node, even if the gateway hides /readyz.
			if immediatePage, readErr := c.readEventPage(ctx, EventQuery{Cursor: cursor, Limit: followPageLimit}, func() bool { return false }); readErr == nil {
				page, err = immediatePage, nil
			}
		}
		if err == nil && page.Cursor != cursor {
			cursor, err = page.Cursor, handlePage(page)
		}
		if err != nil {
			return err
		}
	}
}

func isPossibleGatewayTimeout(err error) bool {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Status == http.StatusGatewayTimeout || problem.Status == http.StatusBadGateway
	}
	_, isNetworkError := errors.AsType[*NetworkError](err)
	return isNetworkError && !errors.Is(err, ErrStalled)
}
