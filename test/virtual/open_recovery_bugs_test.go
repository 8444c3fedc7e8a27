package virtual

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/virtualcluster"
)

// unaidedRecoveryTimeout is far longer than any recovery of these small clusters that needs no operator.
const unaidedRecoveryTimeout = 15 * time.Second

// retryAttempt returns the first final answer, or the last answer within unaidedRecoveryTimeout.
func retryAttempt(s *scenario.Scenario, site string, attempt scenario.AttemptFunc) *history.Operation {
	for startTime := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		if operation := s.SendOnce(site, attempt); !operation.IsRetryable() || time.Since(startTime) > unaidedRecoveryTimeout {
			return operation
		}
	}
}

func requireUnaidedSuccess(t *testing.T, s *scenario.Scenario, site string, attempt scenario.AttemptFunc) {
	t.Helper()
	operation := retryAttempt(s, site, attempt)
	require.True(t, operation.IsSuccess(), "the request is still refused: %s", operation)
}

func TestPowerCutOfALoneSiteThatWroteNothingNeedsNoOperator(t *testing.T) {
	knownbug.ExpectFailure(t, "Z12", "the request is still refused")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("power-off a")
		s.WaitForSuccess("b", s.NewRead(id))
		s.InjectFaults("power-off b", "start a", "start b")
		requireUnaidedSuccess(t, s, "b", s.NewAction(id, client.StepView))
	}, useOneShard)
}

// The random schedule decides whether the create precedes the end of the catch-up.
func TestPowerCutDuringALongCatchUpNeedsNoOperator(t *testing.T) {
	knownbug.AllowFailure(t, "Z13", "the request is still refused")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill a")
		s.CreateBacklog("b", 600, 100)
		s.InjectFaults("delay a b 200ms", "start a")
		create := s.WaitForSuccess("a", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		s.InjectFaults("power-off a", "heal", "start a")
		requireUnaidedSuccess(t, s, "a", s.NewAction(create.EnvelopeID, client.StepView))
	}, useOneShard)
}

func TestPowerCutOfTwoNodesWithoutTheWitnessBlocksNothing(t *testing.T) {
	runScenario := func(t *testing.T, site string, newAttempt func(s *scenario.Scenario, envelopeID string) scenario.AttemptFunc) {
		scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
			id := s.CreateEnvelope("a")
			s.InjectFaults("power-off witness")
			time.Sleep(2 * time.Second)
			s.InjectFaults("power-off a1", "power-off a2")
			time.Sleep(3 * time.Second)
			s.InjectFaults("start a")
			requireUnaidedSuccess(t, s, site, newAttempt(s, id))
		}, useOneShard)
	}
	t.Run("action", func(t *testing.T) {
		knownbug.ExpectFailure(t, "Z14", "the request is still refused")
		runScenario(t, "b", func(s *scenario.Scenario, id string) scenario.AttemptFunc { return s.NewAction(id, client.StepView) })
	})
	t.Run("create", func(t *testing.T) {
		knownbug.ExpectFailure(t, "Z14", "the request is still refused")
		runScenario(t, "a", func(s *scenario.Scenario, _ string) scenario.AttemptFunc {
			return s.NewCreate(history.NewFile(scenario.SmallFileSize))
		})
	})
}

func TestFirstStartWithAReadOnlyConfigurationBecomesReady(t *testing.T) {
	knownbug.ExpectFailure(t, "Z19", "the new cluster is not ready")
	t.Parallel()
	virtualcluster.RunTest(t, func(t *testing.T) {
		options := trial.NewClusterOptions()
		options.Directory, options.ShardCount = t.TempDir(), 1
		file := virtualcluster.StartWithReadOnlyConfiguration(t, options).File
		time.Sleep(unaidedRecoveryTimeout)
		status, body, err := fetchLink(&http.Client{Transport: &http.Transport{DialContext: file.DialContext, DisableKeepAlives: true}}, file.Nodes[0].URL+"/readyz")
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, status, "the new cluster is not ready: %s", body)
	})
}

func TestStepInFlightWhileTwoDisksFillAtOnceBlocksNoShard(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("b")
		s.InjectFaults("kill witness", "hold bulk")
		create := startAttempt(s, "b", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		time.Sleep(100 * time.Millisecond) // The step is in the log, and its file has not crossed.
		s.InjectFaults("free-space a1 95%", "free-space a2 95%", "heal")
		<-create
		requireUnaidedSuccess(t, s, "b", s.NewAction(id, client.StepView))
	}, useOneShard, scenario.WithoutCleanup)
}

// restoreIsolatedSite returns the answer to create, which site a accepts during a cut, and then forgets in a restore to before that cut.
func restoreIsolatedSite(s *scenario.Scenario, create scenario.AttemptFunc) *history.Operation {
	s.CreateEnvelope("a")
	s.InjectFaults("snapshot a", "cut a witness", "cut a b")
	time.Sleep(4 * time.Second)
	forgotten := s.WaitForSuccess("a", create)
	s.InjectFaults("restore a", "heal", "start a")
	s.WaitForRecovery()
	return forgotten
}

func TestRepeatOfACreateThatARestoreErasedMakesNoSecondEnvelope(t *testing.T) {
	knownbug.ExpectFailure(t, "RD1", "the key has a second envelope")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
		forgotten := restoreIsolatedSite(s, create)
		repeat := retryAttempt(s, "b", create)
		require.True(t, repeat.IsRetryable() || repeat.EnvelopeID == forgotten.EnvelopeID, "the key has a second envelope: %s after %s", repeat, forgotten)
	}, useOneShard)
}

