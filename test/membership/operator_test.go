package membership

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/test/testcluster"
)

func TestLocalClusterResumesWithItsMembers(t *testing.T) {
	t.Parallel()
	testcluster.ReserveSlots(t, 1)
	options := devcluster.Options{Directory: t.TempDir(), Executable: testcluster.GetExecutable(t), NodesPerSite: 3, ShardCount: 2}
	startCluster := func() (*devcluster.Cluster, []string) {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		cluster, err := devcluster.Start(ctx, options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
		file, err := clusterfile.Read(cluster.GetFilePath())
		require.NoError(t, err)
		var names []string
		for _, node := range file.Nodes {
			names = append(names, node.Name)
		}
		return cluster, names
	}
	first, _ := startCluster()
	require.ErrorContains(t, runNodeCommand(t, options.Directory, nil, "add", "b", "api-port=1"), "SITE [rack=NAME]")
	require.NoError(t, runNodeCommand(t, options.Directory, nil, "add", "b", "rack=r4"))
	require.NoError(t, runNodeCommand(t, options.Directory, nil, "decommission", "b2"))
	require.NoError(t, first.Stop())
	// Without the data, only the configuration directories name the members of site b.
	for _, name := range []string{"b1", "b3", "b4"} {
		require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, "data", name)))
	}

	_, names := startCluster()
	require.Equal(t, []string{"a1", "a2", "a3", "b1", "b3", "b4"}, names)
	var added struct{ Node string }
	require.NoError(t, runNodeCommand(t, options.Directory, &added, "add", "b"))
	require.Equal(t, "b5", added.Node)
}

// TestOperatorDirectoryIssuesNodes uses the commands as for real machines. The invited node is never started.
func TestOperatorDirectoryIssuesNodes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	directory, outputDirectory := filepath.Join(cluster.Directory, "config", provision.OperatorDirectoryName), t.TempDir()
	addition := []string{"add", "--output-dir", outputDirectory, "a", "127.0.0.1", "api-port=1", "peer-port=2", "rack=r4"}
	var added struct {
		Node      string
		Directory string `json:"config_dir"`
	}
	require.NoError(t, runNodeCommand(t, directory, &added, addition...))
	process, err := config.LoadProcess(added.Directory)
	require.NoError(t, err)
	require.Equal(t, "a4", process.Self.String())
	require.Len(t, process.Nodes, 7)
	issuedKey, err := os.ReadFile(filepath.Join(added.Directory, config.SealKeyFileName))
	require.NoError(t, err)
	memberKey, err := os.ReadFile(filepath.Join(cluster.Directory, "config", "a1", config.SealKeyFileName))
	require.NoError(t, err)
	require.True(t, bytes.Equal(memberKey, issuedKey))

	require.ErrorContains(t, runNodeCommand(t, directory, nil, addition...), "a4 already exists")
	require.ErrorContains(t, runNodeCommand(t, directory, nil, "add", "a", "127.0.0.1", "api-port=1", "peer-port=3"), "are both 127.0.0.1:1")
	require.ErrorContains(t, runNodeCommand(t, directory, nil, "safe-to-stop", "a9"), "a9 is not a member")
	require.ErrorContains(t, runNodeCommand(t, directory, nil, "list", "--token", cluster.File.Tokens[testcluster.Tenant], "a"), "operator")
	var site nodeapi.SiteNodes
	require.NoError(t, runNodeCommand(t, directory, &site, "list", "a"))
	require.Equal(t, sitemap.StateInvited, site.Nodes[3].State)
	cluster.WaitUntilHealthy()

	var progress admin.DecommissionProgress
	require.NoError(t, runNodeCommand(t, directory, &progress, "decommission", "a4"))
	require.True(t, progress.IsRemoved)
	file, err := clusterfile.Read(filepath.Join(directory, clusterfile.Name))
	require.NoError(t, err)
	require.Len(t, file.Nodes, 6)
}

func TestRestoredSiteAndOperatorDirectoryReissueNoInvitedName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	configDirectory := filepath.Join(cluster.Directory, "config")
	// Each call uses a new copy of the operator directory from before the first invitation.
	addMachine := func(host string) string {
		var added struct{ Node string }
		operatorDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(operatorDirectory, os.DirFS(filepath.Join(configDirectory, provision.OperatorDirectoryName))))
		require.NoError(t, runNodeCommand(t, operatorDirectory, &added, "add", "--output-dir", t.TempDir(), "a", host, "api-port=1", "peer-port=2"))
		return added.Node
	}
	require.Equal(t, "a4", addMachine("127.0.0.4"))
	cluster.WaitUntil("the witness has stored the invitation", func() error {
		content, err := os.ReadFile(filepath.Join(configDirectory, "witness", membership.FileName))
		if err == nil && !bytes.Contains(content, []byte("highest_invited_numbers")) {
			return errors.New("its roster file has no invited number")
		}
		return err
	})
	cluster.ApplyFaults("wipe a")
	for _, node := range []string{"a1", "a2", "a3"} {
		require.NoError(t, os.Remove(filepath.Join(configDirectory, node, membership.FileName)))
	}
	cluster.ApplyFaults("start a")
	cluster.WaitUntilHealthy()
	require.Equal(t, "a5", addMachine("127.0.0.5"))
}

func TestRebuiltSiteReissuesNoInvitedName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	addMachine := func(host string) string {
		var added struct{ Node string }
		require.NoError(t, runNodeCommand(t, filepath.Join(cluster.Directory, "config", provision.OperatorDirectoryName), &added,
			"add", "--output-dir", t.TempDir(), "a", host, "api-port=1", "peer-port=2"))
		return added.Node
	}
	require.Equal(t, "a4", addMachine("127.0.0.4"))
	cluster.ApplyFaults("wipe a", "start a")
	cluster.WaitUntilHealthy()
	require.Equal(t, "a5", addMachine("127.0.0.5"))
	require.Equal(t, "a4", addMachine("127.0.0.4"), "the first machine is invited again under its name")
}
