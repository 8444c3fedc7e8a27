package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/net/tcpsocket"
)

// The server reads nothing between its last handshake message and resume, like a paused node.
func TestCreatesThatWereResetDuringAPauseAreNotAppliedOverHTTP2(t *testing.T) {
	const createCount = 80
	f, source := newFixture(t), httptest.NewUnstartedServer(nil)
	source.EnableHTTP2 = true
	source.StartTLS()
	source.Close()
	paused, resume := context.WithCancel(t.Context())
	defer resume()
	f.options.TLSConfig = source.TLS
	f.options.TLSConfig.VerifyConnection = func(tls.ConnectionState) error {
		<-paused.Done()
		return nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f.startServerOn(tcpsocket.WrapListener(listener))
	f.client, f.baseURL = source.Client(), "https://"+f.address
	f.client.Transport.(*http.Transport).MaxConnsPerHost = 1

	ctx, cancel := context.WithCancel(t.Context())
	var creates sync.WaitGroup
	for index := range createCount {
		written, reportWritten := context.WithTimeout(t.Context(), testDeadline)
		request := f.buildRequest(testRequest{http.MethodPost, "/v1/envelopes", createJSON, headers{"Idempotency-Key": strconv.Itoa(index)}})
		request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { reportWritten() }}))
		creates.Go(func() {
			_, err := f.client.Do(request) //nolint:bodyclose // No response arrives.
			assert.ErrorIs(t, err, context.Canceled)
		})
		<-written.Done()
	}
	cancel()
	creates.Wait()
	time.Sleep(minAbandonedAge + minChargedWait)
	resume()
	f.sendRequest(http.MethodGet, "/healthz", "", nil).requireStatus(http.StatusOK)
	time.Sleep(minAbandonedAge) // The handlers of the creates end.
	list := f.sendRequest(http.MethodGet, "/v1/envelopes", "", nil).requireStatus(http.StatusOK)
	require.Zero(t, strings.Count(list.body, `"title"`), "a canceled create was applied")
}