func TestIsolatedSiteThatIsRestoredToBeforeItsCutNoticesItsLoss(t *testing.T) {
	knownbug.ExpectFailure(t, "U3", "a complete list lacks the envelope")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		forgotten := restoreIsolatedSite(s, s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		page, err := s.NewSiteClient("a").ListEnvelopes(t.Context(), client.ListQuery{ExternalID: forgotten.Request.ID})
		require.NoError(t, err)
		require.False(t, page.IsComplete && len(page.Envelopes) == 0, "a complete list lacks the envelope of %s", forgotten)
	}, useOneShard)
}

func TestRestoreOfAllProcessesRepeatsNoVersion(t *testing.T) {
	knownbug.ExpectFailure(t, "U3", "two steps were acknowledged with one version")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("snapshot a", "snapshot b", "snapshot witness")
		forgotten := s.WaitForSuccess("a", s.NewAction(id, client.StepSign))
		s.InjectFaults("restore a", "restore b", "restore witness", "start witness", "start a", "start b")
		void := retryAttempt(s, "a", s.NewAction(id, client.StepVoid))
		require.False(t, void.IsSuccess() && void.Result.Version == forgotten.Result.Version, "two steps were acknowledged with one version: %s and %s", forgotten, void)
	}, useOneShard)
}

func TestCreateInFlightBesideAnImportIsAcceptedByAnIsolatedSite(t *testing.T) {
	runScenario := func(t *testing.T, importCount int, createDelay time.Duration) {
		scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
			s.CreateEnvelope("a")
			ctx, cancel := context.WithTimeout(t.Context(), unaidedRecoveryTimeout)
			var imports sync.WaitGroup
			defer imports.Wait()
			defer cancel()
			api := s.NewSiteClient("a")
			// A token's first import waits for its audit record, which would be behind the create.
			_, err := api.ImportEnvelope(ctx, newImportRequest("0", client.StatusCompleted))
			require.NoError(t, err)
			s.InjectFaults("hold bulk")
			for range importCount {
				imports.Go(func() {
					time.Sleep(50 * time.Millisecond)
					_, _ = api.ImportEnvelope(ctx, newImportRequest("1", client.StatusCompleted)) // An import may wait for the end of the cut.
				})
			}
			time.Sleep(createDelay)
			create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
			firstAttempt := startAttempt(s, "a", create)
			time.Sleep(200 * time.Millisecond) // The steps are in the log or its queue, and their files have not crossed.
			s.InjectFaults("cut a b", "cut a witness")
			<-firstAttempt
			requireUnaidedSuccess(t, s, "a", create)
		}, useOneShard)
	}
	t.Run("without an import", func(t *testing.T) { runScenario(t, 0, 0) })
	t.Run("before an import", func(t *testing.T) { runScenario(t, 1, 0) })
	t.Run("after an import", func(t *testing.T) { runScenario(t, 1, 100*time.Millisecond) })
}

func TestRecoveredStepIsDeliveredOnceInAChainOfCursors(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("kill b")
		s.ViewEnvelope("a", id)
		api := s.NewSiteClient("a")
		first, err := api.ReadEvents(t.Context(), client.EventQuery{})
		require.NoError(t, err)
		require.Len(t, first.Events, 2)
		s.InjectFaults("kill a", "unmount a", "start a", "start b")
		time.Sleep(unaidedRecoveryTimeout)
		s.WaitUntil("site a is recovered", func() error { return recoverSiteA(t, s, false, true) })
		s.InjectFaults("remount a1", "start a1")
		time.Sleep(unaidedRecoveryTimeout)
		require.Equal(t, 2, s.WaitForSuccess("a", s.NewRead(id)).Result.Version)
		second, err := api.ReadEvents(t.Context(), client.EventQuery{Cursor: first.Cursor})
		require.NoError(t, err)
		require.Empty(t, second.Events, "the feed repeats an event of %v", first.Events)
	}, useOneShard)
}

// The tests below run the suspected scenarios of bugs that have not been reproduced.

func TestDeclarationEndsUnderLoadJustAfterTheDestroyedSiteStartedEmpty(t *testing.T) {
	knownbug.AllowFailure(t, "CI5", "the declaration has not succeeded")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("kill b")
		s.WaitForSuccess("a", s.NewAction(id, client.StepSign, history.NewFile(scenario.SmallFileSize)))
		s.InjectFaults("hold bulk", "start b")
		defer startCreates(s)()
		time.Sleep(5 * time.Second)
		s.InjectFaults("wipe a", "heal")
		s.WaitForState("b", client.StateAlone)
		s.InjectFaults("start a")
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := s.GetOperator().DeclarePeerDestroyed(ctx, "b")
		require.NoError(t, err, "the declaration has not succeeded")
	}, useOneShard)
}

func TestPowerCutWithAKeyPendingAtBothSitesNeedsNoOperator(t *testing.T) {
	knownbug.AllowFailure(t, "EE6", "the request is still refused")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("hold bulk")
		create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
		atA, atB := startAttempt(s, "a", create), startAttempt(s, "b", create)
		time.Sleep(100 * time.Millisecond)
		s.InjectFaults("cut a witness", "kill b")
		<-atA
		<-atB
		s.InjectFaults("power-off a", "heal", "start a", "start b")
		requireUnaidedSuccess(t, s, "a", s.NewAction(id, client.StepView))
	}, useOneShard)
}

func TestNoRequestWaitsForASecondWithoutAFault(t *testing.T) {
	knownbug.AllowFailure(t, "U5", "a request has waited without a fault")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		_, longestWait := measureWrites(t, s, []string{"a1", "b1", "a2", "b2", "a3", "b3"}, true, 10*time.Second)
		require.Less(t, longestWait, time.Second, "a request has waited without a fault")
	}, useFourShards)
}
