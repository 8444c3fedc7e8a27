package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/server/api"
)

// stageHistograms has one series per stage for reads, and one for writes.
type stageHistograms struct {
	vector        *prometheus.HistogramVec
	reads, writes [timing.StageCount]prometheus.Observer
}

func newStageHistograms() *stageHistograms {
	h := &stageHistograms{vector: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "serafin_request_stage_duration_seconds", Help: "Time in one stage, for the requests that passed it.", Buckets: durationBuckets,
	}, []string{"kind", "stage"})}
	for stage := range timing.StageCount {
		h.reads[stage], h.writes[stage] = h.vector.WithLabelValues("read", stage.String()), h.vector.WithLabelValues("write", stage.String())
	}
	return h
}

func (h *stageHistograms) observeStages(observed *api.Observation) {
	series := &h.writes
	if observed.Method == http.MethodGet || observed.Method == http.MethodHead {
		series = &h.reads
	}
	for stage, duration := range observed.Stages.Durations {
		if duration > 0 {
			series[stage].Observe(duration.Seconds())
		}
	}
}
