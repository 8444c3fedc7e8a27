package blob

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/pack"
)

func TestStalledDownloadsLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, large, small := c.getNode(ids.SiteA, 1), c.newFile(4*pack.ChunkSize), c.newFile(400<<10)
	c.uploadToBothSites(node, large, small)
	var readers []storeapi.FileReader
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

func TestLoadedReplicaIsAvoided(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(100 << 10)
	replicas := c.getList(ids.SiteA, file)[:replicaCount]
	node := c.getOtherNode(ids.SiteA, replicas...)
	for _, idle := range replicas {
		for _, replica := range replicas {
			node.options.Health.GetReadLoad(replica).Store(pack.ChunkSize)
		}
		node.options.Health.GetReadLoad(idle).Store(0)
		require.Equal(t, idle, node.selector.orderReadNodes(c.getList(ids.SiteA, file)).nodes[0])
	}
}
