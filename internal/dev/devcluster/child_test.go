package devcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/net/tcpsocket"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodPing replies with its payload.
	methodPing = transport.Method(1)
	// Marker files in its data directory change the behavior of a fake child.
	crashMarker, catchUpMarker, ignoreSIGTERMMarker = "crash", "catching-up", "ignore-sigterm"
)

// TestMain lets the test binary act as a node, the witness, or a supervisor in its own process.
func TestMain(m *testing.M) {
	var err error
	switch arguments := os.Args[1:]; {
	case len(arguments) == 5 && (arguments[0] == "node" || arguments[0] == "witness"):
		err = runFakeChild(arguments[2], arguments[4])
	case len(arguments) == 2 && arguments[0] == "supervisor":
		if _, err = Start(context.Background(), Options{Directory: arguments[1]}); err == nil {
			select {}
		}
	default:
		os.Exit(m.Run())
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

// runFakeChild serves the readiness endpoints, and /ping/{name}, which calls a process through the transport.
// /echo/{name}/{size} does so with a payload and without a timeout, and answers with the duration of the call.
func runFakeChild(configDirectory, dataDirectory string) error {
	hasMarker := func(name string) bool {
		_, err := os.Stat(filepath.Join(dataDirectory, name))
		return err == nil
	}
	if hasMarker(crashMarker) {
		return fmt.Errorf("found the marker file %q", crashMarker)
	}
	if hasMarker(ignoreSIGTERMMarker) {
		signal.Ignore(syscall.SIGTERM)
	}
	process, err := config.LoadProcess(configDirectory)
	if err != nil {
		return err
	}
	network, err := process.StartTransport(tcpsocket.System, process.FindNode)
	if err != nil {
		return err
	}
	network.Handle(methodPing, transport.ScopeCluster, func(request *transport.Request) { request.Reply(request.Payload) })
	if process.Self == ids.Witness {
		select {}
	}
	http.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/v1/status", func(writer http.ResponseWriter, request *http.Request) {
		_, err := auth.NewVerifier(process.TokenKeys).VerifyToken(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
		state := "in_sync"
		if err != nil || hasMarker(catchUpMarker) {
			state = "catching_up"
		}
		fmt.Fprintf(writer, `{"state": %q, "nodes_up": %d}`, state, len(process.GetNodeIDs(process.Self.GetSite())))
	})
	http.HandleFunc("/ping/{name}", func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), 300*time.Millisecond)
		defer cancel()
		target, _ := ids.ParseNodeID(request.PathValue("name"))
		_, err := network.Call(ctx, target, transport.ChannelBulk, methodPing)
		fmt.Fprint(writer, err)
	})
	http.HandleFunc("/echo/{name}/{size}", func(writer http.ResponseWriter, request *http.Request) {
		target, _ := ids.ParseNodeID(request.PathValue("name"))
		size, _ := strconv.Atoi(request.PathValue("size"))
		payload := make([]byte, size)
		_, _ = rand.Read(payload)
		startTime := time.Now()
		if reply, err := network.Call(request.Context(), target, transport.ChannelBulk, methodPing, payload); err != nil || !bytes.Equal(reply, payload) {
			fmt.Fprintf(writer, "reply of %d bytes, error %v", len(reply), err)
			return
		}
		fmt.Fprint(writer, time.Since(startTime))
	})
	return http.ListenAndServe(process.APIListenAddress, nil)
}
