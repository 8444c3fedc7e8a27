package tcpsocket

import (
	"context"
	"net"
)

// Network opens the TCP sockets of one process.
type Network interface {
	Listen(address string) (net.Listener, error)
	// DuplicateListener takes a result of Listen. The address stays bound until both listeners are closed.
	DuplicateListener(listener net.Listener) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// System is the Network of the operating system.
var System Network = systemNetwork{}

type systemNetwork struct{}

func (systemNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (systemNetwork) DuplicateListener(listener net.Listener) (net.Listener, error) {
	file, err := listener.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return net.FileListener(file)
}

func (systemNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return DialContext(ctx, "tcp", address)
}
