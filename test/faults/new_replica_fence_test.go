package faults

import (
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestSiteWithAnExhaustedNodeAndAReplacedDiskFencesItselfUntilThereIsSpace(t *testing.T) {
	c := startSmallDiskCluster(t, "a3")
	c.FillDisk("a3", testcluster.SmallDiskReserveBytes/5)
	c.WaitForStatus("a", "a3 is degraded", func(status client.SiteStatus) bool { return status.NodesDegraded == 1 })
	// The replicas on a3 fall behind, so that none of them can lead.
	for range 24 {
		c.WaitUntil("site b accepts a create", func() error { return c.createLargeEnvelopes(t, c.b, 1) })
	}
	c.ApplyFaults("wipe a1", "start a1")
	c.WaitForStatus("a", "a1 is admitted", func(status client.SiteStatus) bool { return status.NodesUp == 3 && len(status.DownNodes) == 0 })
	// The site may have fenced itself while a1 was down.
	c.WaitUntil("site a resumes", func() error { return c.GetOperator().SetSiteMode(t.Context(), "a", client.ModeActive) })
	c.waitForMode(client.ModeFenced)
	c.WaitUntil("site b accepts a create", func() error { return c.createWithNewDocument(t) })
	c.RemoveFiller("a3")
	c.waitForMode(client.ModeActive)
	c.WaitUntilHealthy()
}
