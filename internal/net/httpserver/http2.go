package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"serafin.example/store/internal/net/tcpsocket"
)

// A connection's flow-control window is the sum of its streams' windows, so a body that is not being read blocks no other.
const (
	maxStreamCount   = 250
	streamWindowSize = 256 << 10
)

// discardPauseDivisor shortens Options.BodyTimeout for a discarded body. A client that stops its body on an error, as Go's does, waits for the end of the stream.
const discardPauseDivisor = 8

// minDiscardRate is in bytes per second. It keeps a client without a token from holding a stream by a trickle.
const minDiscardRate = 16 << 10

// http2Server passes connections that have negotiated HTTP/2 to net/http, for which it is the net.Listener.
type http2Server struct {
	server   *http.Server
	pending  chan net.Conn
	stopping <-chan struct{}
	entries  sync.Map // *http2Connection to *connlimit.Entry
}

type arrivalObserverKey struct{}

func newHTTP2Server(options *Options, stopping <-chan struct{}) *http2Server {
	serve := func(writer http.ResponseWriter, request *http.Request) {
		exchange := &http2Exchange{options: options, writer: writer, controller: http.NewResponseController(writer), request: request}
		exchange.arrivals, _ = request.Context().Value(arrivalObserverKey{}).(arrivalObserver)
		defer exchange.stopWatch()
		options.Handler(exchange)
		exchange.discardBody()
		exchange.setWriteDeadline() // net/http now sends the buffered rest of the response.
	}
	s := &http2Server{pending: make(chan net.Conn), stopping: stopping, server: &http.Server{
		Handler: http.HandlerFunc(serve), ReadHeaderTimeout: options.HeaderTimeout, IdleTimeout: options.IdleTimeout,
		MaxHeaderBytes: options.MaxHeaderLength, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamCount, MaxReceiveBufferPerStream: streamWindowSize, MaxReceiveBufferPerConnection: maxStreamCount * streamWindowSize,
			// A stream's write deadline only queues a reset, behind the blocked write to the socket.
			WriteByteTimeout: options.WriteTimeout,
		},
	}}
	// net/http sees the decrypted bytes of an http2Connection.
	s.server.Protocols = new(http.Protocols)
	s.server.Protocols.SetUnencryptedHTTP2(true)
	s.server.ConnState = s.updateEntry
	s.server.ConnContext = func(ctx context.Context, secured net.Conn) context.Context {
		return context.WithValue(ctx, arrivalObserverKey{}, arrivalObserver{accepted: secured.(*http2Connection).secured.NetConn(), isShared: true})
	}
	return s
}

func (s *http2Server) updateEntry(secured net.Conn, state http.ConnState) {
	found, isFound := s.entries.Load(secured)
	switch entry, _ := found.(*tcpsocket.TrackedConnection); {
	case !isFound:
	case state == http.StateActive:
		entry.SetState(tcpsocket.StateActive)
	case state == http.StateIdle:
		entry.SetState(tcpsocket.StateIdle)
	case state == http.StateClosed:
		entry.Remove()
		s.entries.Delete(secured)
	}
}

func (s *http2Server) serveConnections() {
	_ = s.server.Serve(s) // Accept fails only at shutdown.
}

func (s *http2Server) addConnection(secured *tls.Conn, entry *tcpsocket.TrackedConnection) {
	connection := newHTTP2Connection(secured, s.server.ReadHeaderTimeout)
	s.entries.Store(connection, entry)
	select {
	case s.pending <- connection:
	case <-s.stopping:
		secured.Close()
	}
}

func (s *http2Server) Accept() (net.Conn, error) {
	select {
	case secured := <-s.pending:
		return secured, nil
	case <-s.stopping:
		return nil, net.ErrClosed
	}
}

func (*http2Server) Close() error   { return nil }
func (*http2Server) Addr() net.Addr { return &net.TCPAddr{} }

// http2Exchange implements Exchange for one stream.
type http2Exchange struct {
	options    *Options
	writer     http.ResponseWriter
	controller *http.ResponseController
	request    *http.Request
	arrivals   arrivalObserver
	status     int
	// readLength counts the bytes of the body, and readErr is the error that has ended it.
	readLength int64
	readErr    error
	// cancelWatch is nil before WatchDisconnect.
	cancelWatch func() bool
}

