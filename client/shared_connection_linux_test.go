package client

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// readLog holds the times of a node's reads.
type readLog struct {
	mutex sync.Mutex
	times []time.Time
}

func (l *readLog) recordTime() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.times = append(l.times, time.Now())
}

// hasStall reports whether the node has, up to now, ever read so slowly that a client may correctly abandon it.
func (l *readLog) hasStall() bool {
	const windowReadCount = 64
	l.recordTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, readTime := range l.times {
		if readTime.Sub(l.times[max(index-windowReadCount, 0)]) > minFinalStall/2 {
			return true
		}
	}
	return time.Since(l.times[0]) > baseIdleTimeout
}

// slowListener accepts connections that read at most 1 KiB per millisecond.
type slowListener struct {
	net.Listener
	reads *readLog
}

type slowConnection struct {
	net.Conn
	reads *readLog
}

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection, l.reads}, err
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Millisecond)
	c.reads.recordTime()
	return c.Conn.Read(buffer[:min(len(buffer), 1<<10)])
}

// startSlowHTTP2Node returns a client of a node that answers no probe. Its segments have the size of Ethernet's.
func startSlowHTTP2Node(t *testing.T, reads *readLog, handle http.HandlerFunc) *Client {
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400))
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10))
		})
	}}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if assert.Equal(t, 2, request.ProtoMajor); request.URL.Path == "/readyz" {
			<-request.Context().Done()
			return
		}
		handle(writer, request)
	}))
	require.NoError(t, server.Listener.Close())
	server.Listener, server.EnableHTTP2 = slowListener{listener, reads}, true
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return newTestClient(t, Options{Transport: server.Client().Transport, DisableRetries: true}, []string{server.URL})
}

func TestRequestBehindAnotherUploadOfItsHTTP2ConnectionIsNotAbandoned(t *testing.T) {
	t.Parallel()
	for deadline := time.Now().Add(2 * time.Minute); ; {
		var reads readLog
		if err := sendActionBehindUpload(t, &reads); err == nil || !reads.hasStall() || time.Now().After(deadline) {
			require.NoError(t, err)
			return
		}
	}
}

func sendActionBehindUpload(t *testing.T, reads *readLog) error {
	content, uploadStarted, uploadReceived := make([]byte, 2<<20), make(chan struct{}), make(chan struct{})
	api := startSlowHTTP2Node(t, reads, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			<-uploadReceived
			serveReceipt(0, writer, request)
			return
		}
		close(uploadStarted)
		_, _ = io.Copy(io.Discard, request.Body)
		close(uploadReceived)
		writeFileReceipt(writer, content)
	})
	reads.recordTime()
	uploadErrors := make(chan error, 1)
	go func() {
		_, err := api.UploadFile(t.Context(), NewFile("", content))
		uploadErrors <- err
	}()
	select {
	case <-uploadStarted:
	case err := <-uploadErrors:
		return errors.Join(errors.New("the upload ended before the action began"), err)
	}
	_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
	return errors.Join(err, <-uploadErrors)
}

func TestProbesOfAnHTTP2ConnectionDoNotKeepASilentNode(t *testing.T) {
	t.Parallel()
	api := startSlowHTTP2Node(t, new(readLog), func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
	require.ErrorContains(t, err, "no response to any request or probe")
}
