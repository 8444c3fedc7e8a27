package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/cli/export"
)

// maxPageSize is the API's limit for a page of a list or of the feed.
const maxPageSize = 1000

// PrintEnvelope prints a record of at least minVersion.
func (s Session) PrintEnvelope(ctx context.Context, envelopeID string, minVersion int, isSessionRead bool) error {
	getEnvelope := s.Client.GetEnvelopeAtLeast
	if isSessionRead {
		getEnvelope = s.Client.GetSessionEnvelope
	}
	record, err := getEnvelope(ctx, envelopeID, minVersion)
	if err != nil {
		return err
	}
	if s.isJSON {
		s.printJSON(record)
	} else {
		s.printRecord(record)
	}
	return nil
}

func formatMetadata(metadata map[string]string) string {
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		entries = append(entries, key+"="+metadata[key])
	}
	return strings.Join(entries, ", ")
}

func formatPartyStatus(record *client.Record, index int) string {
	switch status := string(record.Parties[index].Status); {
	case record.Import == nil:
		return status
	case index >= len(record.Import.Parties) || record.Import.Parties[index].ActedAt.IsZero():
		return status + " (imported)"
	default:
		return status + " " + formatTime(record.Import.Parties[index].ActedAt) + " (imported)"
	}
}

func (p *Printer) printRecord(record *client.Record) {
	summary := [][]string{{"Envelope", record.ID}, {"Title", record.Title}, {"Status", fmt.Sprintf("%s, version %d", record.Status, record.Version)}}
	if record.ExternalID != "" {
		summary = append(summary, []string{"External id", record.ExternalID})
	}
	if !record.ExpiresAt.IsZero() {
		summary = append(summary, []string{"Expires", formatTime(record.ExpiresAt)})
	}
	if original := record.Import; original != nil {
		summary = append(summary, []string{"Imported", fmt.Sprintf("from %s, where it ran from %s to %s", original.Source, formatTime(original.CreatedAt), formatTime(original.EndedAt))})
	}
	parties := [][]string{{"PARTY", "ROLE", "ORDER", "STATUS", "ADDRESS"}}
	for index, party := range record.Parties {
		parties = append(parties, []string{party.ID, string(party.Role), strconv.Itoa(party.Order), formatPartyStatus(record, index), formatAddress(party.Party)})
	}
	steps := [][]string{{"STEP", "TIME", "SITE", "TYPE", "PARTY", "DETAILS"}}
	for _, step := range record.Steps {
		details := strings.TrimSpace(formatAddress(client.Party{Name: step.Name, Email: step.Email}) + " " + formatMetadata(step.Metadata))
		steps = append(steps, []string{strconv.Itoa(step.Version), formatTime(step.Time), step.Site, string(step.Type), step.PartyID, details})
	}
	files := [][]string{{"FILE", "STEP", "BYTES", "NAME"}}
	for _, file := range export.ListFiles(record) {
		files = append(files, []string{strconv.Itoa(file.Number), strconv.Itoa(file.Version), strconv.FormatInt(file.Size, 10), file.Name})
	}
	p.printTable(summary)
	for _, table := range [][][]string{parties, steps, files} {
		p.printLine("")
		p.printTable(table)
	}
}

// ListEnvelopes prints up to limit envelopes, or all if limit is 0. An incomplete list is an error, after its items.
func (s Session) ListEnvelopes(ctx context.Context, query client.ListQuery, limit int) error {
	if limit < 0 {
		return fmt.Errorf("--limit %d is negative", limit)
	}
	fetchedCount, printedCount, isComplete := 0, 0, true
	err := prefetchPages(ctx, func(ctx context.Context) (client.ListPage, bool, error) {
		if query.Limit = maxPageSize; limit > 0 {
			query.Limit = min(limit-fetchedCount, maxPageSize)
		}
		page, err := s.Client.ListEnvelopes(ctx, query)
		fetchedCount, query.Cursor = fetchedCount+len(page.Envelopes), page.NextCursor
		return page, query.Cursor != "" && (limit == 0 || fetchedCount < limit), err
	}, func(page client.ListPage) error {
		s.printSummaries(page.Envelopes, printedCount == 0)
		printedCount, isComplete = printedCount+len(page.Envelopes), isComplete && page.IsComplete
		return s.flushResults()
	})
	if err != nil {
		return err
	}
	if query.Cursor != "" {
		s.printNote("More envelopes may follow: pass --limit 0 for all, or --cursor %s", query.Cursor)
	}
	if !isComplete {
		return client.ErrIncompleteList
	}
	if printedCount == 0 && !s.isJSON {
		s.printNote("No envelope matches.")
	}
	return nil
}

