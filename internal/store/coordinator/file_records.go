package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

const (
	// methodFindNodeReferences takes a shard.FileRequest, and returns NodeReferences.
	methodFindNodeReferences = transport.MethodCoordinatorFindNodeReferences
	// methodFindReferences takes a shard.FileRequest, and returns the shard.FileReply of the whole site.
	methodFindReferences = transport.MethodCoordinatorFindReferences
)

const (
	// fileRequestTimeout leaves time for an election.
	fileRequestTimeout = 3 * time.Second
	// fileAttemptTimeout ends the wait for a leader that was deposed before it replied.
	fileAttemptTimeout = time.Second
	// ledShardTimeout is the wait after which a node answers without one of its shards.
	ledShardTimeout = 250 * time.Millisecond
	// maxBackgroundSearches bounds a node's calls of FindReferenced, each of which occupies every shard.
	maxBackgroundSearches = 2
)

// fileRecords implements blob.Records with the shards of both sites.
type fileRecords struct {
	*shardClient
	status *StatusAggregator
	// catchUp belongs to the single caller of GetCatchUpState.
	catchUp     catchUpProgress
	searchSlots *semaphore.Weighted
}

func newFileRecords(shards *shardClient, status *StatusAggregator) *fileRecords {
	r := &fileRecords{shardClient: shards, status: status, searchSlots: semaphore.NewWeighted(maxBackgroundSearches)}
	r.handleInBackground(methodFindReferences, transport.ScopeCluster, r.serveReferences)
	r.handleInBackground(methodFindNodeReferences, transport.ScopeSite, r.serveNodeReferences)
	return r
}

func (r *fileRecords) GetCatchUpState() blob.CatchUpState {
	peer := r.status.fetchPeerSummary()
	if peer == nil {
		return blob.CatchUpRunning
	}
	return r.catchUp.updateState(r.status.collectSiteSummary(false), peer, r.options.ShardCount, time.Now())
}

func (r *fileRecords) OweFiles(ctx context.Context, files []ids.FileInfo) error {
	for page := range slices.Chunk(files, shard.MaxCleanupKeys) {
		request := &shard.FileRequest{IsDifference: true}
		for _, file := range page {
			request.Files = append(request.Files, shard.NewFileReference(file, true))
		}
		if _, err := r.callShard(ctx, r.getFileShard(page[0].Key), request); err != nil {
			return err
		}
	}
	return nil
}

// FindReferenced asks the peer site only if a file has no reference here, since this site may lack its latest steps.
func (r *fileRecords) FindReferenced(ctx context.Context, keys []ids.FileKey) (isReferenced []bool, err error) {
	if err := r.searchSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.searchSlots.Release(1)
	for page := range slices.Chunk(keys, shard.MaxCleanupKeys) {
		request := newFileRequest(page)
		found, err := r.findSiteReferences(ctx, request)
		if err == nil && slices.Contains(found.IsReferenced, false) {
			err = r.addPeerReferences(ctx, request, found)
		}
		if err != nil {
			return nil, err
		}
		isReferenced = append(isReferenced, found.IsReferenced...)
	}
	return isReferenced, nil
}

func newFileRequest(keys []ids.FileKey) *shard.FileRequest {
	request := &shard.FileRequest{}
	for _, key := range keys {
		request.Files = append(request.Files, shard.NewFileReference(ids.FileInfo{Key: key}, false))
	}
	return request
}

// findClusterReferences asks both sites at once. It waits for the peer site only if this one lacks a reference.
// With an error it returns the references that it has found.
func (r *fileRecords) findClusterReferences(ctx context.Context, keys []ids.FileKey) (*shard.FileReply, error) {
	request := newFileRequest(keys)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	foundAtPeer, peerErrors := newEmptyFileReply(request), make(chan error, 1)
	go func() { peerErrors <- r.addPeerReferences(ctx, request, foundAtPeer) }()
	found, err := r.findSiteReferences(ctx, request)
	if err != nil || !slices.Contains(found.IsReferenced, false) {
		return found, err
	}
	if err := <-peerErrors; err != nil {
		return found, err
	}
	return found, addReferences(found, foundAtPeer)
}

// findSiteReferences makes one call per node, and then one for each shard that no node has answered for.
func (r *fileRecords) findSiteReferences(ctx context.Context, request *shard.FileRequest) (*shard.FileReply, error) {
	return r.findReferencesWith(ctx, request, r.callShard)
}

type shardCallFunc func(context.Context, ids.Shard, *shard.FileRequest) (*shard.FileReply, error)

