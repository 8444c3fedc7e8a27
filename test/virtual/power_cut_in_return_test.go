package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// startCreates sends creates to site a, whatever it answers, until stop is called.
func startCreates(s *scenario.Scenario) (stop func()) {
	return s.RunInBackground(func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			s.SendOnce("a", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		}
	})
}

// requireUnaidedReturn starts site a, cuts its power after delay, and requires that no envelope is doubted after its next start.
func requireUnaidedReturn(t *testing.T, s *scenario.Scenario, delay time.Duration) {
	s.InjectFaults("start a")
	time.Sleep(delay)
	s.InjectFaults("power-off a", "heal", "start a")
	s.WaitForRecovery()
	page, err := s.NewSiteClient("a").ListEnvelopes(t.Context(), client.ListQuery{})
	require.NoError(t, err)
	require.True(t, page.IsComplete, "the list after a power cut at %s", delay)
	require.False(t, s.Recorder.IsRecoveryAdvised(t.Context(), "a"))
}

func TestPowerCutDuringAReturnDoubtsNoVoidedCreate(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeIDs := createOpenEnvelopes(s, "a", "b")
		stopCreates := startCreates(s)
		// At one of these times site b has mirrored the Detach of site a, which has not appended its Resync.
		for _, delay := range []time.Duration{880 * time.Millisecond, 900 * time.Millisecond, 920 * time.Millisecond} {
			s.InjectFaults("hold bulk")
			time.Sleep(200 * time.Millisecond)
			s.InjectFaults("kill a", "heal")
			viewEnvelopes(s, "b", envelopeIDs)
			s.InjectFaults("delay a b 50ms")
			requireUnaidedReturn(t, s, delay)
		}
		stopCreates()
		viewEnvelopes(s, "a", envelopeIDs)
		requireRightAnswers(t, s)
	}, useOneShard)
}

func TestPowerCutBeforeATakeoverArrivesNeedsNoOperator(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeIDs := createOpenEnvelopes(s, "a", "b")
		s.InjectFaults("cut b witness", "kill a")
		s.CreateBacklog("b", 600, 100)
		s.InjectFaults("heal")
		viewEnvelopes(s, "b", envelopeIDs)
		stopCreates := startCreates(s)
		requireUnaidedReturn(t, s, 600*time.Millisecond)
		stopCreates()
		viewEnvelopes(s, "a", envelopeIDs)
		requireRightAnswers(t, s)
	}, useOneShard)
}
