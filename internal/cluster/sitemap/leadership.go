package sitemap

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

const (
	// leaderReturnDelay is how long a preferred replica must be current before it gets the leadership.
	leaderReturnDelay = 3 * time.Second
	// maxLeaderReturnInterval bounds the backoff between returns of a leadership to one node.
	maxLeaderReturnInterval = 3 * time.Minute
	// leaderBackoffResetTime is how long after the end of a backoff interval the next return counts as the first.
	leaderBackoffResetTime = 20 * time.Second
	// leaderPollInterval is the delay until a node notices that it has become the leader of a shard.
	// A poll reads only atomic values unless there is work.
	leaderPollInterval = time.Second
	// excludedLeaderPollInterval replaces it on a degraded node, which can still win an election.
	excludedLeaderPollInterval = 50 * time.Millisecond
	handoverPollInterval       = 5 * time.Millisecond
	// stopQueryTimeout bounds the time by which a silent node delays a handover.
	stopQueryTimeout = 100 * time.Millisecond
	// maxConcurrentGroupTasks bounds the groups that are changed at one time. They share their fsyncs.
	maxConcurrentGroupTasks = 32
)

// groupMaintainer changes the configuration and the leader of the groups that this node leads.
type groupMaintainer struct {
	*Manager
	ledGroups map[multiraft.GroupID]*ledGroup
	// returnBackoffs outlives the entries of ledGroups. It has at most one entry per group of the site.
	returnBackoffs map[multiraft.GroupID]*returnBackoff
}

func newGroupMaintainer(manager *Manager) *groupMaintainer {
	return &groupMaintainer{
		Manager: manager, ledGroups: map[multiraft.GroupID]*ledGroup{}, returnBackoffs: map[multiraft.GroupID]*returnBackoff{},
	}
}

// returnBackoff spaces this node's transfers of one group's leadership to the same node. A node with
// a slow disk is current as a follower, but stalls the group and hands it over each time that it leads.
type returnBackoff struct {
	node     ids.NodeID
	interval time.Duration
	endTime  time.Time
}

func (b *returnBackoff) allowsTransfer(node ids.NodeID, now time.Time) bool {
	return node != b.node || !now.Before(b.endTime)
}

// recordTransfer doubles the interval if node has not kept the leadership from the previous transfer.
func (b *returnBackoff) recordTransfer(node ids.NodeID, now time.Time) {
	if node == b.node && now.Sub(b.endTime) < leaderBackoffResetTime {
		b.interval = min(2*b.interval, maxLeaderReturnInterval)
	} else {
		b.node, b.interval = node, leaderReturnDelay
	}
	b.endTime = now.Add(b.interval)
}

type ledGroup struct {
	// verifiedVersion is the map version whose target the configuration has matched.
	verifiedVersion uint64
	preferredLeader ids.NodeID
	// transferTime is the earliest time for a transfer to preferredLeader.
	transferTime time.Time
	// configurationIndex is at or after the last change of the configuration, or 0 if it is unknown.
	configurationIndex uint64
	backoff            *returnBackoff
}

// iterateHostedGroups yields this node's replicas that record lists.
func (m *Manager) iterateHostedGroups(record *MapRecord) iter.Seq2[*multiraft.Group, *GroupRecord] {
	return func(yield func(*multiraft.Group, *GroupRecord) bool) {
		for _, id := range m.host.ListGroups() {
			group := m.host.GetGroup(id)
			if group != nil && isReplicaListed(group, record.getGroup(id)) && !yield(group, record.getGroup(id)) {
				return
			}
		}
	}
}

