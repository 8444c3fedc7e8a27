package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// newCoveredSite returns a cluster whose site b is covered, and refreshes no view by itself.
func newCoveredSite(t *testing.T) (c *testCluster, observer *testNode) {
	t.Parallel()
	c = newTestCluster(t, 3)
	stop := c.startComparisons(&testRecords{}, time.Hour)
	c.waitForCheckpoints()
	stop()
	observer = c.getNode(ids.SiteB, 3)
	c.waitUntil(func(t *assert.CollectT) {
		observer.Coverage.refreshView(c.ctx, nil)
		require.False(t, observer.SuspectFiles.HasAny())
	})
	return c, observer
}

func TestSecondChangeMakesFilesDoubtfulWithoutARefresh(t *testing.T) {
	t.Parallel()
	for name, applyChange := range map[string]func(c *testCluster, changed, observer *testNode){
		"failure": func(c *testCluster, changed, observer *testNode) {
			c.downNodes.Store(changed.self, true)
			observer.NotifyLivenessChanged()
		},
		"lost_copy": func(c *testCluster, changed, _ *testNode) {
			changed.Coverage.recordLostCopy()
			changed.Coverage.collectReports(c.ctx)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, observer := newCoveredSite(t)
			for index, expected := range []bool{false, true} {
				applyChange(c, c.nodes[c.siteNodes[ids.SiteB][index]], observer)
				require.Equal(t, expected, observer.SuspectFiles.HasAny())
				require.Equal(t, expected, observer.SuspectFiles.IsDoubtful(c.newFile(smallSize).FileInfo))
			}
		})
	}
}

func TestNodeThatReturnsAndFailsAgainCountsAsChanged(t *testing.T) {
	c, observer := newCoveredSite(t)
	first, second := c.siteNodes[ids.SiteB][0], c.siteNodes[ids.SiteB][1]
	c.downNodes.Store(first, true)
	observer.Coverage.refreshView(c.ctx, nil)
	observer.Coverage.recordCheckpoint(0, observer.Coverage.view.Load(), false)
	c.downNodes.Delete(first)
	observer.Coverage.refreshView(c.ctx, nil)
	c.downNodes.Store(first, true)
	c.downNodes.Store(second, true)
	require.Equal(t, ids.FileGroupCount, observer.Coverage.CountUncovered(c.ctx))
}
