package api

import (
	"net/http"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/httpserver"
)

const recordChunkSize = 64 << 10

// streamRecord sends a large record without holding its JSON, which can be six times its stored size.
func (c *call) streamRecord(id ids.EnvelopeID, record storeapi.Record) error {
	c.ticket.ReleasePermits() // The store paces the pages.
	steps, err := record.LoadSteps()
	if err != nil {
		return err
	}
	c.addContentHeaders(contentTypeJSON, cacheControlNever)
	c.writeHeader(http.StatusOK, httpserver.UnknownLength)
	var writeErr error // After a failed write the server closes the connection.
	sendChunk := func(chunk []byte) []byte {
		if writeErr == nil {
			writeErr = c.streamBytes(chunk)
		}
		return chunk[:0]
	}
	sendChunk(append(envelope.StreamRecordJSON(nil, id, record.HomeSite, steps, func(buffer []byte) []byte {
		if len(buffer) < recordChunkSize {
			return buffer
		}
		return sendChunk(buffer)
	}), '\n'))
	return nil
}
