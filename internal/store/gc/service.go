package gc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// methodCallNode takes a Request and returns a Reply.
	methodCallNode = transport.MethodGCCallNode
	// methodCheckSite takes a Request with file_keys only, and returns a Reply with the site's states.
	// With ACTION_FIND it returns the site's needs.
	methodCheckSite = transport.MethodGCCheckSite
)

const (
	callTimeout = 5 * time.Second
	// maxRetryDelay is the longest wait after a canceled round.
	maxRetryDelay = 10 * time.Second
	// maxHandlerCount leaves room for overlapping rounds of both sites.
	maxHandlerCount = 16
)

// Options configures a Service.
type Options struct {
	Transport             *transport.Transport
	Liveness              *liveness.Monitor
	SiteMap               *sitemap.Manager
	Shards                *shardhost.Host
	Store                 Store
	GetPeerNodes          func() []ids.NodeID
	ShardCount            int
	GracePeriod, Interval time.Duration
	// CheckQuarantinesEmpty fails while a quarantined replica of this site may reference files that no live shard does.
	CheckQuarantinesEmpty func(context.Context) error
	Archives              *sitearchive.Provider
	// ReportBundleDamage takes an envelope whose bundle is missing or damaged. It must not block.
	ReportBundleDamage func(ids.EnvelopeKey)
}

// Service answers the calls of rounds, and runs its site's rounds while this node leads the site map.
type Service struct {
	options      Options
	replica      replica
	ctx          context.Context
	cancel       context.CancelFunc
	handlerSlots *semaphore.Weighted
	archiveSlots *semaphore.Weighted
	runner       sync.WaitGroup
}

