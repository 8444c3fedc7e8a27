package virtual

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func fetchNodeReport(t *testing.T, s *scenario.Scenario, node string) *diagnostics.Report {
	t.Helper()
	adminClient, err := clusterclient.NewAdminClient(s.File, s.File.OperatorToken)
	require.NoError(t, err)
	report, err := clusterclient.GetFromAnyNode[diagnostics.Report](t.Context(), adminClient, []string{s.GetNode(node).URL}, diagnostics.StatusPath)
	require.NoError(t, err)
	return report
}

func listReportCodes(report *diagnostics.Report) (codes []string) {
	for _, finding := range report.Findings {
		codes = append(codes, finding.Code)
	}
	return codes
}

func TestFenceIsRefusedWhileTheFencedSiteIsStopped(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced))
		s.InjectFaults("stop a")
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, s.GetOperator().SetSiteMode(t.Context(), "b", client.ModeFenced), "no site would serve")
		s.CreateEnvelope("b")
	})
}

func TestDrainFailsInTimeAndMovesNothingToASiteWithoutQuorums(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill b4", "kill b5")
		waitForFinding(t, s, "no_leader")
		startTime, operator := time.Now(), admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}
		require.ErrorContains(t, operator.DrainSite(t.Context(), "a"), "shards that lack a leader")
		require.Less(t, time.Since(startTime), 20*time.Second)
		status, err := s.GetOperator().GetStatus(t.Context(), "a")
		require.NoError(t, err)
		require.Equal(t, client.ModeActive, status.Mode)
		require.Zero(t, status.ShardsHandedOff)

		s.InjectFaults("start b4", "start b5")
		require.NoError(t, operator.DrainSite(t.Context(), "a"))
		s.InjectFaults("kill b4", "kill b5")
		s.WaitForStatus("a", "names the shards as an obstacle", func(status client.SiteStatus) bool {
			return strings.Contains(status.TakeoverObstacle, "shards that lack a leader")
		})
	}, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 5, 16 })
}

func TestStopIsUnsafeBesideANodeWithALostRoute(t *testing.T) {
	t.Parallel()
	for _, destination := range []string{"b", "witness"} {
		t.Run(destination, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				nodeClient, err := admin.NewNodeClient(s.File)
				require.NoError(t, err)
				checkStop := func(number uint16) error {
					verdict, err := nodeClient.CheckStop(t.Context(), ids.NewNodeID(ids.SiteA, number))
					if err == nil && !verdict.IsSafe {
						return errors.New(strings.Join(verdict.Reasons, "; "))
					}
					return err
				}
				s.InjectFaults("cut a1 " + destination)
				waitForFinding(t, s, "node_degraded")
				s.WaitUntil("a1 is safe to stop", func() error { return checkStop(1) })
				require.ErrorContains(t, checkStop(2), "nodes [a1] have lost their route")
				s.InjectFaults("heal", "kill "+destination)
				s.WaitUntil("a2 is safe to stop, because no node has the route", func() error { return checkStop(2) })
			})
		})
	}
}

func TestNodeWithoutARouteReportsTheOtherSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		for _, fault := range []string{"cut a1 b", "cut b1 a"} {
			s.InjectFaults(fault)
			time.Sleep(5 * time.Second)
			report := fetchNodeReport(t, s, "a1")
			require.Equal(t, []string{"node_degraded"}, slices.Compact(listReportCodes(report)), fault)
			for _, site := range report.Sites {
				require.EqualValues(t, client.StateInSync, site.State, fault)
			}
		}
	})
}

func TestStalledFileChannelIsACriticalFinding(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		s.InjectFaults("hold bulk")
		for range 3 {
			require.Equal(t, http.StatusServiceUnavailable, s.SendOnce("a1", s.NewUpload(history.NewFile(scenario.SmallFileSize))).Status)
		}
		report := fetchNodeReport(t, s, "b2")
		require.Contains(t, listReportCodes(report), "file_channel_stalled")
		require.Equal(t, diagnostics.SeverityCritical, report.Findings[0].Severity)
		s.InjectFaults("heal")
		s.WaitUntil("the finding ends without a further upload", func() error {
			if codes := listReportCodes(fetchNodeReport(t, s, "b2")); len(codes) > 0 {
				return fmt.Errorf("the findings are %v", codes)
			}
			return nil
		})
	})
}

func TestRebuiltSiteLearnsTheTimeOfTheLastBackup(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		newBackupFixture(t).runBackup(s.Cluster)
		backupTime := fetchNodeReport(t, s, "a1").Sites[ids.SiteA].BackupTime
		require.NotZero(t, backupTime)
		s.InjectFaults("wipe b", "start b")
		s.WaitForRecovery()
		time.Sleep(10 * time.Second)
		s.InjectFaults("kill a")
		require.Equal(t, backupTime, fetchNodeReport(t, s, "b1").Sites[ids.SiteB].BackupTime)
	})
}

func TestFullNodeThatIsNotDegradedLeadsNoShard(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		var envelopeIDs []string
		for index := range 24 {
			envelopeIDs = append(envelopeIDs, s.CreateEnvelope(history.Sites[index%2]))
		}
		s.InjectFaults("kill witness", "free-space a1 40%", "free-space a2 40%")
		time.Sleep(10 * time.Second)
		for _, envelopeID := range envelopeIDs {
			operation := s.SendOnce("b", s.NewAction(envelopeID, client.StepView))
			require.True(t, operation.IsSuccess(), "%s", operation)
		}
	})
}

func TestSiteWithThreeFullNodesOfFiveServesEveryShard(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		var envelopeIDs []string
		for index := range 48 {
			envelopeIDs = append(envelopeIDs, s.CreateEnvelope(history.Sites[index%2]))
		}
		s.InjectFaults("free-space a1 40%", "free-space a2 40%", "free-space a3 40%")
		time.Sleep(45 * time.Second)
		for _, envelopeID := range envelopeIDs {
			operation := s.SendOnce("a4", s.NewAction(envelopeID, client.StepView))
			require.True(t, operation.IsSuccess(), "%s", operation)
		}
	}, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 5, 12 })
}

func TestFullSiteThatCannotFenceItselfIsLedByItsNodeWithMostSpace(t *testing.T) {
	t.Parallel()
	for _, node := range []string{"a1", "a3"} {
		t.Run(node, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				var envelopeIDs []string
				for index := range 24 {
					envelopeIDs = append(envelopeIDs, s.CreateEnvelope(history.Sites[index%2]))
				}
				s.InjectFaults("kill witness", "free-space a 40%", "free-space "+node+" 90%")
				time.Sleep(10 * time.Second)
				for _, envelopeID := range envelopeIDs {
					operation := s.SendOnce("b", s.NewAction(envelopeID, client.StepView))
					require.True(t, operation.IsSuccess(), "%s", operation)
					time.Sleep(time.Second)
				}
			})
		})
	}
}

func TestUploadsContinueBesideAStalledFileChannel(t *testing.T) {
	knownbug.ExpectFailure(t, "GO13b", "the upload has failed")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("hold bulk")
		var operation *history.Operation
		for startTime := time.Now(); time.Since(startTime) < time.Minute && (operation == nil || !operation.IsSuccess()); time.Sleep(time.Second) {
			operation = s.SendOnce("a1", s.NewUpload(history.NewFile(scenario.SmallFileSize)))
		}
		require.True(t, operation.IsSuccess(), "the upload has failed: %s", operation)
	})
}
