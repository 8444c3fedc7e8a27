package blob

// Background writes (backlog and handoff) avoid the nodes whose writes are late. Live transfers do so while those are few.
// See journal/background-back-pressure.md and journal/hedges.md.

import (
	"context"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

func (e *environment) hasLateWrites(node ids.NodeID) bool {
	return e.options.Health.GetLateWriteLatency(node) > 0
}

// selectWriteTargets returns the order of list, and how many of its nodes get a write at once. If a replica
// is late, a background write goes only to a quorum of other nodes, and leaves the rest to repair.
func (s *NodeSelector) selectWriteTargets(list []ids.NodeID, channel transport.Channel) (order nodeOrder, targetCount int) {
	order = s.orderNodes(list)
	targetCount = order.getWriteTargetCount()
	if channel != transport.ChannelBulkBacklog {
		s.demoteOutliers(&order)
	} else if order.demoteNodes(s.hasLateWrites) {
		targetCount = min(targetCount, writeQuorum)
	}
	return order, targetCount
}

// maxOutlierDivisor is the share of a site above which late nodes mean an overload, to which writes to substitutes would add.
const maxOutlierDivisor = 3

func (s *NodeSelector) demoteOutliers(order *nodeOrder) {
	if late := s.options.Health.ListNodesWithLateWrites(); len(late) > 0 && len(late) <= len(s.options.GetSiteNodes())/maxOutlierDivisor {
		order.demoteNodes(func(node ids.NodeID) bool { return slices.Contains(late, node) })
	}
}

// demoteNodes moves the late nodes behind the other preferred ones, and reports whether one was a write target.
func (o *nodeOrder) demoteNodes(isLate func(ids.NodeID) bool) (hasLateTarget bool) {
	for index, end := o.preferredCount-1, o.preferredCount; index >= 0; index-- {
		if node := o.nodes[index]; isLate(node) {
			copy(o.nodes[index:], o.nodes[index+1:end])
			end--
			o.nodes[end], hasLateTarget = node, index < replicaCount
		}
	}
	return hasLateTarget
}

// selectHandoffFiles returns the files of missing to write now. A write would bypass a degraded or late replica and
// repeat the other copies in every round, so that replica gets a hint, and pulls the durable files at its own rate.
func (r *Repairer) selectHandoffFiles(ctx context.Context, group ids.FileGroup, replicas []ids.NodeID, missing []ids.FileInfo) ([]ids.FileInfo, error) {
	if len(missing) == 0 || !slices.ContainsFunc(replicas, func(node ids.NodeID) bool { return r.isDegraded(node) || r.hasLateWrites(node) }) {
		return missing, nil
	}
	for _, node := range replicas {
		r.groups.addHint(group, node)
	}
	return r.backlog.resolver.findUnpinned(ctx, missing)
}
