package blob

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

func getDrainFailures(isAbsentAtPeer bool, files ...testFile) (failures []storeapi.DrainFailure) {
	for _, file := range files {
		failures = append(failures, storeapi.DrainFailure{Key: file.Key, IsAbsentAtPeer: isAbsentAtPeer})
	}
	return failures
}

func TestDrainReportsAbsenceAtPeerWithDeadNodeAndFullLossTable(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	// After a cold start without one node, site B cannot prove that it lacks a file.
	for _, id := range c.siteNodes[ids.SiteB] {
		c.stopNode(id)
	}
	for _, id := range c.siteNodes[ids.SiteB][:2] {
		c.startNode(id)
	}
	node, files := c.getNode(ids.SiteB, 1), []testFile{c.newFile(smallSize), c.newFile(largeSize)}
	for range maxLossCount {
		node.cleanup.losses.addLoss(c.newFile(smallSize).Key, lossReferenced)
	}
	require.ElementsMatch(t, getDrainFailures(true, files...), node.Backlog.Drain(c.ctx, getInfos(files...)))

	c.isPeerGone.Store(true)
	require.ElementsMatch(t, getDrainFailures(false, files...), node.Backlog.Drain(c.ctx, getInfos(files...)))
}
