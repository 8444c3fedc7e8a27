package faults

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/history"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
)

// A pause simulates the time for which a node on saturated cores is not scheduled.
func TestSchedulingDelayCountsTowardsRequestTimeout(t *testing.T) {
	knownbug.ExpectFailure(t, "K37")
	// maxSilence is the API's 4 s, plus the allowance of the no_hang check.
	const schedulingDelay, maxSilence = 1500 * time.Millisecond, 4250 * time.Millisecond
	s := scenario.Start(t)
	s.InjectFaults("hold bulk", "pause a1")
	results := make(chan *history.Operation, 1)
	go func() { results <- s.SendOnce("a1", s.NewUpload(history.NewFile(scenario.SmallFileSize))) }()
	time.Sleep(schedulingDelay)
	s.InjectFaults("resume a1")
	upload := <-results
	require.LessOrEqual(t, upload.End-upload.Start, maxSilence, "%s", upload)
	require.Equal(t, http.StatusServiceUnavailable, upload.Status, "%s", upload)
}
