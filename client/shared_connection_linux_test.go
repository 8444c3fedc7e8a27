package client

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// slowListener accepts connections that read at most 1 KiB per millisecond.
type slowListener struct{ net.Listener }

type slowConnection struct{ net.Conn }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 1<<10)])
}

// startSlowHTTP2Node returns a client of a node that answers no probe. Its segments have the size of Ethernet's.
func startSlowHTTP2Node(t *testing.T, handle http.HandlerFunc) *Client {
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
	server.Listener, server.EnableHTTP2 = slowListener{listener}, true
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return newTestClient(t, Options{Transport: server.Client().Transport, DisableRetries: true}, []string{server.URL})
}

func TestRequestBehindAnotherUploadOfItsHTTP2ConnectionIsNotAbandoned(t *testing.T) {
	t.Parallel()
	content, uploadStarted, uploadReceived := make([]byte, 2<<20), make(chan struct{}), make(chan struct{})
	api := startSlowHTTP2Node(t, func(writer http.ResponseWriter, request *http.Request) {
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
	uploadErrors := make(chan error, 1)
	go func() {
		_, err := api.UploadFile(t.Context(), NewFile("", content))
		uploadErrors <- err
	}()
	select {
	case <-uploadStarted:
	case err := <-uploadErrors:
		require.NoError(t, err)
	}
	_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
	require.NoError(t, err)
	require.NoError(t, <-uploadErrors)
}

func TestProbesOfAnHTTP2ConnectionDoNotKeepASilentNode(t *testing.T) {
	t.Parallel()
	api := startSlowHTTP2Node(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
	require.ErrorContains(t, err, "no response to any request or probe")
}
