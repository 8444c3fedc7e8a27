package audit

// A node of release 04f48ff refuses these methods, so no pass ends while one runs at the site.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/store/shardhost"
)

const (
	callTimeout = 5 * time.Second
	// pageTimeout covers a last batch of large files. A fetch outlives the page, so a repetition finds its result.
	pageTimeout = time.Minute
	// leadershipTimeout is the wait after which a node answers without one of its shards.
	leadershipTimeout = time.Second
	// maxHandlerCount leaves room for one call from each node of the largest site.
	maxHandlerCount = 512
)

type message[T any] interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func encodeRange(keys keyRange) *RangeRequest {
	return &RangeRequest{FirstKey: keys.first[:], LastKey: keys.last[:]}
}

func decodeRange(request *RangeRequest) (keys keyRange, err error) {
	keys = getLaneRange(0, 1)
	if keys.first, err = keys.decodeKey(request.FirstKey); err == nil {
		keys.last, err = keys.decodeKey(request.LastKey)
	}
	return keys, err
}

func (s *Service) registerHandlers() {
	registerHandler(s, transport.MethodAuditPage, withRange(s.servePage))
	registerHandler(s, transport.MethodAuditListReferences, withRange(s.serveReferences))
	registerHandler(s, transport.MethodAuditListCopies, withRange(func(keys keyRange) (*Listing, error) { return listCopies(s.options.Packs, keys) }))
	registerHandler(s, transport.MethodAuditResolveReferences, s.serveResolution)
	registerHandler(s, transport.MethodAuditReportPass, s.servePassReport)
	registerHandler(s, transport.MethodAuditGetToken, s.serveToken)
}

func (s *Service) serveToken(request *TokenRequest) (*TokenReply, error) {
	areCopiesVerified := request.VerificationId != 0 && s.options.Files.Repairer.CheckOwnCopies(request.VerificationId)
	return &TokenReply{Token: s.options.Files.Coverage.GetToken(), AreCopiesVerified: areCopiesVerified}, nil
}

func withRange[Reply any](serve func(keyRange) (*Reply, error)) func(*RangeRequest) (*Reply, error) {
	return func(request *RangeRequest) (*Reply, error) {
		keys, err := decodeRange(request)
		if err != nil {
			return nil, err
		}
		return serve(keys)
	}
}

func registerHandler[Request, Reply any, RequestPointer message[Request], ReplyPointer message[Reply]](
	s *Service, method transport.Method, serve func(RequestPointer) (ReplyPointer, error),
) {
	serveEncoded := func(payload []byte) ([]byte, error) {
		request := RequestPointer(new(Request))
		if err := request.UnmarshalVT(payload); err != nil {
			return nil, err
		}
		reply, err := serve(request)
		if err != nil {
			return nil, err
		}
		return reply.MarshalVT()
	}
	s.options.Transport.Handle(method, transport.ScopeSite, func(request *transport.Request) {
		if !s.handlerSlots.TryAcquire(1) {
			request.Fail(fmt.Errorf("the node is stopping or serves %d audit requests", maxHandlerCount))
			return
		}
		go func() {
			defer s.handlerSlots.Release(1)
			request.Answer(serveEncoded(request.Payload))
		}()
	})
}

