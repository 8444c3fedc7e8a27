package blob

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
)

// startAfterDelete returns a cluster in which the other two nodes of site a have deleted file without absentNode.
func startAfterDelete(t *testing.T) (c *testCluster, file testFile, absentNode ids.NodeID) {
	c = newTestCluster(t, 3)
	c.waitForAuthority()
	file, absentNode = c.newFile(smallSize), c.siteNodes[ids.SiteA][0]
	for _, node := range c.siteNodes[ids.SiteA][1:] {
		_, err := c.nodes[node].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
		require.NoError(t, err)
	}
	return c, file, absentNode
}

// killWithCopy stops node, and then adds file to its disk.
func (c *testCluster) killWithCopy(node ids.NodeID, file testFile) {
	c.killNode(node)
	packs, err := pack.Open(pack.Options{Directory: filepath.Join(c.getDirectory(node), "files")})
	require.NoError(c.tb, err)
	packs.Put(file.Key, file.data, packs.GetTime(), func(_ bool, err error) { assert.NoError(c.tb, err) })
	require.NoError(c.tb, packs.Close())
}

// The disk may be a former one of the site, with the only copy of a file that its quarantined steps list.
func TestStartingNodeKeepsAFileThatTheOthersHaveCollected(t *testing.T) {
	t.Parallel()
	c, file, absentNode := startAfterDelete(t)
	c.killWithCopy(absentNode, file)
	c.startNode(absentNode)
	require.Contains(t, c.getHolders(ids.SiteA, file), absentNode)
	c.waitForReplicas(ids.SiteA, file)
}
