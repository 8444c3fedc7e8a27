package faults

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// partialPartitionLimit is the longest wait of a client when a node loses some of its routes.
const partialPartitionLimit = time.Second

// waitForFirstNode waits until isExpected accepts the report of node a2 on node a1.
func (s *fixture) waitForFirstNode(description string, isExpected func(diagnostics.NodeReport) bool) {
	s.t.Helper()
	s.waitForReportOnSiteA(description, func(site diagnostics.SiteReport) bool { return isExpected(site.Nodes[0]) })
}

// waitForReportOnSiteA waits until isExpected accepts the report of node a2 on its site.
func (s *fixture) waitForReportOnSiteA(description string, isExpected func(diagnostics.SiteReport) bool) {
	s.t.Helper()
	s.WaitUntil(description, func() error {
		output, err := exec.CommandContext(s.t.Context(), testcluster.GetExecutable(s.t), "status", "--json", "--url", s.GetNode("a2").URL, "--token", s.File.OperatorToken).Output()
		var report diagnostics.Report
		if err == nil {
			err = json.Unmarshal(output, &report)
		}
		if err == nil && !isExpected(report.Sites[ids.SiteA]) {
			err = fmt.Errorf("the report is %+v", report.Sites[ids.SiteA])
		}
		return err
	})
}

func TestDegradedNodeHandsOverAndReturns(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"cut a1 b", "cut b a1 --one-way", "cut a1 witness"} {
		t.Run(fault, func(t *testing.T) {
			s := &fixture{scenario.Start(t), t}
			s.InjectFaults(fault)
			s.waitForFirstNode("a1 is degraded and leads no shard", func(node diagnostics.NodeReport) bool {
				return node.DegradedReason != "" && node.State == diagnostics.NodeNotReady && node.ShardsLed == 0
			})
			s.StartLoad()
			s.WaitForActions(client.TwoSite, "a", "b")
			s.WaitForSuccess("a1", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
			s.WaitForSuccess("a1", s.NewUpload(history.NewFile(scenario.LargeFileSize)))
			s.WaitUntil("a1 reports in_sync", func() error {
				direct, err := client.New(client.Options{Token: s.File.OperatorToken, Sites: []client.Site{{Name: "a", URLs: []string{s.GetNode("a1").URL}}}})
				if err != nil {
					return err
				}
				defer direct.CloseIdleConnections()
				status, err := direct.GetStatus(t.Context(), "a")
				if err == nil && status.State != client.StateInSync {
					err = fmt.Errorf("the state is %s", status.State)
				}
				return err
			})
			s.InjectFaults("heal")
			s.waitForFirstNode("a1 is ready and leads again", func(node diagnostics.NodeReport) bool {
				return node.State == diagnostics.NodeReady && node.ShardsLed > 0
			})
			s.FinishScenario()
		})
	}
}

// The two nodes lead the same shards, and neither is degraded.
func TestSigningContinuesWithoutRouteBetweenTwoLeaders(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		stopSigner := s.StartSigner()
		s.InjectFaults("cut a1 b1")
		time.Sleep(scenario.RefusalDuration)
		s.ReportTiming("longest wait", stopSigner(), partialPartitionLimit)
		s.InjectFaults("heal")
		s.FinishScenario()
	})
}
