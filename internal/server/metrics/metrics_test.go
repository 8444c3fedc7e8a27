package metrics

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/server/diagnostics"
)

var exampleUpload = api.Observation{
	Route: "/v1/files", Method: http.MethodPost, Status: http.StatusCreated, Duration: time.Millisecond, Stages: timing.ParseHeader("local_copies;dur=0.5"),
}

func newRegistry() *Registry {
	return New(Options{Node: ids.NewNodeID(ids.SiteB, 2), GetTraffic: new(transport.Transport).GetTraffic, Admission: admission.NewController(1), SampleNode: func() (*diagnostics.NodeSample, error) { return nil, errors.New("timeout") }})
}

func TestRequestMetricsOutliveAFailedSample(t *testing.T) {
	registry := newRegistry()
	require.Zero(t, testing.AllocsPerRun(9, func() { registry.ObserveRequest(exampleUpload) }))
	response := httptest.NewRecorder()
	require.NoError(t, registry.GetRoute().Handlers[http.MethodGet](response, httptest.NewRequest(http.MethodGet, "/metrics", nil)))
	require.Contains(t, response.Body.String(), `serafin_http_requests_total{code="201",method="POST",node="b2",route="/v1/files",site="b"} 10`)
	require.Contains(t, response.Body.String(), `serafin_sample_succeeded{node="b2",site="b"} 0`)
	require.Contains(t, response.Body.String(), `serafin_request_stage_duration_seconds_count{kind="write",node="b2",site="b",stage="local_copies"} 10`)
	require.NotContains(t, response.Body.String(), "serafin_ready")
}

func BenchmarkObserveRequest(b *testing.B) {
	registry := newRegistry()
	for b.Loop() {
		registry.ObserveRequest(exampleUpload)
	}
}
