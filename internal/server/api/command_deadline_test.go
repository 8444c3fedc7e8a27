package api

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/httpserver"
)

const fenceBody = `{"mode":"fenced"}`

// startGatedServer serves one request, once waitUntilReleased has returned. The result is closed afterwards.
func (f *fixture) startGatedServer(waitUntilReleased func(httpserver.Exchange)) <-chan struct{} {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	finished := make(chan struct{})
	gated := httpserver.New(httpserver.Options{
		Handler: func(exchange httpserver.Exchange) {
			defer close(finished)
			waitUntilReleased(exchange)
			newServer(f.options, f.limits).serveExchange(exchange)
		},
		TLSConfig: f.options.TLSConfig, MaxHeaderLength: maxHeaderLength, GetConnectionLimit: func() int { return 16 },
		HeaderTimeout: testDeadline, BodyTimeout: testDeadline, WriteTimeout: testDeadline, IdleTimeout: testDeadline,
	})
	go func() { _ = gated.Serve(listener) }() // It ends with the cleanup.
	f.t.Cleanup(func() { gated.Close() })
	f.address = listener.Addr().String()
	return finished
}

func (f *fixture) sendRawFence() *rawConnection {
	f.tenantToken = f.operatorToken
	connection := f.openConnection()
	connection.sendHeader(http.MethodPut, "/v1/admin/site/mode", len(fenceBody))
	connection.sendText(fenceBody)
	return connection
}

func TestCommandOfDisconnectedSenderIsNotApplied(t *testing.T) {
	f, released := newFixture(t), make(chan struct{})
	finished := f.startGatedServer(func(httpserver.Exchange) { <-released })
	connection := f.sendRawFence()
	require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
	close(released)
	connection.receiveResponse().requireProblem(http.StatusServiceUnavailable, problem.Unavailable)
	<-finished
	require.Equal(t, storeapi.ModeActive, f.store.mode)
}

func TestCommandThatWaitedInSocketIsNotApplied(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	finished := f.startGatedServer(func(httpserver.Exchange) { time.Sleep(commanddeadline.Timeout + time.Second) })
	f.sendRawFence().receiveResponse().requireProblem(http.StatusServiceUnavailable, problem.Unavailable)
	<-finished
	require.Equal(t, storeapi.ModeActive, f.store.mode)
}

func TestCommandOnResetStreamIsNotApplied(t *testing.T) {
	f := newFixture(t)
	f.store.intercept = func(context.Context) error {
		t.Error("the declaration reached the store")
		return nil
	}
	f.startTLSServer()
	ctx, cancel := context.WithCancel(t.Context())
	finished := f.startGatedServer(func(exchange httpserver.Exchange) {
		reset := make(chan struct{})
		exchange.WatchDisconnect(func() { close(reset) })
		cancel()
		<-reset
	})
	f.baseURL = "https://" + f.address
	request := f.buildRequest(testRequest{http.MethodPost, "/v1/admin/site/declare-peer-destroyed", "", withToken(f.operatorToken)})
	_, err := f.client.Do(request.WithContext(ctx)) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, context.Canceled)
	<-finished
}
