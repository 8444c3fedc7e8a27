package api

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/timing"
)

func TestEveryAnswerHasANewRequestIDAndATiming(t *testing.T) {
	f, seenIDs := newFixture(t).startServer(), map[string]bool{}
	for _, response := range []testResponse{
		f.sendRequest("POST", "/v1/files", "content", nil), f.sendRequest("HEAD", "/v1/files/"+computeHash("content"), "", nil),
		f.sendRequest("GET", "/healthz", "", nil), f.sendRequest("GET", "/unknown", "", nil), f.sendRequest("GET", "/v1/status", "", withToken("invalid")),
	} {
		id := response.header.Get(requestIDHeaderName)
		require.Regexp(t, "^[0-9a-f]{16}$", id)
		require.NotContains(t, seenIDs, id)
		require.Regexp(t, `total;dur=\d+\.\d{3}$`, response.header.Get(timing.HeaderName))
		seenIDs[id] = true
	}
}

func TestSlowRequestLogNamesStageAndNodeAtALimitedRate(t *testing.T) {
	var slowRequests slowRequestLog
	startTime := time.Now()
	trace := &requestTrace{requestID: 0x1f, recorder: timing.NewRecorder(t.Context()), clientRequestID: []byte(strings.Repeat("c", 500))}
	span := timing.StartSpan(trace.recorder)
	time.Sleep(time.Microsecond)
	span.RecordShard(7)
	logRequest := func(offset time.Duration, header string) string {
		var output strings.Builder
		slowRequests.logIfSlow(slog.New(slog.NewTextHandler(&output, nil)), startTime.Add(offset), trace, &Observation{Stages: timing.ParseHeader(header)})
		return output.String()
	}
	const slowGate = "body;dur=900, commit;dur=2;desc=a1, gate;dur=300;desc=b2, total;dur=1203"
	require.Empty(t, logRequest(0, "body;dur=900, total;dur=950"))
	require.Regexp(t, "request_id=0{14}1f .* stage=gate stage_node=b2 .* suppressed=0 shard=7 client_request_id=c{128}\n", logRequest(0, slowGate))
	require.Empty(t, logRequest(slowRequestLogInterval-1, slowGate))
	require.Regexp(t, "stage=other .* suppressed=1", logRequest(slowRequestLogInterval, "commit;dur=2;desc=a1, total;dur=300"))
}
