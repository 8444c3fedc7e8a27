package cli_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/test/testcluster"
)

func TestCommandsInScripts(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, test := range map[string]func(*testing.T, *workspace){
		"EmptyFlags": testEmptyFlags, "RepeatByAddress": testRepeatByAddress, "ClosedPipe": testClosedPipe, "SignaledExport": testSignaledExport,
		"ConcurrentNodeAdditions": testConcurrentNodeAdditions,
	} {
		t.Run(name, func(t *testing.T) { test(t, newWorkspace(t, cluster)) })
	}
}

func testEmptyFlags(_ *testing.T, w *workspace) {
	for command, flags := range map[string]string{
		"list": "external-id pending-email bulk-send-id status cursor site url tenant token-file ca-file cluster",
		"feed": "cursor cursor-file", "send lease.pdf --signer a@example.com": "idempotency-key title", "export e1": "output",
		"status --cluster " + w.getClusterPath(): "token", "keys list": "dir",
	} {
		for flag := range strings.FieldsSeq(flags) {
			w.requireFailure("--"+flag+" is empty", append(strings.Fields(command), "--"+flag, "")...)
		}
	}
	for _, arguments := range [][]string{{"get", ""}, {"export", ""}, {"purge", "", "--confirm-data-loss"}, {"download", w.sendEnvelope(), "--file", ""}, {"list", "--created-before", ""}} {
		w.runCommand(1, arguments...)
	}
}

func testRepeatByAddress(t *testing.T, w *workspace) {
	id := w.sendEnvelope("--signer", "grace@example.com")
	view := []string{"view", id, "ada@example.com", "--idempotency-key", "view"}
	reassign := []string{"reassign", id, "ada@example.com", "alan@example.com", "--idempotency-key", "reassign"}
	for range 2 {
		require.EqualValues(t, 2, w.runJSON(view...)["version"])
		require.EqualValues(t, 3, w.runJSON(reassign...)["version"])
	}
	w.requireFailure("no party has the address", "view", id, "ada@example.com")
	w.requireFailure("idempotency_key_reused", "reassign", id, "grace@example.com", "alan@example.com", "--idempotency-key", "reassign")
	w.runText("reassign", id, "grace@example.com", "ada@example.com")
	require.EqualValues(t, 3, w.runJSON(reassign...)["version"])
}

func testClosedPipe(t *testing.T, w *workspace) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	id := w.sendEnvelope()
	for arguments, expectedMessage := range map[string]string{"download " + id: "broken pipe", "view " + id + " p1": id + "  version 2"} {
		var notes strings.Builder
		command := w.newCommand(strings.Fields(arguments)...)
		command.Stdout, command.Stderr = writer, &notes
		require.EqualError(t, command.Run(), "exit status 1")
		require.Contains(t, notes.String(), expectedMessage)
	}
}

func testSignaledExport(t *testing.T, w *workspace) {
	target, err := url.Parse(w.cluster.File.Nodes[0].URL)
	require.NoError(t, err)
	id := w.sendEnvelope()
	expectedErrors := map[syscall.Signal]string{syscall.SIGHUP: "exit status 1"}
	if file, err := os.OpenFile(w.directory, os.O_WRONLY|unix.O_TMPFILE, 0o600); err == nil {
		require.NoError(t, file.Close())
		expectedErrors[syscall.SIGKILL] = "signal: killed"
	}
	for sentSignal, expectedErr := range expectedErrors {
		downloads := make(chan struct{})
		proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if !strings.HasPrefix(request.URL.Path, "/v1/files/") {
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
				return
			}
			select {
			case downloads <- struct{}{}:
				<-request.Context().Done()
			case <-request.Context().Done():
			}
		}))
		t.Cleanup(proxy.Close)
		outputDirectory := t.TempDir()
		command := w.newCommand("export", id, "--output", filepath.Join(outputDirectory, "export.zip"), "--cluster", w.getClusterPath(), "--url", proxy.URL)
		// Under nohup, the command would inherit an ignored SIGHUP.
		command.Path, command.Args = "/usr/bin/env", append([]string{"env", "--default-signal=HUP"}, command.Args...)
		require.NoError(t, command.Start())
		exits := make(chan error, 1)
		go func() { exits <- command.Wait() }()
		select {
		case <-downloads:
			require.NoError(t, command.Process.Signal(sentSignal))
		case err := <-exits:
			t.Fatalf("export ended before its download: %v", err)
		}
		require.EqualError(t, <-exits, expectedErr)
		entries, err := os.ReadDir(outputDirectory)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func testConcurrentNodeAdditions(t *testing.T, w *workspace) {
	directory := filepath.Join(w.directory, "operator")
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(w.cluster.Directory, "config", "operator"))))
	var commands errgroup.Group
	for _, site := range []string{"a", "a", "b", "b"} {
		command := w.newCommand("node", "add", "--dir", directory, site, "127.0.0.1")
		for _, option := range []string{"api-port=", "peer-port="} {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			t.Cleanup(func() { listener.Close() })
			command.Args = append(command.Args, fmt.Sprint(option, listener.Addr().(*net.TCPAddr).Port))
		}
		command.Stderr = t.Output()
		commands.Go(command.Run)
	}
	require.NoError(t, commands.Wait())
	file, err := clusterfile.Read(filepath.Join(directory, clusterfile.Name))
	require.NoError(t, err)
	require.Len(t, file.Nodes, len(w.cluster.File.Nodes)+4)
}
