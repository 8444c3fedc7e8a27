package faults

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	options := trial.NewClusterOptions()
	cluster := testcluster.Start(t, options)
	recorded, err := trial.RunLocal(t.Context(), cluster.Directory, trial.Options{
		Executable: testcluster.GetExecutable(t),
		Workload:   scenario.GetWorkloadOptions(), Duration: 25 * time.Second, RecoveryTimeout: testcluster.Timeout, FileGracePeriod: options.FileGracePeriod,
	})
	require.NoError(t, err)
	scenario.RequireNoViolations(t, recorded)
}

// TestCheckCommandRepeatsSeeds is the short form of the long run, with the extended workload.
func TestCheckCommandRepeatsSeeds(t *testing.T) {
	requireSeedPair(t, 3, "--duration=25s", "--partition-sites=false", "--power-loss=false", "--destroy-sites=false", "--reuse-bulk-keys=false",
		"--slow-nodes=false", "--fail-node-pairs=false", "--flood-nodes=false")
}

// TestStorageSweep is the short form of the sweep.
func TestStorageSweep(t *testing.T) {
	t.Parallel()
	for _, firstSeed := range []int{1, 4, 7, 10} {
		t.Run(fmt.Sprint("seed_", firstSeed), func(t *testing.T) {
			t.Parallel()
			requireSeedPair(t, firstSeed, "--storage")
		})
	}
}

// requireSeedPair runs `serafin check` with modeFlags on two consecutive seeds at once.
func requireSeedPair(t *testing.T, firstSeed int, modeFlags ...string) {
	testcluster.ReserveSlots(t, 2)
	arguments := []string{"check", fmt.Sprint("--seed=", firstSeed), "--parallel=2",
		fmt.Sprint("--rate=", scenario.GetWorkloadOptions().Rate/2), fmt.Sprint("--enforce-timing=", scenario.EnforcesTiming), "--evidence-dir", t.TempDir()}
	output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), append(arguments, modeFlags...)...).CombinedOutput()
	t.Log(string(output))
	require.NoError(t, err)
	require.Contains(t, string(output), fmt.Sprintf("seeds: 2 (%d to %d)", firstSeed, firstSeed+1))
	require.Contains(t, string(output), "\nviolations: 0\n")
}

func TestUnexpectedExitIsViolation(t *testing.T) {
	t.Parallel()
	options := trial.NewClusterOptions()
	cluster := testcluster.Start(t, options)
	require.NoError(t, syscall.Kill(cluster.GetNode("a2").PID, syscall.SIGABRT))
	recorded, err := trial.RunLocal(t.Context(), cluster.Directory, trial.Options{
		Executable: testcluster.GetExecutable(t),
		Workload:   scenario.GetWorkloadOptions(), Duration: time.Millisecond, RecoveryTimeout: testcluster.Timeout, FileGracePeriod: options.FileGracePeriod,
	})
	require.NoError(t, err)
	violations := trial.CheckHistory(recorded, false).Violations
	require.Len(t, violations, 1)
	require.Contains(t, violations[0].String(), "no_crash: process a2")
}

func TestCheckCommandAcceptsRunningCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, trial.NewClusterOptions())
	cluster.ApplyFaults("kill a1")
	check := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "check", "--duration=3s", "--rate=50", "--fence-for-audit", "--cluster", filepath.Join(cluster.Directory, clusterfile.Name))
	var output strings.Builder
	check.Stdout, check.Stderr = &output, &output
	require.NoError(t, check.Start())
	cluster.ApplyFaults("cut a b")
	cluster.WaitForState("b", client.StateAlone)
	cluster.ApplyFaults("heal", "start a1")
	require.NoError(t, check.Wait(), "%s", &output)
	require.Contains(t, output.String(), "violations: 0")
}

func TestCheckCommandFailsOnViolation(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "history.json.gz")
	require.NoError(t, (&history.History{RecoveryErrors: []string{"timeout"}}).Save(path))
	output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "check", "--history", path).CombinedOutput()
	require.ErrorContains(t, err, "exit status 1")
	require.Contains(t, string(output), "convergence: timeout")
}
