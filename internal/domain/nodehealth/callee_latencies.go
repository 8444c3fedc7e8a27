package nodehealth

import (
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// calleeLatencyLifetime is how long a call says something about its callee.
	// It outlasts a short pause of the load, in which the observers would otherwise probe every node of a uniformly slow site.
	calleeLatencyLifetime = 3 * time.Second
	// A call after a pause of calleeSmoothingPeriod replaces the average.
	calleeSmoothingPeriod = time.Second
	// calleeSmoothing is the inverse of the weight of a new call.
	calleeSmoothing = 4
	// The median of minCalleeCount nodes tolerates two slow ones.
	minCalleeCount = 5
)

type calleeLatency struct{ average, callTime time.Duration }

// calleeLatencies holds the recent latency of the calls to each node. Its times are readings of one clock.
type calleeLatencies struct {
	mutex  sync.Mutex
	byNode map[ids.NodeID]calleeLatency
}

func (c *calleeLatencies) addCall(now time.Duration, node ids.NodeID, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous, isKnown := c.byNode[node]; isKnown && now-previous.callTime < calleeSmoothingPeriod {
		latency = previous.average + (latency-previous.average)/calleeSmoothing
	}
	if c.byNode == nil {
		c.byNode = map[ids.NodeID]calleeLatency{}
	}
	c.byNode[node] = calleeLatency{latency, now}
}

func (c *calleeLatencies) getMedian(now time.Duration, excluded ids.NodeID) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var latencies []time.Duration
	for node, callee := range c.byNode {
		if node != excluded && now-callee.callTime < calleeLatencyLifetime {
			latencies = append(latencies, callee.average)
		}
	}
	if len(latencies) < minCalleeCount {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}
