package httpserver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// testDeadline only keeps a failing test from hanging.
	testDeadline    = 30 * time.Second
	shortTimeout    = 500 * time.Millisecond
	maxHeaderLength = 64 << 10
	getRequest      = "GET /next HTTP/1.1\r\nHost: test\r\n\r\n"
	chunkedHead     = "POST /chunked HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n"
)

// echoRequest answers with the path, the query and the body. The path selects the other behaviors.
func echoRequest(exchange Exchange) {
	request, status := exchange.GetRequest(), http.StatusOK
	text := []byte(request.Path + "|" + request.RawQuery + "|")
	if request.Path != "/unread" {
		body, err := io.ReadAll(readerFunction(exchange.ReadBody))
		if text = append(text, body...); err != nil {
			status = http.StatusBadRequest
		}
	}
	length := int64(len(text))
	switch request.Path {
	case "/stream":
		length = UnknownLength
	case "/short":
		length++
	case "/empty":
		status = http.StatusNoContent
	case "/panic":
		panic("expected by the test")
	}
	exchange.WriteHeader(status, length)
	_ = exchange.WriteBody(text) // The client checks the result.
}

func newOptions(handler Handler) Options {
	return Options{
		Handler: handler, MaxHeaderLength: maxHeaderLength, GetConnectionLimit: func() int { return 1024 },
		HeaderTimeout: testDeadline, BodyTimeout: testDeadline, WriteTimeout: testDeadline, IdleTimeout: testDeadline,
	}
}

