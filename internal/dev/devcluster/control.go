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
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/provision"
)

const (
	controlSocketName = "control.sock"
	maxRequestSize    = 4096
	acceptRetryDelay  = 100 * time.Millisecond
)

// controlCommand is a fault unless NewNode or RemovedNode is set.
type controlCommand struct {
	Fault       []string           `json:"fault,omitempty"`
	NewNode     *provision.Machine `json:"new_node,omitempty"`
	RemovedNode ids.NodeID         `json:"removed_node,omitzero"`
}

type controlReply struct {
	Error     string     `json:"error,omitempty"`
	AddedNode ids.NodeID `json:"added_node,omitzero"`
}

func (c *Cluster) serveCommand(command controlCommand) (addedNode ids.NodeID, err error) {
	switch {
	case command.NewNode != nil:
		return c.addNode(command.NewNode.Site, command.NewNode.Rack)
	case command.RemovedNode != 0:
		return 0, c.removeNode(command.RemovedNode)
	default:
		return 0, c.applyFault(command.Fault)
	}
}

type commandHandler func(controlCommand) (addedNode ids.NodeID, err error)

// controlServer answers one controlCommand per connection with one controlReply, both as JSON.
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

func startControlServer(directory string, handle commandHandler) (*controlServer, error) {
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
	// Write permission is the socket's only credential, so it must not depend on the umask.
	if err := os.Chmod(server.path, fileMode); err != nil {
		return nil, errors.Join(err, server.stopServer())
	}
	go server.acceptRequests(handle)
	return server, nil
}

func (s *controlServer) acceptRequests(handle commandHandler) {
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
		go serveRequest(connection, handle)
	}
}

func serveRequest(connection net.Conn, handle commandHandler) {
	defer connection.Close()
	var command controlCommand
	var reply controlReply
	err := json.NewDecoder(io.LimitReader(connection, maxRequestSize)).Decode(&command)
	if err == nil {
		reply.AddedNode, err = handle(command)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	_ = json.NewEncoder(connection).Encode(reply) // The client reports a missing reply.
}

func (s *controlServer) stopServer() error {
	return errors.Join(s.listener.Close(), removeIfPresent(s.path))
}

// ApplyFault sends the arguments of `serafin fault` to the cluster in directory, and returns once the fault is in force.
func ApplyFault(ctx context.Context, directory string, arguments ...string) error {
	_, err := sendCommand(ctx, directory, controlCommand{Fault: arguments})
	return err
}

// AddNode starts a further node in the cluster in directory, and returns once it serves. arguments
// are the site and, optionally, "rack=NAME".
func AddNode(ctx context.Context, directory string, arguments ...string) (ids.NodeID, error) {
	host := loopbackAddress.String()
	machine, err := provision.ParseStorageMachine(slices.Insert(slices.Clone(arguments), min(1, len(arguments)), host))
	if err == nil && machine != (provision.Machine{Site: machine.Site, Host: host, Rack: machine.Rack}) {
		err = errors.New("the supervisor chooses the addresses")
	}
	if err != nil {
		return 0, fmt.Errorf("a node of a local cluster is described by SITE [rack=NAME]: %w", err)
	}
	return sendCommand(ctx, directory, controlCommand{NewNode: &machine})
}

// RemoveNode returns once a node that has been decommissioned has ended and is not in cluster.json.
func RemoveNode(ctx context.Context, directory string, node ids.NodeID) error {
	_, err := sendCommand(ctx, directory, controlCommand{RemovedNode: node})
	return err
}

func sendCommand(ctx context.Context, directory string, command controlCommand) (addedNode ids.NodeID, err error) {
	var connection net.Conn
	err = withSocketPath(directory, func(path string) (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("no local cluster is ready in %s: %w", directory, err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var reply controlReply
	if err = json.NewEncoder(connection).Encode(command); err == nil {
		err = json.NewDecoder(connection).Decode(&reply)
	}
	switch {
	case err != nil:
		return 0, fmt.Errorf("the local cluster in %s did not confirm the command: %w", directory, errors.Join(context.Cause(ctx), err))
	case reply.Error != "":
		return 0, errors.New(reply.Error)
	}
	return reply.AddedNode, nil
}
