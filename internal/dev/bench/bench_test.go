package bench

import (
	"context"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

// newTestMix has enough arrivals that every class occurs, except with negligible probability.
func newTestMix() MixOptions {
	mix := NewDefaultMixOptions()
	mix.Rate, mix.Duration, mix.WarmUp, mix.StepInterval = 1000, 500*time.Millisecond, 0, 5*time.Millisecond
	mix.HotShare, mix.HotEnvelopeCount, mix.HotStepCount, mix.UploadShare = 0.2, 2, 20, 0.3
	return mix
}

func getTotal(t *testing.T, result *Result, name string) *Operation {
	total := findOperation(result.Totals, name, allSites)
	require.NotNil(t, total, name)
	return total
}

func formatText(t *testing.T, result *Result) string {
	var text strings.Builder
	require.NoError(t, result.WriteText(&text, true))
	return text.String()
}

func TestMixAgainstCorrectStore(t *testing.T) {
	// A stall of the process can end a run before an envelope has reached its later steps.
	for duration := newTestMix().Duration; ; duration *= 2 {
		missingClasses := requireCorrectMix(t, duration)
		if len(missingClasses) == 0 {
			return
		}
		require.Less(t, duration, 8*time.Second, "classes without an operation: %q", missingClasses)
	}
}

func requireCorrectMix(t *testing.T, duration time.Duration) (missingClasses []string) {
	store, mix := &fakeStore{}, newTestMix()
	options := store.start(t)
	mix.Audit, mix.Duration, options.SeriesInterval = true, duration, 2*duration
	result, err := RunMix(t.Context(), options, mix)
	require.NoError(t, err)
	require.NoError(t, result.CheckVerdict(), formatText(t, result))

	for _, class := range []string{classCreate, classView, classSign, classHotView, classUploadThenAction, classRead, classDownload} {
		for _, site := range []string{"a", "b"} {
			if operation := findOperation(result.Operations, class, site); operation == nil {
				missingClasses = append(missingClasses, class+" at "+site)
			} else {
				require.Empty(t, operation.ErrorCounts)
			}
		}
	}
	envelopeCount := 0
	for _, value := range store.envelopes.Range {
		envelopeCount++
		require.LessOrEqual(t, len(value.(*fakeEnvelope).steps), mix.HotStepCount)
	}
	require.EqualValues(t, 2*envelopeCount, result.Audit.RecordCount)
	require.Equal(t, getTotal(t, result, totalAllActions).Count, result.Series[0].Actions.Count)
	return missingClasses
}

func TestEachPlantedWrongAnswerIsDetected(t *testing.T) {
	editViewReceipt := func(member string, value any) *fakeStore {
		return &fakeStore{editReceipt: func(receipt object) {
			if receipt["version"] == 2 {
				receipt[member] = value
			}
		}}
	}
	cases := map[string]*fakeStore{
		errWrongEnvelope.Error():  editViewReceipt("envelope_id", "other"),
		errWrongVersion.Error():   editViewReceipt("version", 1),
		errWrongStatus.Error():    editViewReceipt("status", "completed"),
		errDurability.Error():     editViewReceipt("durability", "memory"),
		errForkedHistory.Error():  editViewReceipt("step_hash", client.Hash{1}),
		errStaleRead.Error():      {editSteps: func(steps []object) []object { return steps[:1] }},
		"differs from request":    {editStep: func(step object) { step["files"] = []object{} }},
		"was never sent":          {editStep: func(step object) { step["idempotency_key"] = "other" }},
		"title or parties differ": {editStep: func(step object) { step["title"] = "other" }},
		"content hashes to": {editSteps: func(steps []object) []object {
			first := maps.Clone(steps[0])
			first["site"] = "b"
			return append([]object{first}, steps[1:]...)
		}},
		"seal signature": {editRecord: func(record object) {
			if seal, ok := record["seal"].(string); ok {
				record["seal"] = seal[:strings.LastIndex(seal, ".")+1] + strings.Repeat("A", 86)
			}
		}},
		"documents differ": {editRecord: func(record object) { record["documents"] = []object{} }},
		"download of file": {editFile: func(data []byte) []byte { data[0]++; return data }},
		"HTTP 404": {intercept: func(site string, writer http.ResponseWriter, request *http.Request) bool {
			isLost := site == "b" && request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/v1/envelopes")
			if isLost {
				writeProblem(writer, http.StatusNotFound, client.CodeNotFound)
			}
			return isLost
		}},
	}
	for expectedError, store := range cases {
		t.Run(expectedError, func(t *testing.T) {
			t.Parallel()
			mix := newTestMix()
			mix.Rate, mix.HotShare = 250, 0
			result, err := RunMix(t.Context(), store.start(t), mix)
			require.NoError(t, err)
			require.Error(t, result.CheckVerdict())
			require.Contains(t, formatText(t, result), expectedError)
		})
	}
}

func TestAuditDetectsLossAfterTheRun(t *testing.T) {
	store, mix := &fakeStore{}, newTestMix()
	mix.Audit, mix.Rate = true, 250
	// Only the audit sends requests to site b.
	store.intercept = func(site string, writer http.ResponseWriter, request *http.Request) bool {
		isLost := site == "b" && strings.HasPrefix(request.URL.Path, "/v1/files")
		if isLost {
			writeProblem(writer, http.StatusNotFound, client.CodeNotFound)
		}
		return isLost
	}
	options := store.start(t)
	options.Sites = []string{"a"}
	result, err := RunMix(t.Context(), options, mix)
	require.NoError(t, err)
	require.Equal(t, result.Audit.RecordCount, result.WrongAnswerCount)
	require.Contains(t, result.WrongAnswerExamples[0], "audit at site b")
}

func TestErrorsAreCountedWithoutRetriesAndHiddenWithThem(t *testing.T) {
	store := &fakeStore{editReceipt: func(receipt object) { receipt["durability"] = "single_site" }}
	store.intercept = func(site string, writer http.ResponseWriter, request *http.Request) bool {
		isRefused := site == "b" && request.Method == http.MethodPost
		if isRefused {
			writeProblem(writer, http.StatusServiceUnavailable, client.CodeUnavailable)
		}
		return isRefused
	}
	options := store.start(t)
	result, err := RunMix(t.Context(), options, newTestMix())
	require.NoError(t, err)
	require.NoError(t, result.CheckVerdict())
	require.Positive(t, getTotal(t, result, totalAllActions).ErrorCounts["unavailable"])
	require.Positive(t, result.SkippedActionCount)

	options.Retries = true
	result, err = RunMix(t.Context(), options, newTestMix())
	require.NoError(t, err)
	require.NoError(t, result.CheckVerdict())
	actions := getTotal(t, result, totalAllActions)
	require.Empty(t, actions.ErrorCounts)
	require.Equal(t, actions.Count, actions.SingleSiteCount)
}

// With one request slot, a generator that timed from the actual send would report one slow request.
func TestStallDelaysEveryOperationThatWasDueDuringIt(t *testing.T) {
	mix := newTestMix()
	var stallOnce sync.Once
	store := &fakeStore{intercept: func(_ string, _ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost {
			stallOnce.Do(func() { time.Sleep(2 * mix.Duration) })
		}
		return false
	}}
	options := store.start(t)
	options.Concurrency = 1
	result, err := RunMix(t.Context(), options, mix)
	require.NoError(t, err)
	require.Greater(t, getTotal(t, result, totalAllActions).Latency.GetPercentileMS(50), float64(mix.Duration.Milliseconds()))
	require.Contains(t, formatText(t, result), "warning: the generator")
}

func TestCancellationEndsTheRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	store := &fakeStore{editReceipt: func(object) { cancel() }}
	mix := newTestMix()
	mix.Duration = time.Hour
	_, err := RunMix(ctx, store.start(t), mix)
	require.ErrorIs(t, err, context.Canceled)
}

