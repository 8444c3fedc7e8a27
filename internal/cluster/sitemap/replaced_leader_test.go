package sitemap

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeThatReplacesTheFailedMapLeaderRemovesItWithinTheGracePeriod(t *testing.T) {
	site := newTestSite(t, 3)
	site.fileGracePeriod, site.replaceAfter = time.Hour, 100*time.Millisecond
	site.checkFileAudit = func(*Manager) bool { return true }
	site.startNodes(site.getAllNodes()...)
	site.waitUntilHealthy()
	site.crashNodes(1)
	manager := site.nodes[2].manager
	site.addNodes(manager, 4)
	site.waitUntil(func() error {
		if leader, _ := site.findLeader(GroupID); leader != 4 {
			return fmt.Errorf("node %s leads the site map", leader)
		}
		return nil
	})
	require.NoError(t, manager.StartDecommission(t.Context(), 1, false))
	site.waitUntil(func() error {
		if len(manager.GetMap().GetRemovedNodes()) == 0 {
			return errors.New("node 1 is a member")
		}
		return nil
	})
}
