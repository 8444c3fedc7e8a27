package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

// maxResumableBulkSendCount bounds Client.singleSiteRows.
const maxResumableBulkSendCount = 32

// bulkSendID includes the body, so that the server judges another body with the same key.
type bulkSendID struct {
	tenant, idempotencyKey string
	bodyHash               [sha256.Size]byte
}

// BulkRequest describes one envelope per row, all with the same documents.
type BulkRequest struct {
	// IdempotencyKey is random if empty.
	IdempotencyKey string `json:"-"`
	Title          string `json:"title"`
	// Documents with content are uploaded first, and again after a failover if their receipt was single_site.
	Documents []File            `json:"documents"`
	Metadata  map[string]string `json:"metadata,omitempty"`
	Rows      []BulkRow         `json:"rows"`
	// ExternalID, ExpiresAt and SealMode are as in CreateRequest, and apply to every row.
	ExternalID string    `json:"external_id,omitzero"`
	ExpiresAt  time.Time `json:"expires_at,omitzero"`
	SealMode   SealMode  `json:"seal_mode,omitzero"`
}

// BulkRow is one envelope of a bulk send. Its metadata, ExternalID and ExpiresAt override the request's.
type BulkRow struct {
	Parties    []Party           `json:"parties"`
	Metadata   map[string]string `json:"metadata,omitempty"`
	ExternalID string            `json:"external_id,omitzero"`
	ExpiresAt  time.Time         `json:"expires_at,omitzero"`
}

// BulkResult is the receipt of a row, or its permanent error.
type BulkResult struct {
	// RowIndex is an index of BulkRequest.Rows.
	RowIndex int
	Receipt  Receipt
	// Problem is nil if the envelope was created.
	Problem *Problem
}

// SendBulk creates one envelope per row, and calls handleResult once per row, in any order, as
// results arrive. It repeats the request for the rows that have no result or a retryable error. If it
// returns nil, every row was handled. An error from handleResult ends the call. If the response has had a single_site
// receipt, it is first read to its end, which only the cancellation of ctx prevents. After a failed call, the
// next with the same key and request reads the envelopes of the earlier single_site receipts instead of requesting
// their rows. It creates those that were lost with a site, and fails while no site can answer for one. Without the scope
// read, it requests them as with StrictAlways.
func (c *Client) SendBulk(ctx context.Context, request BulkRequest, handleResult func(BulkResult) error) error {
	idempotencyKey, err := resolveIdempotencyKey(request.IdempotencyKey)
	if err != nil {
		return err
	}
	body, err := newJSONBody(&request)
	if err != nil {
		return err
	}
	id := bulkSendID{c.tenant, idempotencyKey, sha256.Sum256(body.data)}
	if data := body.data; len(data) > maxBufferedBodySize {
		// As a stream, the body reports its progress to the watchdog.
		body.data, body.streamSize = nil, int64(len(data))
		body.openStream = func() io.Reader { return bytes.NewReader(data) }
	}
	send := &bulkSend{
		client: c, handleResult: handleResult, rows: newRowTracker(len(request.Rows)), absentRows: map[attemptSite]map[int]bool{},
		call: call{method: http.MethodPost, path: "/v1/bulk-sends", idempotencyKey: idempotencyKey, body: body, isCreate: true},
	}
	send.call.handleResponse, send.call.getRows = send.readResults, send.selectRows
	if err := c.uploadDocuments(ctx, request.Documents, &send.call); err != nil {
		return err
	}
	return c.trackWrite(ctx, &send.call, func() (err error) {
		earlierResults, _ := c.singleSiteRows.Peek(id)
		if len(earlierResults) > 0 {
			err = send.resumeSend(ctx, earlierResults)
		} else {
			err = send.sendAllRows(ctx)
		}
		// Without row 0, the next call must request all rows.
		if err == nil || isFirstRowLost(err) {
			c.singleSiteRows.Remove(id)
		} else if len(send.singleSiteResults) > 0 {
			c.singleSiteRows.Add(id, send.singleSiteResults)
		}
		// The caller must repeat a send that has made only some of its envelopes.
		send.call.outcome.isUnknown = send.call.outcome.isUnknown || send.rows.missingCount < len(request.Rows)
		return err
	})
}

// bulkSend is the progress of a bulk send across attempts.
type bulkSend struct {
	client       *Client
	call         call
	handleResult func(BulkResult) error
	rows         *rowTracker
	// singleSiteResults includes those of earlier calls, if isResumed is set.
	singleSiteResults []BulkResult
	isResumed         bool
	// absentRows holds the rows without a result that a site is known to lack. Only reasonKeyInDoubt shows that:
	// after another error, it may hold the row from another process.
	absentRows map[attemptSite]map[int]bool
	// callbackErr is the error of handleResult, which is not called again.
	callbackErr error
}

