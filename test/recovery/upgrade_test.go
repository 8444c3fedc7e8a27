package recovery

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/internal/net/versiontracker"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// releaseCommits has releases 0.1 to 0.3, by the highest cluster version that they support.
var releaseCommits = map[clusterversion.Version]string{
	clusterversion.Initial:       "05315de",
	clusterversion.FinalRules:    "04f48ff",
	clusterversion.ExtendedRules: "d58896e5",
}

// upgradeFixture is a cluster that an earlier release has initialized and started.
type upgradeFixture struct {
	*fixture
	launcher          *testcluster.Launcher
	previous, current string
}

// startRelease applies Options.NodesPerSite only to site a. Node n of that site is in rack n modulo 3.
func startRelease(t *testing.T, version clusterversion.Version, adjustments ...func(*testcluster.Options)) *upgradeFixture {
	f := &upgradeFixture{}
	f.fixture = startFixture(t, func(options *testcluster.Options) {
		f.previous, f.current = testcluster.GetReleaseExecutable(t, releaseCommits[version]), testcluster.GetExecutable(t)
		f.launcher = testcluster.NewLauncher(t, f.previous)
		options.Executable, options.Directory = f.launcher.Path, t.TempDir()
		for _, adjust := range adjustments {
			adjust(options)
		}
		testcluster.InitializeRelease(t, f.previous, version, 12, options)
	})
	// The operator directory still has the addresses of the machines file.
	require.NoError(t, f.File.Write(filepath.Join(f.Directory, "config", "operator", clusterfile.Name)))
	return f
}

// upgradeInTurn follows the procedure of docs/deployment.md.
func (f *upgradeFixture) upgradeInTurn(processNames ...string) {
	f.t.Helper()
	for _, name := range processNames {
		if name != "witness" {
			f.WaitUntil(name+" is safe to stop", func() error {
				output, err := exec.CommandContext(f.t.Context(), f.current, "node", "safe-to-stop", "--dir", filepath.Join(f.Directory, "config", "operator"), name).CombinedOutput()
				if err != nil {
					return fmt.Errorf("%w: %s", err, output)
				}
				return nil
			})
		}
		f.launcher.SetExecutable(f.current, name)
		f.InjectFaults("stop "+name, "start "+name)
		f.WaitUntilHealthy()
		f.WaitForActions(client.TwoSite, "a", "b")
	}
}

// waitForStatusText waits until the output of `serafin status` contains text.
func (f *fixture) waitForStatusText(text string) {
	f.t.Helper()
	f.WaitUntil("the status contains "+text, func() error {
		// The command fails if it has findings.
		if output, _ := f.runCommand("status"); !strings.Contains(output, text) {
			return fmt.Errorf("the status is %s", output)
		}
		return nil
	})
}

func (f *fixture) waitForCurrentVersion() {
	f.t.Helper()
	f.waitForStatusText(fmt.Sprintf("Cluster version %d\n", clusterversion.Current))
}

// waitForProcessLog waits until the log of a node or the witness contains text.
func (f *fixture) waitForProcessLog(processName, text string) {
	f.t.Helper()
	f.WaitUntil(processName+" logs "+text, func() error {
		content, err := os.ReadFile(filepath.Join(f.Directory, "logs", processName+".log"))
		if err == nil && !strings.Contains(string(content), text) {
			return fmt.Errorf("none of %d bytes match", len(content))
		}
		return err
	})
}

// requireCompleteUpgrade requires the current version, all data, and that no replica has differed from its group.
func (f *upgradeFixture) requireCompleteUpgrade() {
	f.t.Helper()
	f.waitForCurrentVersion()
	f.ViewEnvelope("b", f.CreateEnvelope("a"))
	f.requireRecovery()
	f.requireCompletePartyIndex()
	f.waitForStatusText("Healthy")
}