// printSummaries uses fixed widths, so that pages line up without being held in memory.
func (p *Printer) printSummaries(summaries []client.EnvelopeSummary, needsHeader bool) {
	const format = "%-*s  %-20s  %-13s  %s"
	if needsHeader && len(summaries) > 0 && !p.isJSON {
		p.printLine(format, len(summaries[0].ID), "ENVELOPE", "CREATED", "STATUS", "TITLE")
	}
	for _, summary := range summaries {
		var pending []string
		for _, party := range summary.Parties {
			if party.Status == client.PartyPending {
				pending = append(pending, formatAddress(party.Party))
			}
		}
		description := summary.Title
		if summary.Import != nil {
			description = "(imported) " + description
		}
		if len(pending) > 0 {
			description += " (pending: " + strings.Join(pending, ", ") + ")"
		}
		p.printResult(summary, format, 0, summary.ID, formatTime(summary.CreatedAt), summary.Status, description)
	}
}

// FeedOptions controls PrintFeed.
type FeedOptions struct {
	// Cursor is used unless the file at CursorPath exists.
	Cursor string
	// CursorPath is replaced after each page has been delivered, so an event can repeat but is never skipped.
	CursorPath  string
	IsFollowing bool
}

// PrintFeed prints the events after a cursor. With IsFollowing it waits for more until ctx ends.
func (s Session) PrintFeed(ctx context.Context, options FeedOptions) error {
	cursor, err := options.readCursor()
	if err != nil {
		return err
	}
	if endsInsideLine(s.output) {
		s.printLine("")
	}
	handlePage := func(page client.EventPage) error {
		for _, event := range page.Events {
			duplicateNote := ""
			if event.DuplicateOf != "" {
				duplicateNote = "  duplicate of " + event.DuplicateOf
			}
			s.printResult(event, "%s  %s  version %d  %s  %s%s", formatTime(event.Time), event.EnvelopeID, event.Version, strings.TrimSpace(string(event.Type)+" "+event.PartyID), event.Status, duplicateNote)
		}
		if err := s.flushResults(); err != nil {
			return err
		}
		if cursor = page.Cursor; options.CursorPath == "" {
			return nil
		}
		if err := waitForDelivery(ctx, s.output); err != nil {
			return fmt.Errorf("write output: %w", err)
		}
		return atomicfile.Write(options.CursorPath, []byte(cursor+"\n"), atomicfile.Sync)
	}
	if options.IsFollowing {
		if err = s.Client.FollowEvents(ctx, cursor, handlePage); errors.Is(err, context.Canceled) {
			err = nil
		}
	} else {
		query := client.EventQuery{Cursor: cursor, Limit: maxPageSize}
		err = prefetchPages(ctx, func(ctx context.Context) (client.EventPage, bool, error) {
			page, err := s.Client.ReadEvents(ctx, query)
			query.Cursor = page.Cursor
			return page, page.HasMore, err
		}, handlePage)
	}
	if options.CursorPath == "" && cursor != options.Cursor {
		s.printNote("Continue with --cursor %s", cursor)
	}
	return err
}

func (o FeedOptions) readCursor() (string, error) {
	if o.CursorPath == "" {
		return o.Cursor, nil
	}
	content, err := os.ReadFile(o.CursorPath)
	if errors.Is(err, fs.ErrNotExist) {
		return o.Cursor, nil
	}
	return strings.TrimSpace(string(content)), err
}
