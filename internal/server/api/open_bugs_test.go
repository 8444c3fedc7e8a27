package api

import (
	"context"
	"crypto/tls"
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

	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/test/knownbug"
)

// observedExchange calls observeWrite where a slow client blocks the handler.
type observedExchange struct {
	*memoryExchange
	observeWrite func(data []byte)
}

func (e observedExchange) WriteBody(data []byte) error {
	e.observeWrite(data)
	return e.memoryExchange.WriteBody(data)
}

func TestResponseThatWaitsForItsClientIsChargedToTheMemoryBudget(t *testing.T) {
	knownbug.ExpectFailure(t, "GS17", "the response is not charged")
	f := newFixture(t)
	path := f.startServer().createEnvelope()
	// The stored record has about 150 KB, and its JSON six times as much.
	view := `{"type": "view", "party_id": "p1", "metadata": {"note": "` + strings.Repeat(`\u0001`, 1000) + `"}}`
	for range 150 {
		f.sendRequest(http.MethodPost, path+"/actions", view, nil).requireStatus(http.StatusOK)
	}
	f.options.Admission = admission.NewController(512 << 20)
	var unchargedBytes int64
	read := observedExchange{f.newMemoryExchange(testRequest{method: http.MethodGet, path: path}), func(data []byte) {
		used, _ := f.options.Admission.Memory.GetUsage()
		unchargedBytes = max(unchargedBytes, int64(len(data))-used)
	}}
	newServer(f.options, f.limits).serveExchange(read)
	require.Equal(t, http.StatusOK, read.status)
	require.LessOrEqual(t, unchargedBytes, int64(maxUnchargedRecordSize), "the response is not charged")
}

// The server reads nothing between its last handshake message and resume, like a paused node.
func TestCreatesThatWereResetDuringAPauseAreNotAppliedOverHTTP2(t *testing.T) {
	knownbug.AllowFailure(t, "TR2", "a canceled create was applied")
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
	f.startServer()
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
