package blob

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

// newBucketFiles returns one content under count tenants, whose keys share a bucket.
func newBucketFiles(c *testCluster, count int) (files []testFile) {
	file := c.newFile(8)
	for index := range count {
		file.Key = ids.NewFileKey(ids.NewTenant(fmt.Sprint("tenant-", index)), file.Key.GetHash())
		files = append(files, file)
	}
	return files
}

func TestReturningNodeListsABucketOnlyIfItMissedMoreThanTheRecentChanges(t *testing.T) {
	const sharedCount = 100
	for missedCount, expectsListing := range map[int]bool{1: false, pack.MaxRecentKeys: false, pack.MaxRecentKeys + 1: true} {
		t.Run(fmt.Sprint(missedCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3)
			c.waitForAuthority()
			nodes, files := c.siteNodes[ids.SiteA], newBucketFiles(c, sharedCount+missedCount)
			for _, file := range files[:sharedCount] {
				c.putCopies(file, nodes...)
			}
			c.killNode(nodes[2])
			for _, file := range files[sharedCount:] {
				c.putCopies(file, nodes[:2]...)
			}
			c.startNode(nodes[2])
			c.waitForReplicas(ids.SiteA, files...)
			c.waitForAuthority()
			// The node's counter includes the requests that it has served and the replies to its own.
			require.Equal(t, expectsListing, c.nodes[nodes[2]].transport.GetTraffic().Received["BlobList"].MessageCount > 0)
		})
	}
}
