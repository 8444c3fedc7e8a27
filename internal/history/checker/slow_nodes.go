package checker

import (
	"maps"
	"slices"
	"strings"

	"serafin.example/store/internal/history"
)

// listSlowNodes returns the nodes of the operation's site that were slowed during it, or within settleTime before.
// The random faults delay a node by up to 1.4 s per round trip, at which it cannot be told from one that is down.
func (x *index) listSlowNodes(o *operation) []string {
	nodes, recent := map[string]bool{}, history.Interval{Start: o.Start - settleTime, End: o.End}
	for _, fault := range x.Faults {
		if fault.Kind == history.Slow && strings.HasPrefix(fault.Target, o.Site) && fault.Overlaps(recent) {
			nodes[fault.Target] = true
		}
	}
	return slices.Collect(maps.Keys(nodes))
}

// isRefusedBySlowNode reports whether the node that received the operation was too slow to reach its site.
func (x *index) isRefusedBySlowNode(o *operation) bool {
	return strings.HasPrefix(o.Detail, "no_quorum") && slices.Contains(x.listSlowNodes(o), o.Node)
}