// findReferencesWith is findSiteReferences with callShard for the shards that no node has answered for.
func (r *fileRecords) findReferencesWith(ctx context.Context, request *shard.FileRequest, callShard shardCallFunc) (*shard.FileReply, error) {
	ctx, cancel := context.WithTimeout(ctx, fileRequestTimeout)
	defer cancel()
	total := newEmptyFileReply(request)
	for index, file := range request.Files {
		if len(file.Key) == ids.FileKeyLength && r.options.Files.Coverage.HasUnreachableMisplacedHolder(ids.FileKey(file.Key)) {
			total.UncertainIndexes = append(total.UncertainIndexes, uint32(index))
		}
	}
	hasAnswered := r.addNodeReferences(ctx, request, total)
	if !slices.Contains(total.IsReferenced, false) {
		return total, nil
	}
	var mutex sync.Mutex
	var calls errgroup.Group
	for id := range ids.Shard(r.options.ShardCount) {
		if hasAnswered[id] {
			continue
		}
		calls.Go(func() error {
			reply, err := callShard(ctx, id, request)
			mutex.Lock()
			defer mutex.Unlock()
			return cmp.Or(err, addReferences(total, reply))
		})
	}
	return total, calls.Wait()
}

func (r *fileRecords) addNodeReferences(ctx context.Context, request *shard.FileRequest, total *shard.FileReply) (hasAnswered map[ids.Shard]bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*ledShardTimeout)
	defer cancel()
	payload, _ := (&shard.FileRequest{Files: request.Files, Filter: request.Filter, IsSurveyed: r.options.Shards.CanSurvey()}).MarshalVT()
	var replies []*NodeReferences
	terms := multiraft.TermSet{}
	for _, encoded := range r.options.Transport.StreamReplies(ctx, r.options.SiteMap.GetMap().GetNodes(), r.options.Liveness.IsUp, methodFindNodeReferences, payload) {
		if reply := new(NodeReferences); reply.UnmarshalVT(encoded) == nil {
			replies = append(replies, reply)
			terms.AddReports(slices.DeleteFunc(reply.Terms, r.options.SiteMap.GetMap().IsGroupReplaced))
		}
		// Any node may know of a damaged hot copy, but only the leaders have locators.
		if request.Filter == shard.FileFilter_FILE_FILTER_ARCHIVED && countAnsweredShards(replies, terms) == r.options.ShardCount {
			break
		}
	}
	hasAnswered = make(map[ids.Shard]bool, r.options.ShardCount)
	for _, reply := range replies {
		reply.resolveClaims(terms)
		if addReferences(total, &shard.FileReply{IsReferenced: reply.IsReferenced, UncertainIndexes: reply.UncertainIndexes, Locations: reply.Locations}) != nil {
			continue
		}
		for _, id := range reply.Shards {
			hasAnswered[ids.Shard(id)] = true
		}
	}
	return hasAnswered
}

func countAnsweredShards(replies []*NodeReferences, terms multiraft.TermSet) int {
	hasAnswered := map[uint32]bool{}
	for _, reply := range replies {
		resolved := &NodeReferences{Shards: slices.Clone(reply.Shards), Claims: reply.Claims}
		resolved.resolveClaims(terms)
		for _, id := range resolved.Shards {
			hasAnswered[id] = true
		}
	}
	return len(hasAnswered)
}

// resolveClaims adds the claimed shards to Shards if terms confirms all of them. Otherwise it clears IsReferenced, because
// a deposed leader may have a reference that is purged.
func (n *NodeReferences) resolveClaims(terms multiraft.TermSet) {
	if slices.ContainsFunc(n.Claims, func(claim *multiraft.TermReport) bool { return !terms.ConfirmsClaim(claim) }) {
		clear(n.IsReferenced)
		n.Locations = nil
	} else {
		n.addShards(n.Claims)
	}
}

func (n *NodeReferences) addShards(claims []*multiraft.TermReport) {
	for _, claim := range claims {
		n.Shards = append(n.Shards, uint32(claim.Group))
	}
}

func (r *fileRecords) serveNodeReferences(payload []byte) ([]byte, error) {
	request := new(shard.FileRequest)
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	keys := make([]ids.FileKey, len(request.Files))
	for index, file := range request.Files {
		if len(file.Key) != ids.FileKeyLength {
			return nil, fmt.Errorf("file key %d has %d bytes, expected %d", index, len(file.Key), ids.FileKeyLength)
		}
		keys[index] = ids.FileKey(file.Key)
	}
	ctx, cancel := context.WithTimeout(context.Background(), ledShardTimeout)
	defer cancel()
	indexesByShard, claims, err := r.options.Shards.FindReferences(ctx, keys, request.IsSurveyed)
	if err != nil {
		return nil, err
	}
	filterCtx, cancelFilter := context.WithTimeout(context.Background(), ledShardTimeout)
	defer cancelFilter()
	found, err := r.applyFilter(filterCtx, request, indexesByShard)
	if err != nil {
		return nil, err
	}
	reply := &NodeReferences{IsReferenced: found.IsReferenced, Locations: found.Locations}
	if request.IsSurveyed {
		reply.Claims, reply.Terms = claims, r.options.Shards.ReportTerms()
	} else {
		reply.addShards(claims)
	}
	for index, key := range keys {
		if r.options.Files.Losses.IsUnreadable(key) {
			reply.UncertainIndexes = append(reply.UncertainIndexes, uint32(index))
		}
	}
	return reply.MarshalVT()
}