func TestInvalidOptions(t *testing.T) {
	options, mix := (&fakeStore{}).start(t), newTestMix()
	invalidMix := mix
	invalidMix.HotStepCount = 1801
	_, err := RunMix(t.Context(), options, invalidMix)
	require.ErrorContains(t, err, "hot-steps is 1801")
	_, err = RunBacklog(t.Context(), options, 1, 100)
	require.ErrorContains(t, err, "files is 1, expected 20")
	options.StartTime = time.Now().Add(-time.Second)
	_, err = RunMix(t.Context(), options, mix)
	require.ErrorContains(t, err, "start-at")
	options.Sites = []string{"c"}
	_, err = RunMix(t.Context(), options, mix)
	require.ErrorContains(t, err, `"c"`)
}

func TestClosedLoopModesWriteExactCounts(t *testing.T) {
	var stepCount atomic.Int64
	store := &fakeStore{editStep: func(object) { stepCount.Add(1) }}
	options := store.start(t)

	result, err := RunBacklog(t.Context(), options, 37, 58)
	require.NoError(t, err)
	require.NoError(t, result.CheckVerdict())
	fileCount := 0
	for range store.files.Range {
		fileCount++
	}
	require.Equal(t, 37, fileCount)
	require.EqualValues(t, 58, stepCount.Load())

	result, err = RunBulk(t.Context(), options, 101, 25)
	require.NoError(t, err)
	require.NoError(t, result.CheckVerdict(), formatText(t, result))
	require.EqualValues(t, 58+101, stepCount.Load())
	require.EqualValues(t, 2*101, result.Audit.RecordCount)

	options.FileSize = 300_001
	result, err = RunFiles(t.Context(), options, 10, 1)
	require.NoError(t, err)
	require.EqualValues(t, 10*options.FileSize, getTotal(t, result, classDownload).ByteCount)
}

