package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/testcluster"
)

func TestGrowingAndShrinkingFailsNoRequest(t *testing.T) {
	testcluster.ReserveSlots(t, 2) // The cluster doubles in size.
	s := startScenario(t, 3, time.Hour)
	require.ErrorContains(t, runNodeCommand(t, s.Directory, nil, "decommission", "a1"), "needs at least 3")
	for _, name := range []string{"a4", "b4", "a5", "b5", "a6", "b6"} {
		s.addNode(name[:1], name)
	}
	for _, site := range history.Sites {
		s.waitForNodes(site, "is balanced", isBalanced)
		s.waitForStatus(site, "has 6 nodes", func(status client.SiteStatus) bool { return status.NodesUp == 6 && history.IsRepaired(status) })
	}
	startTime := time.Now()
	s.startDecommission("a1", "a2", "a3", "b1", "b2", "b3")()
	t.Logf("the original nodes were removed after %s", time.Since(startTime).Round(time.Millisecond))
	var names []string
	for _, node := range s.readClusterFile().Nodes {
		names = append(names, node.Name)
	}
	require.Equal(t, []string{"a4", "a5", "a6", "b4", "b5", "b6"}, names)
	s.finishScenario()
	s.requireNoFailedRequest()

	// A handoff needs the verdict of the new nodes, and a witness that counts them, also after its restart.
	s.injectFaults("wipe witness", "start witness", "kill a", "start a")
	require.True(t, s.recorder.WaitForRecovery(t.Context(), time.Minute))
	s.auditSiteAlone("a")
}

// TestAbsentMachineIsReplaced runs while site a is alone, so its files have no other source.
func TestAbsentMachineIsReplaced(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 5, replaceAfter)
	s.injectFaults("kill b")
	s.waitForActions(client.SingleSite, "a")
	s.waitUntilSafeToStop("a1")
	s.injectFaults("kill a1")
	s.waitForStatus("a", "is under-replicated", func(status client.SiteStatus) bool { return status.UnderReplicated > 0 })
	verdict, err := s.checkStop("a2")
	require.ErrorContains(t, err, "not safe to stop")
	require.NotEmpty(t, verdict.Reasons)

	s.waitForStatus("a", "has three copies", func(status client.SiteStatus) bool { return status.NodesUp == 4 && status.UnderReplicated == 0 })
	s.waitUntilSafeToStop("a2")
	s.injectFaults("wipe a2")
	s.waitForActions(client.SingleSite, "a")
	s.waitForStatus("a", "has three copies again", func(status client.SiteStatus) bool { return status.NodesUp == 3 && status.UnderReplicated == 0 })

	s.injectFaults("start a1", "start a2", "start b")
	s.waitForNodes("a", "has given replicas back", func(site *nodeapi.SiteNodes) bool {
		return site.Nodes[0].IsUp && site.Nodes[1].IsUp && isBalanced(site)
	})
	s.finishScenario()
}

func TestCrashesDuringMovesLoseNothing(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, time.Hour)
	s.addNode("a", "a5")
	s.waitForNodes("a", "is balanced", isBalanced)
	// With five nodes a5 is in every list, so no file move can complete while it is paused.
	s.injectFaults("pause a5")
	const cancellationMessage = "by a restart of the site"
	firstResult := make(chan error, 1)
	go func() { firstResult <- runNodeCommand(t, s.Directory, nil, "decommission", "a1") }()
	s.waitForNodes("a", "moves files", func(site *nodeapi.SiteNodes) bool { return site.MovingFileGroups > 0 })
	s.waitForActions(client.TwoSite, "a")
	s.injectFaults("kill a1", "start a1", "kill a", "start a")
	require.ErrorContains(t, <-firstResult, cancellationMessage)
	// Crashes in quick succession can also restart the majority of the site map.
	var removal errgroup.Group
	removal.Go(func() error {
		for {
			if err := runNodeCommand(t, s.Directory, nil, "decommission", "a1"); err == nil || !strings.Contains(err.Error(), cancellationMessage) {
				return err
			}
		}
	})

	// These crashes hit sources and targets in whatever phase the resumed moves are.
	for _, fault := range []string{"kill a2", "kill a3", "wipe a4"} {
		site := s.waitForNodes("a", "has all nodes up", func(site *nodeapi.SiteNodes) bool {
			return !slices.ContainsFunc(site.Nodes, func(node nodeapi.NodeStatus) bool { return !node.IsUp })
		})
		t.Logf("%s while %d shards and %d file groups move", fault, site.MovingShards, site.MovingFileGroups)
		s.injectFaults(fault, "start "+strings.Fields(fault)[1])
	}
	require.NoError(t, removal.Wait())
	s.finishScenario()
	s.auditSiteAlone("a")
}
