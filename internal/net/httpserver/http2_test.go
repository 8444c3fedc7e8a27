package httpserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startHTTP2Server(t *testing.T, options Options) (client *http.Client, baseURL string) {
	source := httptest.NewUnstartedServer(nil)
	source.EnableHTTP2 = true
	source.StartTLS()
	source.Close()
	options.TLSConfig = source.TLS
	_, address := startServer(t, options)
	return source.Client(), "https://" + address
}

// stallingConn stops reading once isStalled is set, until ended is closed.
type stallingConn struct {
	net.Conn
	isStalled *atomic.Bool
	ended     <-chan struct{}
}

func (c stallingConn) Read(buffer []byte) (int, error) {
	if c.isStalled.Load() {
		<-c.ended
	}
	return c.Conn.Read(buffer)
}

func TestHTTP2ClientThatStopsReadingIsDisconnected(t *testing.T) {
	// The windows of the streams together exceed the sockets' buffers.
	const streamCount = 32
	stalled, writeErrors := make(chan struct{}), make(chan error, streamCount)
	options := newOptions(func(exchange Exchange) {
		exchange.WriteHeader(http.StatusOK, -1)
		err := exchange.Flush()
		for <-stalled; err == nil; {
			err = exchange.WriteBody(make([]byte, 1<<20))
		}
		writeErrors <- err
	})
	options.WriteTimeout = 2 * time.Second
	client, baseURL := startHTTP2Server(t, options)
	var isStalled atomic.Bool
	client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return stallingConn{socket, &isStalled, t.Context().Done()}, err
	}
	for range streamCount {
		response, err := client.Get(baseURL)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
	}
	isStalled.Store(true)
	close(stalled)
	require.Eventually(t, func() bool { return len(writeErrors) == streamCount }, testDeadline, 10*time.Millisecond)
}

func TestUnreadHTTP2BodiesBlockNoOtherUpload(t *testing.T) {
	const unreadCount, bodySize = 16, 4 << 20
	started, released := make(chan struct{}), make(chan struct{})
	client, baseURL := startHTTP2Server(t, newOptions(func(exchange Exchange) {
		if exchange.GetRequest().Path == "/unread" {
			started <- struct{}{}
			<-released
		}
		receivedSize, buffer := 0, make([]byte, 32<<10)
		for hasMore := true; hasMore; {
			length, err := exchange.ReadBody(buffer)
			receivedSize, hasMore = receivedSize+length, err == nil
		}
		assert.Equal(t, bodySize, receivedSize)
		exchange.WriteHeader(http.StatusNoContent, 0)
	}))
	client.Timeout = testDeadline
	sendUpload := func(path string) {
		if response, err := client.Post(baseURL+path, "", bytes.NewReader(make([]byte, bodySize))); assert.NoError(t, err) {
			response.Body.Close()
		}
	}
	var uploads sync.WaitGroup
	for range unreadCount {
		uploads.Go(func() { sendUpload("/unread") })
		<-started
	}
	sendUpload("/read")
	close(released)
	uploads.Wait()
}

func TestHTTP2PauseBetweenWritesIsNoWriteTimeout(t *testing.T) {
	const writeTimeout = time.Second
	options := newOptions(func(exchange Exchange) {
		exchange.WriteHeader(http.StatusOK, UnknownLength)
		_, _ = exchange.WriteBody([]byte("a")), exchange.Flush()
		time.Sleep(writeTimeout * 3 / 2)
		_ = exchange.WriteBody([]byte("b"))
	})
	options.WriteTimeout = writeTimeout
	client, url := startHTTP2Server(t, options)
	response, err := client.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "ab", string(body))
}
