package virtual

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/test/scenario"
)

// interruptPurge wipes site b, and returns an envelope whose purge site a has appended without a confirmation.
func interruptPurge(t *testing.T, s *scenario.Scenario) string {
	envelopeIDs := make([]string, 12)
	for index := range envelopeIDs {
		envelopeIDs[index] = s.CreateEnvelope("a")
		s.WaitForSuccess("a", s.NewAction(envelopeIDs[index], client.StepVoid))
	}
	// The purges start over more than two round trips.
	var purges sync.WaitGroup
	for _, id := range envelopeIDs {
		purges.Go(func() { s.SendOnce("a", s.NewPurge(id)) })
		time.Sleep(10 * time.Millisecond)
	}
	s.InjectFaults("wipe b")
	purges.Wait()
	s.WaitForState("a", client.StateAlone)
	index := slices.IndexFunc(envelopeIDs, func(id string) bool { return s.SendOnce("a", s.NewRead(id)).IsRetryable() })
	require.NotEqual(t, -1, index, "no purge is undecided")
	s.RequireRefusals("a", s.NewRead(envelopeIDs[index]))
	return envelopeIDs[index]
}

func declareSiteB(t *testing.T, s *scenario.Scenario) {
	s.WaitUntil("site b is declared destroyed", func() error {
		if _, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "a"); !errors.Is(err, client.ErrDeclarationPending) {
			return err
		}
		return nil
	})
}

func TestUndecidedPurgeAnswers410AfterDeclaration(t *testing.T) {
	t.Parallel()
	for name, injectSecondFault := range map[string]func(*testing.T, *scenario.Scenario){
		"restart": func(_ *testing.T, s *scenario.Scenario) { s.InjectFaults("kill a", "start a") },
		"merge of the only disk": func(t *testing.T, s *scenario.Scenario) {
			s.InjectFaults("kill a", "wipe a2", "wipe a3", "start a")
			declareSiteB(t, s)
			require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "a", true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				id, f := interruptPurge(t, s), newBackupFixture(t)
				declareSiteB(t, s)
				require.Equal(t, http.StatusGone, retryAttempt(s, "a", s.NewRead(id)).Status)
				s.RequireRefusals("a", s.NewPurge(id))
				f.runBackup(s.Cluster)
				injectSecondFault(t, s)
				require.Equal(t, http.StatusGone, retryAttempt(s, "a", s.NewRead(id)).Status)

				s.InjectFaults("start b")
				s.WaitForRecovery()
				require.Equal(t, http.StatusGone, s.WaitForAnswer("b", s.NewRead(id)).Status)
				s.WaitForSuccess("a", s.NewPurge(id))
				s.FinishScenario()
			}, useOneShard)
		})
	}
}

func TestRunStoresTombstoneOfPurgeThatADeclarationHasDecided(t *testing.T) {
	t.Parallel()
	for name, runsBeforeDeclaration := range map[string]bool{"first run": false, "incremental run": true} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				id, f := interruptPurge(t, s), newBackupFixture(t)
				if runsBeforeDeclaration {
					f.runBackup(s.Cluster)
				}
				declareSiteB(t, s)
				require.Equal(t, http.StatusGone, retryAttempt(s, "a", s.NewRead(id)).Status)
				f.runBackup(s.Cluster)
				f.requireNothingMissed(s.Cluster)

				target := startNewCluster(t, s.Cluster)
				_, err := f.restoreInto(target, backup.RestoreOptions{IsDataLossConfirmed: true})
				require.NoError(t, err)
				_, err = target.NewClient().GetEnvelope(t.Context(), id)
				requireErrorCode(t, err, client.CodePurged)
			}, useOneShard, scenario.WithoutCleanup)
		})
	}
}