// maintainGroups is the step of a loop.
func (g *groupMaintainer) maintainGroups(ctx context.Context) time.Duration {
	g.refreshSpaceSurvey(ctx)
	record, timeout := g.cache.getRecord(), leaderPollInterval
	if g.isExcludedLeader(g.self) {
		timeout = excludedLeaderPollInterval
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentGroupTasks)
	for group, target := range g.iterateHostedGroups(record) {
		id, isStable := group.GetID(), target.State == GroupState_GROUP_STATE_STABLE
		if group.GetLeader() != g.self {
			delete(g.ledGroups, id)
			if !isStable {
				group.Wake() // The leader may have been on the replaced disk.
				timeout = min(timeout, g.getRetryDelay())
			}
			continue
		}
		if g.ledGroups[id] == nil {
			g.returnBackoffs[id] = cmp.Or(g.returnBackoffs[id], new(returnBackoff))
			g.ledGroups[id] = &ledGroup{backoff: g.returnBackoffs[id]}
		}
		state := g.ledGroups[id]
		if isStable && state.verifiedVersion == record.Version && g.findFirstEligibleNode(target) == g.self {
			state.preferredLeader = 0
			continue
		}
		timeout = min(timeout, g.getRetryDelay())
		tasks.Go(func() error { return g.maintainGroup(ctx, group, record, state) })
	}
	if err := tasks.Wait(); err != nil {
		g.logger.Debug("maintenance of a group failed", "error", err)
	}
	return timeout
}

// findFirstEligibleNode returns the node of the first target replica that is up and may lead, or 0.
func (m *Manager) findFirstEligibleNode(group *GroupRecord) ids.NodeID {
	return m.preferLeaderWithSpace(func(isExcluded func(ids.NodeID) bool) ids.NodeID {
		for _, replica := range group.Replicas {
			if node := ids.NodeID(replica.Node); !isExcluded(node) && m.isUp(node) {
				return node
			}
		}
		return 0
	})
}

// isExcludedLeader is true for a degraded node. After HandOverLeadership it is true only for the nodes that stop,
// because any leader is better than one that stops.
func (m *Manager) isExcludedLeader(node ids.NodeID) bool {
	if m.isHandingOver.Load() {
		return slices.Contains(m.stoppingNodes, node)
	}
	return m.options.IsDegraded != nil && m.options.IsDegraded(node)
}

// NotifyHealthChanged reports a new result of Options.IsDegraded. It does not block.
func (m *Manager) NotifyHealthChanged() { m.wakeLoops() }

// maintainGroup makes all configuration changes that are possible now, then checks the leadership.
func (g *groupMaintainer) maintainGroup(ctx context.Context, group *multiraft.Group, record *MapRecord, state *ledGroup) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	target := record.getGroup(group.GetID())
	for {
		status, err := group.GetStatus(ctx)
		if err != nil || !status.IsLeader {
			return err
		}
		change := planConfigurationChange(target, group.GetSelf(), status)
		isFrozen := group.GetID() != GroupID && g.mustKeepVoters(ids.Shard(group.GetID()), target, status)
		preferredLeader := g.preferLeaderWithSpace(func(isExcluded func(ids.NodeID) bool) ids.NodeID {
			return choosePreferredLeader(target, status, isExcluded)
		})
		if change.kind == changeNone || isFrozen || g.isHandingOver.Load() || preferredLeader != 0 && preferredLeader != g.self && g.isExcludedLeader(g.self) {
			if target.isTarget(status.Voters) {
				state.verifiedVersion = record.Version
			}
			state.configurationIndex = cmp.Or(state.configurationIndex, status.AppliedIndex)
			g.transferLeadership(ctx, group, record, preferredLeader, state)
			return nil
		}
		state.configurationIndex = 0
		if err := applyConfigurationChange(ctx, group, change); err != nil {
			return fmt.Errorf("change member %v of group %d: %w", change.member, group.GetID(), err)
		}
	}
}

func applyConfigurationChange(ctx context.Context, group *multiraft.Group, change configurationChange) error {
	switch change.kind {
	case changeAddLearner:
		return group.AddLearner(ctx, change.member)
	case changePromoteLearner:
		return group.PromoteLearner(ctx, change.member)
	default:
		return group.RemoveMember(ctx, change.member)
	}
}

