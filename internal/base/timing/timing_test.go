package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const exampleHeader = "body;dur=0.007, commit;dur=1.250;desc=a2, gate;dur=1200.000;desc=b13, total;dur=1300.040"

func TestHeaderRoundTrip(t *testing.T) {
	parsed := ParseHeader("proxy;dur=3, file_read;dur=x, " + exampleHeader)
	require.Equal(t, exampleHeader, string(parsed.AppendHeader(nil)))
	require.Equal(t, StageGate, parsed.FindLongestStage())
	require.Equal(t, 98783*time.Microsecond, parsed.GetUnattributed())
}

func TestStageNamesTheNodeOfItsLongestWait(t *testing.T) {
	recorder := NewRecorder(t.Context())
	Record(recorder, StageCommit, 1, time.Second)
	Record(recorder, StageCommit, 2, 3*time.Second)
	Record(recorder, StageCommit, 3, 2*time.Second)
	Record(recorder, StageCommit, 0, 4*time.Second)
	breakdown := recorder.GetBreakdown(time.Minute)
	require.Equal(t, 10*time.Second, breakdown.Durations[StageCommit])
	require.EqualValues(t, 2, breakdown.Nodes[StageCommit])
}

func TestSpanExcludesNestedWaits(t *testing.T) {
	recorder := NewRecorder(t.Context())
	span := StartSpan(recorder)
	Record(recorder, StageBody, 0, time.Hour)
	span.EndSpan(StageLocalCopies, 0)
	require.Zero(t, recorder.GetBreakdown(0).Durations[StageLocalCopies])

	span = StartSpan(recorder)
	time.Sleep(time.Millisecond)
	span.EndSpan(StageLocalCopies, 0)
	require.GreaterOrEqual(t, recorder.GetBreakdown(0).Durations[StageLocalCopies], time.Millisecond)
}

func TestContextWithoutRecorderIsIgnored(t *testing.T) {
	Record(t.Context(), StageBody, 0, time.Second)
	StartSpan(t.Context()).EndSpan(StageBody, 0)
}

func FuzzParseHeader(f *testing.F) {
	f.Add(exampleHeader)
	f.Fuzz(func(t *testing.T, header string) {
		parsed := ParseHeader(header)
		normalized := string(parsed.AppendHeader(nil))
		reparsed := ParseHeader(normalized)
		require.Equal(t, normalized, string(reparsed.AppendHeader(nil)))
	})
}
