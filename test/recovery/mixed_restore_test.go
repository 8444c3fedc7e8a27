package recovery

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestHoldsOfVersion6AreRestoredThroughNodesOfRelease03(t *testing.T) {
	target, source := startRelease(t, clusterversion.ExtendedRules), testcluster.Start(t, testcluster.Options{ShardCount: 2})
	repositoryFlags := []string{"--repository", t.TempDir(), "--key-file", filepath.Join(t.TempDir(), "backup.key")}
	runBackupCommand := func(arguments ...string) {
		output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), append(append([]string{"backup"}, arguments...), repositoryFlags...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	var envelopeIDs []string
	for range 12 {
		completed, err := scenario.CreateMarkedEnvelopes(t.Context(), source.NewClient(), scenario.MarkedSignature)
		require.NoError(t, err)
		envelopeIDs = append(envelopeIDs, completed.IDs[0])
	}
	// The import of the seal keys needs the addresses of all nodes, so it precedes the holds.
	operatorDirectory := filepath.Join(target.Directory, "config", "operator")
	runBackupCommand("init")
	runBackupCommand("run", "--dir", source.Directory)
	runBackupCommand("restore", "--dir", operatorDirectory, "--tenant", testcluster.Tenant)
	for _, id := range envelopeIDs {
		require.NoError(t, source.NewClient().PlaceHold(t.Context(), id, "case-1"))
	}
	runBackupCommand("run", "--dir", source.Directory)
	source.ApplyFaults("kill a", "kill b", "kill witness")

	upgradedNodes := []string{"a1", "a2", "b1", "b2"}
	target.launcher.SetExecutable(target.current, upgradedNodes...)
	for _, name := range upgradedNodes {
		target.InjectFaults("stop "+name, "start "+name)
		target.WaitUntilHealthy()
	}
	file := *target.File
	file.Nodes = slices.DeleteFunc(slices.Clone(file.Nodes), func(node clusterfile.Node) bool { return slices.Contains(upgradedNodes, node.Name) })
	require.NoError(t, file.Write(filepath.Join(operatorDirectory, clusterfile.Name)))
	runBackupCommand("restore", "--dir", operatorDirectory, "--tenant", testcluster.Tenant)
	for _, id := range envelopeIDs {
		holds, err := target.NewClient().ListHolds(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, []string{"case-1"}, holds)
	}
}
