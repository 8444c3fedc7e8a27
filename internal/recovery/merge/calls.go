package merge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

const (
	// callTimeout leaves time to answer an operator within the API's limit of 4 s.
	callTimeout = 3 * time.Second
	// replyMargin lets the leader's own, more specific timeout answer come first.
	replyMargin    = 300 * time.Millisecond
	callRetryDelay = 50 * time.Millisecond
	// maxLossChangeAttemptCount allows for the concurrent marks of all replicas of a shard.
	maxLossChangeAttemptCount = 12
)

func newOperation(key ids.EnvelopeKey, request *shard.MergeRequest) *shard.Operation {
	return &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: key[:], MergeRequest: request}
}

// submitOperations returns one result per operation, which may have a problem. It follows changes of leader.
func (l *LiveSite) submitOperations(ctx context.Context, id ids.Shard, operations []*shard.Operation) ([]*shard.Result, error) {
	for deadline := time.Now().Add(callTimeout); time.Now().Before(deadline); {
		replies, timeout := make(chan *shard.Reply, 1), max(time.Until(deadline), 0)
		call := &shard.Call{Operations: &shard.Operations{Operations: operations, TimeoutMilliseconds: uint32(timeout.Milliseconds())}}
		l.StartCall(id, call, timeout+replyMargin, func(reply *shard.Reply, _ error) { replies <- reply })
		select {
		case <-ctx.Done():
		case reply := <-replies:
			if results := reply.GetResults(); len(results) == len(operations) && !slices.ContainsFunc(results, (*shard.Result).GetNeedsRetry) {
				watchdog.ReportProgress(ctx)
				return results, nil
			}
		}
		if err := clock.Sleep(ctx, callRetryDelay); err != nil {
			return nil, err
		}
	}
	return nil, problem.Unavailablef(problem.ReasonNoQuorum, "shard %d has no leader, or is being rebuilt", id)
}

func (l *LiveSite) submitOperation(ctx context.Context, id ids.Shard, operation *shard.Operation) (*shard.MergeResult, error) {
	results, err := l.submitOperations(ctx, id, []*shard.Operation{operation})
	if err != nil {
		return nil, err
	}
	return results[0].MergeResult, results[0].GetError()
}

// submitLossChange sends an ACKNOWLEDGE_LOSS or a MARK_SOURCE that applies only to the state which this call has read, so that a
// late copy changes nothing. A shard below clusterversion.CorrectedRules applies the first request.
func (l *LiveSite) submitLossChange(ctx context.Context, id ids.Shard, request *shard.MergeRequest) (*shard.MergeResult, error) {
	requestID, token := rand.Uint64()|1, uint64(0)
	for range maxLossChangeAttemptCount {
		attempt := proto.CloneOf(request)
		attempt.LossRequestId, attempt.LossToken = requestID, token
		result, err := l.submitOperation(ctx, id, newOperation(ids.EnvelopeKey{}, attempt))
		if token = result.GetLossToken(); err != nil || token == 0 {
			return result, err
		}
	}
	return nil, problem.Unavailablef(problem.ReasonTimeout, "the loss report of shard %d keeps changing; repeat the request", id)
}

// describeShard succeeds only for a confirmed shard, once its whole log is final.
func (l *LiveSite) describeShard(ctx context.Context, id ids.Shard, checkpoints []*shard.LogPoint) (*shard.Description, error) {
	result, err := l.submitOperation(ctx, id, newOperation(ids.EnvelopeKey{}, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_DESCRIBE, Checkpoints: checkpoints}))
	return result.GetDescription(), err
}

// handleMethod serves the calls of callLiveNodes.
func handleMethod[Reply any](s *Service, method transport.Method, serve func() (Reply, error)) {
	s.options.Transport.Handle(method, transport.ScopeSite, func(request *transport.Request) {
		go func() {
			reply, serveErr := serve()
			payload, err := json.Marshal(reply)
			request.Answer(payload, errors.Join(serveErr, err))
		}()
	})
}

// callLiveNodes returns the replies of this site's live nodes, and an error if one is missing.
func callLiveNodes[Reply any](ctx context.Context, s *Service, method transport.Method) (replies []Reply, err error) {
	replies, _, err = callSiteNodes[Reply](ctx, s, method)
	return replies, err
}

// callSiteNodes is callLiveNodes, and also returns the nodes that it has not asked.
func callSiteNodes[Reply any](ctx context.Context, s *Service, method transport.Method) (replies []Reply, downNodes []ids.NodeID, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls errgroup.Group
	for _, node := range s.options.GetSiteNodes() {
		if node != s.options.Transport.GetSelf() && !s.options.IsUp(node) {
			downNodes = append(downNodes, node)
			continue
		}
		calls.Go(func() error {
			var reply Reply
			payload, err := s.options.Transport.Call(ctx, node, transport.ChannelRequest, method, nil)
			if err == nil {
				err = json.Unmarshal(payload, &reply)
			}
			if err != nil {
				return fmt.Errorf("query node %s: %w", node, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			replies = append(replies, reply)
			return nil
		})
	}
	err = calls.Wait()
	return replies, downNodes, err
}

func (l *LiveSite) findAbsentFiles(ctx context.Context, files []ids.FileInfo) ([]ids.FileInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return l.Files.FindAbsent(ctx, files)
}

// isAnyFileAbsent reports whether this site certainly lacks one of files, and the peer does too or is gone.
func (l *LiveSite) isAnyFileAbsent(ctx context.Context, files []ids.FileInfo) (bool, error) {
	if len(files) == 0 {
		return false, nil
	}
	absent, err := l.findAbsentFiles(ctx, files)
	if len(absent) == 0 || l.IsPeerSiteGone() {
		return len(absent) > 0, err
	}
	ctx, cancel := watchdog.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, file := range absent {
		if sizes, err := l.Files.Resolve(ctx, []ids.FileKey{file.Key}); err != nil || sizes[0] < 0 {
			return true, err
		}
	}
	return false, nil
}
