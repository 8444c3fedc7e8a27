package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

type failingSyncFile struct{ *os.File }

func (failingSyncFile) Sync() error { return syscall.EIO }

func TestCursorIsSavedOnlyAfterDelivery(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"events": [{"envelope_id": "e1", "version": 1}], "cursor": "next"}`)
	}))
	defer server.Close()
	api, err := client.New(client.Options{Token: "token", Sites: []client.Site{{Name: "a", URLs: []string{server.URL}}}})
	require.NoError(t, err)
	requireOutcome := func(output io.Writer, expectedErr error) {
		path := filepath.Join(t.TempDir(), "cursor")
		require.ErrorIs(t, Session{NewPrinter(output, io.Discard, true), api}.PrintFeed(t.Context(), FeedOptions{CursorPath: path}), expectedErr)
		_, err := os.Stat(path)
		require.Equal(t, expectedErr == nil, err == nil, "the cursor file exists")
	}

	file, err := os.Create(filepath.Join(t.TempDir(), "events"))
	require.NoError(t, err)
	defer file.Close()
	requireOutcome(file, nil)
	requireOutcome(failingSyncFile{file}, syscall.EIO)
	for readSize, expectedErr := range map[int]error{1: syscall.EPIPE, 4096: nil} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		go func() {
			defer reader.Close()
			_, _ = reader.Read(make([]byte, readSize))
		}()
		requireOutcome(writer, expectedErr)
		require.NoError(t, writer.Close())

		sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		go func() {
			peer := os.NewFile(uintptr(sockets[0]), "peer")
			defer peer.Close()
			_, _ = peer.Read(make([]byte, readSize))
		}()
		socket := os.NewFile(uintptr(sockets[1]), "socket")
		requireOutcome(socket, expectedErr)
		require.NoError(t, socket.Close())
	}
}
