package virtual

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

const linkRoundTrip = 30 * time.Millisecond

// countRoundTrips sends a write to site a, which must be two_site.
func countRoundTrips(t *testing.T, s *scenario.Scenario, attempt scenario.AttemptFunc) int {
	t.Helper()
	operation := s.SendOnce("a", attempt)
	require.Equal(t, client.TwoSite, operation.Durability, "%s", operation)
	return int((operation.End - operation.Start) / linkRoundTrip)
}

func TestStepThatNamesARecentUploadTakesOneRoundTrip(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		for range 6 {
			document := history.NewFile(scenario.LargeFileSize)
			s.WaitForSuccess("a", s.NewUpload(document))
			require.Equal(t, 1, countRoundTrips(t, s, newCreateByHash(s, document)))
		}
		s.CheckHistory()
	}, withOneShard, scenario.WithoutCleanup)
}

func TestStepThatNamesAFileWhichThePeerLacksWaitsOnlyForItsFetch(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		document := history.NewFile(scenario.LargeFileSize / 2)
		s.InjectFaults("kill witness", "free-space b 95%")
		require.False(t, s.SendOnce("a", s.NewUpload(document)).IsSuccess())
		time.Sleep(time.Minute) // the repeats of the transfer
		s.InjectFaults("free-space b 300%")
		time.Sleep(fenceTimeout)
		s.CreateEnvelope("a")
		// The question, two chunks, and the step.
		require.LessOrEqual(t, countRoundTrips(t, s, newCreateByHash(s, document)), 4)
	}, withOneShard, scenario.WithoutCleanup)
}

func TestPushesOfOwedFilesKeepUpWithSignersAfterAReturn(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const envelopeCount, viewInterval, busyRoundTrip = 200, 12 * time.Millisecond, 100 * time.Millisecond
		s.InjectFaults("delay a b 35ms")
		time.Sleep(2 * time.Minute) // The nodes take busyRoundTrip as the base.
		s.InjectFaults("cut a b", "cut witness b")
		s.CreateEnvelope("a")
		creates := s.SendConcurrently("a", envelopeCount, func(int) scenario.AttemptFunc { return s.NewCreate(history.NewFile(400_000)) })
		s.InjectFaults("heal", "delay a b 35ms")
		time.Sleep(1500 * time.Millisecond) // the record backlog
		views := make([]*history.Operation, envelopeCount)
		var signers sync.WaitGroup
		for index, create := range creates {
			signers.Go(func() { views[index] = s.SendOnce("a", s.NewAction(create.EnvelopeID, client.StepView)) })
			time.Sleep(viewInterval)
		}
		signers.Wait()
		for _, view := range views[envelopeCount*9/10:] {
			require.Equal(t, client.TwoSite, view.Durability, "%s", view)
			// The question, the file and the step.
			require.Less(t, view.End-view.Start, 4*busyRoundTrip, "%s", view)
		}
	}, withOneShard, scenario.WithoutCleanup)
}
