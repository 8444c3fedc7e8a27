package client

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const (
	defaultPageSize  = 50
	maxPageSize      = 1000
	pageGrowthFactor = 5
)

// ErrIncompleteList ends an iteration in which a page was not complete.
var ErrIncompleteList = errors.New("the list may lack envelopes, because the answering site is not in sync with the other site, has a forked envelope, or is still indexing parties after an upgrade")

// ListQuery selects envelopes. The zero value selects all. At most one of PendingEmail, BulkSendID and
// ExternalID may be set.
type ListQuery struct {
	Status EnvelopeStatus
	// PartyEmail selects the envelopes in which this address is or was a party. ASCII letter case is ignored.
	PartyEmail string
	// PendingEmail selects a signer's inbox: the envelopes in which a party with this address can act now.
	// ASCII letter case is ignored.
	PendingEmail string
	BulkSendID   string
	ExternalID   string
	// CreatedFrom is inclusive and CreatedBefore exclusive. A zero time sets no bound.
	CreatedFrom, CreatedBefore time.Time
	// Limit is the maximum size of a page, up to 1,000. The default is 50.
	Limit int
	// Cursor is the NextCursor of the previous page of the same query.
	Cursor string
}

// EnvelopeSummary is an item of a list. It references no files; GetEnvelope returns those.
type EnvelopeSummary struct {
	ID         string         `json:"id"`
	Version    int            `json:"version"`
	Status     EnvelopeStatus `json:"status"`
	Title      string         `json:"title"`
	Parties    []PartyState   `json:"parties"`
	CreatedAt  time.Time      `json:"created_at"`
	UpdatedAt  time.Time      `json:"updated_at"`
	BulkSendID string         `json:"bulk_send_id,omitzero"`
	ExternalID string         `json:"external_id,omitzero"`
	ExpiresAt  time.Time      `json:"expires_at,omitzero"`
	SealMode   SealMode       `json:"seal_mode,omitzero"`
	// Import is nil unless the envelope was imported. CreatedAt is then the original time, and UpdatedAt that of the import.
	Import *Import `json:"import,omitzero"`
}

// ListPage is a page of a list, newest envelope first.
type ListPage struct {
	Envelopes []EnvelopeSummary `json:"envelopes"`
	// NextCursor is empty on the last page. An earlier page can have fewer than Limit items, or none.
	NextCursor string `json:"next_cursor,omitzero"`
	// IsComplete is false if envelopes may be missing. Those that are listed are still fresh.
	IsComplete bool `json:"complete"`
}

// ListEnvelopes returns one page.
func (c *Client) ListEnvelopes(ctx context.Context, query ListQuery) (ListPage, error) {
	encoded := encodeQuery(map[string]string{
		"status": string(query.Status), "pending_email": query.PendingEmail, "bulk_send_id": query.BulkSendID, "external_id": query.ExternalID,
		"created_from": formatOptionalTime(query.CreatedFrom), "created_before": formatOptionalTime(query.CreatedBefore),
		"party_email": query.PartyEmail, "limit": formatOptionalInteger(query.Limit), "cursor": query.Cursor,
	})
	page, err := sendForJSON[ListPage](ctx, c, &call{method: http.MethodGet, path: envelopesPath, query: encoded})
	for _, summary := range page.Envelopes {
		c.pageVersions.raiseVersion(summary.ID, summary.Version)
	}
	return page, err
}

// IterateEnvelopes yields the items of all pages from query.Cursor on. An error is the last value. If a
// page was not complete, ErrIncompleteList follows the last item. Without query.Limit the pages grow from
// the default to the maximum size, so that both the first item and the last arrive soon.
func (c *Client) IterateEnvelopes(ctx context.Context, query ListQuery) iter.Seq2[EnvelopeSummary, error] {
	return func(yield func(EnvelopeSummary, error) bool) {
		query, isComplete, isGrowing := query, true, query.Limit == 0
		for {
			page, err := c.ListEnvelopes(ctx, query)
			if err != nil {
				yield(EnvelopeSummary{}, err)
				return
			}
			for _, summary := range page.Envelopes {
				if !yield(summary, nil) {
					return
				}
			}
			if query.Cursor, isComplete = page.NextCursor, isComplete && page.IsComplete; query.Cursor == "" {
				break
			}
			if isGrowing {
				query.Limit = min(pageGrowthFactor*max(query.Limit, defaultPageSize), maxPageSize)
			}
		}
		if !isComplete {
			yield(EnvelopeSummary{}, ErrIncompleteList)
		}
	}
}

// encodeQuery omits empty values.
func encodeQuery(parameters map[string]string) string {
	values := url.Values{}
	for name, value := range parameters {
		if value != "" {
			values.Set(name, value)
		}
	}
	return values.Encode()
}

func formatOptionalTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.RFC3339Nano)
}

func formatOptionalInteger(value int) string {
	if value == 0 {
		return ""
	}
	return strconv.Itoa(value)
}
