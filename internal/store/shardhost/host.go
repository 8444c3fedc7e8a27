// Package shardhost connects shard replicas to Raft, Pebble, the file store and the network, and routes
// calls to the leaders of both sites.
package shardhost

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// Options configures a Host.
type Options struct {
	// Replica applies to every shard; its Shard field is ignored.
	Replica    shard.Options
	ShardCount int
	// GetPeerShardNodes guesses where the peer site keeps a shard, and GetPeerNodes lists its current members.
	GetPeerShardNodes func(ids.Shard) []ids.NodeID
	GetPeerNodes      func() []ids.NodeID
	GetMap            func() *sitemap.Map
	DB                *pebble.DB
	Raft              *multiraft.Host
	Transport         *transport.Transport
	Liveness          *liveness.Monitor
	Files             *blob.Service
	// IsDegraded may be nil.
	IsDegraded func(ids.NodeID) bool
	// IsSpaceLow replaces that field of Replica.
	IsSpaceLow func() bool
	// ChargeCommand receives the length of each proposal.
	ChargeCommand func(byteCount int)
	// RequestGrant is witness.Client.RequestGrant.
	RequestGrant func(failover.GrantRequest, func(failover.Grant))
	Recovery     RecoveryOptions
	// IsWitnessResponsive may be nil. A pause of this node must not make it false.
	IsWitnessResponsive func() bool
}

// Host serves the shard replicas of one node.
type Host struct {
	Announcer *FileAnnouncer
	Uploads   *UploadRegistry

	options  Options
	archiver Archiver
	router   *router
	activity activityTracker
	ctx      context.Context
	// openWriteCount is the number of calls with a write that serveCall has not answered.
	openWriteCount atomic.Int64
	// closeMutex guards isClosed, and is held for reading while FindReferences uses the DB.
	closeMutex sync.RWMutex
	isClosed   bool
}

// verdictRenewalTimeout is how long after a fence the site may take to find that its peer answers.
const verdictRenewalTimeout = 3 * time.Second

// New registers the handler of shard calls. Background work ends with ctx.
func New(ctx context.Context, options Options) *Host {
	h := &Host{options: options, ctx: ctx}
	h.router = newRouter(h)
	h.Announcer = newFileAnnouncer(h.router)
	h.Uploads = newUploadRegistry(h.router)
	h.activity.onActivation, h.options.Replica.IsNodeActive = h.NotifyChange, h.activity.isActive
	h.options.Replica.IsSpaceLow, h.options.Replica.IsWitnessResponsive = options.IsSpaceLow, options.IsWitnessResponsive
	h.options.Replica.ParseFileTable = parseFileTable
	h.options.Replica.IsRecentlyFenced = func() bool { return options.Transport.WasIsolatedWithin(verdictRenewalTimeout) }
	options.Transport.Handle(methodCall, transport.ScopeCluster, h.handleRequest)
	options.Transport.Handle(methodRelay, transport.ScopeCluster, h.handleRelay)
	options.Transport.Handle(methodCallForPeer, transport.ScopeSite, h.handleCallForPeer)
	options.Transport.Handle(methodSurveyNode, transport.ScopeSite, h.handleNodeSurvey)
	options.Transport.Handle(methodSurveySite, transport.ScopeCluster, h.handleSiteSurvey)
	go options.Recovery.Declaration.runValidator(ctx, h.listSiteNodes, h.NotifyChange)
	var wasPeerGone atomic.Bool
	options.Liveness.Subscribe(func() {
		if isGone := options.Liveness.IsPeerSiteGone(); wasPeerGone.Swap(isGone) && !isGone {
			options.Recovery.Declaration.observePeerSite()
			h.Uploads.removeAllKeys()
		}
		h.router.checkCalls()
		h.NotifyChange()
	})
	return h
}

// Close must precede the close of the DB.
func (h *Host) Close() {
	h.closeMutex.Lock()
	defer h.closeMutex.Unlock()
	h.isClosed = true
}

// NewStateMachine returns the state machine of a shard's group.
func (h *Host) NewStateMachine(group *multiraft.Group) multiraft.StateMachine {
	prefix := group.GetKeyPrefix()
	references := new(referenceIndexState)
	return &hostedReplica{
		prefixedReader: prefixedReader{h.options.DB, prefix, group.PrepareRead}, batch: prefixedBatch{prefix: prefix, references: references},
		host: h, group: group, shard: ids.Shard(group.GetID()), closed: make(chan struct{}), references: references,
	}
}

// NotifyChange makes every replica look at the site's verdict and mode again.
func (h *Host) NotifyChange() {
	for _, hosted := range h.listReplicas() {
		hosted.requestFlush()
	}
}

