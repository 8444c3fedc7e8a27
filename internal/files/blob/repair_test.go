package blob

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
)

// waitForStats checks site a.
func waitForStats(c *testCluster, fileCount int, isUnderReplicated bool) {
	c.tb.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		stats := c.getSiteStats(ids.SiteA)
		assert.EqualValues(t, fileCount, stats.FilesStored)
		assert.Equal(t, isUnderReplicated, stats.UnderReplicatedGroups > 0)
	})
}

// requireCompleteReplicas checks, without waiting, that all replicas hold files.
func requireCompleteReplicas(c *testCluster, site ids.Site, files []testFile) {
	c.tb.Helper()
	for _, file := range files {
		require.Subset(c.tb, c.getHolders(site, file), placement.GetReplicas(c.getList(site, file)))
	}
}

func TestReturnedAndWipedNodesAreRepaired(t *testing.T) {
	runAtBothSizes(t, func(_ *testing.T, c *testCluster) {
		node, faultyNode, files := c.getNode(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), c.newFiles(100)
		c.uploadToOneSite(node, files[:50]...)
		waitForStats(c, 50, false)
		c.killNode(faultyNode)
		c.uploadToOneSite(node, files[50:]...)
		waitForStats(c, len(files), true)

		c.startNode(faultyNode)
		waitForStats(c, len(files), false)
		requireCompleteReplicas(c, ids.SiteA, files)
		c.wipeNode(faultyNode)
		waitForStats(c, len(files), false)
		requireCompleteReplicas(c, ids.SiteA, files)
		c.waitForReplicas(ids.SiteA, files...)
		c.waitForAuthority()
	})
}

// TestSkippedNodeIsRepairedWithoutRestart covers a node that does not know that it was considered down.
func TestSkippedNodeIsRepairedWithoutRestart(t *testing.T) {
	runAtBothSizes(t, func(_ *testing.T, c *testCluster) {
		faultyNode, files := ids.NewNodeID(ids.SiteA, 2), c.newFiles(30)
		c.downNodes.Store(faultyNode, true)
		for _, file := range files {
			c.uploadFile(c.getNode(ids.SiteA, 1), file)
		}
		c.downNodes.Delete(faultyNode)
		c.waitForReplicas(ids.SiteA, files...)
		waitForStats(c, len(files), false)
	})
}

func TestAuditFindsUnannouncedDifferences(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	var files []testFile
	for len(files) < replicaCount {
		// Each node gets another file of one group, so that the counts are equal.
		if file := c.newFile(8); file.Key.GetGroup() == 0 {
			c.putCopies(file, c.siteNodes[ids.SiteA][len(files)])
			files = append(files, file)
		}
	}
	c.waitForReplicas(ids.SiteA, files...)
}

// startLoad uploads small files to node until stop, which returns them.
func startLoad(c *testCluster, node *testNode) (stop func() []testFile) {
	const writerCount, writeInterval = 4, 10 * time.Millisecond
	ctx, cancel := context.WithCancel(c.ctx)
	var writers errgroup.Group
	var uploaded [writerCount][]testFile
	for index := range uploaded {
		writers.Go(func() error {
			for ctx.Err() == nil {
				file := c.newFile(64)
				if _, err := node.Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, Body: bytes.NewReader(file.data)}); err != nil {
					return err
				}
				uploaded[index] = append(uploaded[index], file)
				time.Sleep(writeInterval)
			}
			return nil
		})
	}
	return func() []testFile {
		cancel()
		require.NoError(c.tb, writers.Wait())
		return slices.Concat(uploaded[:]...)
	}
}

func TestRepairCompletesUnderLoad(t *testing.T) {
	runAtBothSizes(t, func(_ *testing.T, c *testCluster) {
		c.isPeerGone.Store(true)
		stop := startLoad(c, c.getNode(ids.SiteA, 1))
		time.Sleep(2 * repairInterval)
		c.wipeNode(ids.NewNodeID(ids.SiteA, 3))
		c.waitUntil(func(t *assert.CollectT) { assert.Zero(t, c.getSiteStats(ids.SiteA).UnderReplicatedGroups) })
		files := stop()
		c.waitForReplicas(ids.SiteA, files...)
		waitForStats(c, len(files), false)
	})
}

// TestAcknowledgedFilesSurviveRandomFaults fails one node at a time under load. All files are at site a
// only, and a client at each site reads them, so a false negative answer of site a would be a 404.
func TestAcknowledgedFilesSurviveRandomFaults(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		const faultCount = 5
		ctx, cancel := context.WithCancel(c.ctx)
		writer := c.getNode(ids.SiteA, 1)
		var clients sync.WaitGroup
		var acknowledged [2][]testFile
		for site, reader := range []*testNode{writer, c.getNode(ids.SiteB, 1)} {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(site)))
				for clock.Sleep(ctx, 5*time.Millisecond) == nil {
					file := c.newFile(64)
					if err := writer.Quorum.writeToSite(c.ctx, file.Key, pack.OriginUpload, file.data); err != nil {
						continue
					}
					acknowledged[site] = append(acknowledged[site], file)
					file = acknowledged[site][random.IntN(len(acknowledged[site]))]
					data, err := c.downloadFile(reader, file.Key)
					assert.True(t, bytes.Equal(data, file.data) || problem.HasCode(err, problem.Unavailable), "error: %v", err)
					absent, _ := writer.Resolver.FindAbsent(c.ctx, getInfos(file))
					assert.Empty(t, absent)
				}
			})
		}
		stopClients := sync.OnceFunc(func() {
			cancel()
			clients.Wait()
		})
		defer stopClients()
		random := rand.New(rand.NewPCG(2, 3))
		for faultIndex := range faultCount {
			faultyNode := c.siteNodes[ids.SiteA][1+random.IntN(len(c.siteNodes[ids.SiteA])-1)]
			c.network.SetStalled(faultyNode, true)
			time.Sleep(time.Duration(random.Int64N(int64(2 * repairInterval))))
			c.killNode(faultyNode)
			c.network.SetStalled(faultyNode, false)
			time.Sleep(time.Duration(random.Int64N(int64(2 * repairInterval))))
			if c.startNode(faultyNode); faultIndex%2 == 0 {
				c.wipeNode(faultyNode)
			}
			c.waitUntil(func(t *assert.CollectT) { assert.Zero(t, c.getSiteStats(ids.SiteA).UnderReplicatedGroups) })
		}
		stopClients()
		c.waitForReplicas(ids.SiteA, slices.Concat(acknowledged[:]...)...)
	})
}

// TestWritesInFlightAreNoUnderReplication is not parallel, since a starved node is a real failure.
func TestWritesInFlightAreNoUnderReplication(t *testing.T) {
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	stop := startLoad(c, c.getNode(ids.SiteA, 1))
	defer stop()
	for startTime := time.Now(); time.Since(startTime) < auditInterval+repairInterval; time.Sleep(resampleDelay) {
		require.Zero(t, c.getSiteStats(ids.SiteA).UnderReplicatedGroups)
	}
}
