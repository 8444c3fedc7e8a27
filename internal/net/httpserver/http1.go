package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"serafin.example/store/internal/net/tcpsocket"
)

// readBufferSize holds the head and body of an action with a small file, so one read gets both.
const readBufferSize = 8 << 10

// maxEmptyLineBytes bounds the line breaks that an idle connection discards.
const maxEmptyLineBytes = 16

// refusalStatuses can answer a valid request before its body is read: for a quota, an envelope that is unknown, terminal or purged, and an overload.
var refusalStatuses = []int{http.StatusForbidden, http.StatusNotFound, http.StatusConflict, http.StatusGone, http.StatusTooManyRequests}

// The states of a connection. Shutdown closes only an idle one.
const (
	stateIdle = iota
	stateActive
	stateClosed
)

// connection serves HTTP/1 requests in turn. It is the Exchange of the current one.
type connection struct {
	server *Server
	// accepted is the TCP connection below TLS.
	accepted net.Conn
	entry    *tcpsocket.TrackedConnection
	state    atomic.Int32
	socket   timedSocket
	reader   *bufio.Reader
	// isAfterShutdown limits the connection to one request.
	isAfterShutdown bool
	// mustClose makes the current request the last.
	mustClose bool
	// isRefused is true if the latest response has one of refusalStatuses.
	isRefused bool
	// watchFinished is not nil while WatchDisconnect reads.
	watchFinished chan struct{}

	head     fasthttp.RequestHeader
	request  Request
	body     requestBody
	response response
}

func (c *connection) serveRequests(stream net.Conn) {
	options := &c.server.options
	c.socket = timedSocket{Conn: stream, writeTimeout: options.WriteTimeout, arrivals: arrivalObserver{accepted: c.accepted}}
	c.reader = bufio.NewReaderSize(&c.socket, readBufferSize)
	for timeout := options.HeaderTimeout; c.waitForRequest(timeout); timeout = options.IdleTimeout {
		c.serveRequest()
		c.state.Store(stateIdle)
		if c.mustClose {
			c.waitForClose()
			return
		}
	}
}

func (c *connection) waitForRequest(timeout time.Duration) bool {
	// Shutdown sets isStopping before it looks at the state, so one of the two sides sees the other.
	if c.server.isStopping.Load() && !c.isAfterShutdown {
		return false
	}
	c.socket.limitAllReads(timeout)
	next, err := c.reader.Peek(1)
	// An empty line after a body does not start a request (RFC 9112, section 2.2).
	for count := 0; err == nil && count < maxEmptyLineBytes && bytes.ContainsAny(next, lineEnd); count++ {
		_, _ = c.reader.Discard(1) // The byte is buffered.
		next, err = c.reader.Peek(1)
	}
	return err == nil && c.state.CompareAndSwap(stateIdle, stateActive)
}

func (c *connection) closeIfIdle() {
	if c.state.CompareAndSwap(stateIdle, stateClosed) {
		c.accepted.Close()
	}
}

func (c *connection) serveRequest() {
	if err := c.readHead(); err != nil {
		c.mustClose = true
		if _, isTooLong := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLong {
			c.refuseLongHead()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			writeRefusal(c.socket.Conn, http.StatusBadRequest, "the request is not valid HTTP/1")
		}
		return
	}
	c.mustClose = c.head.ConnectionClose()
	c.request.IsAfterShutdown = c.isAfterShutdown
	c.entry.SetState(tcpsocket.StateActive)
	c.openBody()
	c.server.options.Handler(c)
	c.stopWatch()
	c.finishResponse()
	c.entry.SetState(tcpsocket.StateIdle)
	if !c.mustClose {
		c.discardBody()
	}
}

// refuseLongHead answers a head that has filled the reader's buffer.
func (c *connection) refuseLongHead() {
	if head, _ := c.reader.Peek(c.reader.Buffered()); bytes.ContainsRune(bytes.TrimLeft(head, lineEnd), '\n') {
		writeRefusal(c.socket.Conn, http.StatusRequestHeaderFieldsTooLarge, "the request's headers are too long")
	} else {
		writeRefusal(c.socket.Conn, http.StatusRequestURITooLong, "the request line is too long")
	}
}

// waitForClose discards input for a bounded time. Closing a socket with unread input would reset it,
// and the client could lose the response.
func (c *connection) waitForClose() {
	if closer, ok := c.socket.Conn.(interface{ CloseWrite() error }); ok && closer.CloseWrite() == nil && (c.isAfterShutdown || !c.server.isStopping.Load()) {
		c.limitDiscarding()
		_, _ = io.Copy(io.Discard, c.reader) // The connection is closed in any case.
	}
}

// limitDiscarding lets a refused client take as long as an admitted one. Many clients read only after they have
// sent the whole body, and would miss Retry-After, or take a permanent refusal for a retryable transport error.
func (c *connection) limitDiscarding() {
	if c.isRefused {
		c.socket.limitEachRead(c.server.options.BodyTimeout)
	} else {
		c.socket.limitAllReads(c.server.options.BodyTimeout)
	}
}

// enlargeReader reports false if the buffer already has the size of the longest head.
func (c *connection) enlargeReader() bool {
	size := c.server.options.MaxHeaderLength
	if c.reader.Size() >= size {
		return false
	}
	c.reader = bufio.NewReaderSize(c.reader, size)
	return true
}

// WatchDisconnect implements Exchange.
func (c *connection) WatchDisconnect(onDisconnect func()) {
	if !errors.Is(c.body.err, io.EOF) {
		return
	}
	// The deadline is set here, so that the goroutine cannot overwrite the one of stopWatch.
	const maxWatchDuration = 24 * time.Hour
	c.socket.limitAllReads(maxWatchDuration)
	c.socket.applyReadDeadline()
	finished := make(chan struct{})
	c.watchFinished = finished
	go func() {
		defer close(finished)
		if _, err := c.reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			onDisconnect()
		}
	}()
}

func (c *connection) stopWatch() {
	if c.watchFinished == nil {
		return
	}
	_ = c.socket.SetReadDeadline(time.Unix(1, 0)) // On a closed connection the read has ended already.
	<-c.watchFinished
	c.watchFinished, c.socket.readDeadline = nil, lazyDeadline{}
}
