package security_test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/test/testcluster"
)

const removalMessage = "node a4 has been decommissioned"

func repeatCommand(t *testing.T, cluster *testcluster.Cluster, arguments ...string) {
	cluster.WaitUntil(fmt.Sprintf("%q succeeds", arguments), func() error {
		if output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// removeNode decommissions a4, and returns a transport with its certificate that is not subject to the cluster's link faults.
func removeNode(t *testing.T, cluster *testcluster.Cluster) *transport.Transport {
	process := loadProcess(t, cluster, "a4")
	process.GatewayAddress = ""
	repeatCommand(t, cluster, "node", "decommission", "a4", "--dir", cluster.Directory)
	return startTransport(t, process)
}

func requestKeyDigest(t *testing.T, network *transport.Transport) error {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	_, err := network.Call(ctx, ids.NewNodeID(ids.SiteB, 1), transport.ChannelRequest, transport.MethodKeyringGetDigest)
	return err
}

func TestFencedSiteRefusesRemovedNode(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, NodesPerSite: 4})
	repeatCommand(t, cluster, "site", "fence", "b", "--cluster", filepath.Join(cluster.Directory, clusterfile.Name))
	waitForRefusal(t, cluster, removeNode(t, cluster))
}

func waitForRefusal(t *testing.T, cluster *testcluster.Cluster, network *transport.Transport) {
	cluster.WaitUntil("b1 refuses a4", func() error {
		if answer := fmt.Sprint(requestKeyDigest(t, network)); !strings.Contains(answer, removalMessage) {
			return fmt.Errorf("the answer is %s", answer)
		}
		return nil
	})
}

func TestSiteThatMissedRemovalRefusesRemovedNodeAfterTheCut(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, NodesPerSite: 4})
	cluster.ApplyFaults("cut a b", "cut b witness")
	network := removeNode(t, cluster)
	cluster.ApplyFaults("heal")
	waitForRefusal(t, cluster, network)
}

func TestDecommissionNamesProcessesThatMissedRemoval(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, NodesPerSite: 4})
	nodeClient, err := admin.NewNodeClient(cluster.File)
	require.NoError(t, err)
	a4 := ids.NewNodeID(ids.SiteA, 4)
	_, err = nodeClient.ConfirmRemoval(t.Context(), a4)
	require.ErrorContains(t, err, "no removal of node a4")

	cluster.ApplyFaults("kill b2")
	output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "node", "decommission", "a4", "--dir", cluster.Directory).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, `Processes \[.*b2.*\] have not confirmed the removal`, string(output))

	cluster.ApplyFaults("start b2")
	cluster.WaitUntil("every process has confirmed", func() error {
		report, err := nodeClient.ConfirmRemoval(t.Context(), a4)
		if err == nil && len(report.UnconfirmedProcesses) > 0 {
			return fmt.Errorf("processes %v have not", report.UnconfirmedProcesses)
		}
		return err
	})
}
