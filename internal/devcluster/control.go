package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"
)

const (
	controlSocketName = "control.sock"
	maxRequestSize    = 4096
	acceptRetryDelay  = 100 * time.Millisecond
)

// controlServer receives faults. A connection carries one JSON array of arguments, and is answered with one
// JSON string: the error message, or the empty string.
type controlServer struct {
	listener *net.UnixListener
	path     string
}

// withSocketPath passes use an alias of the control socket's path, because the real path may exceed the
// 107 bytes that a socket address holds. The alias is valid only during the call.
func withSocketPath(directory string, use func(path string) error) error {
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer handle.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", handle.Fd(), controlSocketName))
}

func startControlServer(directory string, applyFault func(arguments []string) error) (*controlServer, error) {
	server := &controlServer{path: filepath.Join(directory, controlSocketName)}
	if err := removeIfPresent(server.path); err != nil {
		return nil, err
	}
	err := withSocketPath(directory, func(path string) (err error) {
		server.listener, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: path})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", server.path, err)
	}
	server.listener.SetUnlinkOnClose(false)
	go server.acceptRequests(applyFault)
	return server, nil
}

func (s *controlServer) acceptRequests(applyFault func([]string) error) {
	for {
		connection, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("accept failed on the control socket", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go serveRequest(connection, applyFault)
	}
}

func serveRequest(connection net.Conn, applyFault func([]string) error) {
	defer connection.Close()
	var arguments []string
	err := json.NewDecoder(io.LimitReader(connection, maxRequestSize)).Decode(&arguments)
	if err == nil {
		err = applyFault(arguments)
	}
	var message string
	if err != nil {
		message = err.Error()
	}
	_ = json.NewEncoder(connection).Encode(message) // The client reports a missing reply.
}

func (s *controlServer) stopServer() error {
	return errors.Join(s.listener.Close(), removeIfPresent(s.path))
}

// ApplyFault sends the arguments of `serafin fault` to the cluster in directory, and returns once the fault is in force.
func ApplyFault(ctx context.Context, directory string, arguments ...string) error {
	var connection net.Conn
	err := withSocketPath(directory, func(path string) (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	if err != nil {
		return fmt.Errorf("no local cluster is ready in %s: %w", directory, err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var message string
	if err = json.NewEncoder(connection).Encode(arguments); err == nil {
		err = json.NewDecoder(connection).Decode(&message)
	}
	switch {
	case err != nil:
		return fmt.Errorf("the local cluster in %s did not confirm the fault: %w", directory, errors.Join(context.Cause(ctx), err))
	case message != "":
		return errors.New(message)
	}
	return nil
}
