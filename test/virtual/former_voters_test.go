package virtual

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

// voterReplacementTime outlasts the ReplaceAfter of useSpareNodes, and the moves that follow.
const voterReplacementTime = 10 * time.Second

// useSpareNodes places the only shard on a1, a2 and a3, beside two nodes that can replace them.
func useSpareNodes(options *testcluster.Options) {
	options.ShardCount, options.NodesPerSite, options.ReplaceAfter, options.FileGracePeriod = 1, 5, 6*time.Second, 6*time.Second
}

// isolatedCreate is an envelope that only the disks of a1 and a2 have.
type isolatedCreate struct {
	envelopeID string
	file       history.File
}

// createWithoutThirdVoter takes a snapshot of site a, stops a3, and isolates the site. The observers see no write after the snapshot
// unless isSnapshotOld is set.
func createWithoutThirdVoter(s *scenario.Scenario, isSnapshotOld bool) isolatedCreate {
	s.CreateEnvelope("a")
	s.InjectFaults("kill a3")
	time.Sleep(time.Second)
	if s.InjectFaults("snapshot a"); isSnapshotOld {
		s.CreateEnvelope("a1")
		time.Sleep(time.Second)
	}
	s.InjectFaults("cut a witness", "cut a b")
	time.Sleep(2 * time.Second) // Site a detaches.
	file := history.NewFile(scenario.SmallFileSize)
	return isolatedCreate{s.WaitForSuccess("a1", s.NewCreate(file)).EnvelopeID, file}
}

func replaceMachines(t *testing.T, s *scenario.Scenario, nodes ...string) {
	for _, node := range nodes {
		s.InjectFaults("wipe " + node)
		require.NoError(t, s.Virtual.AccessDisks(node, func(disk vfs.FS) error {
			return disk.Remove(path.Join(virtualcluster.ConfigDirectory, config.AnchorFileName))
		}))
	}
}

func recoverSiteA(t *testing.T, s *scenario.Scenario, areDisksNewest, isLossConfirmed bool) error {
	return admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard, AreDisksNewest: areDisksNewest}.RecoverSite(t.Context(), "a", isLossConfirmed)
}

func hasLossFinding(t *testing.T, s *scenario.Scenario) bool {
	return strings.Contains(strings.Join(s.Recorder.FetchFindings(t.Context()), "\n"), "steps_lost")
}

// requireWaitForVoters requires that site a accepts envelopes, but that no answer denies created, and that the status names flag.
func requireWaitForVoters(t *testing.T, s *scenario.Scenario, created isolatedCreate, flag string) {
	t.Helper()
	time.Sleep(voterReplacementTime)
	s.CreateEnvelope("a")
	s.WaitUntil("the status names "+flag, func() error {
		if doubt := s.Recorder.FindDoubt(t.Context(), "a"); !strings.Contains(doubt, flag) {
			return fmt.Errorf("the finding is %q", doubt)
		}
		return nil
	})
	for _, site := range bothSites {
		page, err := s.NewUnrecordedClient(site).ListEnvelopes(t.Context(), client.ListQuery{})
		require.NoError(t, err)
		require.False(t, page.IsComplete, "the list of site %s", site)
		require.NotEqual(t, http.StatusNotFound, s.SendOnce(site, s.NewDownload(created.file)).Status, "the download at site %s", site)
	}
	require.False(t, hasLossFinding(t, s))
}

func waitForCompleteList(t *testing.T, s *scenario.Scenario) {
	s.WaitUntil("the list of site b is complete", func() error {
		page, err := s.NewUnrecordedClient("b").ListEnvelopes(t.Context(), client.ListQuery{})
		if err == nil && !page.IsComplete {
			return fmt.Errorf("it is incomplete, with the findings %q", s.Recorder.FetchFindings(t.Context()))
		}
		return err
	})
}

func TestShardWaitsForAReplacedVoterUntilItReturns(t *testing.T) {
	for name, test := range map[string]struct {
		isSnapshotOld bool
		expectedFlag  string
	}{
		"re-created group": {true, "--confirm-data-loss"},
		"moved replica":    {false, "--confirm-newest-disks"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				created := createWithoutThirdVoter(s, test.isSnapshotOld)
				if s.InjectFaults("kill a1", "restore a2"); !test.isSnapshotOld {
					// These have seen the later writes of a2.
					s.InjectFaults("restore a4", "restore a5")
				}
				s.InjectFaults("heal", "start a2", "start a3", "start a4", "start a5")
				requireWaitForVoters(t, s, created, test.expectedFlag)
				s.InjectFaults("kill a", "start a2", "start a3", "start a4", "start a5")
				requireWaitForVoters(t, s, created, test.expectedFlag)
				s.InjectFaults("start a1")
				waitForCompleteList(t, s)
				s.WaitForSuccess("a", s.NewUpload(created.file)) // The restored nodes may have had all its copies.
				s.WaitForSuccess("b", s.NewRead(created.envelopeID))
				require.False(t, hasLossFinding(t, s))
			}, useSpareNodes)
		})
	}
}

