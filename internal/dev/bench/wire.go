package bench

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"

	"serafin.example/store/internal/base/timing"
)

// This file is the subset of HTTP/1.1 that the client uses. Request.Write and ReadResponse of net/http
// are general, and allocate for every header field.

const writeBufferSize = 64 << 10

// writers is shared by all connections, so that a request is assembled in memory that is in the CPU's cache.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

// retainedHeaderNames lists the response fields that the client reads. All others are skipped.
var retainedHeaderNames = []string{"Content-Range", "Retry-After", timing.HeaderName, "Serafin-Node"}

// writeRequest requires a known ContentLength and valid header values.
func writeRequest(socket io.Writer, request *http.Request) error {
	writer := writers.Get().(*bufio.Writer)
	defer writers.Put(writer)
	writer.Reset(socket)
	head := appendStrings(writer.AvailableBuffer(), request.Method, " ", request.URL.RequestURI(), " HTTP/1.1\r\nHost: ", request.Host, "\r\n")
	for name, values := range request.Header {
		head = appendStrings(head, name, ": ", values[0], "\r\n")
	}
	if request.Body != nil {
		defer request.Body.Close()
		head = append(strconv.AppendInt(append(head, "Content-Length: "...), request.ContentLength, 10), "\r\n"...)
	}
	_, _ = writer.Write(append(head, "\r\n"...)) // Flush reports the error.
	if request.Body != nil {
		if _, err := writer.ReadFrom(request.Body); err != nil {
			return err
		}
	}
	return writer.Flush()
}

func appendStrings(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}

// readResponseHead sets the status code, ContentLength, Close and the retained header fields of response.
func readResponseHead(reader *bufio.Reader, response *http.Response) (isChunked bool, err error) {
	line, err := readLine(reader)
	if err != nil {
		return false, err
	}
	version, status, _ := bytes.Cut(line, []byte(" "))
	code, _, _ := bytes.Cut(status, []byte(" "))
	if response.StatusCode, err = strconv.Atoi(string(code)); err != nil || string(version) != "HTTP/1.1" || response.StatusCode < http.StatusOK {
		return false, fmt.Errorf("status line %q is not that of a final HTTP/1.1 response", line)
	}
	response.ContentLength = -1
	for {
		if line, err = readLine(reader); err != nil || len(line) == 0 {
			return isChunked, err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case isToken(name, "Content-Length"):
			if response.ContentLength, err = strconv.ParseInt(string(value), 10, 64); err != nil || response.ContentLength < 0 {
				return false, fmt.Errorf("Content-Length %q is not a byte count", value)
			}
		case isToken(name, "Transfer-Encoding"):
			isChunked = isToken(value, "chunked")
		case isToken(name, "Connection"):
			response.Close = isToken(value, "close")
		default:
			retainHeader(response, name, value)
		}
	}
}

func retainHeader(response *http.Response, name, value []byte) {
	for _, retainedName := range retainedHeaderNames {
		if isToken(name, retainedName) {
			if response.Header == nil {
				response.Header = http.Header{}
			}
			response.Header.Set(retainedName, string(value))
		}
	}
}

func isToken(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}

// readLine returns a line without its terminator. The line is valid until the next read.
func readLine(reader *bufio.Reader) ([]byte, error) {
	line, err := reader.ReadSlice('\n')
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return bytes.TrimRight(line, "\r\n"), err
}

// bodyReader reads one response body from a connection.
type bodyReader struct {
	source *bufio.Reader
	chunks io.Reader // nil unless the body is chunked
	// remainingSize is 0 at the end of the body, and -1 while the size is unknown.
	remainingSize int64
}

func newBodyReader(source *bufio.Reader, method string, response *http.Response, isChunked bool) bodyReader {
	switch {
	case method == http.MethodHead || response.StatusCode == http.StatusNoContent:
		return bodyReader{}
	case isChunked:
		return bodyReader{source: source, chunks: httputil.NewChunkedReader(source), remainingSize: -1}
	default:
		return bodyReader{source: source, remainingSize: response.ContentLength}
	}
}

func (b *bodyReader) Read(buffer []byte) (byteCount int, err error) {
	switch {
	case b.remainingSize == 0:
		return 0, io.EOF
	case b.chunks != nil:
		if byteCount, err = b.chunks.Read(buffer); errors.Is(err, io.EOF) {
			err = b.skipTrailer()
		}
		return byteCount, err
	case b.remainingSize < 0:
		return b.source.Read(buffer) // The body ends with the connection.
	}
	byteCount, err = b.source.Read(buffer[:min(int64(len(buffer)), b.remainingSize)])
	if b.remainingSize -= int64(byteCount); errors.Is(err, io.EOF) && b.remainingSize > 0 {
		err = io.ErrUnexpectedEOF
	}
	return byteCount, err
}

func (b *bodyReader) skipTrailer() error {
	for {
		line, err := readLine(b.source)
		if err != nil {
			return err
		}
		if len(line) == 0 {
			b.remainingSize = 0
			return io.EOF
		}
	}
}
