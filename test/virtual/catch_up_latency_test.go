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
