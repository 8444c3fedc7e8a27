package adminapi

import (
	"encoding/json"
	"io"
	"net/http"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/recovery/merge"
	"serafin.example/store/internal/server/api"
)

// The paths of the operator's endpoints.
const (
	// ForksPath returns a merge.ForkList, and with an envelope id appended a merge.Fork that has records.
	ForksPath = "/v1/admin/forks"
	// ResolveSuffix follows the path of a fork, and takes a merge.Resolution.
	ResolveSuffix = "/resolve"
	// AcknowledgeLossPath returns a merge.Acknowledgement.
	AcknowledgeLossPath = "/v1/admin/site/acknowledge-loss"
)

const maxResolutionSize = 1 << 10

// GetMergeRoutes requires a service that has started.
func GetMergeRoutes(service *merge.Service) []api.Route {
	forks := service.GetForkAdmin()
	return []api.Route{
		newRoute(http.MethodGet, ForksPath, nil, func(request *http.Request) (*merge.ForkList, error) {
			return forks.ListForks(request.Context())
		}),
		newRoute(http.MethodGet, ForksPath+"/{id}", api.Policies{http.MethodGet: {Audit: &api.Audit{Operation: "fork_export", NeedsShards: true}}}, func(request *http.Request) (*merge.Fork, error) {
			return forks.ExportFork(request.Context(), request.PathValue("id"))
		}),
		newRoute(http.MethodPost, ForksPath+"/{id}"+ResolveSuffix, api.AuditPost("fork_resolve", describeResolution), func(request *http.Request) (resolution merge.Resolution, _ error) {
			if err := json.NewDecoder(io.LimitReader(request.Body, maxResolutionSize)).Decode(&resolution); err != nil {
				return resolution, problem.Errorf(problem.InvalidRequest, "the body must be a JSON object with branch_id: %v", err)
			}
			return resolution, forks.ResolveFork(request.Context(), request.PathValue("id"), resolution)
		}),
		newRoute(http.MethodPost, AcknowledgeLossPath, api.AuditPost("site_acknowledge_loss", nil), func(request *http.Request) (*merge.Acknowledgement, error) {
			isLossConfirmed, err := api.ParseConfirmationQuery(request.URL.RawQuery, "confirm_data_loss")
			if err != nil {
				return nil, err
			}
			return service.AcknowledgeLoss(request.Context(), isLossConfirmed)
		}),
	}
}

func describeResolution(request *http.Request) (target, detail string, _ error) {
	var resolution merge.Resolution
	_ = json.NewDecoder(io.LimitReader(request.Body, maxResolutionSize)).Decode(&resolution) // The handler reports the error.
	return "", resolution.BranchID, nil
}

func newRoute[Body any](method, pattern string, policies api.Policies, serve func(*http.Request) (Body, error)) api.Route {
	return api.Route{Pattern: pattern, Access: api.AccessOperator, Policies: policies, Handlers: map[string]api.Handler{method: func(writer http.ResponseWriter, request *http.Request) error {
		body, err := serve(request)
		if err != nil {
			return err
		}
		return api.WriteJSON(writer, body)
	}}}
}