func (g *groupMaintainer) transferLeadership(ctx context.Context, group *multiraft.Group, record *MapRecord, preferredLeader ids.NodeID, state *ledGroup) {
	target := record.getGroup(group.GetID())
	// The move of a departing replica waits for the transfer, so that one has no delay and no backoff.
	isDeparting := !slices.Contains(target.getTargetNodes(), g.self)
	if preferredLeader != state.preferredLeader {
		state.preferredLeader, state.transferTime = preferredLeader, time.Now()
		if !isDeparting {
			state.transferTime = state.transferTime.Add(leaderReturnDelay)
		}
	}
	if preferredLeader == 0 || preferredLeader == g.self {
		return
	}
	if g.isExcludedLeader(g.self) {
		group.TransferLeadership(preferredLeader)
		return
	}
	if now := time.Now(); now.Before(state.transferTime) || !isDeparting && !state.backoff.allowsTransfer(preferredLeader, now) {
		return
	}
	// A replica cannot campaign before it has applied the configuration, and the group would stall meanwhile.
	queried := &GroupRecord{Replicas: []*ReplicaRecord{{Node: uint32(preferredLeader)}}}
	states := g.queryReplicaStates(ctx, record.Version, map[multiraft.GroupID]*GroupRecord{group.GetID(): queried})
	if states[group.GetID()][preferredLeader].GetAppliedIndex() < state.configurationIndex {
		return
	}
	group.TransferLeadership(preferredLeader)
	state.backoff.recordTransfer(preferredLeader, time.Now())
	state.transferTime = time.Now().Add(leaderReturnDelay) // A transfer stalls the group, so one that fails is not repeated at once.
}

// AnnounceStop keeps other nodes that stop from handing their leadership to this one.
func (m *Manager) AnnounceStop() { m.isStopping.Store(true) }

// listStoppingNodes must follow AnnounceStop, so that of two nodes that stop at least one lists the other.
func (m *Manager) listStoppingNodes(ctx context.Context) []ids.NodeID {
	stoppingNodes, payload := []ids.NodeID{m.self}, encodeMessage(&ReplicaStatesRequest{MapVersion: m.cache.getRecord().GetVersion()})
	queriedNodes := slices.DeleteFunc(slices.Clone(m.getSurveyedNodes()), func(node ids.NodeID) bool { return node == m.self || !m.isUp(node) })
	for reply := range m.callNodes(ctx, queriedNodes, methodGetReplicaStates, stopQueryTimeout, func(ids.NodeID) []byte { return payload }) {
		if states := new(ReplicaStates); reply.err == nil && states.UnmarshalVT(reply.payload) == nil && states.IsStopping {
			stoppingNodes = append(stoppingNodes, reply.node)
		}
	}
	return stoppingNodes
}

// HandOverLeadership prepares a graceful stop: from now on this node transfers every leadership that
// it has or gets. It returns once each group that it led has another leader or no replica that keeps running.
// It may be called once.
func (m *Manager) HandOverLeadership(ctx context.Context) error {
	if !m.isAdmitted.Load() {
		return nil
	}
	m.stoppingNodes = m.listStoppingNodes(ctx)
	var remaining []*multiraft.Group
	for group := range m.iterateHostedGroups(m.cache.getRecord()) {
		if group.GetLeader() == m.self {
			remaining = append(remaining, group)
		}
	}
	m.isHandingOver.Store(true)
	m.wakeLoops()
	for {
		record := m.cache.getRecord()
		remaining = slices.DeleteFunc(remaining, func(group *multiraft.Group) bool {
			leader, target := group.GetLeader(), record.getGroup(group.GetID())
			return leader != 0 && leader != m.self || !isReplicaListed(group, target) || m.findFirstEligibleNode(target) == 0
		})
		if len(remaining) == 0 {
			return nil
		}
		if !waitForWake(ctx, nil, handoverPollInterval) {
			return fmt.Errorf("hand over the leadership of %d groups: %w", len(remaining), ctx.Err())
		}
	}
}

// CountUnderReplicated returns the number of groups that this node leads in which a replica is
// missing, down, behind or being replaced. A group that does not answer before ctx ends is counted.
func (m *Manager) CountUnderReplicated(ctx context.Context) (count int) {
	if !m.isAdmitted.Load() {
		return 0
	}
	for group, target := range m.iterateHostedGroups(m.cache.getRecord()) {
		if group.GetLeader() != m.self {
			continue
		}
		if status, err := group.GetStatus(ctx); err != nil || status.IsLeader && !isFullyReplicated(target, status) {
			count++
		}
	}
	return count
}