// findReplica returns nil if this node runs no replica of the shard.
func (h *Host) findReplica(id ids.Shard) *hostedReplica {
	group := h.options.Raft.GetGroup(multiraft.GroupID(id))
	if group == nil {
		return nil
	}
	hosted, _ := group.GetStateMachine().(*hostedReplica)
	return hosted
}

func (h *Host) listReplicas() (replicas []*hostedReplica) {
	for _, id := range h.options.Raft.ListGroups() {
		if hosted := h.findReplica(ids.Shard(id)); hosted != nil {
			replicas = append(replicas, hosted)
		}
	}
	return replicas
}

// AreReplicasSeeded reports whether every replica on this node has confirmed state to serve from. A replica
// that is moving here does not count: the shard is served by its other replicas meanwhile.
func (h *Host) AreReplicasSeeded() bool {
	for _, hosted := range h.listReplicas() {
		if !hosted.canServe.Load() && !h.options.GetMap().IsShardMoving(hosted.shard) {
			return false
		}
	}
	return true
}

// StartCall calls the leader of a shard at this site. done is called exactly once and must not block.
// Unless the error wraps transport.ErrNotSent, the call may have had an effect. The leader may share
// call's memory, so the caller must not change it.
func (h *Host) StartCall(id ids.Shard, call *shard.Call, timeout time.Duration, done func(*shard.Reply, error)) {
	h.router.startCall(h.options.Replica.Site, id, call, timeout, done)
}

// GetWitnessReport implements witness.ClientOptions.GetReport.
func (h *Host) GetWitnessReport(id ids.Shard, queryNumber uint64, done func(failover.Report)) {
	if hosted := h.findReplica(id); hosted != nil {
		hosted.runTask(func() { hosted.replica.AnswerWitnessQuery(queryNumber, done) })
	}
}

// collectFromLeaders runs start on every replica that leads, and returns what they pass to done.
func collectFromLeaders[T any](ctx context.Context, h *Host, start func(leader *hostedReplica, done func(T))) ([]T, error) {
	return collectFromReplicas(ctx, h, (*shard.Replica).IsLeader, start)
}

func collectFromReplicas[T any](ctx context.Context, h *Host, isSelected func(*shard.Replica) bool, start func(hosted *hostedReplica, done func(T))) ([]T, error) {
	replicas := h.listReplicas()
	results := make(chan []T, len(replicas))
	for _, hosted := range replicas {
		isQueued := hosted.group.Do(func() {
			if isSelected(hosted.replica) {
				start(hosted, func(result T) { results <- []T{result} })
			} else {
				results <- nil
			}
		})
		if !isQueued {
			results <- nil
		}
	}
	var collected []T
	for range replicas {
		select {
		case result := <-results:
			collected = append(collected, result...)
		case <-ctx.Done():
			return collected, ctx.Err()
		}
	}
	return collected, nil
}

// GetSummaries describes the shards that this node leads.
func (h *Host) GetSummaries(ctx context.Context) ([]*shard.Summary, error) {
	return collectFromLeaders(ctx, h, func(leader *hostedReplica, done func(*shard.Summary)) {
		summary := leader.replica.GetSummary()
		summary.PulledChunkCount = h.options.Files.Backlog.GetPulledChunkCount()
		done(summary)
	})
}

// DeclarePeerDestroyed acts on the shards that this node leads, and returns those that it completed
// and those that refused because their peer group answers.
func (h *Host) DeclarePeerDestroyed(ctx context.Context) (completed, refused []ids.Shard, lostSteps []storeapi.LostStep, err error) {
	type declaration struct {
		shard     ids.Shard
		lostSteps []storeapi.LostStep
		err       error
	}
	declarations, err := collectFromLeaders(ctx, h, func(leader *hostedReplica, done func(declaration)) {
		leader.replica.DeclarePeerDestroyed(func(lost []storeapi.LostStep, err error) {
			if !errors.Is(err, shard.ErrNotLeader) {
				// Only lost has the steps at the initial cluster version. The caller removes duplicates.
				lost = append(lost, leader.replica.ListLostSteps()...)
			}
			done(declaration{leader.shard, lost, err})
		})
	})
	for _, declared := range declarations {
		lostSteps, err = append(lostSteps, declared.lostSteps...), errors.Join(err, declared.err)
		if declared.err == nil {
			completed = append(completed, declared.shard)
		} else if problem.HasCode(declared.err, problem.InvalidTransition) {
			refused = append(refused, declared.shard)
		}
	}
	return completed, refused, lostSteps, err
}
