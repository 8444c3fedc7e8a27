package sitemap

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitForAFirstBootstrapNamesAReadOnlyMarker(t *testing.T) {
	site := newTestSite(t, 3)
	site.readOnlyMarkerPath = "/etc/serafin/bootstrap"
	// The fake peer site has every shard, so all three nodes would bootstrap. Two keep waiting.
	nodes := site.getAllNodes()[:2]
	for _, node := range nodes {
		require.NoError(t, site.getRecovery(node).RemoveBootstrapMarker())
	}
	site.startNodes(nodes...)
	for _, node := range nodes {
		require.Eventually(t, func() bool {
			return strings.Contains(site.nodes[node].manager.GetAdmissionWait(), "make the directory of /etc/serafin/bootstrap writable")
		}, time.Minute, 10*time.Millisecond)
	}
}
