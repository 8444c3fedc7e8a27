package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentReceiptChecks = 32

// resumeSend continues a send whose failed calls got the single_site receipts in earlierResults. It requests such a row
// only if its envelope is lost, because a site that has taken over without the envelope would create a second one.
func (s *bulkSend) resumeSend(ctx context.Context, earlierResults []BulkResult) error {
	s.singleSiteResults, s.isResumed = slices.Clone(earlierResults), true
	for _, result := range earlierResults {
		s.rows.markHandled(result.RowIndex)
	}
	// The other rows do not wait for the site of earlierResults. They get CodeInvalidRequest if row 0 is lost.
	if err := s.sendMissingRows(ctx); err != nil && !isFirstRowLost(err) {
		return err
	}
	problems, err := s.checkReceipts(ctx, earlierResults)
	if HasCode(err, CodeForbidden) {
		return s.repeatRowsStrictly(ctx, earlierResults)
	}
	if err != nil {
		return err
	}
	var keptResults []BulkResult
	for _, result := range earlierResults {
		if problem := problems[result.RowIndex]; problem != nil && isEnvelopeLost(problem) {
			s.rows.unmarkHandled(result.RowIndex)
		} else {
			keptResults = append(keptResults, result)
		}
	}
	s.singleSiteResults = slices.Concat(keptResults, s.singleSiteResults[len(earlierResults):])
	for _, result := range keptResults {
		if problem := problems[result.RowIndex]; problem != nil {
			result = BulkResult{RowIndex: result.RowIndex, Problem: problem}
		}
		if err := s.handleResult(result); err != nil {
			return &callbackError{err}
		}
	}
	return s.sendMissingRows(ctx)
}

// repeatRowsStrictly requests the rows of earlierResults again, for a token that cannot read their envelopes.
func (s *bulkSend) repeatRowsStrictly(ctx context.Context, earlierResults []BulkResult) error {
	for _, result := range earlierResults {
		s.rows.unmarkHandled(result.RowIndex)
	}
	s.call.isStrict = true
	err := s.sendMissingRows(ctx)
	// The next call needs one result per row, and the latest one.
	slices.Reverse(s.singleSiteResults)
	slices.SortStableFunc(s.singleSiteResults, func(a, b BulkResult) int { return a.RowIndex - b.RowIndex })
	s.singleSiteResults = slices.CompactFunc(s.singleSiteResults, func(a, b BulkResult) bool { return a.RowIndex == b.RowIndex })
	return err
}

// isFirstRowLost reports whether err is the refusal that follows the loss of row 0 with its site.
func isFirstRowLost(err error) bool {
	return HasCode(err, CodeInvalidRequest) && !isCallbackError(err)
}

func isEnvelopeLost(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && (problem.Code == CodeNotFound || problem.Reason == reasonOriginDestroyed)
}

// checkReceipts reads the envelope of each result. It returns the errors of the lost and purged ones by row index.
func (s *bulkSend) checkReceipts(ctx context.Context, results []BulkResult) ([]*Problem, error) {
	problems := make([]*Problem, len(s.rows.states))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReceiptChecks)
	for _, result := range results {
		group.Go(func() error {
			path, err := getEnvelopePath(result.Receipt.EnvelopeID)
			if err = errors.Join(err, ctx.Err()); err == nil {
				err = s.client.send(ctx, &call{method: http.MethodGet, path: path, isConclusive: isEnvelopeLost, handleResponse: func(response *http.Response) error {
					_, err := readBody(response)
					return err
				}})
			}
			if err != nil && !isEnvelopeLost(err) && !HasCode(err, CodePurged) {
				return fmt.Errorf("read envelope %s, which has a single_site receipt for row %d: %w", result.Receipt.EnvelopeID, result.RowIndex, err)
			}
			problems[result.RowIndex], _ = errors.AsType[*Problem](err)
			return nil
		})
	}
	return problems, group.Wait()
}
