package httpserver

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"

	"github.com/valyala/fasthttp"
)

const continueResponse = "HTTP/1.1 100 Continue\r\n\r\n"

// errIgnoredEncoding refuses the obsolete coding "identity", which fasthttp ignores. A proxy could
// frame such a request differently.
var errIgnoredEncoding = errors.New("header Transfer-Encoding is not chunked")

func (c *connection) readHead() error {
	c.socket.limitAllReads(c.server.options.HeaderTimeout)
	for err := c.head.Read(c.reader); err != nil; err = c.head.Read(c.reader) {
		if _, isTooLong := errors.AsType[*fasthttp.ErrSmallBuffer](err); !isTooLong || !c.enlargeReader() {
			return err
		}
	}
	c.request = Request{Method: internMethod(c.head.Method()), ContentLength: int64(c.head.ContentLength())}
	if c.request.ContentLength != UnknownLength && hasTransferEncoding(c.head.RawHeaders()) {
		return errIgnoredEncoding
	}
	if c.request.ContentLength < UnknownLength {
		// The request has neither Content-Length nor Transfer-Encoding.
		c.request.ContentLength = 0
	}
	target := string(c.head.RequestURI())
	c.request.Path, c.request.RawQuery, _ = strings.Cut(target, "?")
	if strings.HasPrefix(target, "/") && !strings.Contains(c.request.Path, "%") {
		return nil
	}
	parsed, err := url.ParseRequestURI(target)
	if err == nil {
		c.request.Path = getPath(parsed)
	}
	return err
}

func hasTransferEncoding(rawHeaders []byte) bool {
	const prefix = "Transfer-Encoding:"
	for line := range bytes.Lines(rawHeaders) {
		if len(line) > len(prefix) && bytes.EqualFold(line[:len(prefix)], []byte(prefix)) {
			return true
		}
	}
	return false
}

// getPath does not let an encoded slash separate segments.
func getPath(target *url.URL) string {
	if strings.Contains(strings.ToUpper(target.RawPath), "%2F") {
		return target.RawPath
	}
	return target.Path
}

func internMethod(method []byte) string {
	for _, known := range [...]string{http.MethodGet, http.MethodPost, http.MethodPut} {
		if string(method) == known {
			return known
		}
	}
	return string(method)
}

// GetRequest implements Exchange.
func (c *connection) GetRequest() Request { return c.request }

// GetHeader implements Exchange.
func (c *connection) GetHeader(name string) []byte { return c.head.Peek(name) }

// CountHeaders implements Exchange.
func (c *connection) CountHeaders(name string) int { return len(c.head.PeekAll(name)) }

// CopyHeaders implements Exchange.
func (c *connection) CopyHeaders() http.Header {
	header := http.Header{}
	for name, value := range c.head.All() {
		header.Add(string(name), string(value))
	}
	return header
}

// requestBody is the framing state of the current request's body.
type requestBody struct {
	remainingLength int64
	// chunks decodes a body of UnknownLength.
	chunks io.Reader
	// isContinueExpected is true until the interim response has been sent.
	isContinueExpected bool
	// err is the result of every further read: nil, io.EOF or a failure.
	err error
}

func (c *connection) openBody() {
	c.body = requestBody{remainingLength: c.request.ContentLength}
	switch c.request.ContentLength {
	case 0:
		c.body.err = io.EOF
		return
	case UnknownLength:
		c.enlargeReader()
		c.body.chunks = httputil.NewChunkedReader(c.reader)
	}
	c.body.isContinueExpected = c.head.IsHTTP11() && bytes.EqualFold(c.GetHeader("Expect"), []byte("100-continue"))
	c.socket.limitEachRead(getBodyTimeout(&c.server.options, c))
}

// ReadBody implements Exchange.
func (c *connection) ReadBody(buffer []byte) (length int, err error) {
	body := &c.body
	if body.isContinueExpected && !c.response.hasHeader {
		body.isContinueExpected, body.err = false, c.socket.writeAll([]byte(continueResponse))
	}
	switch {
	case body.err != nil || len(buffer) == 0:
	case body.chunks != nil:
		length, body.err = c.readChunked(buffer)
	default:
		length, body.err = c.readCounted(buffer)
	}
	if body.err != nil && !errors.Is(body.err, io.EOF) {
		// The rest of the body must not be parsed as the next request.
		c.mustClose = true
	}
	return length, body.err
}

func (c *connection) readCounted(buffer []byte) (int, error) {
	length, err := c.reader.Read(buffer[:min(int64(len(buffer)), c.body.remainingLength)])
	if c.body.remainingLength -= int64(length); c.body.remainingLength == 0 {
		return length, io.EOF
	}
	return length, convertEOF(err)
}

func (c *connection) readChunked(buffer []byte) (int, error) {
	if _, err := c.reader.Peek(1); err != nil {
		return 0, convertEOF(err)
	}
	// The decoder would wait for all of a chunk that fits, and so hide the progress of a slow client.
	length, err := c.body.chunks.Read(buffer[:min(len(buffer), c.reader.Buffered())])
	if errors.Is(err, io.EOF) {
		err = cmp.Or(c.discardTrailer(), err)
	}
	return length, err
}

func (c *connection) discardTrailer() error {
	var trailer fasthttp.RequestHeader
	err := trailer.ReadTrailer(c.reader)
	if errors.Is(err, fasthttp.ErrTimeout) {
		return os.ErrDeadlineExceeded
	}
	return convertEOF(err)
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// discardBody follows the response. A client that reads only after it has sent everything then gets
// the response instead of a reset, and the connection stays reusable.
func (c *connection) discardBody() {
	if c.body.err == nil {
		c.limitDiscarding()
		_, _ = io.Copy(io.Discard, readerFunction(c.ReadBody)) // ReadBody sets mustClose on a failure.
	}
}

type readerFunction func(buffer []byte) (int, error)

func (read readerFunction) Read(buffer []byte) (int, error) { return read(buffer) }
