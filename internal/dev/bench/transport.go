package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"serafin.example/store/internal/net/tcpsocket"
)

const (
	// readBufferSize lets a response with a 4 KiB file take one system call.
	readBufferSize = 8 << 10
	// cancelPollInterval is the longest time for which a canceled request continues.
	cancelPollInterval = 20 * time.Millisecond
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

// connectionPool holds the connections to one host. The number of requests in flight bounds its size.
type connectionPool struct {
	mutex sync.Mutex
	// idle is a stack.
	idle []*connection
	// active maps each connection in use to the context of its request.
	active    map[*connection]context.Context
	isPolling bool
}

type connection struct {
	socket    net.Conn
	reader    *bufio.Reader
	idleSince time.Time
}

// RoundTrip implements http.RoundTripper.
func (t *directTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, pool := request.Context(), t.getPool(request.URL.Host)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	conn := pool.takeConnection(ctx)
	if conn == nil {
		var err error
		if conn, err = t.dialConnection(ctx, request.URL); err != nil {
			return nil, err
		}
		pool.addConnection(ctx, conn)
	}
	writeError := writeRequest(conn.socket, request)
	if writeError != nil {
		// A server may refuse a request before it has read the body; its response is then already here.
		_ = conn.socket.SetReadDeadline(time.Now().Add(refusalTimeout))
	}
	result := &exchange{pool: pool, conn: conn}
	isChunked, err := readResponseHead(conn.reader, &result.response)
	if err != nil {
		pool.releaseConnection(conn, false)
		pool.closeConnections() // The node has probably exited, which broke them all.
		return nil, cmp.Or(writeError, err)
	}
	addResponseStages(ctx, result.response.Header)
	result.bodyReader = newBodyReader(conn.reader, request.Method, &result.response, isChunked)
	result.response.Body, result.isReusable = result, writeError == nil && !result.response.Close
	return &result.response, nil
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
		pool, _ = t.pools.LoadOrStore(host, &connectionPool{active: map[*connection]context.Context{}})
	}
	return pool.(*connectionPool)
}

func (t *directTransport) dialConnection(ctx context.Context, target *url.URL) (*connection, error) {
	socket, err := tcpsocket.DialContext(ctx, "tcp", net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme)))
	if err != nil {
		return nil, err
	}
	socket = tcpsocket.Wrap(socket)
	if target.Scheme == "https" {
		config := cmp.Or(t.tlsConfig.Clone(), &tls.Config{})
		config.ServerName = cmp.Or(config.ServerName, target.Hostname())
		socket = tls.Client(socket, config) // The first write runs the handshake.
	}
	return &connection{socket: socket, reader: bufio.NewReaderSize(socket, readBufferSize)}, nil
}

// takeConnection assigns an idle connection to the request with context ctx, or returns nil.
func (p *connectionPool) takeConnection(ctx context.Context) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		conn := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if time.Since(conn.idleSince) < maxIdleTime {
			p.activateConnection(ctx, conn)
			return conn
		}
		conn.socket.Close()
	}
	return nil
}

func (p *connectionPool) addConnection(ctx context.Context, conn *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activateConnection(ctx, conn)
}

// activateConnection requires p.mutex.
func (p *connectionPool) activateConnection(ctx context.Context, conn *connection) {
	p.active[conn] = ctx
	if !p.isPolling {
		p.isPolling = true
		time.AfterFunc(cancelPollInterval, p.interruptCanceledRequests)
	}
}

// interruptCanceledRequests repeats while any connection is active. It replaces a context.AfterFunc per request.
func (p *connectionPool) interruptCanceledRequests() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for conn, ctx := range p.active {
		if ctx.Err() != nil {
			delete(p.active, conn)
			_ = conn.socket.SetDeadline(time.Now())
		}
	}
	if p.isPolling = len(p.active) > 0; p.isPolling {
		time.AfterFunc(cancelPollInterval, p.interruptCanceledRequests)
	}
}

// releaseConnection closes a connection that is not reusable or was interrupted.
func (p *connectionPool) releaseConnection(conn *connection, isReusable bool) {
	conn.idleSince = time.Now()
	p.mutex.Lock()
	_, isActive := p.active[conn]
	delete(p.active, conn)
	if isReusable = isReusable && isActive; isReusable {
		p.idle = append(p.idle, conn)
	}
	p.mutex.Unlock()
	if !isReusable {
		conn.socket.Close()
	}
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

// exchange is a response and its body. It returns its connection to the pool if the body was read to its end.
type exchange struct {
	bodyReader
	response   http.Response
	pool       *connectionPool
	conn       *connection
	isReusable bool
}

func (e *exchange) Close() error {
	if e.conn != nil {
		e.pool.releaseConnection(e.conn, e.isReusable && e.remainingSize == 0)
		e.conn, e.bodyReader = nil, bodyReader{}
	}
	return nil
}
