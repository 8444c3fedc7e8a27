package shardhost

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/rollback"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
)

// inspectionTimeout is short, because a node that has just died holds an inspection up until it ends.
const inspectionTimeout = 2 * time.Second

// RecoveryOptions connects the shards to the evidence on old and lost disks.
type RecoveryOptions struct {
	Evidence    *rollback.Tracker
	Declaration *PeerDeclaration
	// ListSources returns the quarantined replicas of a shard on all live nodes of this site.
	ListSources func(context.Context, ids.Shard) ([]shard.Source, error)
	SiteMap     RecoverySiteMap
}

// RecoverySiteMap is the part of sitemap.Manager with which the shards recover.
type RecoverySiteMap interface {
	RetireShard(ctx context.Context, id ids.Shard, generation uint64, isOutdated bool) error
	IsRecoveryRequested() bool
	GetOperatorConfirmation() failover.OperatorConfirmation
	JudgeFormerVoters(ctx context.Context, id ids.Shard, status multiraft.GroupStatus, awaitsVoters bool) (failover.VoterWait, error)
}

// GetShardTrust judges this node's replica of a shard. It must not be called on the group's goroutine.
func (h *Host) GetShardTrust(id ids.Shard) sitemap.ShardTrust {
	hosted, results := h.findReplica(id), make(chan sitemap.ShardTrust, 1)
	if hosted == nil || !hosted.group.Do(func() { results <- getTrust(hosted.replica) }) {
		return sitemap.ShardUnconfirmed
	}
	select {
	case trust := <-results:
		return trust
	case <-hosted.closed:
		return sitemap.ShardUnconfirmed
	}
}

func getTrust(replica *shard.Replica) sitemap.ShardTrust {
	switch {
	case !replica.IsConfirmed():
		return sitemap.ShardUnconfirmed
	case replica.AwaitsVoters():
		return sitemap.ShardAwaitsVoters
	case !replica.HasAllOwnSteps():
		return sitemap.ShardIncomplete
	default:
		return sitemap.ShardComplete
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
	siteMap, isSpaceLow := h.options.GetMap(), h.IsSpaceLow()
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
	return r.host.options.Recovery.SiteMap.IsRecoveryRequested()
}

func (r *hostedReplica) GetOperatorConfirmation() failover.OperatorConfirmation {
	return r.host.options.Recovery.SiteMap.GetOperatorConfirmation()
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
	isOutdated := r.replica.IsOutdated()
	r.runInBackground(func(ctx context.Context) func() {
		if err := r.host.options.Recovery.SiteMap.RetireShard(ctx, r.shard, r.group.GetGeneration(), isOutdated); err != nil {
			slog.Warn("cannot retire the shard's replicas", "shard", r.shard, "error", err)
		}
		return func() { r.isRetiring = false }
	})
}

func (r *hostedReplica) InspectGroup(done func(shard.GroupInspection, error)) {
	awaitsVoters := r.replica.AwaitsVoters()
	r.runInBackground(func(ctx context.Context) func() {
		inspection, err := r.inspectGroup(ctx, awaitsVoters)
		return func() { done(inspection, err) }
	})
}

// inspectGroup lists the sources last, so that a replica which is quarantined meanwhile is among them.
func (r *hostedReplica) inspectGroup(ctx context.Context, awaitsVoters bool) (shard.GroupInspection, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	status, err := r.group.GetStatus(ctx)
	if err != nil {
		return shard.GroupInspection{}, err
	}
	recovery := r.host.options.Recovery
	voterWait, err := recovery.SiteMap.JudgeFormerVoters(ctx, r.shard, status, awaitsVoters)
	if err != nil {
		return shard.GroupInspection{}, err
	}
	sources, err := recovery.ListSources(ctx, r.shard)
	voters := countVoters(status, sources, recovery.Evidence.GetDiskEvidence, r.host.options.Liveness.IsUp)
	for _, voter := range status.Voters {
		if slices.Contains(status.Current, voter) && recovery.Evidence.GetVerdict(voter.Node) >= rollback.ComparedByWitness && recovery.Evidence.WasStoppedGracefully(voter.Node) {
			voters.StoppedGracefully++
		}
		if slices.Contains(status.Current, voter) && recovery.Evidence.MayBeRestored(voter.Node) {
			voters.MayBeRestored++
			if recovery.Evidence.AwaitsWitness(voter.Node) {
				voters.AwaitsWitness++
			}
		}
	}
	voters.IsProvenBySite = recovery.Evidence.IsProvenBySite()
	voters.ComparedInQuarantine = countComparedSources(status, r.group.GetGeneration(), sources)
	summary, downNodes := summarizeSources(sources)
	if index := slices.IndexFunc(downNodes, func(node ids.NodeID) bool { return slices.Contains(voterWait.ProvenNodes, node) }); index >= 0 {
		err = fmt.Errorf("node %s has failed between the queries for its proof and for its quarantine", downNodes[index])
	}
	hasPreviousRun, _ := recovery.Evidence.FindPreviousRun()
	hasFormerVoters := len(voterWait.Nodes)+len(voterWait.ProvenNodes) > 0
	return shard.GroupInspection{
		IsPastUnknown: !hasFormerVoters && hasPreviousRun && recovery.Evidence.IsPastUnknown(),
		Voters:        voters, Sources: summary, DownNodes: downNodes,
		LostDetachNumber: recovery.Evidence.GetLostDetachNumber(r.shard), VoterWait: voterWait,
		FollowsDeclaration: status.RestartEpoch == 0 && r.host.options.GetMap().FollowsDeclaration(r.shard, r.group.GetGeneration()),
	}, err
}

// IsSpaceLow reports whether the shards that this node leads store no step.
func (h *Host) IsSpaceLow() bool { return h.options.IsSpaceLow != nil && h.options.IsSpaceLow() }
