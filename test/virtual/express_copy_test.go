package virtual

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestBusyEnvelopeTakesOneRoundTripPerStepDuringCatchUp(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		document := history.NewFile(scenario.SmallFileSize)
		envelopeID := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
		// Site b cannot ingest the log past a step whose file is held back, so site a stays detached.
		s.InjectFaults("hold bulk")
		s.RequireRefusals("a", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		s.InjectFaults("kill b")
		s.WaitForState("a", client.StateAlone)
		s.InjectFaults("start b")
		s.WaitForState("a", client.StateCatchingUp)
		time.Sleep(time.Second)
		require.Equal(t, client.TwoSite, s.WaitForSuccess("a", s.NewAction(envelopeID, client.StepView)).Durability)

		waits := make([]time.Duration, 100)
		var views sync.WaitGroup
		for index := range waits {
			views.Go(func() {
				view := s.SendOnce("a", s.NewAction(envelopeID, client.StepView))
				assert.Equal(t, client.TwoSite, view.Durability, "%s", view)
				waits[index] = view.End - view.Start
			})
			time.Sleep(10 * time.Millisecond)
		}
		views.Wait()
		// A detached leader first waits for an outside round, which is not counted in the name.
		s.ReportTiming("longest wait", slices.Max(waits), linkRoundTrip+50*time.Millisecond)
	}, scenario.WithoutCleanup, func(options *testcluster.Options) { options.ShardCount = 1 })
}
