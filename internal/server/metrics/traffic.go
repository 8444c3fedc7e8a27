package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"serafin.example/store/internal/net/transport"
)

var (
	receivedMessages = prometheus.NewDesc("serafin_rpc_received_messages_total", "Requests and replies from other processes.", []string{"method"}, nil)
	receivedBytes    = prometheus.NewDesc("serafin_rpc_received_bytes_total", "Size of the requests and replies from other processes.", []string{"method"}, nil)
	sentBatches      = prometheus.NewDesc("serafin_rpc_sent_batches_total", "Groups of messages that were written to a connection together.", []string{"channel"}, nil)
)

type trafficCollector struct{ getTraffic func() transport.Traffic }

func (trafficCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{receivedMessages, receivedBytes, sentBatches} {
		descriptions <- description
	}
}

func (c trafficCollector) Collect(metrics chan<- prometheus.Metric) {
	traffic := c.getTraffic()
	for method, received := range traffic.Received {
		metrics <- prometheus.MustNewConstMetric(receivedMessages, prometheus.CounterValue, float64(received.MessageCount), method)
		metrics <- prometheus.MustNewConstMetric(receivedBytes, prometheus.CounterValue, float64(received.ByteCount), method)
	}
	for channel, count := range traffic.SentBatchCounts {
		metrics <- prometheus.MustNewConstMetric(sentBatches, prometheus.CounterValue, float64(count), channel)
	}
}
