package node

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cluster/rollback"
)

// getMapPosition implements evidence.Options.GetMapPosition. A release without disk counters cannot run after clusterversion.Initial.
func (n *node) getMapPosition(storeID uint64) (position rollback.MapPosition) {
	if !n.process.ClusterVersion.IsActive(clusterversion.Recovery) {
		position.BootstrapID, position.Version = n.siteMap.FindRegistration(storeID)
	}
	return position
}