func TestPlantedWrongBulkReceiptsAreDetected(t *testing.T) {
	for expected, edit := range map[error]func(object){
		errWrongEnvelope: func(receipt object) { receipt["envelope_id"] = "same" },
		errWrongVersion:  func(receipt object) { receipt["version"] = 2 },
		errWrongStatus:   func(receipt object) { receipt["status"] = "voided" },
		errForkedHistory: func(receipt object) { receipt["step_hash"] = client.Hash{} },
	} {
		result, err := RunBulk(t.Context(), (&fakeStore{editReceipt: edit}).start(t), 3, 3)
		require.NoError(t, err)
		require.Contains(t, formatText(t, result), expected.Error())
	}
}

func TestMergeEqualsRecordingEverythingInOneCopy(t *testing.T) {
	startTime := time.Now()
	copies := []*recorder{newRecorder(startTime, time.Minute), newRecorder(startTime, time.Minute), newRecorder(startTime.Add(1), time.Minute)}
	combined := newRecorder(startTime, time.Minute)
	for index := range 1000 {
		intendedTime := startTime.Add(time.Duration(index) * 3 * time.Millisecond)
		result := outcome{endTime: intendedTime.Add(time.Duration(index*index) * time.Microsecond), isSingleSite: index%7 == 0}
		if index%100 == 0 {
			result.err = &client.Problem{Code: client.CodeOverloaded, Retryable: true}
		}
		copies[index/700].recordOperation(classSign, "a", intendedTime, result)
		combined.recordOperation(classSign, "a", intendedTime, result)
	}
	var paths []string
	for _, recorder := range copies {
		recorder.result.DurationSeconds, recorder.result.ServerCPU = 60, &ServerCPU{Seconds: 9.9}
		var data strings.Builder
		require.NoError(t, recorder.result.WriteJSON(&data))
		paths = append(paths, filepath.Join(t.TempDir(), "result.json"))
		require.NoError(t, os.WriteFile(paths[len(paths)-1], []byte(data.String()), 0o600))
	}
	merged, err := MergeFiles(paths[:2])
	require.NoError(t, err)
	expected := &combined.result
	expected.CopyCount, expected.DurationSeconds, expected.ServerCPU = 2, 60, &ServerCPU{Seconds: 9.9}
	expected.computeTotals()
	require.Equal(t, formatText(t, expected), formatText(t, merged))
	require.InDelta(t, 10, merged.ServerCPU.PerActionMS, 1e-9)

	_, err = MergeFiles(paths[1:])
	require.ErrorContains(t, err, "start times")
	require.NoError(t, os.WriteFile(paths[0], []byte(`{"format_version":1}`), 0o600))
	_, err = MergeFiles(paths[:1])
	require.ErrorContains(t, err, "histogram is missing")
}

func TestSeriesHasOneEntryPerInterval(t *testing.T) {
	options := (&fakeStore{}).start(t)
	options.SeriesInterval = 250 * time.Millisecond
	result, err := RunMix(t.Context(), options, newTestMix())
	require.NoError(t, err)
	require.Len(t, result.Series, 2)
	require.Equal(t, getTotal(t, result, totalAllActions).Count, result.Series[0].Actions.Count+result.Series[1].Actions.Count)
	require.Contains(t, formatText(t, result), "\n0.25 ")
}
