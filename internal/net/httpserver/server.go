// Package httpserver serves HTTP/1 with no goroutine, timer or header map per request, and HTTP/2 through
// net/http. journal/http-server.md compares it with the servers of net/http and fasthttp.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"serafin.example/store/internal/net/tcpsocket"
)

const (
	acceptRetryDelay = 100 * time.Millisecond
	http2Protocol    = "h2"
	http1Protocol    = "http/1.1"
	// lateRequestTimeout is how long Shutdown finally waits for the connections that it has accepted itself.
	lateRequestTimeout = 100 * time.Millisecond
)

// Options configures a Server.
type Options struct {
	Handler Handler
	// TLSConfig is nil for plain HTTP/1.
	TLSConfig *tls.Config
	// HeaderTimeout limits the TLS handshake, the wait for the first request, and the head of each request.
	HeaderTimeout time.Duration
	// BodyTimeout limits one read of a request body, and the discarding of an unread one.
	BodyTimeout time.Duration
	// WriteTimeout limits the write of up to 512 KiB.
	WriteTimeout time.Duration
	// IdleTimeout limits the wait between requests.
	IdleTimeout     time.Duration
	MaxHeaderLength int
	// GetConnectionLimit returns the number of connections at which idle ones are closed.
	GetConnectionLimit func() int
}

// Server serves one listener.
type Server struct {
	options Options
	http2   *http2Server
	date    dateCache
	tracker *tcpsocket.ConnectionLimiter
	// warnings limits the log lines that clients can cause.
	warnings rate.Sometimes

	isStopping atomic.Bool
	stopping   chan struct{}
	// isClosed is set with the close of the listener.
	isClosed atomic.Bool
	// running has the connections from before Shutdown, and runningLate the others.
	running, runningLate sync.WaitGroup

	mutex       sync.Mutex
	listener    net.Listener
	connections map[*connection]struct{}
}

// New returns a Server. The caller runs Serve, and Shutdown or Close.
func New(options Options) *Server {
	s := &Server{options: options, stopping: make(chan struct{}), connections: map[*connection]struct{}{}}
	s.tracker, s.warnings.Interval = tcpsocket.NewConnectionLimiter("api", options.GetConnectionLimit), tcpsocket.LogInterval
	if options.TLSConfig != nil {
		s.options.TLSConfig = options.TLSConfig.Clone()
		s.options.TLSConfig.NextProtos = []string{http2Protocol, http1Protocol}
	}
	s.http2 = newHTTP2Server(&s.options, s.stopping)
	return s
}

// GetStopping returns a channel that is closed when Shutdown or Close is called.
func (s *Server) GetStopping() <-chan struct{} { return s.stopping }

// Serve accepts connections. ClientState sees queued resets only if listener is from tcpsocket.WrapListener.
// After Shutdown or Close it returns http.ErrServerClosed.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listener = listener
	s.mutex.Unlock()
	if s.options.TLSConfig != nil {
		go s.http2.serveConnections()
	}
	for !s.isClosed.Load() {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(accepted)
		case s.isClosed.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// The usual cause is the limit of open files, which passes.
			s.warnings.Do(func() { slog.Warn("accepting an API connection failed", "error", err) })
			time.Sleep(acceptRetryDelay)
		}
	}
	return http.ErrServerClosed
}

func (s *Server) startConnection(accepted net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		accepted.Close()
		return
	}
	c := &connection{server: s, accepted: accepted, entry: s.tracker.AddConnection(accepted), isAfterShutdown: s.isStopping.Load()}
	s.connections[c] = struct{}{}
	running := &s.running
	if c.isAfterShutdown {
		running = &s.runningLate
	}
	running.Go(func() {
		if isHTTP2 := s.serveConnection(c); !isHTTP2 {
			c.entry.Remove()
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
	})
}

func (s *Server) serveConnection(c *connection) (isHTTP2 bool) {
	stream := c.accepted
	if s.options.TLSConfig != nil {
		tcpsocket.EnableReadAhead(stream)
		config := s.options.TLSConfig
		if c.isAfterShutdown {
			config = config.Clone()
			config.NextProtos = []string{http1Protocol}
		}
		secured := tls.Server(stream, config)
		if !s.completeHandshake(secured) {
			stream.Close()
			return false
		}
		if secured.ConnectionState().NegotiatedProtocol == http2Protocol {
			s.http2.addConnection(secured, c.entry)
			return true
		}
		stream = secured
	}
	defer stream.Close()
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it like this.
			slog.Error("an API handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	c.serveRequests(stream)
	return false
}

func (s *Server) completeHandshake(secured *tls.Conn) bool {
	ctx, cancel := context.WithTimeout(context.Background(), s.options.HeaderTimeout)
	defer cancel()
	err := secured.HandshakeContext(ctx)
	if record, ok := errors.AsType[tls.RecordHeaderError](err); ok && record.Conn != nil {
		writeRefusal(record.Conn, http.StatusBadRequest, "this port requires HTTPS")
	}
	if err != nil {
		s.warnings.Do(func() {
			slog.Warn("the TLS handshake of an API connection failed", "address", secured.RemoteAddr(), "error", err)
		})
	}
	return err == nil
}

// Shutdown closes the idle connections, and waits for the running requests. Until they end, it passes new requests to the
// Handler with Request.IsAfterShutdown, because a load balancer ends the requests of a server that refuses its probes.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopConnections((*connection).closeIfIdle)
	if err := s.http2.server.Shutdown(ctx); err != nil {
		return err
	}
	if err := waitForGroup(ctx, &s.running); err != nil {
		return err
	}
	s.closeListener()
	lateContext, cancel := context.WithTimeout(ctx, lateRequestTimeout)
	defer cancel()
	if waitForGroup(lateContext, &s.runningLate) != nil {
		s.stopConnections(closeConnection)
	}
	return nil
}

func waitForGroup(ctx context.Context, group *sync.WaitGroup) error {
	finished := make(chan struct{})
	go func() {
		group.Wait()
		close(finished)
	}()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close closes the listener and all connections.
func (s *Server) Close() error {
	s.closeListener()
	s.stopConnections(closeConnection)
	return s.http2.server.Close()
}

func closeConnection(c *connection) { c.accepted.Close() }

func (s *Server) closeListener() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed.Store(true)
	if s.listener != nil {
		s.listener.Close()
	}
}

func (s *Server) stopConnections(stopConnection func(*connection)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopping.Swap(true) {
		close(s.stopping)
	}
	for c := range s.connections {
		stopConnection(c)
	}
}