// New registers the handlers and schedules the first round. The site map must have started.
func New(options Options) *Service {
	s := &Service{options: options, handlerSlots: semaphore.NewWeighted(maxHandlerCount), archiveSlots: semaphore.NewWeighted(maxBundleReads)}
	s.replica = replica{
		store: options.Store, startID: rand.Uint64() | 1, gracePeriod: options.GracePeriod,
		getPlacementVersion: func() uint64 { return s.getPlacement().Version },
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.registerHandler(methodCallNode, transport.ScopeSite, s.serveNodeRequest)
	s.registerHandler(methodCheckSite, transport.ScopeCluster, s.serveSiteCheck)
	s.runner.Go(s.runRounds)
	return s
}

// Close cancels a running round and waits for the handlers. Call it once.
func (s *Service) Close() {
	s.cancel()
	s.runner.Wait()
	_ = s.handlerSlots.Acquire(context.Background(), maxHandlerCount) // fails only if the context ends
}

func (s *Service) runRounds() {
	for delay := s.options.Interval; clock.Sleep(s.ctx, delay) == nil; {
		if delay = s.options.Interval; !s.options.SiteMap.IsLeader() {
			continue
		}
		if err := s.runAndCountRound(); err != nil {
			slog.Debug("cleanup round was canceled", "error", err)
			delay = min(delay, maxRetryDelay)
		}
	}
}

func (s *Service) runAndCountRound() error {
	if s.options.Liveness.IsPeerSiteGone() {
		return errors.New("the peer site cannot be reached")
	}
	startTime := time.Now()
	totals, err := runRound(s, s.options.Transport.GetSelf(), s.options.ShardCount, getDeleteBatchSize(len(s.getNodes())))
	if totals.candidateCount > 0 {
		slog.Info("cleanup round ended", "candidate_count", totals.candidateCount, "deleted_count", totals.deletedCount,
			"evicted_count", totals.evictedCount, "postponed_count", totals.postponedCount, "duration", time.Since(startTime), "error", err)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	return s.options.SiteMap.CountCleanupRound(ctx)
}

func (s *Service) registerHandler(method transport.Method, scope transport.Scope, serve func(*Request) (*Reply, error)) {
	serveEncoded := func(payload []byte) ([]byte, error) {
		request := new(Request)
		if err := request.UnmarshalVT(payload); err != nil {
			return nil, err
		}
		reply, err := serve(request)
		if err != nil {
			return nil, err
		}
		return reply.MarshalVT()
	}
	s.options.Transport.Handle(method, scope, func(request *transport.Request) {
		if !s.handlerSlots.TryAcquire(1) {
			request.Fail(fmt.Errorf("the node is stopping or serves %d cleanup requests", maxHandlerCount))
			return
		}
		go func() {
			defer s.handlerSlots.Release(1)
			request.Answer(serveEncoded(request.Payload))
		}()
	})
}

func (s *Service) serveNodeRequest(request *Request) (*Reply, error) {
	if request.Action == Action_ACTION_FIND {
		return s.serveSearch(request)
	}
	return s.replica.serveRequest(request)
}

func (s *Service) serveSiteCheck(request *Request) (*Reply, error) {
	if request.Action == Action_ACTION_FIND {
		return searchSite(s, s.options.ShardCount, &Request{Action: Action_ACTION_FIND, FileKeys: request.FileKeys})
	}
	keys, err := decodeKeys(request.FileKeys)
	if err = errors.Join(err, s.options.CheckQuarantinesEmpty(s.ctx)); err != nil {
		return nil, err
	}
	results, err := findRetained(s, keys, request.IgnoresRepairTime)
	reply := &Reply{States: make([]FileState, len(keys))}
	for index, isRetained := range results {
		if !isRetained {
			reply.States[index] = FileState_FILE_STATE_DELETABLE
		}
	}
	return reply, err
}

func (s *Service) getNodes() []ids.NodeID { return s.options.SiteMap.GetMap().GetNodes() }

func (s *Service) getPlacement() *placement.Files {
	return s.options.SiteMap.GetMap().GetFilePlacement()
}

func (s *Service) hasExtendedRules() bool {
	return s.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules)
}

func (s *Service) commitEpoch() (uint64, error) {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	return s.options.SiteMap.AdvanceEpoch(ctx)
}

// callAll sends all requests at once. It then pauses for as long as the calls took, so a round uses
// less than half of any node or shard, and slows down with them.
func callAll[Target comparable, Message, Result any](ctx context.Context, requests map[Target]*Message, start func(Target, *Message, func(*Result))) map[Target]*Result {
	type outcome struct {
		target Target
		result *Result
	}
	if ctx.Err() != nil || len(requests) == 0 {
		return nil
	}
	startTime, outcomes, results := time.Now(), make(chan outcome, len(requests)), map[Target]*Result{}
	for target, request := range requests {
		start(target, request, func(result *Result) { outcomes <- outcome{target, result} })
	}
	var workDuration time.Duration
	for range requests {
		select {
		case received := <-outcomes:
			if received.result != nil {
				results[received.target], workDuration = received.result, time.Since(startTime)
			}
		case <-ctx.Done():
			return nil
		}
	}
	_ = clock.Sleep(ctx, workDuration) // the next call notices the end of ctx
	return results
}

func (s *Service) startNodeCall(node ids.NodeID, method transport.Method, request *Request, done func(*Reply)) {
	payload, err := request.MarshalVT()
	if err != nil || !s.options.Liveness.IsUp(node) {
		done(nil)
		return
	}
	channel := transport.ChannelRequest
	if len(request.FileKeys) > maxRequestKeys*ids.FileKeyLength {
		channel = transport.ChannelBulkBacklog // No client's request may queue behind it.
	}
	timeout := callTimeout
	if request.VerifiesBundles {
		timeout += verificationTimeout + 2*identityTimeout
	}
	s.options.Transport.StartCall(node, channel, method, timeout, func(payload []byte, err error) {
		reply := new(Reply)
		if err = errors.Join(err, reply.UnmarshalVT(payload)); err != nil {
			slog.Debug("cleanup call failed", "target", node, "error", err)
			reply = nil
		}
		done(reply)
	}, payload)
}

func (s *Service) callNodes(requests map[ids.NodeID]*Request) map[ids.NodeID]*Reply {
	return callAll(s.ctx, requests, func(node ids.NodeID, request *Request, done func(*Reply)) {
		s.startNodeCall(node, methodCallNode, request, done)
	})
}

func (s *Service) callShards(requests map[ids.Shard]*shard.CleanupRequest) map[ids.Shard]*shard.CleanupReply {
	return callAll(s.ctx, requests, func(id ids.Shard, request *shard.CleanupRequest, done func(*shard.CleanupReply)) {
		// A refusal and an error both leave CleanupReply nil.
		s.options.Shards.StartCall(id, &shard.Call{CleanupRequest: request}, callTimeout, func(reply *shard.Reply, _ error) { done(reply.GetCleanupReply()) })
	})
}

// callPeerSite sends request to a random live node of the peer site.
func (s *Service) callPeerSite(request *Request) (*Reply, error) {
	liveNodes := slices.DeleteFunc(slices.Clone(s.options.GetPeerNodes()), func(node ids.NodeID) bool { return !s.options.Liveness.IsUp(node) })
	if len(liveNodes) == 0 {
		return nil, errors.New("no node of the peer site is up")
	}
	partner := liveNodes[rand.IntN(len(liveNodes))]
	// callAll would pause for the round trip. The partner pauses after its own calls.
	replies := make(chan *Reply, 1)
	s.startNodeCall(partner, methodCheckSite, request, func(reply *Reply) { replies <- reply })
	var reply *Reply
	select {
	case reply = <-replies:
	case <-s.ctx.Done():
	}
	if keyCount := len(request.FileKeys) / ids.FileKeyLength; request.Action == Action_ACTION_FIND && len(reply.GetNeeds()) != keyCount ||
		request.Action != Action_ACTION_FIND && len(reply.GetStates()) != keyCount {
		return nil, fmt.Errorf("node %s did not answer for %d files at the peer site", partner, keyCount)
	}
	return reply, nil
}

func (s *Service) searchPeerSite(keys []ids.FileKey) (*Reply, error) {
	return s.callPeerSite(&Request{Action: Action_ACTION_FIND, FileKeys: ids.JoinFileKeys(keys)})
}

func (s *Service) checkPeerSite(keys []ids.FileKey, ignoresRepairTime bool) (isRetained []bool, err error) {
	// This is the last call before a delete.
	if err := s.options.CheckQuarantinesEmpty(s.ctx); err != nil {
		return nil, err
	}
	reply, err := s.callPeerSite(&Request{FileKeys: ids.JoinFileKeys(keys), IgnoresRepairTime: ignoresRepairTime})
	if err != nil {
		return nil, err
	}
	for _, state := range reply.States {
		isRetained = append(isRetained, state != FileState_FILE_STATE_DELETABLE)
	}
	return isRetained, nil
}
