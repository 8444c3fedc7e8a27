package virtual

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const (
	// fenceTimeout exceeds the time for which a file waits for the fence of a site that has just filled.
	fenceTimeout     = 4 * time.Second
	quickAnswerLimit = 500 * time.Millisecond
)

func newCreateByHash(s *scenario.Scenario, document history.File) scenario.AttemptFunc {
	request := s.Recorder.NewRequest(client.StepCreate)
	request.Parties, request.Files = workload.NewParties(2), []history.File{document}
	return s.NewWrite("", request)
}

func requireQuickSuccess(t *testing.T, operation *history.Operation) *history.Operation {
	t.Helper()
	require.True(t, operation.IsSuccess(), "%s", operation)
	require.NotEqual(t, client.SingleSite, operation.Durability, "%s", operation)
	require.Less(t, operation.End-operation.Start, quickAnswerLimit, "%s", operation)
	return operation
}

func requireFullDiskRefusal(t *testing.T, operation *history.Operation, expectedCause string, limit time.Duration) {
	t.Helper()
	require.Equal(t, http.StatusServiceUnavailable, operation.Status, "%s", operation)
	require.Contains(t, operation.Detail, "disk_full")
	require.Contains(t, operation.Detail, expectedCause)
	require.Less(t, operation.End-operation.Start, limit, "%s", operation)
}

// checkHistoryWithoutRefusals omits the disk_full answers, which the check of availability does not allow.
func checkHistoryWithoutRefusals(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	recorded := s.Recorder.GetHistory()
	recorded.Operations = slices.DeleteFunc(slices.Clone(recorded.Operations), func(operation *history.Operation) bool {
		return strings.HasPrefix(operation.Detail, "disk_full")
	})
	scenario.RequireNoViolations(t, recorded)
}

// requireServiceWithoutNewFiles uses enough envelopes to reach every shard from both sites.
func requireServiceWithoutNewFiles(t *testing.T, s *scenario.Scenario, document history.File) {
	t.Helper()
	for index := range 24 {
		home, other := []string{"a", "b"}[index%2], []string{"b", "a"}[index%2]
		envelopeID := requireQuickSuccess(t, s.SendOnce(home, newCreateByHash(s, document))).EnvelopeID
		requireQuickSuccess(t, s.SendOnce(other, s.NewAction(envelopeID, client.StepView)))
		requireQuickSuccess(t, s.SendOnce(other, s.NewRead(envelopeID)))
		requireQuickSuccess(t, s.SendOnce(other, s.NewDownload(document)))
		requireQuickSuccess(t, s.SendOnce(home, s.NewAction(envelopeID, client.StepVoid)))
		requireQuickSuccess(t, s.SendOnce(home, s.NewPurge(envelopeID)))
	}
}

func TestFullSiteThatCannotFenceItselfRefusesOnlyNewFiles(t *testing.T) {
	const fillPeer = "free-space b 105%"
	for name, fault := range map[string]string{"without the witness": "kill witness", "beside a full site": fillPeer} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				document, refused := history.NewFile(scenario.SmallFileSize), history.NewFile(scenario.SmallFileSize)
				s.WaitForSuccess("a", s.NewCreate(document))
				s.InjectFaults(fault, "free-space a1 95%", "free-space a2 95%")
				time.Sleep(quickAnswerLimit) // the reports of the full nodes
				requireFullDiskRefusal(t, s.SendOnce("b", s.NewCreate(refused)), "[a1 a2]", fenceTimeout)
				for _, node := range []string{"b1", "b2", "b3"} {
					for _, attempt := range []scenario.AttemptFunc{s.NewCreate(refused), s.NewUpload(refused), newCreateByHash(s, refused)} {
						requireFullDiskRefusal(t, s.SendOnce(node, attempt), "[a1 a2]", quickAnswerLimit)
					}
				}
				requireFullDiskRefusal(t, s.SendOnce("a3", s.NewCreate(history.NewFile(scenario.SmallFileSize))), "the file", quickAnswerLimit)
				requireServiceWithoutNewFiles(t, s, document)
				s.InjectFaults("free-space a1 300%")
				if fault == fillPeer {
					// Site a has space again, so the full site b fences itself until it has space too.
					s.WaitForStatus("b", "site b is fenced", func(status client.SiteStatus) bool { return status.Mode == client.ModeFenced })
					s.InjectFaults("free-space b 300%")
					s.WaitForState("a", client.StateInSync)
					s.WaitForState("b", client.StateInSync)
				}
				require.Equal(t, client.TwoSite, s.WaitForSuccess("b", s.NewCreate(refused)).Durability)
				checkHistoryWithoutRefusals(t, s)
			}, scenario.WithoutCleanup)
		})
	}
}

func TestFilesInFlightWhileDisksFillBlockNoShard(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		document := history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("a", s.NewCreate(document))
		s.InjectFaults("kill witness", "free-space a 110%")
		for startTime := time.Now(); time.Since(startTime) < quickAnswerLimit; {
			requireQuickSuccess(t, s.SendOnce("b", s.NewCreate(history.NewFile(scenario.SmallFileSize))))
		}
		s.InjectFaults("free-space a 99%")
		requireFullDiskRefusal(t, s.SendOnce("b", s.NewCreate(history.NewFile(scenario.SmallFileSize))), "[a1 a2 a3]", fenceTimeout)
		requireServiceWithoutNewFiles(t, s, document)
		checkHistoryWithoutRefusals(t, s)
	}, scenario.WithoutCleanup)
}

func TestNodesWithSpaceTakeTheFilesOfTwoFullNodes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill witness", "free-space a1 95%", "free-space a2 95%")
		time.Sleep(fenceTimeout)
		for index := range 60 {
			requireQuickSuccess(t, s.SendOnce([]string{"a", "b"}[index%2], s.NewCreate(history.NewFile(scenario.SmallFileSize))))
		}
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}