func openListener(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startServer(t testing.TB, options Options) (*Server, string) {
	server, listener := New(options), openListener(t)
	go func() { _ = server.Serve(listener) }() // It ends with the cleanup.
	t.Cleanup(func() { server.Close() })
	return server, listener.Addr().String()
}

type testClient struct {
	net.Conn
	t      testing.TB
	reader *bufio.Reader
}

func openClient(t testing.TB, address string) *testClient {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	require.NoError(t, socket.SetDeadline(time.Now().Add(testDeadline/2)))
	t.Cleanup(func() { socket.Close() })
	return &testClient{socket, t, bufio.NewReader(socket)}
}

func (c *testClient) sendText(text string) {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
}

// receiveResponse returns the status and the body as one string.
func (c *testClient) receiveResponse(method string) string {
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

func (c *testClient) requireClosed() {
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func formatPost(path, body string, extraLines ...string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n%s\r\n%s", path, len(body), strings.Join(append(extraLines, ""), "\r\n"), body)
}

// Each request is followed at once by another, which must be answered unless the connection has to close.
func TestFraming(t *testing.T) {
	_, address := startServer(t, newOptions(echoRequest))
	const invalid = "400 the request is not valid HTTP/1\n"
	large := strings.Repeat("x", 3*outputBufferSize)
	for name, test := range map[string]struct {
		request, expected string
		isLast            bool
	}{
		"body":                 {formatPost("/a?b=%41", "c"), "200 /a|b=%41|c", false},
		"large body":           {formatPost("/a", large), "200 /a||" + large, false},
		"no length":            {"POST /a HTTP/1.1\r\nHost: test\r\n\r\n", "200 /a||", false},
		"GET with body":        {"GET /a HTTP/1.1\r\nHost: test\r\ncontent-length: 1\r\n\r\nc", "200 /a||c", false},
		"unread body":          {formatPost("/unread", getRequest+large), "200 /unread||", false},
		"chunked":              {chunkedHead + "1\r\na\r\n2;x=y\r\nbc\r\n0\r\n\r\n", "200 /chunked||abc", false},
		"trailer":              {chunkedHead + "1\r\na\r\n0\r\nName: value\r\n\r\n", "200 /chunked||a", false},
		"unread chunks":        {strings.Replace(chunkedHead, "/chunked", "/unread", 1) + "1\r\na\r\n0\r\n\r\n", "200 /unread||", false},
		"chunked response":     {formatPost("/stream", large), "200 /stream||" + large, false},
		"no content":           {formatPost("/empty", ""), "204 ", false},
		"HEAD":                 {"HEAD /stream HTTP/1.1\r\nHost: test\r\n\r\n", "200 ", false},
		"escaped path":         {formatPost("/%41", ""), "200 /A||", false},
		"escaped slash":        {formatPost("/a%2fb", ""), "200 /a%2fb||", false},
		"absolute target":      {formatPost("http://test/a?b", ""), "200 /a|b|", false},
		"long header":          {formatPost("/a", "c", "Name: "+large[:maxHeaderLength-100]), "200 /a||c", false},
		"HTTP/1.0 keep-alive":  {"GET /a HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", "200 /a||", false},
		"HTTP/1.0 stream":      {"GET /stream HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", "200 /stream||", true},
		"close":                {formatPost("/unread", large, "Connection: close"), "200 /unread||", true},
		"unanswered Expect":    {formatPost("/unread", "c", "Expect: 100-continue"), "200 /unread||", true},
		"short response":       {formatPost("/short", ""), io.ErrUnexpectedEOF.Error(), true},
		"invalid chunk":        {chunkedHead + "z\r\n", "400 /chunked||", true},
		"length and chunks":    {formatPost("/a", "0\r\n\r\n", "Transfer-Encoding: chunked"), "200 /a||", true},
		"two lengths":          {formatPost("/a", "c", "Content-Length: 0"), invalid, true},
		"unknown coding":       {formatPost("/a", "c", "Transfer-Encoding: gzip"), invalid, true},
		"identity coding":      {formatPost("/a", "c", "transfer-encoding: identity"), invalid, true},
		"invalid escape":       {formatPost("/%zz", ""), invalid, true},
		"invalid request line": {"invalid\r\n\r\n", invalid, true},
		"too long target":      {formatPost("/"+large, ""), "414 the request line is too long\n", true},
		"too long header":      {formatPost("/a", "", "Name: "+large), "431 the request's headers are too long\n", true},
	} {
		t.Run(name, func(t *testing.T) {
			client := openClient(t, address)
			client.sendText(test.request + getRequest)
			method, _, _ := strings.Cut(test.request, " ")
			require.Equal(t, test.expected, client.receiveResponse(method))
			if test.isLast {
				client.requireClosed()
			} else {
				require.Equal(t, "200 /next||", client.receiveResponse("GET"))
			}
		})
	}
}

func TestPanicClosesOnlyItsConnection(t *testing.T) {
	_, address := startServer(t, newOptions(echoRequest))
	failing, other := openClient(t, address), openClient(t, address)
	failing.sendText(formatPost("/panic", ""))
	failing.requireClosed()
	other.sendText(getRequest)
	require.Equal(t, "200 /next||", other.receiveResponse("GET"))
}

func TestPartOfAChunkIsDelivered(t *testing.T) {
	_, address := startServer(t, newOptions(func(exchange Exchange) {
		_, _ = exchange.ReadBody(make([]byte, 1<<20)) // The test only requires that it returns.
	}))
	client := openClient(t, address)
	client.sendText(chunkedHead + "100000\r\n" + strings.Repeat("x", 2*maxHeaderLength))
	require.Equal(t, "200 ", client.receiveResponse("POST"))
}

func TestStalledChunkedBodyIsATimeout(t *testing.T) {
	for _, body := range []string{"1", "1\r\na", "1\r\na\r\n0\r\n", "1\r\na\r\n0\r\nName: val"} {
		results := make(chan error, 1)
		options := newOptions(func(exchange Exchange) {
			_, err := io.ReadAll(readerFunction(exchange.ReadBody))
			results <- err
		})
		options.BodyTimeout = shortTimeout
		_, address := startServer(t, options)
		openClient(t, address).sendText(chunkedHead + body)
		require.ErrorIs(t, <-results, os.ErrDeadlineExceeded, "body %q", body)
	}
}

func TestHeaderTimeoutCoversTheWholeHead(t *testing.T) {
	options := newOptions(echoRequest)
	options.HeaderTimeout = shortTimeout
	_, address := startServer(t, options)
	silent, slow := openClient(t, address), openClient(t, address)
	go func() {
		for text := "GET / HTTP/1.1\r\nName: "; ; text = "x" {
			if _, err := io.WriteString(slow, text); err != nil {
				return
			}
			time.Sleep(shortTimeout / 10)
		}
	}()
	silent.requireClosed()
	slow.requireClosed()
}

func TestIdleTimeoutClosesConnection(t *testing.T) {
	options := newOptions(echoRequest)
	options.IdleTimeout = shortTimeout
	_, address := startServer(t, options)
	client := openClient(t, address)
	client.sendText(getRequest)
	client.receiveResponse("GET")
	client.requireClosed()
}

func TestWatchDisconnect(t *testing.T) {
	disconnected := make(chan struct{})
	_, address := startServer(t, newOptions(func(exchange Exchange) {
		exchange.WatchDisconnect(func() { close(disconnected) })
		if exchange.GetRequest().Path == "/wait" {
			<-disconnected
		}
		echoRequest(exchange)
	}))
	client := openClient(t, address)
	for range 100 {
		client.sendText(getRequest)
		require.Equal(t, "200 /next||", client.receiveResponse("GET"))
	}
	client.sendText(formatPost("/wait", ""))
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	require.Equal(t, "200 /wait||", client.receiveResponse("POST"))
}

func TestShutdownWaitsForRunningRequests(t *testing.T) {
	server, address := startServer(t, newOptions(echoRequest))
	idle, busy := openClient(t, address), openClient(t, address)
	idle.sendText(getRequest)
	idle.receiveResponse("GET")
	busy.sendText(strings.TrimSuffix(formatPost("/a", "c", "Expect: 100-continue"), "c"))
	require.Equal(t, "100 ", busy.receiveResponse("POST"))

	ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
	defer cancel()
	require.ErrorIs(t, server.Shutdown(ctx), context.DeadlineExceeded)
	idle.requireClosed()
	busy.sendText("c")
	require.Equal(t, "200 /a||c", busy.receiveResponse("POST"))
	busy.requireClosed()
	require.NoError(t, server.Shutdown(t.Context()))
}

func TestShutdownAnswersProbesUntilRunningRequestsEnd(t *testing.T) {
	server, address := startServer(t, newOptions(func(exchange Exchange) {
		if exchange.GetRequest().IsAfterShutdown {
			exchange.AddHeader("Late", "true")
		}
		echoRequest(exchange)
	}))
	busy := openClient(t, address)
	busy.sendText(strings.TrimSuffix(formatPost("/a", "c", "Expect: 100-continue"), "c"))
	require.Equal(t, "100 ", busy.receiveResponse("POST"))
	stopped := make(chan error, 1)
	go func() { stopped <- server.Shutdown(t.Context()) }()
	<-server.GetStopping()

	probe, err := http.Get("http://" + address + "/readyz")
	require.NoError(t, err)
	probe.Body.Close()
	require.True(t, probe.Close)
	require.Equal(t, "true", probe.Header.Get("Late"))
	busy.sendText("c")
	require.Equal(t, "200 /a||c", busy.receiveResponse("POST"))
	require.NoError(t, <-stopped)
	_, err = net.Dial("tcp", address)
	require.Error(t, err)
}

func TestTLSServesBothVersions(t *testing.T) {
	for majorVersion := 1; majorVersion <= 2; majorVersion++ {
		source := httptest.NewUnstartedServer(nil)
		source.EnableHTTP2 = majorVersion == 2
		source.StartTLS()
		source.Close()
		options := newOptions(echoRequest)
		options.TLSConfig = source.TLS
		server, address := startServer(t, options)
		response, err := source.Client().Post("https://"+address+"/a?b", "", strings.NewReader("c"))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, "/a|b|c", string(body))
		require.Equal(t, majorVersion, response.ProtoMajor)

		plain := openClient(t, address)
		plain.sendText(getRequest)
		require.Equal(t, "400 this port requires HTTPS\n", plain.receiveResponse("GET"))
		require.NoError(t, server.Shutdown(t.Context()))
	}
}
