package virtual

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/store/auditlog"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// listAuditRecords reads pages of three records.
func listAuditRecords(t *testing.T, s *scenario.Scenario, site, filter string) (records []auditlog.Record) {
	admin, err := clusterclient.NewAdminClient(s.File, s.File.OperatorToken)
	require.NoError(t, err)
	for cursor := ""; ; {
		var page *auditlog.Page
		s.WaitUntil("the audit log is readable", func() (err error) {
			page, err = clusterclient.GetFromAnyNode[auditlog.Page](t.Context(), admin, s.File.GetURLs(site), auditlog.Path+"?limit=3&"+filter+"&cursor="+url.QueryEscape(cursor))
			return err
		})
		if records, cursor = append(records, page.Records...), page.NextCursor; cursor == "" {
			return records
		}
	}
}

func createVoidedEnvelope(s *scenario.Scenario, site string) string {
	envelopeID := s.CreateEnvelope(site)
	s.WaitForSuccess(site, s.NewAction(envelopeID, client.StepVoid))
	return envelopeID
}

// The purges start 5 ms apart, so the fault interrupts one in each of its stages.
func TestInterruptedPurgeHasItsAuditRecord(t *testing.T) {
	for fault, repair := range map[string]string{"wipe a": "start a", "kill a1": "start a1", "cut a b": "heal"} {
		t.Run(fault, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				envelopeIDs := make([]string, 60)
				for index := range envelopeIDs {
					envelopeIDs[index] = createVoidedEnvelope(s, []string{"a", "b"}[index%2])
				}
				purges := make(chan *history.Operation, len(envelopeIDs))
				for _, envelopeID := range envelopeIDs {
					go func() { purges <- s.SendOnce("a1", s.NewPurge(envelopeID)) }()
					time.Sleep(5 * time.Millisecond)
				}
				s.InjectFaults(fault)
				time.Sleep(5 * time.Second)
				s.InjectFaults(repair)
				s.WaitForRecovery()
				acknowledgedCount, unacknowledgedCount := 0, 0
				for range envelopeIDs {
					purge := <-purges
					if s.WaitForAnswer("b", s.NewRead(purge.EnvelopeID)).Status != http.StatusGone {
						continue
					}
					for _, site := range []string{"a", "b"} {
						records := listAuditRecords(t, s, site, "target="+purge.EnvelopeID)
						require.Len(t, records, 1, "%s", purge)
						require.NotEqual(t, auditlog.Refused, records[0].Outcome, "%s", purge)
					}
					if purge.IsSuccess() {
						acknowledgedCount++
					} else {
						unacknowledgedCount++
					}
				}
				require.NotZero(t, acknowledgedCount)
				require.NotZero(t, unacknowledgedCount)
				s.FinishScenario()
			}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
		})
	}
}

func TestRefusedAndRepeatedPurgesWriteFewAuditRecords(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		openID, voidedID := s.CreateEnvelope("b"), createVoidedEnvelope(s, "b")
		for range 5 * auditlog.RefusalBurst {
			require.Equal(t, http.StatusConflict, s.SendOnce("a1", s.NewPurge(openID)).Status)
			require.Equal(t, http.StatusNoContent, s.SendOnce("a1", s.NewPurge(voidedID)).Status)
		}
		counts := map[string]int{}
		for _, record := range listAuditRecords(t, s, "b", "tenant="+testcluster.Tenant) {
			counts[fmt.Sprint(record.Target, " ", record.Outcome, " ", record.Detail)]++
		}
		require.Equal(t, map[string]int{openID + " refused invalid_transition": auditlog.RefusalBurst, voidedID + " succeeded ": 1}, counts)
	})
}

func TestCommandsAtFencedSiteAreRecordedAfterItIsWiped(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const commandCount = 3
		for range commandCount {
			require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced))
		}
		require.Len(t, listAuditRecords(t, s, "b", "operation=site_mode"), 1)
		s.InjectFaults("wipe a", "start a")
		s.WaitUntil("the spooled records are delivered", func() error {
			records := listAuditRecords(t, s, "b", "target=a")
			if len(records) != commandCount || slices.ContainsFunc(records, func(r auditlog.Record) bool { return r.Outcome != auditlog.Succeeded || r.Detail != "fenced" }) {
				return fmt.Errorf("the records are %+v", records)
			}
			return nil
		})
	})
}

func TestNodeThatRefusesStepsForSpaceWritesTheAuditRecordOfAPurge(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		openID, voidedID := s.CreateEnvelope("a"), createVoidedEnvelope(s, "a")
		s.InjectFaults("kill witness", "free-space a 40%")
		time.Sleep(2 * fenceTimeout)
		require.Contains(t, s.SendOnce("a1", s.NewAction(openID, client.StepView)).Detail, "disk_full")
		require.Equal(t, http.StatusNoContent, s.SendOnce("a1", s.NewPurge(voidedID)).Status)
		require.Len(t, listAuditRecords(t, s, "b", "target="+voidedID), 1)
	})
}

// The start of node a1 waits for the slow node a2. One of the delays makes a delivery of the spool fall into that wait.
func TestNodeWithASpooledAuditRecordStartsInAnOutage(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill b")
		s.CreateEnvelope("a")
		for range 6 {
			require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeActive))
		}
		for delay := 20; delay <= 200; delay += 20 {
			s.InjectFaults(fmt.Sprintf("delay a1 a2 %dms", delay), "kill a1", "start a1")
			s.WaitForSuccess("a1", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		}
		s.InjectFaults("heal", "start b")
		s.WaitUntilHealthy()
		require.NotEmpty(t, listAuditRecords(t, s, "b", "operation=site_mode"))
	})
}