func newEmptyFileReply(request *shard.FileRequest) *shard.FileReply {
	return &shard.FileReply{IsReferenced: make([]bool, len(request.Files))}
}

func addReferences(total, reply *shard.FileReply) error {
	if len(reply.GetIsReferenced()) != len(total.IsReferenced) {
		return fmt.Errorf("the reply has %d results, expected %d", len(reply.GetIsReferenced()), len(total.IsReferenced))
	}
	for index, isReferenced := range reply.GetIsReferenced() {
		total.IsReferenced[index] = total.IsReferenced[index] || isReferenced
	}
	total.UncertainIndexes = append(total.UncertainIndexes, reply.GetUncertainIndexes()...)
	total.Locations = append(total.Locations, reply.GetLocations()...)
	return nil
}

func (r *fileRecords) addPeerReferences(ctx context.Context, request *shard.FileRequest, total *shard.FileReply) error {
	ctx, cancel := context.WithTimeout(ctx, fileRequestTimeout)
	defer cancel()
	payload, _ := request.MarshalVT()
	reply := awaitFirstReply(ctx, r.selectLiveNodes(r.options.GetPeerNodes()), func(node ids.NodeID) *shard.FileReply {
		encoded, err := r.options.Transport.Call(ctx, node, transport.ChannelRequest, methodFindReferences, payload)
		if reply := new(shard.FileReply); err == nil && reply.UnmarshalVT(encoded) == nil {
			return reply
		}
		return nil
	})
	if reply == nil || addReferences(total, reply) != nil {
		return problem.Unavailablef(problem.ReasonPeerUnreachable, "site %s cannot tell whether an envelope lists the file", r.site.GetPeer())
	}
	return nil
}

// awaitFirstReply asks a further one of nodes after a nil reply or fileAttemptTimeout. Earlier calls continue,
// because a search that waits for a shard takes as long on every node.
func awaitFirstReply(ctx context.Context, nodes []ids.NodeID, callNode func(ids.NodeID) *shard.FileReply) *shard.FileReply {
	replies := make(chan *shard.FileReply, len(nodes))
	for order, pendingCount := rand.Perm(len(nodes)), 0; len(order)+pendingCount > 0 && ctx.Err() == nil; {
		if len(order) > 0 {
			node := nodes[order[0]]
			order, pendingCount = order[1:], pendingCount+1
			go func() { replies <- callNode(node) }()
		}
		select {
		case reply := <-replies:
			if pendingCount--; reply != nil {
				return reply
			}
		case <-time.After(fileAttemptTimeout):
		}
	}
	return nil
}

func (r *fileRecords) serveReferences(payload []byte) ([]byte, error) {
	var request shard.FileRequest
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	found, err := r.findSiteReferences(context.Background(), &shard.FileRequest{Files: request.Files})
	if err != nil {
		return nil, err
	}
	return found.MarshalVT()
}

// callShardWithQuorum is callShard, but fails at once unless a majority of the shard's nodes is up.
func (r *fileRecords) callShardWithQuorum(ctx context.Context, id ids.Shard, request *shard.FileRequest) (*shard.FileReply, error) {
	nodes, upCount := r.options.SiteMap.GetMap().GetShardNodes(id), 0
	for _, node := range nodes {
		if r.options.Liveness.IsUp(node) {
			upCount++
		}
	}
	if 2*upCount <= len(nodes) {
		return nil, problem.Unavailablef(problem.ReasonNoQuorum, "%d of the %d nodes of shard %d at site %s are up", upCount, len(nodes), id, r.site)
	}
	return r.callShard(ctx, id, request)
}

// callShard repeats request, which is idempotent, until fileRequestTimeout.
func (r *fileRecords) callShard(ctx context.Context, id ids.Shard, request *shard.FileRequest) (*shard.FileReply, error) {
	ctx, cancel := context.WithTimeout(ctx, fileRequestTimeout)
	defer cancel()
	for delay := retryDelay; ; delay = min(2*delay, electionTimeout/4) {
		replies := make(chan *shard.FileReply, 1)
		r.options.Shards.StartCall(id, &shard.Call{FileRequest: request}, fileAttemptTimeout, func(reply *shard.Reply, _ error) { replies <- reply.GetFileReply() })
		select {
		case reply := <-replies:
			if reply != nil {
				return reply, nil
			}
		case <-ctx.Done():
		}
		if clock.Sleep(ctx, delay) != nil {
			return nil, problem.Unavailablef(problem.ReasonNoQuorum, "shard %d at site %s does not answer for its files", id, r.site)
		}
	}
}
