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
	for _, node := range site.getAllNodes() {
		require.NoError(t, site.getRecovery(node).RemoveBootstrapMarker())
	}
	site.startNodes(site.getAllNodes()...)
	for _, node := range site.getAllNodes() {
		require.Eventually(t, func() bool {
			return strings.Contains(site.nodes[node].manager.GetAdmissionWait(), "make the directory of /etc/serafin/bootstrap writable")
		}, time.Minute, 10*time.Millisecond)
	}
}