func (s *Service) servePage(keys keyRange) (*PageReply, error) {
	ctx, cancel := context.WithTimeout(s.ctx, pageTimeout)
	defer cancel()
	var merged *page
	err := s.options.Budget.RunWork(ctx, pacing.WeightAudit, func() (err error) {
		merged, err = mergePage(ctx, s, s.options.ShardCount, keys)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(merged.unevictedKeys) > 0 && s.isEvictionEnabled() {
		// Cleanup drops such a file while either site evicts nothing. After an error, the next pass finds it again.
		_ = s.options.Packs.AddCandidates(merged.unevictedKeys, s.options.Packs.GetTime())
	}
	return merged.repairFiles(ctx, s.options.Files.Repairer.RestoreReferencedFiles, time.Now().Add(repairDuration))
}

func (s *Service) openSnapshots() []shardhost.IndexSnapshot {
	ctx, cancel := context.WithTimeout(s.ctx, leadershipTimeout)
	defer cancel()
	return s.options.Shards.OpenIndexSnapshots(ctx, nil, []byte{0xff})
}

func closeSnapshots(snapshots []shardhost.IndexSnapshot) {
	for _, snapshot := range snapshots {
		snapshot.Close()
	}
}

func (s *Service) serveReferences(keys keyRange) (*Listing, error) {
	snapshots := s.openSnapshots()
	defer closeSnapshots(snapshots)
	return listReferences(snapshots, s.options.ShardCount, keys), nil
}

func (s *Service) serveResolution(request *ResolveRequest) (*ResolveReply, error) {
	snapshots := s.openSnapshots()
	defer closeSnapshots(snapshots)
	return resolveReferences(snapshots, s.options.ShardCount, request.References)
}

func (s *Service) listReferences(ctx context.Context, keys keyRange) ([]*Listing, error) {
	return collectReplies(callLiveNodes[Listing](ctx, s, transport.MethodAuditListReferences, encodeRange(keys)))
}

func (s *Service) listCopies(ctx context.Context, keys keyRange) ([]*Listing, error) {
	return collectReplies(callLiveNodes[Listing](ctx, s, transport.MethodAuditListCopies, encodeRange(keys)))
}

func (s *Service) resolveReferences(ctx context.Context, request *ResolveRequest) ([]*ResolveReply, error) {
	return collectReplies(callLiveNodes[ResolveReply](ctx, s, transport.MethodAuditResolveReferences, request))
}

func collectReplies[Reply any](replies map[ids.NodeID]*Reply, err error) ([]*Reply, error) {
	return slices.Collect(maps.Values(replies)), err
}

// fetchTokens also reports whether all live nodes have completed the verification of their copies with verificationID, which may be 0.
func (s *Service) fetchTokens(ctx context.Context, verificationID uint64) (tokens tokenMap, areCopiesVerified bool, err error) {
	replies, err := callLiveNodes[TokenReply](ctx, s, transport.MethodAuditGetToken, &TokenRequest{VerificationId: verificationID})
	tokens, areCopiesVerified = tokenMap{}, true
	for node, reply := range replies {
		isVerified := reply.AreCopiesVerified || verificationID != 0 && s.isOfEarlierRelease(ctx, node) && s.options.Files.Repairer.CheckCopiesOf(node, verificationID)
		tokens[node], areCopiesVerified = reply.Token, areCopiesVerified && isVerified
	}
	return tokens, areCopiesVerified, err
}

// isOfEarlierRelease reports whether node is known to ignore TokenRequest.VerificationId.
func (s *Service) isOfEarlierRelease(ctx context.Context, node ids.NodeID) bool {
	if s.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	version, err := s.options.Transport.QuerySupportedVersion(ctx, node)
	return err == nil && version < clusterversion.CorrectedRules
}

// listLiveNodes always includes this node.
func (s *Service) listLiveNodes() []ids.NodeID {
	self := s.options.Transport.GetSelf()
	others := slices.DeleteFunc(slices.Clone(s.options.SiteMap.GetMap().GetNodes()), func(node ids.NodeID) bool { return node == self || !s.options.Liveness.IsUp(node) })
	return append(others, self)
}

// callLiveNodes fails unless every live node of the site answers.
func callLiveNodes[Reply, Request any, ReplyPointer message[Reply], RequestPointer message[Request]](
	ctx context.Context, s *Service, method transport.Method, request RequestPointer,
) (map[ids.NodeID]*Reply, error) {
	var mutex sync.Mutex
	replies := map[ids.NodeID]*Reply{}
	var calls errgroup.Group
	for _, node := range s.listLiveNodes() {
		calls.Go(func() error {
			reply, err := callNode[Reply, Request, ReplyPointer](ctx, s, node, method, callTimeout, request)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[node] = reply
			}
			return err
		})
	}
	return replies, calls.Wait()
}

// callNode also fails once node is down, so that a paused node holds up no page for all of timeout.
func callNode[Reply, Request any, ReplyPointer message[Reply], RequestPointer message[Request]](
	ctx context.Context, s *Service, node ids.NodeID, method transport.Method, timeout time.Duration, request RequestPointer,
) (*Reply, error) {
	payload, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	reply, results := new(Reply), make(chan error, 1)
	s.options.Transport.StartCall(node, transport.ChannelBulkBacklog, method, timeout, func(encoded []byte, err error) {
		if err == nil {
			err = ReplyPointer(reply).UnmarshalVT(encoded)
		}
		results <- err
	}, payload)
	for node == s.options.Transport.GetSelf() || s.options.Liveness.IsUp(node) {
		select {
		case err := <-results:
			if err != nil {
				return nil, fmt.Errorf("call node %s: %w", node, err)
			}
			return reply, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(checkInterval):
		}
	}
	return nil, fmt.Errorf("node %s is down", node)
}
