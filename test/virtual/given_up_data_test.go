package virtual

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/recovery/merge"
	"serafin.example/store/internal/server/adminapi"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

func hasFinding(t *testing.T, s *scenario.Scenario, code string) bool {
	return strings.Contains(strings.Join(s.Recorder.FetchFindings(t.Context()), "\n"), code)
}

func waitForFindingPresence(t *testing.T, s *scenario.Scenario, code string, isExpected bool) {
	t.Helper()
	s.WaitUntil(fmt.Sprintf("the presence of the finding %s is %t", code, isExpected), func() error {
		if hasFinding(t, s, code) != isExpected {
			return fmt.Errorf("the findings are %q", s.Recorder.FetchFindings(t.Context()))
		}
		return nil
	})
}

func acknowledgeLoss(t *testing.T, s *scenario.Scenario, site string, isLossConfirmed bool) error {
	adminClient, err := clusterclient.NewAdminClient(s.File, s.File.OperatorToken)
	require.NoError(t, err)
	query := fmt.Sprintf("%s?confirm_data_loss=%t", adminapi.AcknowledgeLossPath, isLossConfirmed)
	_, err = clusterclient.CallAnyNode[merge.Acknowledgement](t.Context(), adminClient, s.File.GetURLs(site), query, struct{}{})
	return err
}

func TestDamagedReplicaOfANodeThatMissedTheAcknowledgementIsKept(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("kill b", "kill a3")
		s.ViewEnvelope("a1", id)
		s.InjectFaults("kill a", "wipe a2", "wipe a3")
		require.NoError(t, s.Virtual.AccessDisks("a1", func(disk vfs.FS) error {
			return disk.Remove(path.Join(virtualcluster.DataDirectory, "commit.log"))
		}))
		s.InjectFaults("start a", "start b")
		s.WaitUntil("site a is recovered", func() error { return recoverSiteA(t, s, false, true) })
		waitForFindingPresence(t, s, "quarantine_damaged", true)

		s.InjectFaults("kill a1")
		for _, site := range bothSites {
			s.WaitUntil("site "+site+" acknowledges the loss", func() error { return acknowledgeLoss(t, s, site, false) })
		}
		s.InjectFaults("start a1")
		s.WaitUntilRepaired("a")
		time.Sleep(unaidedRecoveryTimeout)
		require.True(t, hasFinding(t, s, "quarantine_damaged"), "the damaged replica was deleted without a confirmation")
		require.NoError(t, acknowledgeLoss(t, s, "a", true))
		waitForFindingPresence(t, s, "quarantine_damaged", false)
	}, useOneShard)
}

// The receipt waits for the follower's echo, which follows the write to its anchor.
func TestBothVotersOfAReceiptHaveRecordedTheDetachment(t *testing.T) {
	const detachNumberOffset = 32
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		createWithoutThirdVoter(s, false)
		s.InjectFaults("kill a")
		for _, node := range []string{"a1", "a2"} {
			require.NoError(t, s.Virtual.AccessDisks(node, func(disk vfs.FS) error {
				file, err := disk.Open(path.Join(virtualcluster.ConfigDirectory, config.AnchorFileName))
				require.NoError(t, err)
				var detachNumber [8]byte
				_, err = file.ReadAt(detachNumber[:], detachNumberOffset)
				require.NotZero(t, detachNumber, "the anchor of %s", node)
				return errors.Join(err, file.Close())
			}))
		}
	}, useOneShard)
}

// Site a cannot tell a step that never reached it from one that it has shown, and then forgotten in a restore.
func TestRebootedSiteTakesOverAnUnmirroredLogOnlyAfterAConfirmation(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("b")
		s.InjectFaults("hold bulk")
		signature := startAttempt(s, "b", s.NewAction(id, client.StepSign, history.NewFile(scenario.SmallFileSize)))
		time.Sleep(200 * time.Millisecond) // The step is in the log, and its file has not crossed.
		s.InjectFaults("power-off a", "power-off b")
		<-signature
		// Without the witness, site b stays unconfirmed until site a is confirmed.
		s.InjectFaults("cut b witness", "start a", "start b")
		time.Sleep(unaidedRecoveryTimeout)
		s.InjectFaults("kill b", "heal")
		time.Sleep(unaidedRecoveryTimeout)
		s.CreateEnvelope("a")
		s.RequireUnavailable("a", id)
		require.NoError(t, recoverSiteA(t, s, true, false))
		s.ViewEnvelope("a", id)
		require.True(t, hasLossFinding(t, s))
	}, useOneShard)
}

func TestIdleSiteThatIsRestoredToLongBeforeItsCutNoticesItsLoss(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		time.Sleep(time.Minute)
		s.InjectFaults("snapshot a")
		time.Sleep(65 * time.Second)
		s.InjectFaults("cut a witness", "cut a b")
		time.Sleep(4 * time.Second) // Site a detaches.
		s.CreateEnvelope("a")
		s.InjectFaults("restore a", "heal", "start a")
		time.Sleep(unaidedRecoveryTimeout)
		page, err := s.NewUnrecordedClient("a").ListEnvelopes(t.Context(), client.ListQuery{})
		require.NoError(t, err)
		require.False(t, page.IsComplete, "a complete list lacks the second envelope")
	}, useOneShard, scenario.WithoutCleanup, func(options *testcluster.Options) { options.GCInterval = config.DefaultGCInterval })
}