func TestRollingUpgradeUnderLoadWithFailover(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]struct {
		version                       clusterversion.Version
		beforeFailover, afterFailover []string
	}{
		"from release 0.3": {clusterversion.ExtendedRules, []string{"witness", "a1", "b1", "b2"}, []string{"a2", "a3", "b3"}},
		"mixed sites":      {clusterversion.Minimum, []string{"witness", "a1", "b1", "b2"}, []string{"a2", "a3", "b3"}},
		"old witness":      {clusterversion.Minimum, []string{"a1", "a2", "a3"}, []string{"b1", "b2", "b3", "witness"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRelease(t, order.version)
			f.StartLoad()
			f.WaitForActions(client.TwoSite, "a", "b")
			f.upgradeInTurn(order.beforeFailover...)
			for _, sites := range [][2]string{{"b", "a"}, {"a", "b"}} {
				lostSite, survivingSite := sites[0], sites[1]
				envelopeIDs := f.createEnvelopes(lostSite, 12)
				f.InjectFaults("kill " + lostSite)
				f.signEnvelopes(survivingSite, envelopeIDs, signerIDs...)
				f.InjectFaults("start " + lostSite)
				f.WaitForRecovery()
			}
			f.waitForStatusText(fmt.Sprintf("Cluster version %d; the next awaits", order.version))
			f.upgradeInTurn(order.afterFailover...)
			f.requireCompleteUpgrade()
			creates := f.sendSimultaneously(f.newSends(24, 24), "a", "b")
			for index, create := range creates["a"] {
				require.Equal(t, create.EnvelopeID, creates["b"][index].EnvelopeID, "one key made two envelopes after the upgrade")
			}
			require.Empty(t, trial.CheckHistory(f.getHistory(), scenario.EnforcesTiming).Violations)
		})
	}
}

func TestMixedClusterReplacesDisksWithEitherProgram(t *testing.T) {
	f := startRelease(t, clusterversion.FinalRules)
	f.StartLoad()
	f.upgradeInTurn("witness", "a1", "a2", "b1")
	// Site a goes back by one node, and site b has one new node among old ones.
	f.launcher.SetExecutable(f.previous, "a1")
	f.InjectFaults("wipe a1", "start a1", "wipe b1", "start b1")
	f.WaitForRecovery()
	f.upgradeInTurn("a1", "a3", "b2", "b3")
	f.requireCompleteUpgrade()
}

func TestUpgradeAfterFullStopKeepsAllDataAndBarsThePreviousRelease(t *testing.T) {
	f := startRelease(t, clusterversion.Minimum)
	openIDs := f.killClusterWithBacklog()
	f.launcher.SetExecutable(f.current, "default")
	f.InjectFaults("start witness", "start a", "start b")
	f.requireCompleteUpgrade()

	// Only the other processes know the version of b1.
	f.launcher.SetExecutable(f.previous, "a1", "b1")
	f.InjectFaults("kill a1", "wipe b1")
	require.NoError(t, os.Remove(filepath.Join(f.Directory, "config", "b1", versiontracker.FileName)))
	f.InjectFaults("start a1", "start b1")
	f.waitForProcessLog("a1", "install a newer release")
	f.waitForProcessLog("b1", "install a newer release")
	f.signEnvelopes("b", openIDs, signerIDs...)
	f.requireRightAnswers()
}

// After a restart of the site, the removal of a dead node waits for the grace period and for an audit, which needs version 5.
func TestUpgradeFinishesOnceADeadNodeIsDecommissioned(t *testing.T) {
	f := startRelease(t, clusterversion.Minimum, withShortGracePeriod, func(options *testcluster.Options) { options.ReplaceAfter = 3 * time.Second })
	f.createEnvelopesAtBothSites()
	f.WaitForRecovery()
	f.launcher.SetExecutable(f.current, "default")
	f.InjectFaults("kill b3", "stop a", "stop b", "stop witness", "start witness", "start a", "start b1", "start b2")
	f.CreateEnvelope("b")
	_, err := devcluster.AddNode(t.Context(), f.Directory, "b")
	require.NoError(t, err)
	f.waitForStatusText(fmt.Sprintf("Cluster version %d; the next awaits b3", clusterversion.Minimum))
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	deadNode := ids.NewNodeID(ids.SiteB, 3)
	require.NoError(t, nodeClient.DecommissionNode(ctx, deadNode, true, func(admin.DecommissionProgress) {}))
	require.NoError(t, devcluster.RemoveNode(ctx, f.Directory, deadNode))
	f.reloadClusterFile()
	f.requireCompleteUpgrade()
}
