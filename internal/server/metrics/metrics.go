// Package metrics exports one node's metrics for Prometheus. It works only during a request or a scrape.
package metrics

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/server/diagnostics"
)

// durationBuckets are dense around one round trip between the sites, and end above the API's timeout.
var durationBuckets = []float64{.001, .005, .01, .025, .04, .06, .1, .25, .5, 1, 2, 5}

// Options configures a Registry.
type Options struct {
	Node       ids.NodeID
	ShardCount int
	Admission  *admission.Controller
	GetTraffic func() transport.Traffic
	// SampleNode is called once per scrape.
	SampleNode func() (*diagnostics.NodeSample, error)
	// CountUncoveredFileGroups is blob.Coverage.CountUncovered.
	CountUncoveredFileGroups func(context.Context) int
}

type requestKey struct {
	route, method string
	status        int
}

type requestSeries struct {
	counter  prometheus.Counter
	duration prometheus.Observer
}

// Registry is safe for concurrent use.
type Registry struct {
	handler   http.Handler
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
	stages    *stageHistograms
	refusals  refusalCounters
	// series is copied on write, so a request takes no lock and formats no label. Its keys are bounded,
	// because routes are patterns and unknown methods have one name.
	series      atomic.Pointer[map[requestKey]requestSeries]
	seriesMutex sync.Mutex
}

// New returns a registry whose own metrics have the labels site and node.
func New(options Options) *Registry {
	r := &Registry{
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "serafin_http_requests_total", Help: "Completed HTTP requests.",
		}, []string{"route", "method", "code"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "serafin_http_request_duration_seconds", Help: "Time from the request's headers to the end of the response.", Buckets: durationBuckets,
		}, []string{"route", "method"}),
		stages: newStageHistograms(), refusals: newRefusalCounters(),
	}
	r.series.Store(&map[requestKey]requestSeries{})
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	prometheus.WrapRegistererWith(prometheus.Labels{"site": options.Node.GetSite().String(), "node": options.Node.String()}, registry).
		MustRegister(r.requests, r.durations, r.stages.vector, r.refusals.vector, admissionCollector{options.Admission}, trafficCollector{options.GetTraffic}, nodeCollector{options})
	r.handler = promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		ErrorHandling: promhttp.ContinueOnError, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	})
	return r
}

// GetRoute returns the operator's endpoint.
func (r *Registry) GetRoute() api.Route {
	serve := func(writer http.ResponseWriter, request *http.Request) error {
		r.handler.ServeHTTP(writer, request)
		return nil
	}
	return api.Route{Pattern: "/metrics", Access: api.AccessOperator, Handlers: map[string]api.Handler{http.MethodGet: serve}}
}

// ObserveRequest is an api.RequestObserver.
func (r *Registry) ObserveRequest(observed api.Observation) {
	key := requestKey{observed.Route, observed.Method, observed.Status}
	series, isKnown := (*r.series.Load())[key]
	if !isKnown {
		series = r.addSeries(key)
	}
	series.counter.Inc()
	series.duration.Observe(observed.Duration.Seconds())
	r.stages.observeStages(&observed)
	if observed.Status == http.StatusTooManyRequests {
		r.refusals.countRefusal(observed.RefusalCause)
	}
}

func (r *Registry) addSeries(key requestKey) requestSeries {
	r.seriesMutex.Lock()
	defer r.seriesMutex.Unlock()
	extended := maps.Clone(*r.series.Load())
	extended[key] = requestSeries{r.requests.WithLabelValues(key.route, key.method, strconv.Itoa(key.status)), r.durations.WithLabelValues(key.route, key.method)}
	r.series.Store(&extended)
	return extended[key]
}
