package auditlog

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// Path is the operator's endpoint that returns a Page.
const Path = "/v1/admin/audit-records"

// maxClockOffset is the time by which a record's envelope can appear older than the record.
const maxClockOffset = time.Hour

// Query selects records. An empty field matches all.
type Query struct {
	TokenID, Tenant, Operation, Target string
	// Since is inclusive and Before exclusive.
	Since, Before *time.Time
	// Limit is the number of records to examine.
	Limit  int
	Cursor string
}

// Page has the most recently stored records first. It can be empty although more follow.
type Page struct {
	Records []Record `json:"records"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
	// IsComplete is false if records of the other site may be missing.
	IsComplete bool `json:"complete"`
}

func (q Query) matchesRecord(r Record) bool {
	matchesField := func(filter, value string) bool { return filter == "" || filter == value }
	return matchesField(q.TokenID, r.TokenID) && matchesField(q.Tenant, r.Tenant) && matchesField(q.Operation, r.Operation) &&
		(q.Since == nil || !r.Time.Before(*q.Since)) && (q.Before == nil || r.Time.Before(*q.Before))
}

// ListRecords uses an index for Target and Since.
func (l *Log) ListRecords(ctx context.Context, query Query) (Page, error) {
	store, err := l.GetStore()
	if err != nil {
		return Page{}, err
	}
	listQuery := storeapi.ListQuery{Limit: query.Limit, Cursor: query.Cursor}
	if query.Target != "" {
		listQuery.Term = envelope.NewExternalIDTerm(query.Target)
	}
	if query.Since != nil {
		listQuery.CreatedFrom = new(query.Since.Add(-maxClockOffset))
	}
	listed, err := store.ListEnvelopes(ctx, ids.AuditTenant, listQuery)
	if err != nil {
		return Page{}, err
	}
	page := Page{Records: []Record{}, NextCursor: listed.NextCursor, IsComplete: listed.IsComplete}
	for _, item := range listed.Items {
		if record := decodeRecord(item); query.matchesRecord(record) {
			page.Records = append(page.Records, record)
		}
	}
	return page, nil
}
