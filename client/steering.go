package client

import (
	"net/http"
	"time"
)

// DegradedHeaderName is the field with which a node marks its responses while it is degraded. The value is the reason.
const DegradedHeaderName = "Serafin-Degraded"

const (
	// A latency is an outlier above outlierFactor times that of the site, plus outlierMargin.
	outlierFactor = 2
	outlierMargin = 25 * time.Millisecond
	// minLateProbeCount excuses one late probe, which may have opened a connection.
	minLateProbeCount = 2
	// latencyProbeInterval bounds the probes that slow responses cause.
	latencyProbeInterval = time.Second
	// A node's latency follows about its last latencyWeight responses.
	latencyWeight = 8
)

func isOutlier(latency, siteLatency time.Duration) bool {
	return latency > outlierFactor*siteLatency+outlierMargin
}

// recordLatency reports whether the node's responses are slow beside those of half of its site. Concurrent calls may lose a sample.
func (n *node) recordLatency(latency time.Duration) (isSlow bool) {
	if previous := time.Duration(n.meanLatency.Load()); previous != 0 {
		latency = previous + (latency-previous)/latencyWeight
	}
	n.meanLatency.Store(int64(latency))
	fasterCount := 0
	for _, other := range n.site.nodes {
		if otherLatency := time.Duration(other.meanLatency.Load()); otherLatency != 0 && isOutlier(latency, otherLatency) {
			fasterCount++
		}
	}
	return 2*fasterCount >= len(n.site.nodes)
}

// recordResponse avoids a node that reports itself as degraded. Slow responses only cause a probe, because they
// may be those of large files or long polls. A site's only URL may be a load balancer, which steers by itself.
func (n *node) recordResponse(header http.Header, latency time.Duration) {
	n.responseTime.setToNow()
	switch {
	case len(n.site.nodes) == 1:
	case len(header[DegradedHeaderName]) > 0:
		n.isAvoided.Store(true)
	case n.lateProbeCount.Load() > 0:
		n.site.startProbe()
	case n.recordLatency(latency):
		n.site.startProbeIfOlder(latencyProbeInterval)
	}
}

// recordProbeLatency reports whether the node is slow as seen from this client, which its site cannot know.
// medianLatency is 0 for a node of the faster half.
func (n *node) recordProbeLatency(latency, medianLatency time.Duration) (isSlow bool) {
	if medianLatency == 0 || !isOutlier(latency, medianLatency) {
		n.lateProbeCount.Store(0)
		return false
	}
	return n.lateProbeCount.Add(1) >= minLateProbeCount
}
