package node

import (
	"fmt"
	"net"
	"sync"

	"serafin.example/store/internal/net/httpserver"
	"serafin.example/store/internal/net/tcpsocket"
)

// apiSocket keeps the API address bound while the servers of a node's start replace each other, so no probe is refused.
type apiSocket struct {
	network tcpsocket.Network
	// listener accepts no connection. Each server gets a duplicate.
	listener   net.Listener
	stopServer func()
}

func openAPISocket(network tcpsocket.Network, address string) (*apiSocket, error) {
	listener, err := network.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("listen on the API address: %w", err)
	}
	return &apiSocket{network, listener, func() {}}, nil
}

// replaceServer runs server until the next call of any method.
func (s *apiSocket) replaceServer(server *httpserver.Server) error {
	listener, err := s.replaceListener()
	if err != nil {
		return err
	}
	go func() { _ = server.Serve(listener) }() // It ends with the shutdown.
	s.stopServer = sync.OnceFunc(func() {
		// A running status request must not delay the next server.
		_ = listener.Close()
		go shutDownServer(server, shutdownTimeout)
	})
	return nil
}

func (s *apiSocket) replaceListener() (net.Listener, error) {
	s.stopServer()
	return s.network.DuplicateListener(s.listener)
}

// takeListener returns the last listener, whose Close frees the address.
func (s *apiSocket) takeListener() (net.Listener, error) {
	defer s.closeSocket()
	return s.replaceListener()
}

// closeSocket can be called repeatedly.
func (s *apiSocket) closeSocket() {
	s.stopServer()
	_ = s.listener.Close()
}
