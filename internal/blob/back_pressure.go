package blob

// Background bytes (backlog, repair and handoff) avoid the nodes whose writes are late.
// See journal/background-back-pressure.md.

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

const (
	// maxRepairPause guarantees progress to the repair of a node whose writes are always late.
	maxRepairPause = time.Second
	// maxReplicaLatency is the latency of a late write above which live writes also avoid its node.
	maxReplicaLatency = 300 * time.Millisecond
)

func (e *environment) hasLateWrites(node ids.NodeID) bool {
	return e.links.GetLateWriteLatency(node) > 0
}

// waitForTimelyWrites waits at most maxRepairPause until none of nodes has late writes.
func (e *environment) waitForTimelyWrites(ctx context.Context, nodes ...ids.NodeID) error {
	for startTime := time.Now(); slices.ContainsFunc(nodes, e.hasLateWrites) && time.Since(startTime) < maxRepairPause; {
		if err := ctxtime.Sleep(ctx, transfer.CheckInterval); err != nil {
			return err
		}
	}
	return nil
}

// selectWriteTargets returns the order of list, and how many of its nodes get a write at once. A live write
// replaces a late replica by a substitute. A background write does so only for a quorum, and leaves the rest to repair.
func (s *NodeSelector) selectWriteTargets(list []ids.NodeID, channel transport.Channel) (order nodeOrder, targetCount int) {
	order = s.orderNodes(list)
	targetCount = order.getWriteTargetCount()
	if channel != transport.ChannelBulkBacklog {
		order.demoteNodes(func(node ids.NodeID) bool { return s.links.GetLateWriteLatency(node) > maxReplicaLatency })
	} else if order.demoteNodes(s.hasLateWrites) {
		targetCount = min(targetCount, writeQuorum)
	}
	return order, targetCount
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
