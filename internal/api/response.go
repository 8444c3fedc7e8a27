package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/progress"
)

// transferBufferSize holds a file of the average size, 400 KB, in one piece.
const transferBufferSize = 512 << 10

// transferBuffers holds the buffers for downloads and multipart parts.
var transferBuffers = sync.Pool{New: func() any { return new([transferBufferSize]byte) }}

// responseBuffers holds the buffers in which responses are encoded.
var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// maxPooledResponseSize keeps the rare large record out of responseBuffers.
const maxPooledResponseSize = 64 << 10

// Header values that all responses share. net/http does not modify them.
var (
	contentTypeJSON    = []string{"application/json"}
	contentTypeProblem = []string{"application/problem+json"}
	cacheControlNever  = []string{"no-store"}
	sniffingDisabled   = []string{"nosniff"}
)

// setContentType also forbids caching, because a cached answer could be older than one that another
// client has, and forbids content sniffing, because bodies contain users' text.
func (c *call) setContentType(contentType []string) {
	header := c.writer.Header()
	header["Content-Type"] = contentType
	header["Cache-Control"] = cacheControlNever
	header["X-Content-Type-Options"] = sniffingDisabled
}

// writeResponse writes a complete response.
func (c *call) writeResponse(status int, contentType []string, body []byte) {
	c.setContentType(contentType)
	c.writer.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	if c.body.getFailure() != nil && c.request.ProtoMajor == 1 {
		// The rest of the body must not be parsed as the next request.
		c.writer.Header().Set("Connection", "close")
	}
	c.writer.WriteHeader(status)
	_ = c.writeBytes(body) // After a failed write net/http closes the connection.
}

// writeAppended writes the JSON response that appendBody produces in a pooled buffer.
func (c *call) writeAppended(status int, appendBody func([]byte) []byte) {
	buffer := responseBuffers.Get().(*[]byte)
	*buffer = append(appendBody((*buffer)[:0]), '\n')
	c.writeResponse(status, contentTypeJSON, *buffer)
	if cap(*buffer) <= maxPooledResponseSize {
		responseBuffers.Put(buffer)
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

// writeBytes writes to the response body, with writeTimeout for each transferBufferSize bytes.
func (c *call) writeBytes(data []byte) error {
	for chunk := range slices.Chunk(data, transferBufferSize) {
		_ = c.controller.SetWriteDeadline(time.Now().Add(c.limits.writeTimeout)) // Write reports a closed connection.
		if _, err := c.writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// streamBytes sends one piece of a streamed response. The time that the client takes to read it does
// not count against the store.
func (c *call) streamBytes(data []byte) error {
	resume := c.suspendTimeout()
	defer resume()
	if err := c.writeBytes(data); err != nil {
		return err
	}
	return c.controller.Flush()
}

// suspendTimeout keeps the progress timeout from expiring until resume is called, which restarts it.
func (c *call) suspendTimeout() (resume func()) {
	const reportsPerTimeout = 4
	interval := c.limits.progressTimeout / reportsPerTimeout
	var isResumed atomic.Bool
	var reportProgress func()
	reportProgress = func() {
		if !isResumed.Load() {
			progress.Report(c.ctx)
			time.AfterFunc(interval, reportProgress)
		}
	}
	progress.Report(c.ctx)
	timer := time.AfterFunc(interval, reportProgress)
	return func() {
		isResumed.Store(true)
		timer.Stop()
		progress.Report(c.ctx)
	}
}
