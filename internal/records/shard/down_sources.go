package shard

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

// sourceRestartTimeout is how long `serafin site recover` waits for a node that a hold names, which may be restarting.
const sourceRestartTimeout = 10 * time.Second

// downSources follows the nodes that a hold waits for and that are down.
type downSources struct {
	nodes        []ids.NodeID
	changeTime   time.Time
	areAbandoned bool
}

// completeInspection keeps those of heldNodes that are down among the sources, until the operator gives up on them.
func (d *downSources) completeInspection(inspection *GroupInspection, heldNodes []uint32, now time.Time, isLossConfirmed bool) {
	nodes := slices.DeleteFunc(slices.Clone(inspection.DownNodes), func(node ids.NodeID) bool { return !slices.Contains(heldNodes, uint32(node)) })
	if !slices.Equal(nodes, d.nodes) {
		d.nodes, d.changeTime = nodes, now
	}
	if d.areAbandoned = len(nodes) > 0 && isLossConfirmed && now.Sub(d.changeTime) >= sourceRestartTimeout; d.areAbandoned {
		return
	}
	for _, node := range nodes {
		inspection.Sources.AddNode(node)
	}
}
