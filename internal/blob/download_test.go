package blob

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/iobuffer"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/transport"
)

func TestChunkCacheMergesTransfersAndEvicts(t *testing.T) {
	const fileSize = 64 << 10
	cache := newChunkCache(8 * fileSize)
	var hits []cacheResult
	for seed := range uint64(20) {
		file := newTestFile(seed, fileSize)
		key := chunkKey{file: file.Key}
		require.Zero(t, cache.requestChunk(key))
		require.True(t, cache.requestChunk(key).ownsTransfer)
		merged := cache.requestChunk(key)
		require.NotNil(t, merged.transferEnded)
		read := &chunkRead{key: file.Key, answer: fileSize}
		read.setShared(iobuffer.CopyShared(file.data))
		cache.finishTransfer(read)
		read.releaseData()
		<-merged.transferEnded
		hits = append(hits, cache.getChunk(key))
		require.LessOrEqual(t, cache.usedBytes, cache.capacity)
	}
	for seed, hit := range hits {
		require.True(t, bytes.Equal(newTestFile(uint64(seed), fileSize).data, hit.chunk.Data), "chunk %d changed after its eviction", seed)
	}
}

func (c *testCluster) cacheFile(node *testNode, file testFile) {
	c.tb.Helper()
	c.requireDownloads(node, file, file, file)
	require.True(c.tb, node.Quorum.live.cache.getChunk(chunkKey{file: file.Key}).isHit)
}

func TestCachedFileIsNotServedWithoutACopy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1) // No repair can make a second copy.
	c.raiseClusterVersion()
	c.waitForAuthority()
	c.isPeerGone.Store(true)
	for _, isDeleted := range []bool{false, true} {
		versions := c.newVersions(100<<10, 120<<10)
		base, holder := versions[0], c.getReplicas(ids.SiteA, versions[0])[0]
		c.putCopies(base, holder)
		c.putDerivedCopies(base, versions[1], c.getReplicas(ids.SiteA, versions[1])...)
		node := c.nodes[holder]
		c.cacheFile(node, base)
		c.cacheFile(node, versions[1])
		if isDeleted {
			require.NoError(t, node.Local.deleteLocal(base.Key, 1<<40))
		} else {
			c.corruptCopy(holder, base, 0)
		}
		for _, file := range []testFile{versions[1], base} {
			_, err := c.downloadFile(node, file.Key)
			requireCode(t, problem.Unavailable, err)
		}
	}
}

func TestStalledDownloadsLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, large, small := c.getNode(ids.SiteA, 1), c.newFile(4*pack.ChunkSize), c.newFile(400<<10)
	c.uploadToBothSites(node, large, small)
	var readers []service.FileReader
	for {
		reader, _, err := node.Downloader.Open(c.ctx, large.Key)
		if err != nil {
			requireCode(t, problem.Overloaded, err)
			break
		}
		readers = append(readers, reader)
		_, err = reader.Seek(pack.ChunkSize, io.SeekStart)
		require.NoError(t, err)
		_, err = reader.ReadSlice(1)
		require.NoError(t, err)
		require.Less(t, len(readers), 1000)
	}
	require.Greater(t, len(readers), 400)
	c.requireDownloads(node, small)
	c.uploadToBothSites(node, c.newFile(2*pack.ChunkSize))
	for _, reader := range readers {
		require.NoError(t, reader.Close())
	}
	requireNoReservations(c)
}

func TestLateReadIsHedgedAndLoadedReplicaIsAvoided(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	file := c.newFile(100 << 10)
	replicas := c.getReplicas(ids.SiteA, file)
	c.putCopies(file, replicas...)
	node := c.getOtherNode(ids.SiteA, replicas...)
	for range maxReadsPerConnection {
		release, err := node.Quorum.acquireReadSlot(c.ctx, replicas[0], transport.ChannelBulk)
		require.NoError(t, err)
		t.Cleanup(release)
	}
	for range 100 {
		node.Quorum.live.hedger.recordCompletion(typicalFileSize, time.Millisecond)
	}
	for _, idle := range replicas {
		for _, replica := range replicas {
			node.selector.readLoad.getCounter(replica).Store(pack.ChunkSize)
		}
		node.selector.readLoad.getCounter(idle).Store(0)
		require.Equal(t, idle, node.selector.orderReadNodes(c.getList(ids.SiteA, file)).nodes[0])
	}
	read := newChunkRead(file.Key, 0)
	require.NoError(t, node.Quorum.live.readHedged(c.ctx, replicas[0], transport.ChannelBulk, read))
	require.True(t, bytes.Equal(file.data, read.data))
}

func TestCheckReportsADerivedFileWhoseAssumedBaseIsLost(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions := c.newVersions(100<<10, 120<<10)
	c.putDerivedCopies(versions[0], versions[1], c.getReplicas(ids.SiteA, versions[1])...)
	var lost *service.LostFilesError
	require.ErrorAs(t, c.getNode(ids.SiteA, 1).Resolver.Check(c.ctx, getInfos(versions...)), &lost)
	require.ElementsMatch(t, getInfos(versions...), lost.Files)
}
