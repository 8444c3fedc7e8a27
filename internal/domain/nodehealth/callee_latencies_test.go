package nodehealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestMedianCalleeLatencyIgnoresSlowNodesAndOldCalls(t *testing.T) {
	var callees calleeLatencies
	for index, latency := range []time.Duration{900, 900, 900, 10, 20, 30} {
		callees.addCall(0, ids.NodeID(1+index), latency)
	}
	require.EqualValues(t, 30, callees.getMedian(0, 1))
	callees.addCall(calleeLatencyLifetime, 2, 900)
	require.Zero(t, callees.getMedian(calleeLatencyLifetime, 1))
}
