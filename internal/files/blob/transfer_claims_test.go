package blob

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestHealthyNodeTakesOverTheClaimOfADegradedOne(t *testing.T) {
	var table transferClaimTable
	first, second, degraded := ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NodeID(0)
	getHolder := func(from ids.NodeID) ids.NodeID {
		return table.updateClaim(from, claimRequest{ID: uint64(from)}, func(node ids.NodeID) bool { return node != degraded }, time.Unix(1, 0)).holder
	}
	require.Equal(t, first, getHolder(first))
	require.Equal(t, first, getHolder(second))
	degraded = first
	require.Equal(t, second, getHolder(second))
	require.Equal(t, second, getHolder(first))
}

func TestSlowTransferThatAdvancesDoesNotHoldUpASecond(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	var chunkCount atomic.Int64
	newTransfer := func(transferFile func() error) claimedTransfer {
		return claimedTransfer{
			receivingNodes: c.siteNodes[ids.SiteA], transferFile: transferFile, isDurable: func() bool { return false },
			getChunkCount: func() int64 { return chunkCount.Add(1) }, reportChunks: func(int64) {},
		}
	}
	require.NoError(t, c.getNode(ids.SiteA, 1).runClaimedTransfer(c.ctx, newTransfer(func() error {
		return c.getNode(ids.SiteA, 2).runClaimedTransfer(c.ctx, newTransfer(func() error { return nil }))
	})))
}
