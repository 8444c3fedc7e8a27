package sitemap

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/multiraft"
)

const (
	// waiverDelay lets nodes that start together answer each other, which is the exact proof.
	waiverDelay = 300 * time.Millisecond
	// slowVoterTimeout replaces waiverDelay for a voter that runs and has yet to answer. A waiver can be a cold start of a serving group.
	slowVoterTimeout = 3 * time.Second
	// behindWaiverDelay is for a disk that is known to be old. Without the missing voter its shards would be rebuilt.
	behindWaiverDelay = 10 * time.Second
)

// verifier lets this node's restarted replicas resume without a missing voter, if other evidence allows it.
type verifier struct {
	*Manager
	startTime, lastLogTime time.Time
	isDiskChecked          bool
}

// waiveMissingVoters is the step of a loop.
func (v *verifier) waiveMissingVoters(ctx context.Context) time.Duration {
	if v.isDiskChecked {
		return noTimeout
	}
	var unverified []*multiraft.Group
	record, areShardsConfirmed := v.cache.getRecord(), true
	for group := range v.iterateHostedGroups(record) {
		if !group.IsVerified() {
			unverified = append(unverified, group)
		} else if group.GetID() != GroupID {
			areShardsConfirmed = areShardsConfirmed && group.HasAppliedRestartEpoch() && !v.needsDiskVerdict(ids.Shard(group.GetID()))
		}
	}
	if len(unverified) == 0 && areShardsConfirmed && v.isReconciled(record) {
		v.awaitedDisks.Store(nil)
		v.options.Recovery.MarkDiskChecked()
		v.isDiskChecked = true
		v.wakeLoops() // completeAnchor waits for the check.
	} else if time.Since(v.startTime) >= waiverDelay {
		v.waiveCoveredShards(ctx, v.waiveWithoutPeer(ctx, unverified))
	}
	return v.getRetryDelay()
}

// isReconciled reports whether record is the current map, and every replica that it omits has been removed. A quarantined
// replica records whether its disk may be an old copy, which the disk no longer shows after MarkDiskChecked.
func (v *verifier) isReconciled(record *MapRecord) bool {
	return v.reconciledVersion.Load() == record.Version && v.cache.getRecord().Version == record.Version
}

// needsDiskVerdict reports whether shard id depends on the comparison of this disk's counters, which MarkDiskChecked ends.
func (v *verifier) needsDiskVerdict(id ids.Shard) bool {
	trust := v.options.GetShardTrust(id)
	return trust == ShardUnconfirmed || trust == ShardAwaitsVoters && v.options.Recovery.GetDiskProof(id, math.MaxUint64) == failover.ProofPending
}

// waiveWithoutPeer returns the shards with missing voters that only the peer site can vouch for.
func (v *verifier) waiveWithoutPeer(ctx context.Context, unverified []*multiraft.Group) (remaining []ids.Shard) {
	isMissing := map[ids.NodeID]bool{}
	for _, group := range unverified {
		missing, _ := group.ListMissingVoters(ctx) // A replica that has stopped waits for nothing.
		switch {
		case len(missing) == 0:
		case group.GetID() == GroupID:
			group.WaiveMissingVoters("a majority of the site's cached maps")
		case v.IsRecoveryRequested():
			group.WaiveMissingVoters("the operator's request")
		case v.options.Recovery.IsDiskProvenBySite():
			if !v.awaitsSlowVoter(ctx, group) {
				group.WaiveMissingVotersByDisk("the site's disk counters", v.options.Recovery.HasDiskLastWrites())
			}
		default:
			remaining = append(remaining, ids.Shard(group.GetID()))
			for _, node := range missing {
				isMissing[node] = true
			}
		}
	}
	v.awaitedDisks.Store(new(slices.Sorted(maps.Keys(isMissing))))
	if len(remaining) > 0 && time.Since(v.startTime) >= admissionLogInterval && time.Since(v.lastLogTime) >= admissionLogInterval {
		v.lastLogTime = time.Now()
		v.logger.Warn("restarted replicas wait for the disks of other nodes; if those are lost, run `serafin site recover`",
			"shard_count", len(remaining), "missing_nodes", v.ListAwaitedDisks())
	}
	return remaining
}

// awaitsSlowVoter is false for a voter whose node is down or has answered from another disk, and after slowVoterTimeout.
func (v *verifier) awaitsSlowVoter(ctx context.Context, group *multiraft.Group) bool {
	if time.Since(v.startTime) >= slowVoterTimeout {
		return false
	}
	nodes, _ := group.ListUnansweredVoters(ctx) // A replica that has stopped waits for nothing.
	return slices.ContainsFunc(nodes, v.isUp)
}

// ListAwaitedDisks returns the nodes for whose disks this node's restarted replicas wait.
func (m *Manager) ListAwaitedDisks() []ids.NodeID {
	if nodes := m.awaitedDisks.Load(); nodes != nil {
		return *nodes
	}
	return nil
}

func (v *verifier) waiveCoveredShards(ctx context.Context, shards []ids.Shard) {
	if len(shards) == 0 || v.options.Recovery.IsDiskBehind() && time.Since(v.startTime) < behindWaiverDelay {
		return
	}
	for shard, level := range v.options.Recovery.FindCoverage(ctx, shards) {
		if group := v.host.GetGroup(multiraft.GroupID(shard)); group != nil && level >= failover.CoverageDetached {
			group.WaiveMissingVoters("the peer site's copy")
		}
	}
}

// CountUnverifiedReplicas leaves out the replicas that are moving to this node, whose shards do not depend on them yet.
func (m *Manager) CountUnverifiedReplicas() (count int) {
	for group, target := range m.iterateHostedGroups(m.cache.getRecord()) {
		if !group.IsVerified() && group.GetID() != GroupID && !target.isMoving() {
			count++
		}
	}
	return count
}
