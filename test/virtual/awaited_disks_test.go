package virtual

import (
	"testing"
	"time"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
)

// Site b accepts the create if it has found site a gone during the restart, which depends on the schedule.
func TestCreatesContinueWhileShardOfOtherSiteAwaitsDisks(t *testing.T) {
	knownbug.AllowFailure(t, "PH1", "the request is still refused")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		s.InjectFaults("power-off witness")
		time.Sleep(2 * time.Second)
		s.InjectFaults("kill a2", "kill a1", "start a1")
		time.Sleep(40 * time.Second)
		requireUnaidedSuccess(t, s, "b", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
	}, useOneShard)
}