func (e *http2Exchange) GetRequest() Request {
	r := e.request
	return Request{Method: r.Method, Path: getPath(r.URL), RawQuery: r.URL.RawQuery, ContentLength: r.ContentLength}
}

func (e *http2Exchange) GetHeader(name string) []byte { return []byte(e.request.Header.Get(name)) }
func (e *http2Exchange) CountHeaders(name string) int { return len(e.request.Header[name]) }
func (e *http2Exchange) CopyHeaders() http.Header     { return e.request.Header.Clone() }
func (e *http2Exchange) AddHeader(name, value string) { e.writer.Header().Add(name, value) }

func (e *http2Exchange) ReadBody(buffer []byte) (int, error) {
	// A stream's deadline cannot be extended once it has expired, so a timer sets it only when it is due.
	var mutex sync.Mutex
	var timer *time.Timer // nil once Read has returned
	startTime := time.Now()
	mutex.Lock()
	timer = time.AfterFunc(getBodyTimeout(e.options, e), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer == nil {
			return
		}
		if extension := e.arrivals.computeExtension(startTime, e.options.BodyTimeout); extension > 0 {
			timer.Reset(extension)
		} else {
			_ = e.controller.SetReadDeadline(startTime) // Read reports a closed stream.
		}
	})
	mutex.Unlock()
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}()
	length, err := e.request.Body.Read(buffer)
	e.readLength, e.readErr = e.readLength+int64(length), err
	return length, err
}

// discardBody sends the response, and then takes the rest of the body while it arrives. net/http resets a
// stream whose body is unfinished, on which Java's HttpClient waits forever and curl drops the response.
func (e *http2Exchange) discardBody() {
	if e.readErr != nil || e.readLength == e.request.ContentLength || e.Flush() != nil {
		return
	}
	endTime, isRefused := time.Now().Add(e.options.BodyTimeout), slices.Contains(refusalStatuses, e.status)
	_, _ = io.Copy(io.Discard, readerFunction(func(buffer []byte) (int, error) { // The stream ends in any case.
		if !isRefused && time.Now().After(endTime) {
			return 0, os.ErrDeadlineExceeded
		}
		_ = e.controller.SetReadDeadline(time.Now().Add(e.options.BodyTimeout / discardPauseDivisor)) // Read reports a closed stream.
		length, err := e.request.Body.Read(buffer)
		endTime = endTime.Add(time.Duration(length) * time.Second / minDiscardRate)
		return length, err
	}))
}

func (e *http2Exchange) WatchDisconnect(onDisconnect func()) {
	e.cancelWatch = context.AfterFunc(e.request.Context(), onDisconnect)
}

func (e *http2Exchange) stopWatch() {
	if e.cancelWatch != nil {
		e.cancelWatch()
	}
}

func (e *http2Exchange) WriteInterimResponse(status int) error {
	e.writer.WriteHeader(status)
	return e.request.Context().Err()
}

func (e *http2Exchange) WriteHeader(status int, contentLength int64) {
	if contentLength >= 0 && status != http.StatusNoContent && status != http.StatusNotModified {
		e.writer.Header().Set("Content-Length", strconv.FormatInt(contentLength, 10))
	}
	e.status = status
	e.writer.WriteHeader(status)
}

func (e *http2Exchange) setWriteDeadline() {
	_ = e.controller.SetWriteDeadline(time.Now().Add(e.options.WriteTimeout)) // Write reports a closed stream.
}

// clearWriteDeadline must follow each write, because a stream's deadline resets it even if no write is in progress.
func (e *http2Exchange) clearWriteDeadline() {
	_ = e.controller.SetWriteDeadline(time.Time{}) // The next write reports a closed stream.
}

func (e *http2Exchange) Flush() error {
	e.setWriteDeadline()
	defer e.clearWriteDeadline()
	return e.controller.Flush()
}

func (e *http2Exchange) WriteBody(data []byte) error {
	defer e.clearWriteDeadline()
	for chunk := range slices.Chunk(data, maxWriteSize) {
		e.setWriteDeadline()
		if _, err := e.writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
