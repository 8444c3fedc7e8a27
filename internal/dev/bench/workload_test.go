package bench

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/timing"
)

func TestOriginalsHaveTheMeanSizeAndABoundedTail(t *testing.T) {
	const sampleCount = 1_000_000
	var sum, largest int64
	for range sampleCount {
		size := sampleOriginalSize(RealFileSize)
		sum, largest = sum+size, max(largest, size)
	}
	require.InEpsilon(t, RealFileSize, sum/sampleCount, 0.03)
	require.EqualValues(t, 25<<20, largest)
}

func TestSignedWorkloadsUseOnlyTheSelectedNodesAndTenants(t *testing.T) {
	for _, workload := range []Workload{WorkloadSigned, WorkloadBulk} {
		var unexpectedCount atomic.Int64
		store := &fakeStore{intercept: func(site string, _ http.ResponseWriter, request *http.Request) bool {
			if site == "b" || strings.Contains(request.Header.Get("Authorization"), "demo") {
				unexpectedCount.Add(1)
			}
			return false
		}}
		options, mix := store.start(t), newTestMix()
		options.ExcludedNodes, options.Tenants = []string{"b1"}, []string{"other"}
		mix.Workload, mix.BulkRowCount, mix.Audit = workload, 7, true
		result, err := RunMix(t.Context(), options, mix)
		require.NoError(t, err)
		require.NoError(t, result.CheckVerdict(), formatText(t, result))
		require.Positive(t, findOperation(result.Operations, classSign, "a").Count)
		require.Zero(t, unexpectedCount.Load())
	}
}

func TestSlowestStagesAreFoundAfterAMerge(t *testing.T) {
	var fast, slow, decoded Result
	for range 990 {
		fast.getStages(classSign).addOperation(35*time.Millisecond, new(timing.ParseHeader("confirmation;dur=30;desc=b1, total;dur=34")))
	}
	for range 10 {
		slow.getStages(classSign).addOperation(235*time.Millisecond, new(timing.ParseHeader("gate;dur=200;desc=b2, confirmation;dur=30, total;dur=234")))
	}
	encoded, err := json.Marshal(slow.Stages)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &decoded.Stages))
	fast.Stages[classSign].mergeStages(decoded.Stages[classSign])
	rows := computeStageRows(fast.Stages)
	median, mean, slowest := rows[0], rows[2], rows[3]
	require.Zero(t, median.ValuesMS["gate"])
	require.InDelta(t, 2, mean.ValuesMS["gate"], 1e-6)
	for name, expected := range map[string]float64{"gate": 200, "confirmation": 30, "other": 4, "client": 1} {
		require.InDelta(t, expected, slowest.ValuesMS[name], 1e-6, name)
	}
	require.Equal(t, "b2", slowest.TopNode.String())
}
