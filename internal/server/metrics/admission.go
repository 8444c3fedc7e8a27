package metrics

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/flow/admission"
)

// causeOther stands for the fixed limits of shards and transfers.
const causeOther problem.Reason = "other"

type refusalCounters struct{ vector *prometheus.CounterVec }

func newRefusalCounters() refusalCounters {
	vector := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "serafin_refused_requests_total", Help: "Requests answered with 429."}, []string{"cause"})
	for _, cause := range []problem.Reason{admission.CauseLink, admission.CauseProcessing, admission.CauseMemory, admission.CauseRequestCount, admission.CauseTenantRate, causeOther} {
		vector.WithLabelValues(string(cause))
	}
	return refusalCounters{vector}
}

func (c refusalCounters) countRefusal(cause problem.Reason) {
	c.vector.WithLabelValues(string(cmp.Or(cause, causeOther))).Inc()
}

var (
	admissionUsed   = prometheus.NewDesc("serafin_admission_used_bytes", "Cost of the admitted work.", []string{"resource"}, nil)
	admissionLimit  = prometheus.NewDesc("serafin_admission_limit_bytes", "Limit of the admitted work, or 0 while there is none.", []string{"resource"}, nil)
	admissionQueued = prometheus.NewDesc("serafin_admission_queued_bytes", "Cost of the work that waits for admission.", []string{"resource"}, nil)
)

type admissionCollector struct{ controller *admission.Controller }

func (c admissionCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c admissionCollector) Collect(metrics chan<- prometheus.Metric) {
	for resource, state := range c.controller.GetStates() {
		for description, value := range map[*prometheus.Desc]int64{admissionUsed: state.Used, admissionLimit: state.Limit, admissionQueued: state.Queued} {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), string(resource))
		}
	}
}
