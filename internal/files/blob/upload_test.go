package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
)

func TestUploadReachesBothSites(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		node := c.getNode(ids.SiteA, 1)
		for index, size := range []int{0, 1, 128 << 10, 400_000, pack.ChunkSize, pack.ChunkSize + 1, 2 * pack.ChunkSize, largeSize} {
			file := c.newFile(size)
			expectedHashes := []*ids.Hash{nil, new(file.Key.GetHash())}
			for attempt := range 2 {
				upload, err := node.Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: expectedHashes[(index+attempt)%2], Body: iotest.HalfReader(bytes.NewReader(file.data))})
				require.NoError(t, err)
				require.Equal(t, file.FileInfo, upload.FileInfo)
				require.Equal(t, attempt == 0, upload.IsNew, "size %d", size)
				c.requireDurable(ids.SiteA, file)
				require.NoError(t, upload.WaitForPeer(c.ctx))
				c.requireDurable(ids.SiteB, file)
			}
			c.requireDownloads(c.getNode(ids.SiteA, 3), file)
			c.requireDownloads(c.getNode(ids.SiteB, 2), file)
		}
		requireNoReservations(c)
	})
}

func TestRepeatedUploadFindsCopiesOutsideItsWriteQuorum(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, maxListLength)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteA, file)
	c.putCopies(file, list[replicaCount:]...)
	require.False(t, c.uploadFile(c.nodes[list[0]], file).IsNew)
}

// requireNoReservations waits until all budgets are free and no spool file or stream remains.
func requireNoReservations(c *testCluster) {
	c.waitUntil(func(t *assert.CollectT) {
		for id, node := range c.nodes {
			for _, budget := range []struct {
				semaphore interface {
					TryAcquire(int64) bool
					Release(int64)
				}
				size int64
			}{
				{node.Peer.fetchBudget, maxFetchBytes}, {node.Backlog.drainWrites, maxDrainWriteBytes},
				{node.tasks, maxTaskCount - 8}, // The loops of probes, repair, moves, the scrub, lost files, their exchange, stalls and the clock lag are tasks.
			} {
				require.True(t, budget.semaphore.TryAcquire(budget.size), "node %s, budget of size %d", id, budget.size)
				budget.semaphore.Release(budget.size)
			}
			reservedBytes, _ := node.options.Admission.Memory.GetUsage()
			require.Zero(t, reservedBytes, "node %s", id)
			entries, err := os.ReadDir(node.options.SpoolDirectory)
			require.NoError(t, err)
			require.Empty(t, entries)
		}
	})
}

func TestRejectedUploadStoresNothing(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node := c.getNode(ids.SiteA, 1)
	for _, file := range c.newFiles(1) {
		_, err := node.Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: &ids.Hash{1}, Body: bytes.NewReader(file.data)})
		requireCode(t, problem.HashMismatch, err)
		for _, expectedHash := range []*ids.Hash{nil, new(file.Key.GetHash())} {
			truncated := io.MultiReader(bytes.NewReader(file.data), iotest.ErrReader(io.ErrUnexpectedEOF))
			_, err = node.Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: expectedHash, Body: truncated})
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
	}
	requireNoReservations(c)
	require.Zero(t, c.getSiteStats(ids.SiteA).FilesStored+c.getSiteStats(ids.SiteB).FilesStored)
}

func TestDigestEnforcesMaxFileSize(t *testing.T) {
	digest := newFileDigest()
	digest.size = storeapi.MaxFileSize - 1
	require.NoError(t, digest.addChunk([]byte{0}))
	requireCode(t, problem.TooLarge, digest.addChunk([]byte{0}))
}

func TestPartnerRejectsWrongBytes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, partner, file := c.getNode(ids.SiteA, 1), ids.NewNodeID(ids.SiteB, 1), c.newFile(smallSize)
	for _, leadingLength := range []int{0, 100} {
		sendWrongBytes := func() error {
			stream, err := node.Peer.openPeerWrite(c.ctx, partner, file.Key)
			if err != nil {
				return err
			}
			writeErr := stream.WriteSegment(c.ctx, iobuffer.Shared{Data: file.data[:leadingLength]})
			_, err = commitSink(c.ctx, stream, iobuffer.Shared{Data: file.data[leadingLength+1:]})
			return cmp.Or(writeErr, err)
		}
		// A stream gives up on a starved partner, and its caller repeats it.
		err := sendWrongBytes()
		for errors.Is(err, transfer.ErrUnresponsive) && c.ctx.Err() == nil {
			err = sendWrongBytes()
		}
		require.ErrorContains(t, err, string(problem.HashMismatch))
	}
	require.Empty(t, c.getHolders(ids.SiteB, file))
}

