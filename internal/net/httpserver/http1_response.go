package httpserver

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// outputBufferSize is the largest response that is sent with one write. Copying more would cost
	// more than a second write.
	outputBufferSize = 32 << 10
	// refusalTimeout limits the write of a refusal, which fits any socket buffer.
	refusalTimeout = time.Second
	lineEnd        = "\r\n"
)

var errBodyTooLong = errors.New("the response body exceeds its Content-Length")

// outputBuffers are held only between WriteHeader and the end of the response, so that the few in use stay in the CPU's cache.
var outputBuffers = sync.Pool{New: func() any { return new([outputBufferSize]byte) }}

// response is the state of the current request's response.
type response struct {
	// headerLines holds the result of AddHeader.
	headerLines []byte
	hasHeader   bool
	isChunked   bool
	isBodyless  bool
	// remainingLength is negative if the length is unknown.
	remainingLength int64
	pooled          *[outputBufferSize]byte
	output          []byte
	err             error
}

// WriteInterimResponse implements Exchange.
func (c *connection) WriteInterimResponse(status int) error {
	if c.response.err == nil && c.head.IsHTTP11() {
		c.response.err = c.socket.writeAll(fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n\r\n", status, http.StatusText(status)))
	}
	return c.response.err
}

// AddHeader implements Exchange.
func (c *connection) AddHeader(name, value string) {
	r := &c.response
	r.headerLines = append(append(append(append(r.headerLines, name...), ": "...), value...), lineEnd...)
}

// WriteHeader implements Exchange.
func (c *connection) WriteHeader(status int, contentLength int64) {
	r, isHTTP11 := &c.response, c.head.IsHTTP11()
	r.hasHeader, r.remainingLength, r.pooled = true, contentLength, outputBuffers.Get().(*[outputBufferSize]byte)
	output := strconv.AppendInt(append(r.pooled[:0], "HTTP/1.1 "...), int64(status), 10)
	output = append(append(append(output, ' '), http.StatusText(status)...), lineEnd...)
	output = append(append(output, c.server.date.getLine()...), r.headerLines...)

	r.isBodyless, c.isRefused = c.request.Method == http.MethodHead, slices.Contains(refusalStatuses, status)
	switch {
	case status == http.StatusNoContent || status == http.StatusNotModified:
		r.isBodyless = true
	case contentLength >= 0:
		output = append(strconv.AppendInt(append(output, "Content-Length: "...), contentLength, 10), lineEnd...)
	case r.isBodyless:
	case isHTTP11:
		r.isChunked, output = true, append(output, "Transfer-Encoding: chunked\r\n"...)
	default:
		c.mustClose = true
	}
	// Without the interim response it is unknown whether the client will send the body.
	if c.mustClose = c.mustClose || c.body.isContinueExpected || c.server.isStopping.Load(); c.mustClose {
		output = append(output, "Connection: close\r\n"...)
	} else if !isHTTP11 {
		output = append(output, "Connection: keep-alive\r\n"...)
	}
	output = append(output, lineEnd...)
	r.output = output
}

// WriteBody implements Exchange.
func (c *connection) WriteBody(data []byte) error {
	r := &c.response
	if r.isBodyless || len(data) == 0 || r.err != nil {
		return r.err
	}
	if r.remainingLength >= 0 {
		if r.remainingLength -= int64(len(data)); r.remainingLength < 0 {
			r.err = errBodyTooLong
			return r.err
		}
	}
	if r.isChunked {
		r.output = append(strconv.AppendInt(r.output, int64(len(data)), 16), lineEnd...)
	}
	if len(r.output)+len(data) <= outputBufferSize {
		r.output = append(r.output, data...)
	} else if c.Flush() == nil {
		r.err = c.socket.writeAll(data)
	}
	if r.isChunked {
		r.output = append(r.output, lineEnd...)
	}
	return r.err
}

// Flush implements Exchange.
func (c *connection) Flush() error {
	r := &c.response
	if r.err == nil {
		r.err = c.socket.writeAll(r.output)
	}
	r.output = r.output[:0]
	return r.err
}

func (c *connection) finishResponse() {
	r := &c.response
	if !r.hasHeader {
		c.WriteHeader(http.StatusOK, 0)
	}
	if r.isChunked {
		r.output = append(r.output, "0\r\n\r\n"...)
	}
	if c.Flush() != nil || r.remainingLength > 0 && !r.isBodyless {
		c.mustClose = true
	}
	outputBuffers.Put(r.pooled)
	*r = response{headerLines: r.headerLines[:0]}
}

// writeRefusal answers input that is not a request.
func writeRefusal(socket net.Conn, status int, reason string) {
	// The connection is closed next, so errors make no difference.
	_ = socket.SetWriteDeadline(time.Now().Add(refusalTimeout))
	_, _ = fmt.Fprintf(socket, "HTTP/1.1 %d %s\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: %d\r\nX-Request-Id: %016x\r\nConnection: close\r\n\r\n%s\n",
		status, http.StatusText(status), len(reason)+1, rand.Uint64(), reason)
}

// dateCache formats the header Date once per second.
type dateCache struct{ latest atomic.Pointer[dateLine] }

type dateLine struct {
	unixSecond int64
	text       string
}

func (d *dateCache) getLine() string {
	now, line := time.Now(), d.latest.Load()
	if line == nil || line.unixSecond != now.Unix() {
		line = &dateLine{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + lineEnd}
		d.latest.Store(line)
	}
	return line.text
}
