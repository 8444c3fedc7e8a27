package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

type failingSyncFile struct{ *os.File }

func (failingSyncFile) Sync() error { return syscall.EIO }

func startFeedServer(t *testing.T) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"events": [{"envelope_id": "e1", "version": 1}], "cursor": "next"}`)
	}))
	t.Cleanup(server.Close)
	api, err := client.New(client.Options{Token: "token", Sites: []client.Site{{Name: "a", URLs: []string{server.URL}}}})
	require.NoError(t, err)
	return api
}

func TestFeedStartsOnANewLineAfterAPartialOne(t *testing.T) {
	api := startFeedServer(t)
	for content, expectedPrefix := range map[string]string{"": "{", "{}\n": "{}\n{", `{"id":"ad`: `{"id":"ad` + "\n{"} {
		path := filepath.Join(t.TempDir(), "events")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		require.NoError(t, Session{NewPrinter(file, io.Discard, true), api}.PrintFeed(t.Context(), FeedOptions{}))
		require.NoError(t, file.Close())
		output, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expectedPrefix, string(output[:len(expectedPrefix)]))
	}
}

func TestCursorIsSavedOnlyAfterDelivery(t *testing.T) {
	api := startFeedServer(t)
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

func TestFeedTextNamesTheDuplicate(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"events": [{"envelope_id": "e1", "status": "sent"}, {"envelope_id": "e2", "status": "sent", "duplicate_of": "e1"}], "cursor": "next"}`)
	}))
	defer server.Close()
	api, err := client.New(client.Options{Sites: []client.Site{{Name: "a", URLs: []string{server.URL}}}})
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, Session{NewPrinter(&output, io.Discard, false), api}.PrintFeed(t.Context(), FeedOptions{}))
	require.Regexp(t, `^.* e1 .* sent\n.* e2 .* sent  duplicate of e1\n$`, output.String())
}
