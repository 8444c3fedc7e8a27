package bench

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

// newModelWithConcurrentViews returns a model with an acknowledged create and three views in flight.
func newModelWithConcurrentViews(t *testing.T) *envelopeModel {
	model := &envelopeModel{}
	require.NoError(t, model.observeStep(model.addRequest(client.StepCreate, "", nil), 1, client.Hash{1}))
	for range 3 {
		model.addRequest(client.StepView, "p1", nil)
	}
	return model
}

func TestModelAcceptsConcurrentViewsInAnyOrder(t *testing.T) {
	model := newModelWithConcurrentViews(t)
	require.NoError(t, model.observeStep(1, 4, client.Hash{4}))
	require.NoError(t, model.observeStep(3, 2, client.Hash{2}))
	require.NoError(t, model.observeStep(2, 3, client.Hash{3}))
	require.NoError(t, model.observeStep(1, 4, client.Hash{4}))
}

func TestModelRefusesInconsistentConcurrentViews(t *testing.T) {
	model := newModelWithConcurrentViews(t)
	require.NoError(t, model.observeStep(1, 3, client.Hash{3}))
	require.ErrorIs(t, model.observeStep(1, 4, client.Hash{4}), errRepeatedStep)
	require.ErrorIs(t, model.observeStep(2, 3, client.Hash{3}), errForkedHistory, "two requests have one version")
	require.ErrorIs(t, model.observeStep(2, 5, client.Hash{5}), errWrongVersion, "more steps than requests")
	laterRequestIndex := model.addRequest(client.StepView, "p1", nil)
	require.ErrorIs(t, model.observeStep(laterRequestIndex, 2, client.Hash{2}), errWrongVersion, "ordered before a step that was already acknowledged")
}

func TestModelRefusesChangedSeal(t *testing.T) {
	model := &envelopeModel{}
	require.NoError(t, model.observeSeal(""))
	require.NoError(t, model.observeSeal("first"))
	require.NoError(t, model.observeSeal(""), "an older read may be answered later")
	require.ErrorIs(t, model.observeSeal("second"), errChangedSeal)
}

func TestGeneratedFilesAreNewAndReadableAtAnyOffset(t *testing.T) {
	hashes := map[client.Hash]bool{}
	for _, seed := range []string{"first", "second"} {
		factory := newFileFactory(seed, 100)
		original := factory.newDocument("", 102)
		signed := factory.extendDocument(original, 33)
		for _, file := range []client.File{factory.newFile(""), signed.File, factory.extendDocument(original, 33).File, factory.extendDocument(signed, 20).File} {
			hashes[file.SHA256] = true
			var content bytes.Buffer
			for offset := int64(0); offset < file.Size; offset += 5 {
				_, err := io.Copy(&content, io.NewSectionReader(file.Content, offset, 5))
				require.NoError(t, err)
			}
			require.Equal(t, file.SHA256, client.NewFile("", content.Bytes()).SHA256)
		}
	}
	require.Len(t, hashes, 8)
}

func TestWarmUpCountsOnlyWrongAnswers(t *testing.T) {
	startTime := time.Now()
	recorder := newRecorder(startTime, time.Second)
	recorder.recordOperation(classRead, "a", startTime.Add(-1), outcome{endTime: startTime, err: errStaleRead})
	recorder.recordOperation(classRead, "a", startTime.Add(time.Second), outcome{endTime: startTime})
	require.Empty(t, recorder.result.Operations)
	require.Error(t, recorder.result.CheckVerdict())
}

func TestServerCPUCountsStartedProcessesAndFlagsExitedOnes(t *testing.T) {
	var result Result
	result.setCPUUsage(cpuSample{serverSeconds: map[int]float64{1: 10, 2: 10}}, cpuSample{serverSeconds: map[int]float64{1: 13, 3: 2}})
	require.Equal(t, &ServerCPU{Seconds: 5, IsIncomplete: true}, result.ServerCPU)
}
