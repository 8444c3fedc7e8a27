package history

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"serafin.example/store/client"
)

// Page is a page of a list or of the change feed.
type Page struct {
	// PassID is shared by the pages of one chain of cursors, which are requested one after the other.
	PassID string
	// Filter is the query of a list, without its cursor.
	Filter client.ListQuery `json:",omitzero"`
	Items  []Item           `json:",omitzero"`
	// IsLast marks the end of a list, or a long poll of the feed that ended without an event.
	IsLast bool `json:",omitzero"`
	// IsComplete is the member `complete` of a list.
	IsComplete bool   `json:",omitzero"`
	NextCursor string `json:"-"`
}

// Item is an envelope's summary in a list, or an event.
type Item struct {
	EnvelopeID      string
	Version         int
	Status          client.EnvelopeStatus
	PendingPartyIDs []string `json:",omitzero"`
	ExternalID      string   `json:",omitzero"`
	// CreationTime is set for a summary, and the other fields for an event.
	CreationTime time.Time       `json:",omitzero"`
	EventID      string          `json:",omitzero"`
	Type         client.StepType `json:",omitzero"`
	Site         string          `json:",omitzero"`
	BulkSendID   string          `json:",omitzero"`
	DuplicateOf  string          `json:",omitzero"`
}

// ListEnvelopes makes one attempt to get a page of a list. It does not send the query's range of creation times.
func (r *Recorder) ListEnvelopes(ctx context.Context, target Target, passID string, query client.ListQuery) *Operation {
	path := "/v1/envelopes?" + encodeQuery(map[string]string{
		"status": string(query.Status), "pending_email": query.PendingEmail, "bulk_send_id": query.BulkSendID, "external_id": query.ExternalID,
		"party_email": query.PartyEmail, "limit": strconv.Itoa(query.Limit), "cursor": query.Cursor,
	})
	page := &Page{PassID: passID, Filter: query}
	page.Filter.Cursor = ""
	operation := &Operation{Kind: List, Target: target, Page: page}
	var answer client.ListPage
	if r.fetchPage(ctx, operation, httpRequest{method: http.MethodGet, path: path}, &answer) {
		page.NextCursor, page.IsLast, page.IsComplete = answer.NextCursor, answer.NextCursor == "", answer.IsComplete
		for _, summary := range answer.Envelopes {
			page.Items = append(page.Items, convertSummary(summary))
		}
	}
	return r.addOperation(operation)
}

func convertSummary(summary client.EnvelopeSummary) Item {
	item := Item{EnvelopeID: summary.ID, Version: summary.Version, Status: summary.Status, ExternalID: summary.ExternalID, CreationTime: summary.CreatedAt}
	for _, party := range summary.Parties {
		if party.Status == client.PartyPending {
			item.PendingPartyIDs = append(item.PendingPartyIDs, party.ID)
		}
	}
	return item
}

// ReadEvents makes one attempt to get a page of the change feed. The query's Wait must be whole seconds.
func (r *Recorder) ReadEvents(ctx context.Context, target Target, passID string, query client.EventQuery) *Operation {
	path := "/v1/events?" + encodeQuery(map[string]string{
		"cursor": query.Cursor, "limit": strconv.Itoa(query.Limit), "wait_seconds": strconv.Itoa(int(query.Wait.Seconds())),
	})
	page := &Page{PassID: passID}
	operation := &Operation{Kind: Feed, Target: target, Page: page}
	var answer client.EventPage
	if r.fetchPage(ctx, operation, httpRequest{method: http.MethodGet, path: path, pollTime: query.Wait}, &answer) {
		page.NextCursor, page.IsLast = answer.Cursor, query.Wait > 0 && len(answer.Events) == 0 && !answer.HasMore
		for _, event := range answer.Events {
			page.Items = append(page.Items, Item{
				EnvelopeID: event.EnvelopeID, Version: event.Version, Status: event.Status, PendingPartyIDs: slices.Clip(event.PendingPartyIDs),
				ExternalID: event.ExternalID, EventID: event.ID, Type: event.Type, Site: event.Site, BulkSendID: event.BulkSendID, DuplicateOf: event.DuplicateOf,
			})
		}
	}
	return r.addOperation(operation)
}

// DiscardPage makes one attempt to get a large first page of kind List or Feed. It records the answer without its items.
func (r *Recorder) DiscardPage(ctx context.Context, target Target, kind Kind) *Operation {
	// The limit varies, because equal reads of the feed would share one read.
	const maxLimit, limitCount = 1000, 100
	path := fmt.Sprintf("%s?limit=%d", map[Kind]string{List: "/v1/envelopes", Feed: "/v1/events"}[kind], maxLimit-rand.IntN(limitCount))
	operation := &Operation{Kind: kind, Target: target, Page: &Page{PassID: r.NewID()}}
	r.fetchPage(ctx, operation, httpRequest{method: http.MethodGet, path: path}, &struct{}{})
	return r.addOperation(operation)
}

// fetchPage reports whether it has parsed a 2xx answer into page.
func (r *Recorder) fetchPage(ctx context.Context, operation *Operation, request httpRequest, page any) bool {
	body, isSuccess := r.fetchAnswer(ctx, operation, request)
	if !isSuccess {
		return false
	}
	err := json.Unmarshal(body, page)
	if err != nil {
		operation.Defect = fmt.Sprintf("parse page %.200q: %v", body, err)
	}
	return err == nil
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
