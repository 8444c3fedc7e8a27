package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/net/tcpsocket"
)

// scriptedConn delivers input in reads of at most readSize bytes, and discards its output.
type scriptedConn struct {
	net.Conn
	input    *bytes.Reader
	readSize int
}

func (c *scriptedConn) Read(buffer []byte) (int, error) {
	return c.input.Read(buffer[:min(len(buffer), c.readSize)])
}
func (*scriptedConn) Write(data []byte) (int, error)   { return len(data), nil }
func (*scriptedConn) SetReadDeadline(time.Time) error  { return nil }
func (*scriptedConn) SetWriteDeadline(time.Time) error { return nil }

// parsedRequest is a request whose body was read to its end.
type parsedRequest struct{ method, idempotencyKey, body string }

func parseWithServer(input []byte, readSize int) (requests []parsedRequest) {
	handle := func(exchange Exchange) {
		if body, err := io.ReadAll(readerFunction(exchange.ReadBody)); err == nil {
			requests = append(requests, parsedRequest{exchange.GetRequest().Method, string(exchange.GetHeader("Idempotency-Key")), string(body)})
		}
	}
	server := New(Options{Handler: handle, MaxHeaderLength: 2 * readBufferSize})
	(&connection{entry: new(tcpsocket.TrackedConnection), server: server}).serveRequests(&scriptedConn{input: bytes.NewReader(input), readSize: readSize})
	return requests
}

// parseWithStandardLibrary also returns the error that ended the input.
func parseWithStandardLibrary(input []byte) (requests []parsedRequest, _ error) {
	for reader := bufio.NewReader(bytes.NewReader(input)); ; {
		// RFC 9112, section 2.2 lets a server skip empty lines before a request.
		for next, _ := reader.Peek(1); len(next) == 1 && (next[0] == '\r' || next[0] == '\n'); next, _ = reader.Peek(1) {
			_, _ = reader.Discard(1)
		}
		request, err := http.ReadRequest(reader)
		if err != nil {
			return requests, err
		}
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return requests, err
		}
		requests = append(requests, parsedRequest{request.Method, request.Header.Get("Idempotency-Key"), string(body)})
	}
}

// FuzzFraming checks that the server finds the request boundaries that net/http finds, however the input is
// split. Behind a proxy that shares connections, any difference lets one client's body become another's request.
func FuzzFraming(f *testing.F) {
	const next = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
	for _, seed := range []string{
		"POST /a HTTP/1.1\r\nHost: h\r\nIdempotency-Key: k\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\nabc",
		"GET /a HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\n\r\nabc",
		"PUT /a HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n3;x=y\r\nabc\r\n0\r\nTrailer-Name: 1\r\n\r\n",
		"PUT /a HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n",
		"PUT /a HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nContent-Length: 4\r\n\r\n0\r\n\r\n",
		"PUT /a HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
		"PUT /a HTTP/1.1\r\nHost: h\r\nTransfer-Encoding:\r\n chunked\r\n\r\n0\r\n\r\n",
		"PUT /a HTTP/1.1\r\nHost: h\r\nContent-Length : 3\r\n\r\nabc",
		"PUT /a HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\nContent-Length: 0\r\n\r\nabc",
		"PUT /a HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"PUT /a HTTP/1.1\nHost: h\nContent-Length: 3\n\nabc",
	} {
		f.Add([]byte(seed+next), uint8(0))
	}
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8) {
		actual := parseWithServer(input, len(input)+1)
		expected, err := parseWithStandardLibrary(input)
		require.LessOrEqual(t, len(actual), len(expected), "net/http stops with %v, but the server found %q", err, actual)
		for _, requests := range [][]parsedRequest{actual, parseWithServer(input, int(readSize)+1)} {
			require.Len(t, requests, len(actual))
			for index, request := range requests {
				require.Equal(t, expected[index], request)
			}
		}
	})
}
