package blob

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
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

func TestVerdictCancelsOnlyTheWaitsThatPrecedeIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	node := c.getNode(ids.SiteA, 1)
	earlier, cancel := node.verdict.deriveContext(c.ctx)
	defer cancel()
	c.isPeerGone.Store(true)
	node.NotifyLivenessChanged()
	<-earlier.Done()
	require.ErrorIs(t, context.Cause(earlier), ErrPeerGone)

	c.isPeerGone.Store(false)
	later, cancel := node.verdict.deriveContext(c.ctx)
	defer cancel()
	node.NotifyLivenessChanged()
	require.NoError(t, later.Err())
}
