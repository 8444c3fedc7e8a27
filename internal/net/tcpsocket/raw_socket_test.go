package tcpsocket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server net.Conn) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcp.Close()
	dialed, err := net.Dial("tcp", tcp.Addr().String())
	require.NoError(t, err)
	server, err = WrapListener(tcp).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), server.Close() })
	return Wrap(dialed), server
}

func TestTransfersMoreThanTheSocketBuffersHold(t *testing.T) {
	client, server := connectPair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = client.Write(sent)
		_ = client.(*connection).CloseWrite()
	}()
	head := make([]byte, len(sent)/2)
	_, err := io.ReadFull(server, head)
	require.NoError(t, err)
	EnableReadAhead(server)
	received, err := io.ReadAll(io.MultiReader(bytes.NewReader(head), server))
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
}

// net/http interrupts its background read with a deadline, and requires a net.Error that is a timeout.
func TestDeadlineInterruptsRead(t *testing.T) {
	client, _ := connectPair(t)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	var netError net.Error
	require.ErrorAs(t, err, &netError)
	require.True(t, netError.Timeout())
}

func TestWriteToClosedPeerFails(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, server.Close())
	_, err := client.Write(make([]byte, 16<<20))
	require.Error(t, err)
}
