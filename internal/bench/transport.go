package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	// connectionBufferSize lets a request or a response with a 4 KiB file take one system call.
	connectionBufferSize = 8 << 10
	// maxIdleTime is below a server's idle timeout, because nothing watches an idle connection.
	maxIdleTime = 15 * time.Second
	// refusalTimeout limits the read of a response that arrived before a write failed.
	refusalTimeout = 200 * time.Millisecond
)

// directTransport is an HTTP/1.1 transport that does its I/O on the caller's goroutine.
// http.Transport passes each request to a writer and a reader goroutine, which costs the
// generator about a quarter more CPU (journal/load-generator.md). It never repeats a request by itself.
type directTransport struct {
	tlsConfig *tls.Config
	pools     sync.Map // from host to *connectionPool
}

// connectionPool is a stack of idle connections. The number of requests in flight bounds its size.
type connectionPool struct {
	mutex sync.Mutex
	idle  []*connection
}

type connection struct {
	socket    net.Conn
	reader    *bufio.Reader
	writer    *bufio.Writer
	idleSince time.Time
}

// RoundTrip implements http.RoundTripper.
func (t *directTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, pool := request.Context(), t.getPool(request.URL.Host)
	conn := pool.takeConnection()
	if conn == nil {
		var err error
		if conn, err = t.dialConnection(ctx, request.URL); err != nil {
			return nil, err
		}
	}
	stopWatching := context.AfterFunc(ctx, func() { _ = conn.socket.SetDeadline(time.Now()) })
	writeError := request.Write(conn.writer)
	if writeError == nil {
		writeError = conn.writer.Flush()
	} else if ctx.Err() == nil {
		// A server may refuse a request before it has read the body; its response is then already here.
		_ = conn.socket.SetReadDeadline(time.Now().Add(refusalTimeout))
	}
	response, err := http.ReadResponse(conn.reader, request)
	if err != nil {
		stopWatching()
		conn.socket.Close()
		pool.closeConnections() // The node has probably exited, which broke them all.
		return nil, cmp.Or(writeError, err)
	}
	response.Body = &responseBody{
		Reader: response.Body, pool: pool, conn: conn, stopWatching: stopWatching,
		isComplete: response.Body == http.NoBody, isReusable: writeError == nil && !response.Close,
	}
	return response, nil
}

// CloseIdleConnections closes the connections that no request uses.
func (t *directTransport) CloseIdleConnections() {
	for _, pool := range t.pools.Range {
		pool.(*connectionPool).closeConnections()
	}
}

func (t *directTransport) getPool(host string) *connectionPool {
	pool, isFound := t.pools.Load(host)
	if !isFound {
		pool, _ = t.pools.LoadOrStore(host, &connectionPool{})
	}
	return pool.(*connectionPool)
}

func (t *directTransport) dialConnection(ctx context.Context, target *url.URL) (*connection, error) {
	dial := (&net.Dialer{}).DialContext
	if target.Scheme == "https" {
		dial = (&tls.Dialer{Config: t.tlsConfig}).DialContext
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme)))
	if err != nil {
		return nil, err
	}
	return &connection{
		socket: socket, reader: bufio.NewReaderSize(socket, connectionBufferSize), writer: bufio.NewWriterSize(socket, connectionBufferSize),
	}, nil
}

func (p *connectionPool) takeConnection() *connection {
	for {
		p.mutex.Lock()
		if len(p.idle) == 0 {
			p.mutex.Unlock()
			return nil
		}
		conn := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		p.mutex.Unlock()
		if time.Since(conn.idleSince) < maxIdleTime {
			return conn
		}
		conn.socket.Close()
	}
}

func (p *connectionPool) returnConnection(conn *connection) {
	conn.idleSince = time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, conn)
}

func (p *connectionPool) closeConnections() {
	p.mutex.Lock()
	idle := p.idle
	p.idle = nil
	p.mutex.Unlock()
	for _, conn := range idle {
		conn.socket.Close()
	}
}

// responseBody returns its connection to the pool if the body was read to its end.
type responseBody struct {
	io.Reader
	pool                   *connectionPool
	conn                   *connection
	stopWatching           func() bool
	isComplete, isReusable bool
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.Reader.Read(buffer) // With a Content-Length, io.EOF comes with the last bytes.
	b.isComplete = b.isComplete || errors.Is(err, io.EOF)
	return byteCount, err
}

func (b *responseBody) Close() error {
	conn := b.conn
	if conn == nil {
		return nil
	}
	b.conn, b.Reader = nil, http.NoBody
	if b.stopWatching() && b.isComplete && b.isReusable {
		b.pool.returnConnection(conn)
		return nil
	}
	return conn.socket.Close()
}
