package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/placement"
)

const oldUploadAge = 24 * time.Hour

// putAgedCopies is putCopies for an upload of the given age.
func (c *testCluster) putAgedCopies(file testFile, age time.Duration, nodes ...ids.NodeID) {
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		packs := c.nodes[node].packs
		packs.Put(file.Key, file.data, packs.GetTime().Add(-age), func(_ bool, err error) { results <- err })
	}
	for range nodes {
		require.NoError(c.tb, <-results)
	}
}

func (c *testCluster) requireRecentUpload(file testFile, nodes ...ids.NodeID) {
	for _, node := range nodes {
		info, err := c.nodes[node].packs.Stat(file.Key)
		require.NoError(c.tb, err)
		require.Less(c.tb, c.nodes[node].packs.GetTime().Sub(info.UploadTime), oldUploadAge, "node %s", node)
	}
}

func TestSubstitutesPassOnTheUploadTime(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteA, file)
	c.putAgedCopies(file, oldUploadAge, placement.GetReplicas(list)...)
	c.putAgedCopies(file, 0, list[replicaCount:]...)
	c.waitForReplicas(ids.SiteA, file)
	c.requireRecentUpload(file, placement.GetReplicas(list)...)
}

func TestMoveTakesTheUploadTimesOfALeavingNode(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	file, replicas := c.newFile(smallSize), []ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]}
	c.putAgedCopies(file, oldUploadAge, oldNodes...)
	c.putAgedCopies(file, 0, oldNodes[0])
	c.announceMove(replicas)
	c.advanceMove()
	c.advanceMove()
	c.requireRecentUpload(file, replicas...)
}
