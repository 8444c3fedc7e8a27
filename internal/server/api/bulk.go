package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/httpserver"
)

const contentTypeNDJSON = "application/x-ndjson"

// maxLineBatchSize bounds the lines that are buffered before they are sent.
const maxLineBatchSize = 64 << 10

func (c *call) sendBulk() error {
	bulk, err := c.readBulkSend()
	if err != nil {
		return err
	}
	send := storeapi.BulkSend{Documents: bulk.shared.Files, RowCount: len(bulk.rows), GetRow: bulk.buildRequest}
	if send.PeerAttempt, err = c.parsePeerAttempt(); err != nil {
		return err
	}
	if send.SelectedRows, err = parseRowsHeader(c.exchange, send.RowCount); err != nil {
		return err
	}
	if err := cmp.Or(checkReservedKey(bulk.shared), c.refuseAbandonedCreate(bulk.shared)); err != nil {
		return err
	}
	stream := &rowStream{call: c, idMember: fmt.Sprintf(`,"bulk_send_id":"%x"`, bulk.shared.RequestId), needsResult: make([]bool, send.RowCount)}
	stream.isArray = prefersJSONArray(c.exchange.CopyHeaders().Values("Accept"))
	defer stream.endArray()
	for rowIndex := range stream.needsResult {
		stream.needsResult[rowIndex] = send.IsRowSelected(rowIndex)
	}
	c.hasSubmittedWrite = true
	err = c.Store.SendBulk(c.ctx, c.identity.Tenant, send, stream.emitResults)
	if !slices.Contains(stream.needsResult, true) || stream.writeErr != nil {
		return nil
	}
	if err == nil {
		err = fmt.Errorf("SendBulk returned results for %d of %d rows", stream.resultCount, len(bulk.rows))
	}
	if stream.resultCount == 0 {
		return err
	}
	stream.failRemainingRows(err)
	return nil
}

func (c *call) readBulkSend() (*bulkSend, error) {
	key, err := parseIdempotencyKey(c.exchange)
	if err != nil {
		return nil, err
	}
	if err := c.reserveSlot(c.slots.bulkSends); err != nil {
		return nil, err
	}
	data, err := c.readJSONBody(maxBulkLength)
	if err != nil {
		return nil, err
	}
	// Parsing is progress, and 64 MiB can take seconds on a busy node.
	watchdog.Suspend(c.ctx)
	defer watchdog.Resume(c.ctx)
	bulk, err := parseBulkSend(data)
	if err != nil {
		return nil, err
	}
	setIdempotencyKey(bulk.shared, key)
	return bulk, nil
}

// rowStream writes one line per row. The first line commits the response to status 200.
type rowStream struct {
	call *call
	// idMember follows the members of each receipt.
	idMember string
	// isArray makes the lines the elements of one JSON array.
	isArray     bool
	needsResult []bool
	resultCount int
	lines       []byte
	writeErr    error
}

func (s *rowStream) emitResults(results []storeapi.RowResult) error {
	for _, result := range results {
		s.startLine(result.RowIndex)
		if result.Err == nil {
			s.lines = append(appendReceiptMembers(s.lines, result.Receipt), s.idMember...)
		} else {
			s.lines = s.call.newProblemDocument(result.Err).appendJSON(append(s.lines, `"error":`...))
		}
		s.endLine()
	}
	s.flushLines()
	return s.writeErr
}

// failRemainingRows gives err as the result of each row that has none.
func (s *rowStream) failRemainingRows(err error) {
	member := s.call.newProblemDocument(err).appendJSON([]byte(`"error":`))
	for rowIndex, needsResult := range s.needsResult {
		if needsResult {
			s.startLine(rowIndex)
			s.lines = append(s.lines, member...)
			s.endLine()
		}
	}
	s.flushLines()
}

func (s *rowStream) startLine(rowIndex int) {
	contentType, separator := contentTypeNDJSON, ""
	if s.isArray {
		contentType, separator = contentTypeJSON, ","
	}
	if s.resultCount == 0 {
		s.call.addContentHeaders(contentType, cacheControlNever)
		s.call.writeHeader(http.StatusOK, httpserver.UnknownLength)
		if s.isArray {
			separator = "["
		}
	}
	s.lines = append(s.lines, separator...)
	s.needsResult[rowIndex] = false
	s.resultCount++
	s.lines = append(strconv.AppendInt(append(s.lines, `{"row":`...), int64(rowIndex), 10), ',')
}

func (s *rowStream) endLine() {
	if s.lines = append(s.lines, "}\n"...); len(s.lines) >= maxLineBatchSize {
		s.flushLines()
	}
}

// endArray follows the last line.
func (s *rowStream) endArray() {
	if s.isArray && s.resultCount > 0 {
		s.lines = append(s.lines, "]\n"...)
		s.flushLines()
	}
}

func (s *rowStream) flushLines() {
	if len(s.lines) > 0 && s.writeErr == nil {
		s.writeErr = s.call.streamBytes(s.lines)
	}
	s.lines = s.lines[:0]
}
