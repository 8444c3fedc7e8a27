package blob

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestWriteToSilentPartnerIsRepeatedWithoutAWaiter(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	local, file := c.getNode(ids.SiteA, 1), c.newFile(smallSize)
	c.uploadToBothSites(local, c.newFile(smallSize))
	c.network.SetStalled(ids.NewNodeID(ids.SiteB, 1), true)
	c.uploadFile(local, file)
	c.waitUntil(func(t *assert.CollectT) { require.GreaterOrEqual(t, len(c.getHolders(ids.SiteB, file)), writeQuorum) })
}