// sendAllRows also requests the rows whose single_site receipts the client no longer has.
func (s *bulkSend) sendAllRows(ctx context.Context) error {
	s.call.outcome.reportReceiptSites()
	if err := s.client.send(ctx, &s.call); err != nil {
		return err
	}
	return s.sendMissingRows(ctx)
}

func (s *bulkSend) sendMissingRows(ctx context.Context) (err error) {
	for err == nil && s.rows.missingCount > 0 {
		err = s.client.send(ctx, &s.call)
	}
	return err
}

type bulkLine struct {
	Receipt
	Row   *int     `json:"row"`
	Error *Problem `json:"error"`
}

// selectRows omits a header for all rows without retries, because it also lets a site stop early.
func (s *bulkSend) selectRows() string {
	ranges := s.rows.startAttempt()
	if s.client.retryTimeout == 0 && !s.isResumed {
		return ""
	}
	return ranges
}

func (s *bulkSend) readResults(response *http.Response) (err error) {
	site := s.call.site
	if s.absentRows[site] == nil {
		s.absentRows[site] = map[int]bool{}
	}
	absentRows := s.absentRows[site]
	earlierReceiptCount, earlierAbsentCount := len(s.singleSiteResults), len(absentRows)
	// This attempt may create any row that it has requested.
	maps.DeleteFunc(absentRows, func(rowIndex int, _ bool) bool { return s.rows.states[rowIndex] == rowRequested })
	defer func() {
		lacksMissingRows, hasNewReceipts := len(absentRows) == s.rows.missingCount, len(s.singleSiteResults) > earlierReceiptCount
		if s.callbackErr != nil {
			err, s.call.areAllResultsKnown = &callbackError{s.callbackErr}, lacksMissingRows
		}
		isUnchecked := !lacksMissingRows && (hasNewReceipts || slices.Contains(s.call.outcome.uncheckedSites, site))
		s.call.outcome.setUnchecked(site, isUnchecked)
		// If the other site were told of this one, it would deny the rows, and both sites would refuse them until they meet.
		s.call.needsSameSite = isUnchecked && err != nil && (hasNewReceipts || len(absentRows) > earlierAbsentCount)
	}()
	// retryCause is definite only if the errors of all rows are.
	var retryCause *Problem
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(make([]byte, maxProblemSize), maxProblemSize)
	lines.Split(scanCompleteLines)
	for lines.Scan() {
		var line bulkLine
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			return newVerificationError("bulk send result: %v", err)
		}
		switch {
		case line.Row == nil || *line.Row < 0 || *line.Row >= len(s.rows.states):
			return newVerificationError("bulk send result %s has no row index below %d", lines.Bytes(), len(s.rows.states))
		case s.rows.states[*line.Row] == rowHandled:
		case line.Error != nil && line.Error.Retryable:
			s.rows.states[*line.Row] = rowMissing
			s.call.outcome.recordForwarding(site, line.Error)
			if line.Error.Reason == reasonKeyInDoubt && line.Error.isDefinite() {
				absentRows[*line.Row] = true
			}
			if retryCause == nil || retryCause.isDefinite() {
				retryCause = line.Error
			}
		default:
			if err := s.deliverResult(BulkResult{RowIndex: *line.Row, Receipt: line.Receipt, Problem: line.Error}); err != nil {
				return err
			}
			// A later call could create the row of an unread single_site receipt again at the other site.
			if s.callbackErr != nil && len(s.singleSiteResults) == earlierReceiptCount {
				return s.callbackErr
			}
		}
	}
	if slices.Contains(s.rows.states, rowRequested) {
		if lines.Err() != nil {
			return fmt.Errorf("read bulk send results: %w", lines.Err())
		}
		retryCause = &Problem{Status: http.StatusServiceUnavailable, Code: CodeUnavailable, Retryable: true, Detail: "the response ended early"}
	}
	if retryCause == nil || s.rows.missingCount == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d rows have no result: %w", s.rows.missingCount, len(s.rows.states), retryCause)
}

func (s *bulkSend) deliverResult(result BulkResult) error {
	if result.Problem == nil {
		if err := s.client.acceptReceipt(result.Receipt); err != nil {
			return err
		}
		if result.Receipt.Durability == SingleSite {
			s.singleSiteResults = append(s.singleSiteResults, result)
			s.call.outcome.addReceiptSite(s.call.site)
		}
	}
	s.rows.markHandled(result.RowIndex)
	for _, absentRows := range s.absentRows {
		delete(absentRows, result.RowIndex)
	}
	s.call.hasAdvanced = true
	if s.callbackErr == nil {
		s.callbackErr = s.handleResult(result)
	}
	return nil
}

// scanCompleteLines is bufio.ScanLines, except that it drops a truncated last line.
func scanCompleteLines(data []byte, _ bool) (int, []byte, error) {
	return bufio.ScanLines(data, false)
}
