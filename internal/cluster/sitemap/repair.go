package sitemap

import (
	"cmp"
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

// lossConfirmationDelay lets replicas apply configuration changes that they already know to be committed.
const lossConfirmationDelay = time.Second

// fullNodePollInterval is the delay until a node that has space again gets its share of the replicas.
const fullNodePollInterval = 2 * time.Second

// unusableNodePollInterval is the same for a result of listUnusableNodes. Each node is one for a moment after its start.
const unusableNodePollInterval = 500 * time.Millisecond

// A query for file evidence calls every node of both sites. The pause after it is fileEvidenceIdleFactor
// times its duration, and at least minFileEvidencePause.
const (
	fileEvidenceIdleFactor = 3
	minFileEvidencePause   = 250 * time.Millisecond
)

// repairer runs on every node, and changes the map while the node leads the site map's group.
type repairer struct {
	*Manager
	downSince            map[ids.NodeID]time.Time
	wasSeenUp            map[ids.NodeID]bool
	lostSince            map[multiraft.GroupID]time.Time
	nextFileEvidenceTime time.Time
	// auditAwaitedSince holds the time since which each result of listNodesAwaitingAudit has been one.
	auditAwaitedSince map[ids.NodeID]time.Time
}

// repairMap is the step of a loop.
func (r *repairer) repairMap(ctx context.Context) time.Duration {
	input := repairInput{current: r.cache.getRecord(), roster: *r.getRoster(), allowsGrowth: r.allowsLargeShards()}
	timeout := r.classifyNodes(&input)
	if !r.isMapLeader.Load() {
		r.lostSince, r.auditAwaitedSince = nil, nil
		return noTimeout
	}
	if !r.enterRestartEpoch(ctx, input.current) {
		return r.getRetryDelay()
	}
	input.isRecoveryRequested = r.IsRecoveryRequested()
	unstable := map[multiraft.GroupID]*GroupRecord{}
	for id, group := range input.current.iterateGroups() {
		if group.State != GroupState_GROUP_STATE_STABLE || input.isRecoveryRequested || input.blocksDecommission(group) {
			unstable[id] = group
		}
	}
	input.states = r.queryReplicaStates(ctx, input.current.Version, unstable)
	r.addObservedFailures(ctx, &input)
	needsFileEvidence := r.collectFileEvidence(&input)
	copyingNodes := input.current.getCopyingNodes()
	input.reports = r.collectReports(ctx, input.upNodes, false)
	input.lostRouteNodes = r.listNodesWithLostRoute(input.reports)
	vacatedNodes := input.current.listVacatedNodes()
	// The nodes answer only for their version of the map, and only the newest version can have a successor.
	input.current = input.current.adoptCleanupChanges(r.cache.getRecord())
	input.removableNodes = slices.DeleteFunc(r.selectRemovableNodes(ctx, input, vacatedNodes), input.current.isFormerVoter)
	r.confirmLosses(&input)
	r.postponeUncoveredLosses(ctx, &input)
	r.collectPeerCoverage(ctx, &input)
	input.hasPendingFence = r.cache.getMap().pendingFence != nil
	input.current = input.current.adoptCleanupChanges(r.cache.getRecord())
	successor := planRepair(input)
	if successor != nil {
		if err := r.commitMap(ctx, successor); err != nil {
			r.logger.Debug("repair of the site map was not committed", "error", err)
		} else {
			r.logRepairs(input.current, successor)
		}
	}
	if successor != nil || len(unstable) > 0 || len(copyingNodes) > 0 || len(vacatedNodes) > 0 || needsFileEvidence {
		return r.getRetryDelay()
	}
	if len(input.listUnusableNodes()) > 0 {
		return min(timeout, unusableNodePollInterval)
	}
	if len(input.reports.isFull) > 0 {
		return min(timeout, fullNodePollInterval)
	}
	return timeout
}

// addObservedFailures sets wasSeenUp of a vacated node if a replica of the site map has seen it up, since that replica could
// be the leader. The node that replaces a failed leader becomes the leader, and has never seen it.
func (r *repairer) addObservedFailures(ctx context.Context, input *repairInput) {
	unseenNodes := slices.DeleteFunc(input.current.listVacatedNodes(), func(node ids.NodeID) bool {
		return !slices.Contains(input.expiredNodes, node) || input.downtimes[node].wasSeenUp
	})
	if len(unseenNodes) == 0 {
		return
	}
	isObserved := r.collectReports(ctx, input.current.MapGroup.getNodes(), false).observedFailures
	for _, node := range unseenNodes {
		down := input.downtimes[node]
		down.wasSeenUp = isObserved[node]
		input.downtimes[node] = down
	}
}

// collectFileEvidence sets fileEvidence if a query is due, and reports whether a move or a removal depends on it.
func (r *repairer) collectFileEvidence(input *repairInput) (isNeeded bool) {
	needsPeer := input.needsPeerEvidence()
	nodes, notBefore := input.listNodesAwaitingAudit()
	// Copies may have been damaged since the audit for another node, or for an earlier decommission of the same one.
	awaitedSince := map[ids.NodeID]time.Time{}
	for _, node := range nodes {
		if awaitedSince[node] = cmp.Or(r.auditAwaitedSince[node], time.Now()); awaitedSince[node].After(notBefore) {
			notBefore = awaitedSince[node]
		}
	}
	r.auditAwaitedSince, isNeeded = awaitedSince, needsPeer || len(nodes) > 0
	if startTime := time.Now(); isNeeded && startTime.After(r.nextFileEvidenceTime) {
		input.fileEvidence.isPeerComplete = needsPeer && r.options.IsPeerComplete()
		if len(nodes) > 0 && r.options.CheckFileAudit(notBefore) {
			input.fileEvidence.auditedNodes = nodes
		}
		r.nextFileEvidenceTime = time.Now().Add(max(fileEvidenceIdleFactor*time.Since(startTime), minFileEvidencePause))
	}
	return isNeeded
}

// selectRemovableNodes leaves out the nodes that may have an unmerged replica or misplaced file. Those are no role in the
// map, but may be the only copies of acknowledged writes. An expired node cannot answer, so it stays while any shard is recovering.
func (r *repairer) selectRemovableNodes(ctx context.Context, input repairInput, vacatedNodes []ids.NodeID) []ids.NodeID {
	selectNodes := func(nodes []ids.NodeID, includesShardWaits bool, isExcluded func(*ReplicaStates) bool) (selected []ids.NodeID) {
		payload := encodeMessage(&ReplicaStatesRequest{MapVersion: input.current.Version, IncludesShardWaits: includesShardWaits})
		for reply := range r.callNodes(ctx, nodes, methodGetReplicaStates, callTimeout, func(ids.NodeID) []byte { return payload }) {
			var states ReplicaStates
			if reply.err == nil && states.UnmarshalVT(reply.payload) == nil && !isExcluded(&states) {
				selected = append(selected, reply.node)
			}
		}
		return selected
	}
	upVacatedNodes := slices.DeleteFunc(slices.Clone(vacatedNodes), func(node ids.NodeID) bool { return !slices.Contains(input.upNodes, node) })
	mergedNodes := selectNodes(upVacatedNodes, false, (*ReplicaStates).GetHasUnmergedData)
	if countNodesIn(vacatedNodes, input.expiredNodes) == 0 || len(selectNodes(input.upNodes, true, (*ReplicaStates).GetHasShardWaits)) < len(input.upNodes) {
		return mergedNodes
	}
	return append(mergedNodes, input.expiredNodes...)
}

// classifyNodes sets upNodes, downtimes and expiredNodes, and returns the time until the next node expires.
// A member that a lost map has removed cannot return, so it expires at once.
func (r *repairer) classifyNodes(input *repairInput) time.Duration {
	timeout := noTimeout
	input.downtimes = map[ids.NodeID]downtime{}
	var observedFailures []ids.NodeID
	for _, member := range input.current.Members {
		node := ids.NodeID(member.Node)
		if r.isUp(node) {
			delete(r.downSince, node)
			r.wasSeenUp[node] = true
			input.upNodes = append(input.upNodes, node)
			continue
		}
		if r.downSince[node].IsZero() {
			r.downSince[node] = time.Now()
		}
		if r.wasSeenUp[node] {
			observedFailures = append(observedFailures, node)
		}
		input.downtimes[node] = downtime{r.downSince[node], r.wasSeenUp[node], time.Since(r.downSince[node]) >= r.options.FileGracePeriod}
		if remaining := r.options.ReplaceAfter - time.Since(r.downSince[node]); remaining > 0 && !slices.Contains(input.roster.Removed, node) {
			timeout = min(timeout, remaining)
		} else {
			input.expiredNodes = append(input.expiredNodes, node)
		}
	}
	r.observedFailures.Store(&observedFailures)
	return timeout
}

// confirmLosses sets isLossConfirmed.
func (r *repairer) confirmLosses(input *repairInput) {
	previous := r.lostSince
	r.lostSince, input.isLossConfirmed = map[multiraft.GroupID]time.Time{}, map[multiraft.GroupID]bool{}
	for id := range input.states {
		if input.isGroupLost(id) {
			since := previous[id]
			if since.IsZero() {
				since = time.Now()
			}
			r.lostSince[id], input.isLossConfirmed[id] = since, time.Since(since) >= lossConfirmationDelay
		}
	}
}

// postponeUncoveredLosses makes a lost shard wait for its disks, unless it can be rebuilt without them.
func (r *repairer) postponeUncoveredLosses(ctx context.Context, input *repairInput) {
	var lost []ids.Shard
	for id, isConfirmed := range input.isLossConfirmed {
		if isConfirmed && id != GroupID {
			lost = append(lost, ids.Shard(id))
		}
	}
	if len(lost) == 0 || input.isRecoveryRequested {
		return
	}
	levels := r.options.Recovery.FindRebuildCoverage(ctx, input.upNodes, lost)
	states := r.addUnlistedVoters(ctx, *input, lost)
	for _, shard := range lost {
		id := multiraft.GroupID(shard)
		input.isLossConfirmed[id] = canRebuildUnaided(input.selectUpReplicas(input.current.getGroup(id)), states[id], levels[shard])
	}
}

// enterRestartEpoch reports whether current belongs to the restart epoch of the site map's group. If not,
// it tries to commit that epoch's first map.
func (r *repairer) enterRestartEpoch(ctx context.Context, current *MapRecord) bool {
	restartEpoch := r.mapRestartEpoch.Load()
	if current.MapGroup.RestartEpoch == restartEpoch {
		return true
	}
	replies, _ := r.surveyNodes(ctx, slices.DeleteFunc(slices.Clone(r.getSurveyedNodes()), func(node ids.NodeID) bool { return !r.isUp(node) }), 0)
	err := r.installNewestMap(ctx, replies.selectBootstrap(current.BootstrapId))
	if err == nil {
		err = r.commitMap(ctx, newMapAfterRestart(r.cache.getRecord(), restartEpoch, time.Now(), r.getRoster().Removed...))
	}
	if err != nil {
		r.logger.Debug("the first site map after a restart was not committed", "error", err)
	}
	return false
}

func (r *repairer) logRepairs(previous, current *MapRecord) {
	for _, node := range current.RemovedNodes[len(previous.RemovedNodes):] {
		r.logger.Info("removed a decommissioned node", "removed_node", ids.NodeID(node))
		if previous.findMember(ids.NodeID(node)).GetAreFilesGivenUp() {
			r.logger.Warn("the operator has given up the files that only the removed node held", "removed_node", ids.NodeID(node))
		}
	}
	if isMoving := len(current.getCopyingNodes()) > 0; isMoving != (len(previous.getCopyingNodes()) > 0) {
		r.logger.Info("file groups started or stopped moving", "is_moving", isMoving, "placement_version", current.Files.Version)
	}
	for id, group := range current.iterateGroups() {
		switch before := previous.getGroup(id); {
		case group.State == GroupState_GROUP_STATE_LOST && before.State != group.State:
			r.logger.Error("shard has lost its majority; quarantining its remaining replicas", "shard", id)
		case group.Generation != before.Generation:
			r.logger.Warn("re-created a lost shard as an empty group", "shard", id, "generation", group.Generation)
		case group.NextIncarnation != before.NextIncarnation:
			r.logger.Info("moving a replica", "group", id, "old_nodes", before.getNodes(), "new_nodes", group.getNodes())
		}
	}
}
