package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/sitemap"
)

func TestFenceNeedsEveryNodeThatCanAcknowledge(t *testing.T) {
	first := ids.NewNodeID(ids.SiteA, 1)
	nodes := []ids.NodeID{first, first + 1, first + 2, first + 3}
	newReport := func(confirmedCount, liveCount int) sitemap.DeliveryReport {
		return sitemap.DeliveryReport{ConfirmedNodes: nodes[:confirmedCount], LiveNodes: nodes[:liveCount]}
	}
	checkReports := func(reports ...sitemap.DeliveryReport) error { return checkFenceConfirmed(nodes, reports) }
	require.NoError(t, checkReports(newReport(3, 3), newReport(3, 3)), "a4 is down")
	require.NoError(t, checkReports(newReport(3, 3), newReport(4, 4)), "a relay has reached a4")
	require.ErrorContains(t, checkReports(newReport(3, 3), newReport(3, 4)), "[a4]", "a4 runs, but stores nothing")
	require.ErrorContains(t, checkReports(newReport(2, 2)), "[a3 a4]", "half of a site is not isolated")
}
