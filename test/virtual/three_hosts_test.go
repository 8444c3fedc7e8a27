package virtual

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// Three hosts leave no write substitutes, so two dead nodes stop file groups although every shard has a quorum.
func TestSiteWithUnwritableFileGroupsIsFencedUntilItsRepair(t *testing.T) {
	scenario.RunVirtualOnHosts(t, 3, func(t *testing.T, s *scenario.Scenario) {
		const createCount = 24
		newCreate := func(int) scenario.AttemptFunc { return s.NewCreate(history.NewFile(scenario.SmallFileSize)) }
		envelopeID := s.CreateEnvelope("a")
		s.InjectFaults("kill a2", "kill a3")
		waitForFinding(t, s, "files_unwritable")
		s.SendConcurrently("b", createCount, newCreate)
		require.Equal(t, client.SingleSite, s.ViewEnvelope("b", envelopeID).Durability)
		startDecommissionOfA2(t, s)
		s.WaitForState("a", client.StateInSync)
		s.SendConcurrently("a", createCount, newCreate)
		require.Equal(t, client.TwoSite, s.ViewEnvelope("a", envelopeID).Durability)
	}, func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount, options.FileGracePeriod = 7, 2, 24*time.Hour
	})
}

func startDecommissionOfA2(t *testing.T, s *scenario.Scenario) {
	nodeClient, err := admin.NewNodeClient(s.File)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, nodeClient.DecommissionNode(ctx, ids.NewNodeID(ids.SiteA, 2), false, func(admin.DecommissionProgress) {}), context.DeadlineExceeded)
}

func waitForFinding(t *testing.T, s *scenario.Scenario, code string) {
	adminClient, err := clusterclient.NewAdminClient(s.File, s.File.OperatorToken)
	require.NoError(t, err)
	s.WaitUntil("the status has the finding "+code, func() error {
		report, err := clusterclient.GetFromAnyNode[diagnostics.Report](t.Context(), adminClient, s.File.GetURLs("a"), diagnostics.StatusPath)
		if err == nil && !slices.ContainsFunc(report.Findings, func(finding diagnostics.Finding) bool { return finding.Code == code }) {
			return fmt.Errorf("the findings are %v", report.Findings)
		}
		return err
	})
}
