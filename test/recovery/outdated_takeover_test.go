package recovery

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
)

// Site a restarts and accepts keys while site b, which has taken over, is paused.
func TestResumedSiteCreatesNoKeyInDoubtUnderItsOldTakeover(t *testing.T) {
	f := startFixture(t)
	f.requireTakeover("a", "b")
	f.InjectFaults("pause b", "start a")
	creates := make([]scenario.AttemptFunc, 12)
	for index := range creates {
		request := f.Recorder.NewRequest(client.StepCreate)
		request.Parties, request.Files = workload.NewParties(2), []history.File{history.NewFile(scenario.SmallFileSize)}
		request.IsMultipart, request.ReportsAttempts = true, true
		creates[index] = f.NewWrite("", request)
	}
	originals := f.SendConcurrently("a", len(creates), func(index int) scenario.AttemptFunc { return creates[index] })
	var repeats sync.WaitGroup
	for index, create := range creates {
		repeats.Go(func() {
			if repeat := f.SendOnce("b", create); repeat.IsSuccess() {
				assert.Equal(t, originals[index].EnvelopeID, repeat.EnvelopeID)
			}
		})
	}
	time.Sleep(deliveryDelay)
	f.InjectFaults("resume b")
	repeats.Wait()
	for index, create := range creates {
		assert.Equal(t, originals[index].EnvelopeID, f.WaitForSuccess("b", create).EnvelopeID)
	}
}
