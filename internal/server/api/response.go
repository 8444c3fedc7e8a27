package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"serafin.example/store/internal/base/watchdog"
)

// transferBufferSize holds a file of the average size, 400 KB, in one piece.
const transferBufferSize = 512 << 10

// transferBuffers holds the buffers for multipart parts.
var transferBuffers = sync.Pool{New: func() any { return new([transferBufferSize]byte) }}

// maxCallBufferSize keeps the rare large body out of call.buffer, of which each waiting request has one.
const maxCallBufferSize = 32 << 10

const (
	contentTypeJSON    = "application/json"
	contentTypeProblem = "application/problem+json"
	// cacheControlNever applies because a cached answer could be older than one that another client has.
	cacheControlNever = "no-store"
)

// reserveBuffer returns c.buffer with the given length, which is at most maxCallBufferSize.
func (c *call) reserveBuffer(length int64) []byte {
	c.buffer = slices.Grow(c.buffer[:0], int(length))
	return c.buffer[:length]
}

// addContentHeaders also forbids content sniffing, because bodies contain users' text.
func (c *call) addContentHeaders(contentType, cacheControl string) {
	c.exchange.AddHeader("Content-Type", contentType)
	c.exchange.AddHeader("Cache-Control", cacheControl)
	c.exchange.AddHeader("X-Content-Type-Options", "nosniff")
}

func (c *call) writeHeader(status int, contentLength int64) {
	c.status = status
	// The time that the client takes to read is no load.
	c.ticket.ReleasePermits()
	if c.audit != nil {
		c.finishAudit(status)
	}
	c.addTraceHeaders()
	c.exchange.WriteHeader(status, contentLength)
}

// writeResponse writes a complete response.
func (c *call) writeResponse(status int, contentType string, body []byte) {
	c.addContentHeaders(contentType, cacheControlNever)
	c.writeHeader(status, int64(len(body)))
	_ = c.exchange.WriteBody(body) // After a failed write the server closes the connection.
}

// writeAppended writes the JSON response that appendBody produces in c.buffer.
func (c *call) writeAppended(status int, appendBody func([]byte) []byte) {
	body := append(appendBody(c.buffer[:0]), '\n')
	c.writeResponse(status, contentTypeJSON, body)
	if cap(body) <= maxCallBufferSize {
		c.buffer = body
	}
}

// writeValue writes value as the JSON body of a 200 response.
func (c *call) writeValue(value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode response of type %T: %w", value, err)
	}
	c.writeResponse(http.StatusOK, contentTypeJSON, append(body, '\n'))
	return nil
}

// streamBytes sends one piece of a streamed response. The time that the client takes to read it does
// not count against the store.
func (c *call) streamBytes(data []byte) error {
	watchdog.Suspend(c.ctx)
	defer watchdog.Resume(c.ctx)
	if err := c.exchange.WriteBody(data); err != nil {
		return err
	}
	return c.exchange.Flush()
}
