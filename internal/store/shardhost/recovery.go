package shardhost

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/rollback"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/shard"
)

// inspectionTimeout is short, because a node that has just died holds an inspection up until it ends.
const inspectionTimeout = 2 * time.Second

// RecoveryOptions connects the shards to the evidence on old and lost disks.
type RecoveryOptions struct {
	Evidence    *rollback.Tracker
	Declaration *PeerDeclaration
	// ListSources returns the quarantined replicas of a shard on all live nodes of this site.
	ListSources         func(context.Context, ids.Shard) ([]shard.Source, error)
	RetireShard         func(ctx context.Context, id ids.Shard, generation uint64) error
	IsRecoveryRequested func() bool
}

// IsShardConfirmed reports false if this node's replica of a shard may be an old copy. It must not be called
// on the group's goroutine.
func (h *Host) IsShardConfirmed(id ids.Shard) bool {
	hosted, results := h.findReplica(id), make(chan bool, 1)
	if hosted == nil || !hosted.group.Do(func() { results <- hosted.replica.IsConfirmed() }) {
		return false
	}
	select {
	case isConfirmed := <-results:
		return isConfirmed
	case <-hosted.closed:
		return false
	}
}

// ListRecoveryWaits returns a sentence for each shard that this node leads and that has not recovered, or else for
// the first of its other shards that does not serve.
func (h *Host) ListRecoveryWaits(ctx context.Context) []string {
	waits, err := collectFromLeaders(ctx, h, func(leader *hostedReplica, done func(string)) {
		wait := leader.replica.DescribeRecoveryWait()
		if wait != "" {
			wait = fmt.Sprintf("shard %d %s", leader.shard, wait)
		}
		done(wait)
	})
	if err != nil {
		return []string{fmt.Sprintf("a shard does not answer: %v", err)}
	}
	if waits = slices.DeleteFunc(waits, func(wait string) bool { return wait == "" }); len(waits) > 0 {
		return slices.Sorted(slices.Values(waits))
	}
	// A follower without space may be unable to store a seed, so only its leader can tell whether the shard serves.
	siteMap, isSpaceLow := h.options.GetMap(), h.options.IsSpaceLow != nil && h.options.IsSpaceLow()
	for id := range ids.Shard(h.options.ShardCount) {
		isExpected := slices.Contains(siteMap.GetShardNodes(id), h.router.self) && !siteMap.IsShardMoving(id)
		if hosted := h.findReplica(id); isExpected && (hosted == nil || hosted.group.GetLeader() == 0 || !hosted.canServe.Load() && !isSpaceLow) {
			return []string{fmt.Sprintf("shard %d has no leader that serves", id)}
		}
	}
	return nil
}

func (r *hostedReplica) GetRestartEpoch() uint64 { return r.group.GetRestartEpoch() }

func (r *hostedReplica) IsRecoveryRequested() bool {
	return r.host.options.Recovery.IsRecoveryRequested()
}

func (r *hostedReplica) IsPeerDeclaredDestroyed() bool {
	return r.host.options.Recovery.Declaration.isDeclared()
}

// DeferDeclaration makes the site's remaining shards give up on the peer site once they have a leader.
func (h *Host) DeferDeclaration(ctx context.Context) {
	h.options.Recovery.Declaration.RecordOnNodes(ctx, h.listSiteNodes())
}

// listSiteNodes returns nil until the node is admitted. It follows the roster, because a restored map lists former members.
func (h *Host) listSiteNodes() []ids.NodeID {
	if h.options.GetMap() != nil {
		return h.options.Recovery.Evidence.ListSiteNodes()
	}
	return nil
}

func (r *hostedReplica) QueryGrants(done func(failover.GrantState, error)) {
	witness.QueryGrants(r.host.options.Transport, r.shard, func(state failover.GrantState, err error) { r.runTask(func() { done(state, err) }) })
}

func (r *hostedReplica) RetireGroup() {
	if r.isRetiring {
		return
	}
	r.isRetiring = true
	r.runInBackground(func(ctx context.Context) func() {
		if err := r.host.options.Recovery.RetireShard(ctx, r.shard, r.group.GetGeneration()); err != nil {
			slog.Warn("cannot retire the shard's replicas", "shard", r.shard, "error", err)
		}
		return func() { r.isRetiring = false }
	})
}

func (r *hostedReplica) InspectGroup(done func(shard.GroupInspection, error)) {
	r.runInBackground(func(ctx context.Context) func() {
		inspection, err := r.inspectGroup(ctx)
		return func() { done(inspection, err) }
	})
}

// inspectGroup lists the sources last, so that a replica which is quarantined meanwhile is among them.
func (r *hostedReplica) inspectGroup(ctx context.Context) (shard.GroupInspection, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	status, err := r.group.GetStatus(ctx)
	if err != nil {
		return shard.GroupInspection{}, err
	}
	recovery := r.host.options.Recovery
	sources, err := recovery.ListSources(ctx, r.shard)
	voters := countVoters(status, sources, recovery.Evidence.GetDiskEvidence, r.host.options.Liveness.IsUp)
	for _, voter := range status.Voters {
		if slices.Contains(status.Current, voter) && recovery.Evidence.MayBeRestored(voter.Node) {
			voters.MayBeRestored++
			if recovery.Evidence.AwaitsWitness(voter.Node) {
				voters.AwaitsWitness++
			}
		}
	}
	hasPreviousRun, _ := recovery.Evidence.FindPreviousRun()
	voters.IsProvenBySite = recovery.Evidence.IsProvenBySite()
	voters.ComparedInQuarantine = countComparedSources(status, r.group.GetGeneration(), sources)
	summary, downNodes := summarizeSources(sources)
	return shard.GroupInspection{
		Voters: voters, Sources: summary, DownNodes: downNodes,
		LostDetachNumber: recovery.Evidence.GetLostDetachNumber(r.shard), IsPastUnknown: hasPreviousRun && recovery.Evidence.IsPastUnknown(),
		FollowsDeclaration: status.RestartEpoch == 0 && r.host.options.GetMap().FollowsDeclaration(r.shard, r.group.GetGeneration()),
	}, err
}
