package api

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// runWithFakeClock is for a test whose result a stall of the process would change. It must call startPipeServer.
func runWithFakeClock(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(testDeadline) }) // The admission controller stops once it is idle.
		f := newFixture(t)
		f.limits.progressTimeout = shortTimeout
		test(t, f)
	})
}

// startPipeServer is startServer without sockets, which would keep a fake clock from advancing.
func (f *fixture) startPipeServer() *fixture {
	ctx, cancel := context.WithCancel(context.Background())
	listener := &pipeListener{connections: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
	f.dial = func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		listener.connections <- serverEnd
		return clientEnd, nil
	}
	return f.startServerOn(listener)
}

type pipeListener struct {
	connections chan net.Conn
	closed      <-chan struct{}
	cancel      context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }
