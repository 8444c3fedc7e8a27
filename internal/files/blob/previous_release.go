package blob

// Beside nodes of release 04f48ff. Those remove a node that is down on the evidence of exhaustive checkpoints, which also
// cover the peer site's absent nodes, and their safe-to-stop waits for other nodes to hold such checkpoints.

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

func (c *Coverage) mayHavePreviousRelease() bool {
	return !c.service.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules)
}

// encodeExhaustiveCheckpointsLocked returns the checkpoints of the comparisons from which no node was absent.
func (c *Coverage) encodeExhaustiveCheckpointsLocked() []*SyncCheckpoint {
	if !c.mayHavePreviousRelease() {
		return nil
	}
	exhaustive := c.checkpoints
	for group, hadAbsentNode := range &c.hadAbsentNode {
		if hadAbsentNode {
			exhaustive[group] = nil
		}
	}
	return exhaustive.encodeCheckpoints(c.view.Load().tokens, c.service.options.GetPlacement())
}

func (c *Coverage) lacksExhaustiveCheckpoint(group ids.FileGroup) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hadAbsentNode[group] && c.mayHavePreviousRelease()
}

// encodeReportForPeerSite returns the report that gives the peer site no evidence for a removal.
func encodeReportForPeerSite() ([]byte, error) {
	return (&CoverageReport{Checkpoints: []*SyncCheckpoint{{}}}).MarshalVT()
}
