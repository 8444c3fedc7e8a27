package api

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/flow/admission"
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

// requireChargedResponse returns the size of the largest write.
func requireChargedResponse(t *testing.T, f *fixture, path string) (maxWriteSize int) {
	f.options.Admission = admission.NewController(512 << 20)
	var body []byte
	read := observedExchange{f.newMemoryExchange(testRequest{method: http.MethodGet, path: path}), func(data []byte) {
		used, _ := f.options.Admission.Memory.GetUsage()
		require.LessOrEqual(t, int64(cap(data)), max(used, maxCallBufferSize), "the response is not charged")
		body, maxWriteSize = append(body, data...), max(maxWriteSize, len(data))
	}}
	newServer(f.options, f.limits).serveExchange(read)
	require.Equal(t, http.StatusOK, read.status)
	require.True(t, json.Valid(body))
	return maxWriteSize
}

func TestResponseThatWaitsForItsClientIsChargedToTheMemoryBudget(t *testing.T) {
	f := newFixture(t)
	path := f.startServer().createEnvelope()
	// The JSON of a step has six times its stored size.
	view := `{"type": "view", "party_id": "p1", "metadata": {"note": "` + strings.Repeat(`\u0001`, 1000) + `"}}`
	for range 15 {
		for range 10 {
			f.sendRequest(http.MethodPost, path+"/actions", view, nil).requireStatus(http.StatusOK)
		}
		requireChargedResponse(t, f, path)
	}
}

func TestLargeListPageIsChargedAndStreamed(t *testing.T) {
	const nameSize = 150_000
	f := newFixture(t).startServer()
	for range 10 {
		f.sendRequest(http.MethodPost, "/v1/envelopes", strings.Replace(createJSON, `"name":"`, `"name":"`+strings.Repeat(`\u0001`, nameSize), 1), nil).requireStatus(http.StatusCreated)
		requireChargedResponse(t, f, "/v1/envelopes")
	}
	require.Less(t, requireChargedResponse(t, f, "/v1/envelopes"), 7*nameSize)
}
