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

// outsideRoundTime precedes a step that its home has received from a client.
const outsideRoundTime = linkRoundTrip

// injectFaultsAfterAppends takes effect when the writes that have just started at their home are appended, and have not crossed the link.
func injectFaultsAfterAppends(s *scenario.Scenario, faults ...string) {
	time.Sleep(outsideRoundTime + linkRoundTrip/3)
	s.InjectFaults(faults...)
}

// countRoundTrips sends a write to its home, site a, which must be two_site. It does not count the outside round.
func countRoundTrips(t *testing.T, s *scenario.Scenario, attempt scenario.AttemptFunc) int {
	t.Helper()
	operation := s.SendOnce("a", attempt)
	require.Equal(t, client.TwoSite, operation.Durability, "%s", operation)
	return int((operation.End - operation.Start - outsideRoundTime) / linkRoundTrip)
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
