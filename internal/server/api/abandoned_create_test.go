package api

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/net/httpserver"
)

func TestCreateWhoseClientLeftDuringAPauseIsNotApplied(t *testing.T) {
	bodies := map[string]string{"/v1/envelopes": createJSON, "/v1/bulk-sends": newBulkJSON(`{"parties":[{"id":"p1"}]}`, 1)}
	for path, body := range bodies {
		for _, isDisconnected := range []bool{false, true} {
			f, released := newFixture(t), make(chan struct{})
			finished := f.startGatedServer(func(httpserver.Exchange) {
				<-released
				time.Sleep(minAbandonedAge + minChargedWait)
			})
			connection := f.openConnection()
			connection.sendHeader(http.MethodPost, path, len(body), "Idempotency-Key: key")
			connection.sendText(body)
			if isDisconnected {
				require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
			}
			close(released)
			response := connection.receiveResponse()
			<-finished
			if isDisconnected {
				response.requireProblem(http.StatusServiceUnavailable, problem.Unavailable)
				require.Empty(t, f.store.envelopes, path)
			} else {
				require.Len(t, f.store.envelopes, 1, "%s: %s", path, response.body)
			}
		}
	}
}

func TestLongCreateOfADisconnectedClientIsNotAppliedAtAnyAge(t *testing.T) {
	f, released := newFixture(t), make(chan struct{})
	finished := f.startGatedServer(func(exchange httpserver.Exchange) {
		<-released
		assert.Eventually(t, exchange.GetClientState().HasDisconnected, testDeadline, time.Millisecond)
	})
	connection, body := f.openConnection(), createJSON+strings.Repeat(" ", maxQueuedBodyLength)
	connection.sendHeader(http.MethodPost, "/v1/envelopes", len(body), "Idempotency-Key: key")
	connection.sendText(body)
	require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
	close(released)
	connection.receiveResponse().requireProblem(http.StatusServiceUnavailable, problem.Unavailable)
	<-finished
	require.Empty(t, f.store.envelopes)
}

func TestCreateOfADisconnectedTLSClientIsNotAppliedAtAnyAge(t *testing.T) {
	f, released := newFixture(t), make(chan struct{})
	f.startTLSServer()
	finished := f.startGatedServer(func(exchange httpserver.Exchange) {
		<-released
		assert.Eventually(t, exchange.GetClientState().HasDisconnected, testDeadline, time.Millisecond)
	})
	config := f.client.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName, config.NextProtos = "127.0.0.1", []string{"http/1.1"}
	socket := f.openConnection().Conn
	secure := tls.Client(socket, config)
	connection := &rawConnection{secure, f, bufio.NewReader(secure)}
	connection.sendHeader(http.MethodPost, "/v1/envelopes", len(createJSON), "Idempotency-Key: key")
	connection.sendText(createJSON)
	require.NoError(t, secure.CloseWrite())
	require.NoError(t, socket.(*net.TCPConn).CloseWrite())
	close(released)
	connection.receiveResponse().requireProblem(http.StatusServiceUnavailable, problem.Unavailable)
	<-finished
	require.Empty(t, f.store.envelopes)
}
