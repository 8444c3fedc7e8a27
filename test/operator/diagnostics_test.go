package operator_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/testcluster"
)

// waitForFindings polls `serafin explain` until its findings have exactly the given codes.
func (f *fixture) waitForFindings(envelopeID, tenantName string, expectedCodes ...string) (explanation diagnostics.Explanation) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprint("the findings are ", expectedCodes), func() error {
		output, err := f.trySerafin("explain", envelopeID, "--tenant", tenantName, "--cluster", f.clusterPath, "--json")
		if err != nil {
			return err
		}
		require.NotContains(f.t, output, personalMarker)
		if explanation = decodeJSON[diagnostics.Explanation](f.t, output); !slices.Equal(listCodes(explanation.Findings), expectedCodes) {
			return fmt.Errorf("the explanation is %s", output)
		}
		return nil
	})
	return explanation
}

func (f *fixture) waitForStatusFinding(code string) {
	f.t.Helper()
	f.waitForReport("the status has finding "+code, func(report *diagnostics.Report) bool { return slices.Contains(listCodes(report.Findings), code) })
}

func (f *fixture) waitUntilNoFindings() {
	f.t.Helper()
	f.waitForReport("the status has no findings", func(report *diagnostics.Report) bool { return len(report.Findings) == 0 })
}

func TestStatusAndExplanationFollowFaults(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	a, b := f.NewSiteClient("a"), f.NewSiteClient("b")
	id := createEnvelope(t, a)
	healthy := f.waitForFindings(id, testcluster.Tenant)
	for _, site := range healthy.Sites {
		require.Equal(t, []any{"ok", "a", uint32(1), 1, new(0)}, []any{site.ReadResult, site.HomeSite, site.Version, site.FileCount, site.MissingFileCount})
		require.Contains(t, site.Replicas, site.Leader)
	}
	require.Contains(t, f.runSerafin("explain", id, "--tenant", testcluster.Tenant, "--cluster", f.clusterPath), "Available")
	f.waitForFindings(id, "other", "not_found")
	f.waitUntilNoFindings()
	require.Contains(t, f.runSerafin("status", "--url", f.GetNode("b2").URL, "--token", f.File.OperatorToken), "Reported by b2")

	t.Log("With the link cut, each site is asked directly.")
	f.ApplyFaults("cut a b")
	f.waitForStatusFinding("link_down")
	require.Contains(t, f.waitForFindings(id, testcluster.Tenant, "home_unreachable").Findings[0].Action, "Send its requests to site a")

	t.Log("A site that dies behind a cut link may have acknowledged steps alone, so it is not taken over.")
	f.waitForReport("site a has all grants", func(report *diagnostics.Report) bool { return report.Sites[0].Shards.Granted == report.ShardCount })
	f.ApplyFaults("kill a", "heal")
	f.waitForStatusFinding("no_takeover")
	f.ApplyFaults("start a")
	f.waitUntilNoFindings()

	t.Log("Without the witness and the other site, a step stays tentative.")
	f.ApplyFaults("kill witness")
	f.waitForStatusFinding("witness_unreachable")
	// Site b confirms the time of the step, but cannot store it without its file.
	f.ApplyFaults("hold bulk")
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := f.NewSiteClient("a").ApplyAction(ctx, id, client.ActionRequest{Type: client.StepView, PartyID: "p1", Files: []client.File{client.NewFile("shown.pdf", []byte("shown"))}})
	require.Error(t, err)
	f.ApplyFaults("kill b", "heal")
	require.Contains(t, f.waitForFindings(id, testcluster.Tenant, "no_grant", "tentative_steps", "site_unreachable").Findings[0].Summary, "witness is unreachable")
	f.ApplyFaults("start witness", "start b")
	f.waitUntilNoFindings()

	t.Log("After a failover, the survivor reports the homes that it took over.")
	f.ApplyFaults("kill a")
	report := f.waitForReport("site b has taken over", func(report *diagnostics.Report) bool { return report.Sites[1].Shards.TakenOver == report.ShardCount })
	require.Equal(t, []storeapi.SiteState{diagnostics.StateUnreachable, storeapi.Alone}, []storeapi.SiteState{report.Sites[0].State, report.Sites[1].State})
	require.NotContains(t, listCodes(report.Findings), "no_takeover")
	require.Equal(t, "b", f.waitForFindings(id, testcluster.Tenant, "site_unreachable").Sites[1].HomeSite)

	t.Log("Records arrive, but their files do not.")
	owedID := createEnvelope(t, b)
	f.ApplyFaults("hold bulk", "start a")
	require.Len(t, f.waitForFindings(owedID, testcluster.Tenant, "files_missing").Sites[0].MissingFiles, 1)
	f.waitForReport("site a owes one file", func(report *diagnostics.Report) bool {
		return report.Sites[0].Owed.Files == 1 && report.Sites[0].SecondsLeft == nil
	})
	f.ApplyFaults("kill b")
	f.waitForStatusFinding("files_missing")
	f.ApplyFaults("heal", "start b")
	f.waitUntilNoFindings()

	t.Log("A site without a quorum, and a fenced one.")
	f.ApplyFaults("kill a1", "kill a2")
	f.waitForStatusFinding("no_leader")
	f.waitForReport("site b is alone, and site a is not catching up", func(report *diagnostics.Report) bool {
		return report.Sites[0].State == diagnostics.StateNoQuorum && report.Sites[1].State == storeapi.Alone
	})
	f.ApplyFaults("start a")
	f.waitUntilNoFindings()
	require.NoError(t, f.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced))
	f.waitForStatusFinding("site_fenced")
	f.waitForFindings(id, testcluster.Tenant, "site_fenced")
	for _, path := range []string{diagnostics.StatusPath, diagnostics.GetExplanationPath(id, testcluster.Tenant)} {
		body := f.sendRequest("a1", "GET", path, f.File.OperatorToken, "").body
		require.Contains(t, body, "site_fenced")
		require.NotContains(t, body, "declare-destroyed")
	}
}

