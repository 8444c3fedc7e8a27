package sitemap

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/multiraft"
)

// lossConfirmationDelay lets replicas apply configuration changes that they already know to be committed.
const lossConfirmationDelay = time.Second

// repairer runs on every node, and changes the map while the node leads the site map's group.
type repairer struct {
	*Manager
	downSince map[ids.NodeID]time.Time
	lostSince map[multiraft.GroupID]time.Time
}

// repairMap is the step of a loop.
func (r *repairer) repairMap(ctx context.Context) time.Duration {
	input := repairInput{current: r.cache.getRecord()}
	timeout := r.classifyNodes(&input)
	if !r.isMapLeader.Load() {
		r.lostSince = nil
		return noTimeout
	}
	unstable := map[multiraft.GroupID]*GroupRecord{}
	for id, group := range input.current.iterateGroups() {
		if group.State != GroupState_GROUP_STATE_STABLE {
			unstable[id] = group
		}
	}
	input.states = r.queryReplicaStates(ctx, input.current.Version, unstable)
	copyingNodes := input.current.getCopyingNodes()
	input.reports = r.collectReports(ctx, copyingNodes, false)
	r.confirmLosses(&input)
	r.protectLastCopies(ctx, &input)
	successor := planRepair(input)
	if successor != nil {
		if err := r.commitMap(ctx, successor); err != nil {
			r.logger.Debug("repair of the site map was not committed", "error", err)
		} else {
			r.logRepairs(input.current, successor)
		}
	}
	if successor != nil || len(unstable) > 0 || len(copyingNodes) > 0 {
		return r.getRetryDelay()
	}
	return timeout
}

// classifyNodes sets upNodes and expiredNodes, and returns the time until the next node expires.
func (r *repairer) classifyNodes(input *repairInput) time.Duration {
	timeout := noTimeout
	for _, member := range input.current.Members {
		node := ids.NodeID(member.Node)
		if r.isUp(node) {
			delete(r.downSince, node)
			input.upNodes = append(input.upNodes, node)
			continue
		}
		if r.downSince[node].IsZero() {
			r.downSince[node] = time.Now()
		}
		if remaining := r.options.ReplaceAfter - time.Since(r.downSince[node]); remaining > 0 {
			timeout = min(timeout, remaining)
		} else {
			input.expiredNodes = append(input.expiredNodes, node)
		}
	}
	return timeout
}

// confirmLosses sets isLossConfirmed.
func (r *repairer) confirmLosses(input *repairInput) {
	previous := r.lostSince
	r.lostSince, input.isLossConfirmed = map[multiraft.GroupID]time.Time{}, map[multiraft.GroupID]bool{}
	for id, states := range input.states {
		if group := input.current.getGroup(id); group.State == GroupState_GROUP_STATE_RECONFIGURING && isMajorityLost(group, states) {
			since := previous[id]
			if since.IsZero() {
				since = time.Now()
			}
			r.lostSince[id], input.isLossConfirmed[id] = since, time.Since(since) >= lossConfirmationDelay
		}
	}
}

// protectLastCopies postpones the deletion of a lost shard's remaining replica until the peer site can seed
// its successor. Until then that replica may be the only copy of the shard.
func (r *repairer) protectLastCopies(ctx context.Context, input *repairInput) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for id, isConfirmed := range maps.Clone(input.isLossConfirmed) {
		hasState := func(state *ReplicaState) bool { return state.GetAppliedIndex() > 0 }
		if !isConfirmed || id == GroupID || !slices.ContainsFunc(slices.Collect(maps.Values(input.states[id])), hasState) {
			continue
		}
		calls.Go(func() {
			isSeeded := r.options.IsSeededAtPeer(ctx, ids.Shard(id))
			mutex.Lock()
			defer mutex.Unlock()
			input.isLossConfirmed[id] = isSeeded
		})
	}
	calls.Wait()
}

func (r *repairer) logRepairs(previous, current *MapRecord) {
	for _, node := range current.RemovedNodes[len(previous.RemovedNodes):] {
		r.logger.Info("removed a decommissioned node", "removed_node", ids.NodeID(node))
	}
	if isMoving := len(current.getCopyingNodes()) > 0; isMoving != (len(previous.getCopyingNodes()) > 0) {
		r.logger.Info("file groups started or stopped moving", "is_moving", isMoving, "placement_version", current.Files.Version)
	}
	for id, group := range current.iterateGroups() {
		switch before := previous.getGroup(id); {
		case group.State == GroupState_GROUP_STATE_LOST && before.State != group.State:
			r.logger.Error("shard has lost its majority to replaced disks; deleting its remaining replicas", "shard", id)
		case group.Generation != before.Generation:
			r.logger.Warn("re-created a lost shard as an empty group", "shard", id, "generation", group.Generation)
		case group.NextIncarnation != before.NextIncarnation:
			r.logger.Info("moving a replica", "group", id, "old_nodes", before.getNodes(), "new_nodes", group.getNodes())
		}
	}
}
