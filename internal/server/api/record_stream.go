package api

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/httpserver"
)

const recordChunkSize = 64 << 10

// writeRecord answers with record, or with receipt and its member record if receipt is not nil. After an error it has written nothing.
func (c *call) writeRecord(status int, id ids.EnvelopeID, record storeapi.Record, receipt *storeapi.Receipt) (err error) {
	memory := responseMemory{call: c}
	if err := memory.raiseCharge(record.EncodedSize); err != nil {
		return err
	}
	appendBody := func(buffer []byte, flush func([]byte) []byte) []byte {
		if receipt == nil {
			return envelope.StreamRecordJSON(buffer, id, record.HomeSite, record.Steps, flush)
		}
		buffer = append(appendReceiptMembers(append(buffer, '{'), *receipt), `,"record":`...)
		return append(envelope.StreamRecordJSON(buffer, id, record.HomeSite, record.Steps, flush), '}')
	}
	var body []byte
	if record.LoadSteps != nil {
		c.ticket.ReleasePermits() // The store paces the pages.
		if record.Steps, err = record.LoadSteps(); err != nil {
			return err
		}
		err = memory.raiseCharge(record.EncodedSize + estimateStreamMemory(record.Steps))
	} else {
		body = append(appendBody(c.buffer[:0], keepBuffer), '\n')
		record.Steps = nil // Only body waits for the client.
		err = memory.raiseCharge(int64(cap(body)))
	}
	if err != nil {
		return err
	}
	if receipt != nil {
		c.exchange.AddHeader("Preference-Applied", "return=representation")
	}
	if body == nil {
		c.streamAppended(status, appendBody)
	} else {
		c.writeResponse(status, contentTypeJSON, body)
		if cap(body) <= maxCallBufferSize {
			c.buffer = body
		}
	}
	return nil
}

// streamAppended sends a large record without holding its JSON, which can be six times its stored size.
func (c *call) streamAppended(status int, appendBody func(buffer []byte, flush func([]byte) []byte) []byte) {
	c.addContentHeaders(contentTypeJSON, cacheControlNever)
	c.writeHeader(status, httpserver.UnknownLength)
	var writeErr error // After a failed write the server closes the connection.
	sendChunk := func(chunk []byte) []byte {
		if writeErr == nil {
			writeErr = c.streamBytes(chunk)
		}
		return chunk[:0]
	}
	sendChunk(append(appendBody(nil, func(buffer []byte) []byte {
		if len(buffer) < recordChunkSize {
			return buffer
		}
		return sendChunk(buffer)
	}), '\n'))
}
