package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestUploadsOfDegradedPartnerAreDistributed(t *testing.T) {
	c := newTestCluster(t, maxListLength)
	partners, selected := c.siteNodes[ids.SiteB], map[ids.NodeID]bool{}
	c.degradedNode.Store(uint32(partners[0]))
	require.Eventually(t, func() bool {
		if partner, err := c.getNode(ids.SiteA, 1).selector.selectUploadPartner(); err == nil {
			selected[partner] = true
		}
		return len(selected) >= uploadPartnerCount
	}, time.Minute, time.Millisecond)
	require.NotContains(t, selected, partners[0])
}
