package sitemap

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/multiraft"
)

// A ballot creates the site map's Raft group, at bootstrap and after the group has lost its majority.
//
// Every node of the site durably promises to install no map of a lower ballot, and reports its map.
// The ballot's first map continues the newest of those. This is safe at any time: a node acts on a map
// only after it has installed it, so the older group can no longer have an effect, and every version
// that had one on a surviving node is kept. Only a site in which no node has a map starts from nothing.
// At the operator's request, or for the bootstrap of a site that is declared destroyed, a majority of the nodes suffices.

// isBallotRequired reports whether the site has no map, an unfinished ballot or a lost site map group.
func (m *Manager) isBallotRequired(ctx context.Context, newest *MapRecord, replies survey) bool {
	if newest == nil || replies.getHighestBallot() > getBallot(newest.Version) {
		return true
	}
	survivors := slices.DeleteFunc(newest.MapGroup.getListedMembers(), func(member multiraft.Member) bool {
		return !newest.isRegistered(member.Node, replies.states[member.Node].GetStoreId())
	})
	group := &GroupRecord{Replicas: convertToReplicas(survivors)}
	states := m.queryReplicaStates(ctx, newest.Version, map[multiraft.GroupID]*GroupRecord{GroupID: group})
	return isMajorityLost(group, states[GroupID])
}

// checkDisksAreDispensable fails unless a ballot may give up the former disks of the empty nodes.
// isDeclared means that it asked the peer site, which has recorded for every shard that this site is destroyed.
func (m *Manager) checkDisksAreDispensable(ctx context.Context, replies survey) (isDeclared bool, err error) {
	nodes, replacedNodes := replies.listUnexplainedDisks(), replies.listNodesWithUnknownPast()
	if len(nodes) == 0 || m.IsRecoveryRequested() {
		return false, nil
	}
	shards := m.listShards()
	levels := m.options.Recovery.FindRebuildCoverage(ctx, slices.Collect(maps.Keys(replies.states)), shards)
	for _, shard := range shards {
		switch level := levels[shard]; {
		case level < failover.CoveragePresumed:
			return false, fmt.Errorf("nodes %v have no usable disk, and for shard %d %s; put their disks back, or run `serafin site recover %s` if those are lost",
				nodes, shard, level, m.self.GetSite())
		case level < failover.CoverageDeclared && len(replacedNodes) > 0:
			return false, fmt.Errorf("nodes %v have no usable disk and no anchor file, so %s; put their disks back, or run `serafin site recover %s` if those are lost",
				replacedNodes, failover.CoverageDetached, m.self.GetSite())
		}
	}
	return !slices.ContainsFunc(shards, func(shard ids.Shard) bool { return levels[shard] < failover.CoverageDeclared }), nil
}

// startBallot runs a ballot above all those in replies, unless it could not complete or would give up a disk.
func (m *Manager) startBallot(ctx context.Context, replies survey) error {
	if !replies.allowsBallot(m.IsRecoveryRequested()) {
		return fmt.Errorf("a new site map requires all %d nodes, or most of them and `serafin site recover %s`, and %d replied",
			replies.nodeCount, m.self.GetSite(), len(replies.states))
	}
	if _, err := m.checkDisksAreDispensable(ctx, replies); err != nil {
		return err
	}
	return m.runBallot(ctx, replies.chooseBallot(rand.Uint32()))
}

