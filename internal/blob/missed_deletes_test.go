package blob

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
	"serafin.example/store/test/knownbug"
)

// startAfterDelete returns a cluster in which the other two nodes of site a have deleted file without absentNode.
func startAfterDelete(t *testing.T) (c *testCluster, file testFile, absentNode ids.NodeID, others []ids.NodeID) {
	c = newTestCluster(t, 3)
	c.waitForAuthority()
	file, absentNode, others = c.newFile(smallSize), c.siteNodes[ids.SiteA][0], c.siteNodes[ids.SiteA][1:]
	for _, node := range others {
		_, err := c.nodes[node].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
		require.NoError(t, err)
	}
	return c, file, absentNode, others
}

// killWithCopy stops node, and then adds file to its disk.
func (c *testCluster) killWithCopy(node ids.NodeID, file testFile) {
	c.killNode(node)
	packs, err := pack.Open(pack.Options{Directory: filepath.Join(c.getDirectory(node), "files")})
	require.NoError(c.tb, err)
	packs.Put(file.Key, file.data, packs.GetTime(), func(_ bool, err error) { assert.NoError(c.tb, err) })
	require.NoError(c.tb, packs.Close())
}

func TestStartingNodeAppliesAMissedDelete(t *testing.T) {
	t.Parallel()
	c, file, absentNode, _ := startAfterDelete(t)
	c.killWithCopy(absentNode, file)
	c.startNode(absentNode)
	require.Empty(t, c.getHolders(ids.SiteA, file))
}

func TestRepairDoesNotSpreadTheCopyOfAMissedDelete(t *testing.T) {
	t.Parallel()
	c, file, absentNode, _ := startAfterDelete(t)
	c.putAgedCopies(file, time.Hour, absentNode)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.getHolders(ids.SiteA, file)) })
}

// The file may have been uploaded again to absentNode and to the node that was then wiped.
func TestMissedDeleteSparesAPossibleLastCopy(t *testing.T) {
	t.Parallel()
	c, file, absentNode, others := startAfterDelete(t)
	c.killWithCopy(absentNode, file)
	c.wipeNode(others[0])
	c.startNode(absentNode)
	c.waitForReplicas(ids.SiteA, file)
}

func TestMissedDeleteOutlastsRestartsOfTheOtherNodes(t *testing.T) {
	knownbug.ExpectFailure(t, "K45")
	c, file, absentNode, others := startAfterDelete(t)
	c.killWithCopy(absentNode, file)
	for _, node := range others {
		c.stopNode(node)
		c.startNode(node)
	}
	c.startNode(absentNode)
	_, err := c.downloadFile(c.nodes[absentNode], file.Key)
	requireCode(t, problem.NotFound, err)
}
