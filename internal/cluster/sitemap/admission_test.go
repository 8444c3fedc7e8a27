package sitemap

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestEmptyNodeNamesTheNodeThatMustBootstrap(t *testing.T) {
	site := startHealthySite(t, 3)
	site.hasOpenGrant.Store(true)
	site.unmountDisks(1, 2, 3)
	expected := fmt.Sprintf("node %s has not bootstrapped the site", site.nodes[1].manager.self)
	site.waitUntil(func() error {
		if actual := site.nodes[2].manager.GetAdmissionWait(); !strings.Contains(actual, expected) {
			return fmt.Errorf("GetAdmissionWait returned %q, expected it to contain %q", actual, expected)
		}
		return nil
	})
}

func TestEmptySiteIsBootstrappedByTheOnlyNodeWithRoutes(t *testing.T) {
	site := newTestSite(t, 3)
	site.getRecovery(1).isCutFromOtherSites.Store(true)
	site.getRecovery(2).isCutFromOtherSites.Store(true)
	site.startNodes(1, 2, 3)
	site.waitUntilHealthy()
}

func TestBootstrapRankAppliesOnlyToEmptySite(t *testing.T) {
	replies := survey{nodeCount: 3, states: map[ids.NodeID]*NodeState{1: {BootstrapRank: 2}, 2: {BootstrapRank: 1}, 3: {BootstrapRank: 1}}}
	require.EqualValues(t, 2, replies.findBallotLeader())
	replies.states[3] = &NodeState{BootstrapRank: 1, MapVersion: 1}
	require.EqualValues(t, 1, replies.findBallotLeader())
}
