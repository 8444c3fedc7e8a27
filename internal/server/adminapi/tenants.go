package adminapi

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/store/tenants"
)

const (
	maxTenantUpdateSize = 1 << 20
	maxRetainSeconds    = int64(math.MaxInt64 / time.Second)
)

type tenantDocument struct {
	// Name is the hexadecimal id while the name is unknown.
	Name               string   `json:"tenant"`
	ID                 string   `json:"tenant_id"`
	EnvelopeCount      int64    `json:"envelope_count"`
	FileBytes          int64    `json:"file_bytes"`
	RecordBytes        int64    `json:"record_bytes"`
	RetainSeconds      int64    `json:"retain_seconds"`
	Holds              []string `json:"holds"`
	QuotaBytes         int64    `json:"quota_bytes"`
	Revision           int64    `json:"revision"`
	IsEstimate         bool     `json:"file_bytes_estimated,omitzero"`
	IsUsageIncomplete  bool     `json:"usage_incomplete,omitzero"`
	IsPolicyIncomplete bool     `json:"policy_incomplete,omitzero"`
}

type tenantPageDocument struct {
	Tenants    []tenantDocument `json:"tenants"`
	NextCursor string           `json:"next_cursor,omitzero"`
}

type tenantUpdateDocument struct {
	Name                   string   `json:"tenant"`
	RetainSeconds          *int64   `json:"retain_seconds"`
	Holds                  []string `json:"hold"`
	ReleasedHolds          []string `json:"release"`
	QuotaBytes             *int64   `json:"quota_bytes"`
	AllowsShorterRetention bool     `json:"confirm_shorter_retention"`
	SeenRevision           *int64   `json:"revision"`
}

// newTenantDocument takes the tenant's name if the request has it, or else "".
func newTenantDocument(tenant tenants.Tenant, name string) tenantDocument {
	id, policy := hex.EncodeToString(tenant.ID[:]), tenant.Policy
	return tenantDocument{
		Name: cmp.Or(name, policy.GetTenantName(), id), ID: id, EnvelopeCount: tenant.Usage.EnvelopeCount, FileBytes: tenant.Usage.FileBytes, RecordBytes: tenant.Usage.RecordBytes,
		RetainSeconds: int64(policy.GetRetention() / time.Second), Holds: policy.ListHolds(), QuotaBytes: policy.GetQuotaBytes(), Revision: policy.GetRevision(),
		IsEstimate: tenant.Usage.StandardError > 0, IsUsageIncomplete: tenant.IsUsageIncomplete, IsPolicyIncomplete: tenant.IsPolicyIncomplete,
	}
}

// GetTenantRoute returns the route that lists tenants and updates their policies.
func GetTenantRoute(service *tenants.Service) api.Route {
	// An update that cannot start writes no audit record.
	describe := func(request *http.Request) (target, detail string, err error) {
		target, detail, err = describeTenantUpdate(request)
		return target, detail, cmp.Or(err, service.CheckChangeAvailable())
	}
	return api.Route{
		Pattern: "/v1/admin/tenants", Access: api.AccessOperator,
		Policies: api.Policies{http.MethodPost: {Audit: &api.Audit{Operation: "tenant_set", Describe: describe, NeedsShards: true}}},
		Handlers: map[string]api.Handler{
			http.MethodGet: func(writer http.ResponseWriter, request *http.Request) error {
				page, err := listTenants(service, request)
				if err != nil {
					return err
				}
				return api.WriteJSON(writer, page)
			},
			http.MethodPost: func(writer http.ResponseWriter, request *http.Request) error {
				update, err := parseTenantUpdate(request.Body)
				if err != nil {
					return err
				}
				tenant, err := service.UpdateTenant(request.Context(), update)
				if err != nil {
					return err
				}
				return api.WriteJSON(writer, newTenantDocument(tenant, update.TenantName))
			},
		},
	}
}

func listTenants(service *tenants.Service, request *http.Request) (*tenantPageDocument, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil || len(query) > 1 || len(query["tenant"])+len(query["cursor"]) != len(query) {
		return nil, problem.Errorf(problem.InvalidRequest, "query %.200q must be empty, or have one parameter: tenant or cursor", request.URL.RawQuery)
	}
	if name := query.Get("tenant"); query.Has("tenant") {
		if err := auth.CheckTenantName(name); err != nil {
			return nil, problem.Errorf(problem.InvalidRequest, "%v", err)
		}
		tenant, err := service.FindTenant(request.Context(), name)
		return &tenantPageDocument{Tenants: []tenantDocument{newTenantDocument(tenant, name)}}, err
	}
	cursor, err := hex.DecodeString(query.Get("cursor"))
	if err != nil || len(cursor) != 0 && len(cursor) != len(ids.Tenant{}) {
		return nil, problem.Errorf(problem.InvalidRequest, "cursor %.80q is not the next_cursor of a page", query.Get("cursor"))
	}
	listed, nextCursor, err := service.ListTenants(request.Context(), cursor)
	page := &tenantPageDocument{Tenants: []tenantDocument{}, NextCursor: hex.EncodeToString(nextCursor)}
	for _, tenant := range listed {
		page.Tenants = append(page.Tenants, newTenantDocument(tenant, ""))
	}
	return page, err
}

func parseTenantUpdate(body io.Reader) (custody.TenantUpdate, error) {
	var document tenantUpdateDocument
	err := json.UnmarshalRead(io.LimitReader(body, maxTenantUpdateSize), &document, json.RejectUnknownMembers(true))
	if err = cmp.Or(err, auth.CheckTenantName(document.Name)); err != nil {
		return custody.TenantUpdate{}, problem.Errorf(problem.InvalidRequest, "the body is no update of a tenant: %.300v", err)
	}
	update := custody.TenantUpdate{
		TenantName: document.Name, QuotaBytes: document.QuotaBytes, Holds: document.Holds, ReleasedHolds: document.ReleasedHolds,
		AllowsShorterRetention: document.AllowsShorterRetention, SeenRevision: *cmp.Or(document.SeenRevision, new(int64(math.MaxInt64))),
	}
	if seconds := document.RetainSeconds; seconds != nil {
		if *seconds < 0 || *seconds > maxRetainSeconds {
			return update, problem.Errorf(problem.InvalidRequest, "retain_seconds is %d; expected 0 to %d", *seconds, maxRetainSeconds)
		}
		update.Retention = new(time.Duration(*seconds) * time.Second)
	}
	if failure := update.Validate(); failure != nil {
		return update, failure
	}
	return update, nil
}

func describeTenantUpdate(request *http.Request) (target, detail string, err error) {
	update, err := parseTenantUpdate(request.Body)
	var parts []string
	if update.Retention != nil {
		parts = append(parts, fmt.Sprint("retain ", *update.Retention))
	}
	if update.QuotaBytes != nil {
		parts = append(parts, fmt.Sprint("quota_bytes ", *update.QuotaBytes))
	}
	for _, name := range update.ReleasedHolds {
		parts = append(parts, fmt.Sprintf("release %q", name))
	}
	for _, name := range update.Holds {
		parts = append(parts, fmt.Sprintf("hold %q", name))
	}
	return update.TenantName, strings.Join(parts, ", "), err
}
