// Package bulkvoid voids the envelopes of a bulk send by listing them. It stores no state. See journal/bulk-void.md.
package bulkvoid

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	pageLimit = 1000
	// A request starts no page after maxPageStartTime, and ends at requestTimeout, within the API's limit of 4 s.
	maxPageStartTime = time.Second
	requestTimeout   = 3300 * time.Millisecond
)

// Store holds the operations of one tenant.
type Store struct {
	ListEnvelopes func(context.Context, storeapi.ListQuery) (storeapi.ListPage, error)
	// VoidEnvelopes returns an error or nil for each envelope that it has tried before ctx ended, in any order.
	VoidEnvelopes func(context.Context, []ids.EnvelopeID) []error
	// CheckClient, unless nil, fails if the client no longer waits for the answer.
	CheckClient func() error
	// MetadataSize is what each void stores of the request, in bytes, or 0 for no limit.
	MetadataSize int
}

type pass struct {
	Store
	term envelope.Term
	// prefetches read the next page while the envelopes of the current one are voided.
	prefetches sync.WaitGroup
}

// ContinuePass voids open envelopes from cursor on, for about a second. It fails only if it cannot list any, or, before
// the first void of the pass, if Store.MetadataSize is too large for their number.
func ContinuePass(ctx context.Context, store Store, bulkSendID []byte, cursor string) (storeapi.BulkVoidReport, error) {
	p, startTime := &pass{Store: store, term: envelope.NewBulkSendTerm(bulkSendID)}, time.Now()
	defer p.prefetches.Wait()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if isCountCursor(cursor) {
		var err error
		if cursor, err = p.countRows(ctx, cursor, startTime); err != nil || cursor != "" {
			return storeapi.BulkVoidReport{NextCursor: cursor}, err
		}
	}
	counted, err := decodeCursor(cursor)
	if err != nil {
		return storeapi.BulkVoidReport{}, err
	}
	listedCount := 0
	waitForPage := p.startPage(ctx, counted.listCursor)
	for isFirst := true; isFirst || time.Since(startTime) < maxPageStartTime; isFirst = false {
		page, err := waitForPage()
		if err != nil && isFirst {
			return storeapi.BulkVoidReport{}, err
		} else if err != nil {
			break
		}
		// The metadata need not be that of the count, so one request stores no more of it than a bulk send could.
		if listedCount += len(page.Items); !isFirst && p.checkRowCount(listedCount) != nil {
			break
		}
		if page.NextCursor != "" {
			waitForPage = p.startPage(ctx, page.NextCursor)
		}
		next, hasChanged := p.voidPage(ctx, page, counted)
		// Only a new list tells how an envelope that refused its void has ended. And an envelope counts as
		// unavailable only if it has had a whole request's time, in which no other envelope of its page changed.
		if next.unavailableCount > counted.unavailableCount && (hasChanged || !isFirst) {
			break
		}
		if page.NextCursor == "" {
			report, err := p.finishPass(ctx, next, bulkSendID)
			if err == nil || isFirst && !hasChanged || problem.HasCode(err, problem.NotFound) {
				return report, err
			}
			break
		}
		counted = next
	}
	return counted.buildUnfinishedReport(), nil
}

func (p *pass) startPage(ctx context.Context, listCursor string) (waitForPage func() (storeapi.ListPage, error)) {
	var page storeapi.ListPage
	var err error
	p.prefetches.Go(func() {
		page, err = p.ListEnvelopes(ctx, storeapi.ListQuery{Term: p.term, Limit: pageLimit, Cursor: listCursor})
		// A page that was listed after the client left may have rows that were created after its void had returned.
		if err == nil && p.CheckClient != nil {
			err = p.CheckClient()
		}
	})
	return func() (storeapi.ListPage, error) {
		p.prefetches.Wait()
		return page, err
	}
}

// voidPage returns counted with page added. hasChanged reports that an envelope which page shows as open has ended.
func (p *pass) voidPage(ctx context.Context, page storeapi.ListPage, counted progress) (_ progress, hasChanged bool) {
	counted.listCursor, counted.hasIncompletePage = page.NextCursor, counted.hasIncompletePage || !holdsAtBothSites(page)
	var openIDs []ids.EnvelopeID
	for _, item := range page.Items {
		switch status := item.Summary.Status; {
		case status == envelope.Status_STATUS_VOIDED:
			counted.voidedCount++
		case status.IsTerminal():
			counted.alreadyTerminalCount++
		default:
			openIDs, counted.unavailableCount = append(openIDs, item.EnvelopeID), counted.unavailableCount+1
		}
	}
	for _, err := range p.VoidEnvelopes(ctx, openIDs) {
		if err == nil {
			counted.voidedCount, counted.unavailableCount = counted.voidedCount+1, counted.unavailableCount-1
		}
		hasChanged = hasChanged || err == nil || problem.HasCode(err, problem.InvalidTransition) || problem.HasCode(err, problem.Purged)
	}
	return counted, hasChanged
}

func holdsAtBothSites(page storeapi.ListPage) bool { return page.IsComplete && !page.DependsOnOneSite }

// finishPass takes completeness from new lists, because a bulk send that is still running adds rows ahead of the cursor.
func (p *pass) finishPass(ctx context.Context, counted progress, bulkSendID []byte) (storeapi.BulkVoidReport, error) {
	report := counted.buildReport()
	if counted.hasIncompletePage || counted.unavailableCount > 0 {
		return report, nil
	}
	// An envelope that leaves the first status between the two lists is in the second, or is terminal.
	for _, status := range []envelope.Status{envelope.Status_STATUS_SENT, envelope.Status_STATUS_AWAITING_SEAL} {
		page, err := p.ListEnvelopes(ctx, storeapi.ListQuery{Term: p.term, Status: &status, Limit: 1})
		if err != nil || !holdsAtBothSites(page) || len(page.Items) > 0 || page.NextCursor != "" {
			return report, err
		}
	}
	if report.VoidedCount+report.AlreadyTerminalCount == 0 {
		return report, problem.Errorf(problem.NotFound, "no envelope has bulk_send_id %x", bulkSendID)
	}
	report.IsComplete = true
	return report, nil
}
