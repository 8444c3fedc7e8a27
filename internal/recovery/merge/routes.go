package merge

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/server/api"
)

// The paths of the operator's endpoints.
const (
	// ForksPath returns a ForkList, and with an envelope id appended a Fork that has records.
	ForksPath = "/v1/admin/forks"
	// ResolveSuffix follows the path of a fork, and takes a Resolution.
	ResolveSuffix = "/resolve"
	// AcknowledgeLossPath returns an Acknowledgement.
	AcknowledgeLossPath = "/v1/admin/site/acknowledge-loss"
)

// GetRoutes requires a service that has started.
func (s *Service) GetRoutes() []api.Route {
	forks := forkAdmin{s.live.Load(), s.options.ShardCount}
	return []api.Route{
		newRoute(http.MethodGet, ForksPath, forks.listForks),
		newRoute(http.MethodGet, ForksPath+"/{id}", forks.exportFork),
		newRoute(http.MethodPost, ForksPath+"/{id}"+ResolveSuffix, forks.resolveFork),
		newRoute(http.MethodPost, AcknowledgeLossPath, func(request *http.Request) (*Acknowledgement, error) { return s.acknowledgeLoss(request.Context()) }),
	}
}

func newRoute[Body any](method, pattern string, serve func(*http.Request) (Body, error)) api.Route {
	return api.Route{Pattern: pattern, Access: api.AccessOperator, Handlers: map[string]api.Handler{method: func(writer http.ResponseWriter, request *http.Request) error {
		body, err := serve(request)
		if err != nil {
			return err
		}
		return api.WriteJSON(writer, body)
	}}}
}

// Acknowledgement describes what the operator has given up.
type Acknowledgement struct {
	Loss shard.LossTotals `json:"loss"`
	// ReleasedCount counts the damaged replicas and disks that were deleted.
	ReleasedCount int `json:"released_replicas"`
}

func (s *Service) acknowledgeLoss(ctx context.Context) (*Acknowledgement, error) {
	acknowledged := &Acknowledgement{}
	var mutex sync.Mutex
	var calls errgroup.Group
	for id := range ids.Shard(s.options.ShardCount) {
		calls.Go(func() error {
			result, err := s.live.Load().submitOperation(ctx, id, newOperation(ids.EnvelopeKey{}, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_ACKNOWLEDGE_LOSS}))
			mutex.Lock()
			defer mutex.Unlock()
			acknowledged.Loss.AddReport(result.GetLoss())
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	counts, err := callLiveNodes[int](ctx, s, methodReleaseDamaged)
	if err != nil {
		return nil, errors.Join(problem.Unavailablef(problem.ReasonOutcomeUnknown, "a node has not released its damaged replicas; repeat the request"), err)
	}
	for _, count := range counts {
		acknowledged.ReleasedCount += count
	}
	return acknowledged, nil
}
