package virtual

import (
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
