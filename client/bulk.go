package client

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
)

// BulkRequest describes one envelope per row, all with the same documents.
type BulkRequest struct {
	// IdempotencyKey is random if empty.
	IdempotencyKey string `json:"-"`
	Title          string `json:"title"`
	// Documents with content are uploaded first.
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
// results arrive. It repeats the request until no row is missing or has a retryable error. If it
// returns nil, every row was handled. An error from handleResult ends the call.
func (c *Client) SendBulk(ctx context.Context, request BulkRequest, handleResult func(BulkResult) error) error {
	idempotencyKey, err := resolveIdempotencyKey(request.IdempotencyKey)
	if err != nil {
		return err
	}
	body, err := newJSONBody(&request)
	if err != nil {
		return err
	}
	for _, document := range selectInlineFiles(request.Documents) {
		if _, err := c.UploadFile(ctx, document); err != nil {
			return fmt.Errorf("upload document %q: %w", document.Name, err)
		}
	}
	if data := body.data; len(data) > maxBufferedBodySize {
		// As a stream, the body reports its progress to the watchdog.
		body.data, body.streamSize = nil, int64(len(data))
		body.openStream = func() io.Reader { return bytes.NewReader(data) }
	}
	send := &bulkSend{
		client: c, handleResult: handleResult, isHandled: make([]bool, len(request.Rows)), missingCount: len(request.Rows),
		call: call{method: http.MethodPost, path: "/v1/bulk-sends", idempotencyKey: idempotencyKey, body: body},
	}
	send.call.handleResponse = send.readResults
	if err := c.send(ctx, &send.call); err != nil {
		return &WriteError{IdempotencyKey: idempotencyKey, Err: err}
	}
	return nil
}

// bulkSend is the progress of a bulk send across attempts.
type bulkSend struct {
	client       *Client
	call         call
	handleResult func(BulkResult) error
	isHandled    []bool
	missingCount int
}

type bulkLine struct {
	Receipt
	Row   *int     `json:"row"`
	Error *Problem `json:"error"`
}

func (s *bulkSend) readResults(response *http.Response) error {
	// A stream that ends early is equivalent to a 503 for the missing rows.
	retryCause := &Problem{Status: http.StatusServiceUnavailable, Code: CodeUnavailable, Retryable: true, Detail: "the response ended early"}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(make([]byte, maxProblemSize), maxProblemSize)
	lines.Split(scanCompleteLines)
	for lines.Scan() {
		var line bulkLine
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			return newVerificationError("bulk send result: %v", err)
		}
		switch {
		case line.Row == nil || *line.Row < 0 || *line.Row >= len(s.isHandled):
			return newVerificationError("bulk send result %s has no row index below %d", lines.Bytes(), len(s.isHandled))
		case s.isHandled[*line.Row]:
		case line.Error != nil && line.Error.Retryable:
			retryCause = line.Error
		default:
			if err := s.deliverResult(BulkResult{RowIndex: *line.Row, Receipt: line.Receipt, Problem: line.Error}); err != nil {
				return err
			}
		}
	}
	switch {
	case s.missingCount == 0:
		return nil
	case lines.Err() != nil:
		return fmt.Errorf("read bulk send results: %w", lines.Err())
	default:
		return fmt.Errorf("%d of %d rows have no result: %w", s.missingCount, len(s.isHandled), retryCause)
	}
}

func (s *bulkSend) deliverResult(result BulkResult) error {
	if result.Problem == nil {
		if err := s.client.acceptReceipt(result.Receipt); err != nil {
			return err
		}
	}
	s.isHandled[result.RowIndex], s.call.hasAdvanced = true, true
	s.missingCount--
	if err := s.handleResult(result); err != nil {
		return &callbackError{err}
	}
	return nil
}

// scanCompleteLines is bufio.ScanLines, except that it drops a truncated last line.
func scanCompleteLines(data []byte, _ bool) (int, []byte, error) {
	return bufio.ScanLines(data, false)
}