func TestNewEmptiesSpoolDirectory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	node := c.getNode(ids.SiteA, 1)
	path := filepath.Join(node.options.SpoolDirectory, "upload-1")
	require.NoError(t, os.WriteFile(path, []byte("partial"), 0o600))
	c.stopNode(node.self)
	c.startNode(node.self)
	require.NoFileExists(t, path)
	c.uploadToBothSites(c.getNode(ids.SiteA, 1), c.newFiles(1)...)
}

// nodeFaults makes a node fail in ways that liveness has or has not noticed.
var nodeFaults = map[string]func(*testCluster, ids.NodeID){
	"killed":  (*testCluster).killNode,
	"stopped": (*testCluster).stopNode,
	"stalled": func(c *testCluster, node ids.NodeID) { c.network.SetStalled(node, true) },
}

// TestOperationsSurviveOneFaultPerSite fails a replica at each site. Node b2 is also the partner of a2.
func TestOperationsSurviveOneFaultPerSite(t *testing.T) {
	t.Parallel()
	for name, applyFault := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			runAtBothSizes(t, func(t *testing.T, c *testCluster) {
				local, remote := c.getNode(ids.SiteA, 2), c.getNode(ids.SiteB, 1)
				earlier, pushed, drained, fetched := c.newFiles(8), c.newFiles(4), c.newFiles(8), c.newFiles(4)
				c.uploadToBothSites(local, earlier...)
				for _, files := range [][]testFile{pushed, drained, fetched} {
					c.uploadToOneSite(local, files...)
				}
				applyFault(c, ids.NewNodeID(ids.SiteA, 1))
				applyFault(c, ids.NewNodeID(ids.SiteB, 2))

				later := c.newFiles(8)
				c.uploadToBothSites(local, later...)
				require.NoError(t, local.Peer.Push(c.ctx, getInfos(pushed...)))
				require.Empty(t, remote.Backlog.Drain(c.ctx, getInfos(drained...)))
				require.NoError(t, <-startEnsure(remote, false, fetched...))
				c.epoch.Add(1)
				for _, files := range [][]testFile{earlier, later, pushed, drained, fetched} {
					for _, node := range []*testNode{local, remote} {
						c.requireDurable(node.self.GetSite(), files...)
						require.NoError(t, <-startEnsure(node, true, files...))
						require.NoError(t, node.Resolver.Check(c.ctx, getInfos(files...)))
					}
				}
				c.requireDownloads(remote, earlier...)
				c.requireDownloads(local, later...)
				listed, err := local.Quorum.ListGroup(c.ctx, later[0].Key.GetGroup(), nil, 10)
				require.NoError(t, err)
				require.Contains(t, listed, later[0].FileInfo)

				// A comparison or read that is in progress makes a negative answer uncertain for a moment.
				absent := c.newFile(smallSize)
				c.waitUntil(func(t *assert.CollectT) {
					sizes, err := remote.Resolver.Resolve(c.ctx, []ids.FileKey{later[0].Key, absent.Key})
					require.NoError(t, err)
					require.Equal(t, []int64{smallSize, -1}, sizes)
					found, err := local.Resolver.FindAbsent(c.ctx, getInfos(later[0], absent))
					require.NoError(t, err)
					require.Equal(t, getInfos(absent), found)
				})
			})
		})
	}
}

func TestSubstitutesReplaceTwoStalledReplicas(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	for _, file := range c.newFiles(1) {
		list := c.getList(ids.SiteA, file)
		for _, isStalled := range []bool{true, false} {
			c.network.SetStalled(list[0], isStalled)
			c.network.SetStalled(list[1], isStalled)
			if isStalled {
				c.uploadFile(c.nodes[list[2]], file)
				c.requireDurable(ids.SiteA, file)
			}
		}
		c.waitForReplicas(ids.SiteA, file)
	}
}

func TestUploadFailsWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.killNode(ids.NewNodeID(ids.SiteA, 2))
	c.stopNode(ids.NewNodeID(ids.SiteA, 3))
	for _, file := range c.newFiles(1) {
		_, err := c.getNode(ids.SiteA, 1).Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, Body: bytes.NewReader(file.data)})
		requireCode(t, problem.Unavailable, err)
	}
	requireNoReservations(c)
}

func TestWaitForPeerEndsOnlyWithVerdict(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	for _, node := range c.siteNodes[ids.SiteB] {
		c.network.SetStalled(node, true)
	}
	node := c.getNode(ids.SiteA, 1)
	for _, file := range c.newFiles(1) {
		c.isPeerGone.Store(false)
		upload := c.uploadFile(node, file)
		ctx, cancel := context.WithTimeout(c.ctx, 2*maxRetryDelay)
		require.ErrorIs(t, upload.WaitForPeer(ctx), context.DeadlineExceeded)
		cancel()
		c.isPeerGone.Store(true)
		require.ErrorIs(t, upload.WaitForPeer(c.ctx), ErrPeerGone)
		require.ErrorIs(t, node.Peer.Push(c.ctx, getInfos(file)), ErrPeerGone)
	}
}
