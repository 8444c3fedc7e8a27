package adminapi

import (
	"context"
	"net/http"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/store/archiver"
)

// GetArchiveRoutes serves the paths of package archiveapi on a node of site.
func GetArchiveRoutes(service *archiver.Service, site ids.Site) []api.Route {
	confirmLoss := func(ctx context.Context, request archiveapi.LossConfirmation) (archiveapi.LossConfirmation, error) {
		if !request.IsConfirmed {
			return request, problem.Errorf(problem.InvalidRequest, "confirm_data_loss must be true")
		}
		return request, service.ConfirmLoss(ctx)
	}
	return []api.Route{
		newArchiveRoute(site, archiveapi.AttachPath, "archive_attach", service.Attach),
		newArchiveRoute(site, archiveapi.AuditPath, "archive_audit", service.RequestAudit),
		newArchiveRoute(site, archiveapi.ConfirmLossPath, "archive_confirm_loss", confirmLoss),
	}
}

func newArchiveRoute[Request, Response any](site ids.Site, path, operation string, serve func(context.Context, Request) (Response, error)) api.Route {
	describe := func(*http.Request) (target, detail string, _ error) { return site.String(), "", nil }
	return newRoute(http.MethodPost, path, api.AuditPost(operation, describe), func(request *http.Request) (response Response, err error) {
		if named := request.URL.Query().Get("site"); named != site.String() {
			return response, problem.Errorf(problem.InvalidRequest, "query parameter site is %.20q, but this node belongs to site %s", named, site)
		}
		var body Request
		if err := readJSON(nil, request, &body); err != nil {
			return response, err
		}
		return serve(request.Context(), body)
	})
}
