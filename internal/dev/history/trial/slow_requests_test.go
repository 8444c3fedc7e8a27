package trial

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
)

func TestReportNamesSlowRequestsThatNoFaultExplains(t *testing.T) {
	newRequest := func(start, silence time.Duration, answerID string) *history.Operation {
		return &history.Operation{
			Kind: history.Status, Status: http.StatusOK, Interval: history.Interval{Start: start, End: start + silence},
			Silence: silence, ConnectDuration: silence - 100*time.Millisecond, AnswerID: answerID,
		}
	}
	verdict := CheckHistory(&history.History{
		Faults: []history.Fault{{Kind: history.Pause, Target: "a1", Interval: history.Interval{Start: 50 * time.Second, End: 59 * time.Second}}},
		Operations: []*history.Operation{
			newRequest(0, 900*time.Millisecond, "fast"), newRequest(10*time.Second, 1100*time.Millisecond, "slow"), newRequest(time.Minute, 2*time.Second, "explained"),
		},
	}, true)
	var report strings.Builder
	verdict.PrintReport(&report)
	require.Empty(t, verdict.Violations)
	require.Contains(t, report.String(), "slow requests without a fault: 1 (status: 1)\n")
	require.Contains(t, report.String(), `was silent for 1.1s; connecting took 1s; X-Request-Id "slow"`)
}