func (m *Manager) runBallot(ctx context.Context, ballot uint32) error {
	if m.cache.getRecord() == nil {
		if err := m.refreshRoster(ctx); err != nil {
			return err
		}
	}
	promises, err := m.surveySite(ctx, ballot)
	isRecoveryRequested := m.IsRecoveryRequested()
	if !promises.allowsBallot(isRecoveryRequested) {
		return fmt.Errorf("ballot %d: %w", ballot, err)
	}
	if len(promises.selectBootstrap(promises.chooseBootstrap(0)).states) < len(promises.states) {
		return fmt.Errorf("ballot %d: the nodes have site maps of different bootstraps", ballot)
	}
	var record *MapRecord
	if holder, _ := promises.findNewestMap(); holder == 0 {
		roster := m.getRoster()
		if !isRecoveryRequested && !promises.hasAllNodes(roster.GetNodeIDs()) || promises.getHighestMembersVersion() > roster.Version {
			return fmt.Errorf("ballot %d: a node has a newer roster than the one that was surveyed", ballot)
		}
		// The roster may have grown since the survey.
		isDeclared, err := m.checkDisksAreDispensable(ctx, promises)
		if err != nil {
			return err
		}
		maxShardSize := placement.SmallGroupSize
		if m.allowsLargeShards() {
			maxShardSize = placement.LargeGroupSize
		}
		record = newInitialMap(roster, m.options.ShardCount, maxShardSize, promises.getStoreIDs(), max(rand.Uint64(), 1), ballot)
		isDeclared = isDeclared || m.isDeclaredDestroyed.Load()
		for _, group := range record.Shards {
			group.FollowsDeclaration = isDeclared
		}
		if !isDeclared {
			m.recordPreviousBootstrap(ctx, record, promises)
		}
		m.logger.Info("bootstrapping the site", "ballot", ballot, "node_count", len(roster.Nodes))
	} else {
		newest, err := m.fetchMap(ctx, holder)
		if err != nil {
			return fmt.Errorf("ballot %d: %w", ballot, err)
		}
		if getBallot(newest.Version) >= ballot {
			return fmt.Errorf("ballot %d was preempted by ballot %d", ballot, getBallot(newest.Version))
		}
		if roster := newest.getRoster(); !isRecoveryRequested && !promises.hasAllNodes(roster.GetNodeIDs()) {
			m.options.Members.InstallRoster(m.self.GetSite(), roster)
			return fmt.Errorf("ballot %d: the newest map has members that have not promised", ballot)
		}
		newest = proto.CloneOf(newest)
		newest.adoptRoster(*m.getRoster())
		record = newRecoveredMap(newest, promises.getStoreIDs(), ballot, time.Now(), m.getRoster().Removed...)
		record.MembersVersion = max(record.MembersVersion, promises.getHighestMembersVersion()+1)
		m.logger.Warn("re-creating the site map's group from the newest cached map", "ballot", ballot, "source_node", holder, "map_version", newest.Version)
	}
	record.ensureMapGroupMajority(promises)
	if err := m.cache.installMap(record); err != nil {
		return fmt.Errorf("ballot %d: %w", ballot, err)
	}
	// A node that misses this message has an unfinished ballot, so it queries the site by itself.
	payload := encodeMessage(record)
	for _, node := range m.getSurveyedNodes() {
		m.pushMap(node, payload, func(error) {})
	}
	return nil
}

// finishBallot is the step of a loop. It does nothing unless an admitted node has promised a ballot
// whose map it lacks, or that map lists another disk for it.
func (m *Manager) finishBallot(ctx context.Context) time.Duration {
	current := m.cache.getRecord()
	if m.cache.getPromisedBallot() <= getBallot(current.Version) && current.isRegistered(m.self, m.host.GetDiskState().StoreID) {
		return noTimeout
	}
	replies, _ := m.surveySite(ctx, 0) // registerOrRecover checks which nodes replied.
	replies = replies.selectBootstrap(current.BootstrapId)
	err := m.installNewestMap(ctx, replies)
	if err == nil {
		err = m.registerOrRecover(ctx, replies)
	}
	if err != nil && ctx.Err() == nil {
		m.logger.Warn("ballot is unfinished", "error", err)
	}
	return max(m.getSurveyInterval(), m.getRetryDelay())
}

// stuckGroupTimeout, plus up to as much at random, is how long a node leaves the site map's group to repair itself.
const stuckGroupTimeout = 3 * time.Second

type mapGroupMonitor struct {
	*Manager
	// ballotTime is zero unless the group of generation is stuck.
	ballotTime time.Time
	generation uint64
}

// recreateStuckGroup is the step of a loop. A replica that has stopped for quarantine is replaced by a commit of the
// site map's group, which is impossible if that group itself needs the replica for its majority.
func (m *mapGroupMonitor) recreateStuckGroup(ctx context.Context) time.Duration {
	group := m.host.GetGroup(GroupID)
	if group == nil || group.GetQuarantineReason() == "" && (group.GetLeader() != 0 || !m.IsRecoveryRequested()) {
		m.ballotTime = time.Time{}
		return noTimeout
	}
	if m.ballotTime.IsZero() || m.generation != group.GetGeneration() {
		m.ballotTime, m.generation = time.Now().Add(stuckGroupTimeout+rand.N(stuckGroupTimeout)), group.GetGeneration()
	}
	if time.Now().After(m.ballotTime) {
		m.ballotTime = time.Time{}
		replies, _ := m.surveySite(ctx, 0) // startBallot checks which nodes replied.
		if err := m.startBallot(ctx, replies.selectBootstrap(m.cache.getRecord().BootstrapId)); err != nil && ctx.Err() == nil {
			m.logger.Warn("cannot re-create the site map's group", "error", err)
		}
	}
	return m.getRetryDelay()
}

// checkBootstrap is the step of a loop. It finds out whether the site has returned to the disks of another bootstrap.
func (m *Manager) checkBootstrap(ctx context.Context) time.Duration {
	if !m.hasForeignMap.Swap(false) {
		return noTimeout
	}
	replies, _ := m.surveySite(ctx, 0) // chooseBootstrap checks which nodes replied.
	if ownID := m.cache.getRecord().BootstrapId; replies.chooseBootstrap(ownID) != ownID {
		m.options.Recovery.RestartNode("the site has returned to the disks of another bootstrap")
	}
	return noTimeout
}
