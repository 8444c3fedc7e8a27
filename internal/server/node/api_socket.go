package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"serafin.example/store/internal/net/httpserver"
)

// apiSocket keeps the API address bound while the servers of a node's start replace each other, so no probe is refused.
type apiSocket struct {
	file       *os.File
	stopServer func()
}

func openAPISocket(address string) (*apiSocket, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on the API address: %w", err)
	}
	file, err := listener.(*net.TCPListener).File()
	return &apiSocket{file, func() {}}, errors.Join(err, listener.Close())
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
	return net.FileListener(s.file)
}

// takeListener returns the last listener, whose Close frees the address.
func (s *apiSocket) takeListener() (net.Listener, error) {
	defer s.closeSocket()
	return s.replaceListener()
}

// closeSocket can be called repeatedly.
func (s *apiSocket) closeSocket() {
	s.stopServer()
	_ = s.file.Close()
}
