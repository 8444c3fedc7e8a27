package blob

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// markWritesLate uses an end time in the future, so the mark lasts until the next write to each target.
func markWritesLate(node *testNode, latency time.Duration, targets ...ids.NodeID) {
	node.options.Health.RecordSiteWrite(time.Now(), node.self, time.Millisecond)
	for _, target := range targets {
		node.options.Health.RecordSiteWrite(time.Now().Add(time.Hour), target, latency)
	}
}

func TestLiveWritesAvoidLateReplicasOnlyWhileTheyAreFew(t *testing.T) {
	c := newTestCluster(t, maxListLength)
	list, node := c.siteNodes[ids.SiteA], c.getNode(ids.SiteA, 1)
	requireTargets := func(channel transport.Channel, expected ...ids.NodeID) {
		c.waitUntil(func(collect *assert.CollectT) {
			order, targetCount := node.selector.selectWriteTargets(list, channel)
			assert.Equal(collect, expected, order.nodes[:targetCount])
		})
	}
	requireTargets(transport.ChannelBulkBacklog, list[:replicaCount]...)
	markWritesLate(node, time.Second, list[1])
	requireTargets(transport.ChannelBulkBacklog, list[0], list[2])
	requireTargets(transport.ChannelBulk, list[0], list[2], list[3])
	markWritesLate(node, time.Second, list[2])
	requireTargets(transport.ChannelBulkBacklog, list[0], list[3])
	requireTargets(transport.ChannelBulk, list[:replicaCount]...)
}

func TestRepairSuppliesTheCopiesThatTheBacklogSkipped(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		files, node := c.newFiles(8), c.getNode(ids.SiteB, 1)
		c.uploadToOneSite(c.getNode(ids.SiteA, 1), files...)
		markWritesLate(node, time.Hour, c.siteNodes[ids.SiteB][1:3]...)
		require.Empty(t, node.Backlog.Drain(c.ctx, getInfos(files...)))
		c.requireDurable(ids.SiteB, files...)
		c.waitForReplicas(ids.SiteB, files...)
	})
}

// A pause of 1 s per group would make this repair take over 90 s.
func TestRepairEndsWhileWritesAreLate(t *testing.T) {
	t.Parallel()
	const fileCount = 500
	c := newTestCluster(t, replicaCount)
	c.isPeerGone.Store(true)
	list := c.siteNodes[ids.SiteA]
	markWritesLate(c.nodes[list[0]], time.Hour, list[1:]...)
	var files []testFile
	var puts sync.WaitGroup
	for range fileCount {
		file := c.newFile(smallSize)
		files = append(files, file)
		puts.Go(func() { c.putCopies(file, list[1:]...) })
	}
	puts.Wait()
	for _, file := range files {
		c.nodes[list[0]].groups.markStale(file.Key.GetGroup())
	}
	c.waitForReplicas(ids.SiteA, files...)
}

func TestHandoffRepeatsNoDurableFileWhileAReplicaIsDegraded(t *testing.T) {
	c := newTestCluster(t, maxListLength)
	c.waitForAuthority()
	durable, absent := c.newFile(smallSize), c.newFile(smallSize)
	list := c.getList(ids.SiteA, durable)
	c.putCopies(durable, list[1:4]...)
	c.setDegradedNode(list[0])
	selected, err := c.nodes[list[3]].Repairer.selectHandoffFiles(c.ctx, durable.Key.GetGroup(), list[:replicaCount], getInfos(durable, absent))
	require.NoError(t, err)
	require.Equal(t, getInfos(absent), selected)
}

func TestGateWaitsLongerOnceItsFetchBudgetIsSpent(t *testing.T) {
	var estimator arrivalEstimator
	now := time.Unix(1e9, 0)
	for range 11 {
		require.Equal(t, minArrivalWait, estimator.getTimeout(now))
		estimator.recordFetches(now, []ids.FileInfo{{Size: typicalFileSize}})
	}
	require.Equal(t, congestedArrivalWait, estimator.getTimeout(now))
	require.Equal(t, minArrivalWait, estimator.getTimeout(now.Add(time.Second)))
}