func TestGivingUpADeadVoterAfterAnUnobservedRestoreReportsALoss(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		created := createWithoutThirdVoter(s, false)
		s.InjectFaults("kill a1", "restore a2", "restore a4", "restore a5", "heal", "start a2", "start a3", "start a4", "start a5")
		requireWaitForVoters(t, s, created, "--confirm-newest-disks")
		require.NoError(t, recoverSiteA(t, s, false, true))
		require.True(t, hasLossFinding(t, s))
	}, useSpareNodes)
}

// Shard 0 is on a1, a2 and a4, and the site map keeps its majority without the last two.
func TestDecommissionKeepsTheOnlyDisksOfAnEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill a1", "cut a witness", "cut a b")
		time.Sleep(2 * time.Second) // Site a detaches.
		envelopeIDs := createOpenEnvelopes(s, "a3", "a3")
		s.InjectFaults("kill a2", "kill a4", "start a1", "heal")
		time.Sleep(voterReplacementTime)
		nodeClient, err := admin.NewNodeClient(s.File)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), voterReplacementTime)
		defer cancel()
		err = nodeClient.DecommissionNode(ctx, ids.NewNodeID(ids.SiteA, 2), false, func(admin.DecommissionProgress) {})
		require.ErrorContains(t, err, "the site continues to decommission node a2")
		require.Contains(t, s.Recorder.FindDoubt(t.Context(), "a"), "nodes [a2 a4] or `serafin site recover a --confirm-data-loss`")
		s.InjectFaults("start a4", "start a2")
		waitForCompleteList(t, s)
		viewEnvelopes(s, "b", envelopeIDs)
		require.False(t, hasLossFinding(t, s))
	}, useSpareNodes, func(options *testcluster.Options) { options.ShardCount = 2 })
}

func TestOnlyAConfirmedLossGivesUpTheVotersOfAnEnvelope(t *testing.T) {
	for name, loseVoters := range map[string]func(*testing.T, *scenario.Scenario){
		"two replaced machines": func(t *testing.T, s *scenario.Scenario) {
			replaceMachines(t, s, "a1", "a2")
			s.InjectFaults("heal", "start a")
		},
		"five replaced machines": func(t *testing.T, s *scenario.Scenario) {
			replaceMachines(t, s, "a")
			s.InjectFaults("heal", "start a")
		},
		"two stopped machines": func(_ *testing.T, s *scenario.Scenario) { s.InjectFaults("kill a1", "kill a2", "heal", "start a3") },
		"restored site":        func(_ *testing.T, s *scenario.Scenario) { s.InjectFaults("restore a", "heal", "start a") },
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				created := createWithoutThirdVoter(s, true)
				loseVoters(t, s)
				time.Sleep(voterReplacementTime)
				for _, areDisksNewest := range []bool{false, true} {
					err := recoverSiteA(t, s, areDisksNewest, false)
					require.True(t, client.HasCode(err, client.CodeInvalidTransition), "%v", err)
					require.ErrorContains(t, err, "add --confirm-data-loss")
				}
				requireWaitForVoters(t, s, created, "--confirm-data-loss")
				status, err := s.GetOperator().GetStatus(t.Context(), "b")
				require.NoError(t, err)
				require.Equal(t, client.StateCatchingUp, status.State)
				require.NoError(t, recoverSiteA(t, s, false, true))
				waitForCompleteList(t, s)
				require.True(t, hasLossFinding(t, s))
			}, useSpareNodes)
		})
	}
}

func TestAnchorsWithoutADetachmentLetAShardReplaceTwoDisks(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a witness", "cut a b")
		s.CreateEnvelope("a")
		s.CreateEnvelope("a")
		s.InjectFaults("heal", "power-off a3", "start a3")
		s.WaitForRecovery()
		s.InjectFaults("wipe a1", "wipe a2", "start a")
		waitForCompleteList(t, s)
		s.FinishScenario()
		require.False(t, hasLossFinding(t, s))
	}, useSpareNodes)
}

func TestRecoveryAfterAPowerLossNeedsTheStatementThatTheDisksAreTheNewest(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		created := createWithoutThirdVoter(s, false)
		s.InjectFaults("power-off a", "heal", "start a")
		s.WaitForRecovery()
		require.ErrorContains(t, recoverSiteA(t, s, false, false), "add --confirm-newest-disks")
		s.RequireUnavailable("a", created.envelopeID)
		require.NoError(t, recoverSiteA(t, s, true, false))
		s.WaitForSuccess("a", s.NewRead(created.envelopeID))
	}, useSpareNodes)
}

func TestRebootedWitnessNeedsTheStatementThatItsDiskIsTheNewest(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.WaitForRecovery()
		s.InjectFaults("power-off witness", "kill a", "start witness")
		time.Sleep(voterReplacementTime)
		require.ErrorContains(t, s.GetOperator().ConfirmWitnessDisk(t.Context()), "add --confirm-newest-disks")
		s.RequireRefusals("b", s.NewAction(id, client.StepView))
		require.NoError(t, s.GetOperator().ConfirmNewestWitnessDisk(t.Context()))
		s.ViewEnvelope("b", id)
	}, useOneShard)
}