// A site that was restored from a backup is rebuilt without an operator.
func TestRestoredSiteEndsWithoutFindings(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	backupDirectory := t.TempDir()
	f.ApplyFaults("kill a")
	for _, node := range siteANodes {
		command{}.runProgram(t, "cp", "-a", f.GetNode(node).DataDirectory, filepath.Join(backupDirectory, node))
	}
	f.ApplyFaults("start a")
	f.waitUntilNoFindings()
	// A drain appends to the log of every shard.
	f.runSerafin("site", "drain", "a", "--cluster", f.clusterPath)
	id := createEnvelope(t, f.NewSiteClient("a"))
	f.ApplyFaults("wipe a")
	for _, node := range siteANodes {
		command{}.runProgram(t, "cp", "-aT", filepath.Join(backupDirectory, node), f.GetNode(node).DataDirectory)
	}
	f.ApplyFaults("start a")
	f.waitUntilNoFindings()
	f.waitForFindings(id, testcluster.Tenant)
}

func TestWatchContinuesAtTheOtherSite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	watch := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "status", "--cluster", f.clusterPath, "--watch", "--interval", "100ms", "--json")
	output, err := watch.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, watch.Start())
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	f.ApplyFaults("kill a")
	f.WaitUntil("site b reports site a as unreachable", func() error {
		require.True(t, lines.Scan())
		if decodeJSON[diagnostics.Report](t, lines.Text()).Sites[0].State != diagnostics.StateUnreachable {
			return fmt.Errorf("the report is %s", lines.Text())
		}
		return nil
	})
	require.NoError(t, watch.Process.Signal(os.Interrupt))
	for lines.Scan() {
		require.Contains(t, lines.Text(), "reported_by")
	}
	require.NoError(t, watch.Wait())
}
