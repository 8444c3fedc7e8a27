package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
)

const tenantsPath = "/v1/admin/tenants"

// Tenant is the usage and the policy of a tenant.
type Tenant struct {
	// Name equals ID until the cluster has seen a request of the tenant or a change of its policy.
	Name string `json:"tenant"`
	ID   string `json:"tenant_id"`
	// EnvelopeCount omits purged envelopes. FileBytes is the size of the distinct files that the others list.
	EnvelopeCount int64 `json:"envelope_count"`
	FileBytes     int64 `json:"file_bytes"`
	// RecordBytes is the size of their steps.
	RecordBytes int64 `json:"record_bytes"`
	// RetainSeconds and QuotaBytes are 0 if they are not set.
	RetainSeconds int64    `json:"retain_seconds"`
	Holds         []string `json:"holds"`
	QuotaBytes    int64    `json:"quota_bytes"`
	Revision      int64    `json:"revision"`
	// IsEstimate means that FileBytes is computed from a sample.
	IsEstimate bool `json:"file_bytes_estimated,omitzero"`
	// IsUsageIncomplete means that envelopes from before an upgrade are still being counted.
	IsUsageIncomplete bool `json:"usage_incomplete,omitzero"`
	// IsPolicyIncomplete means that an update is in progress or was interrupted. Any UpdateTenant completes it.
	IsPolicyIncomplete bool `json:"policy_incomplete,omitzero"`
}

// TenantUpdate changes the policy of a tenant. Nil and empty fields change nothing.
type TenantUpdate struct {
	// RetainSeconds counts from the last step of a completed envelope. 0 ends the retention.
	RetainSeconds *int64 `json:"retain_seconds,omitzero"`
	// AllowsShorterRetention must be set to lower RetainSeconds.
	AllowsShorterRetention bool     `json:"confirm_shorter_retention,omitzero"`
	Holds                  []string `json:"hold,omitempty"`
	ReleasedHolds          []string `json:"release,omitempty"`
	// QuotaBytes limits the sum of Tenant.FileBytes and Tenant.RecordBytes. 0 removes the quota.
	QuotaBytes *int64 `json:"quota_bytes,omitzero"`
}

type tenantPage struct {
	Tenants    []Tenant `json:"tenants"`
	NextCursor string   `json:"next_cursor"`
}

func (c *Client) readTenantPage(ctx context.Context, query url.Values) (tenantPage, error) {
	return sendForJSON[tenantPage](ctx, c, &call{method: http.MethodGet, path: tenantsPath, query: query.Encode(), requiredMember: "tenants"})
}

// ListTenants visits every tenant by ascending ID, and ends after an error. It requires an operator's token.
func (c *Client) ListTenants(ctx context.Context) iter.Seq2[Tenant, error] {
	return func(yield func(Tenant, error) bool) {
		for query := (url.Values{}); ; {
			page, err := c.readTenantPage(ctx, query)
			if err != nil {
				yield(Tenant{}, err)
				return
			}
			for _, tenant := range page.Tenants {
				if !yield(tenant, nil) {
					return
				}
			}
			if query.Set("cursor", page.NextCursor); page.NextCursor == "" {
				return
			}
		}
	}
}

// GetTenant also succeeds for a name without data or a policy. It requires an operator's token.
func (c *Client) GetTenant(ctx context.Context, name string) (Tenant, error) {
	page, err := c.readTenantPage(ctx, url.Values{"tenant": {name}})
	if err != nil {
		return Tenant{}, err
	}
	if len(page.Tenants) != 1 || page.Tenants[0].Name != name {
		return Tenant{}, newVerificationError("response to GET %s does not describe only tenant %q", tenantsPath, name)
	}
	return page.Tenants[0], nil
}

// UpdateTenant returns once the policy is in force at both sites. No delayed attempt releases a hold or shortens
// a retention that is set after the call. It requires an operator's token.
func (c *Client) UpdateTenant(ctx context.Context, name string, update TenantUpdate) (Tenant, error) {
	current, err := c.GetTenant(ctx, name)
	if err != nil {
		return Tenant{}, err
	}
	body, err := newJSONBody(struct {
		TenantUpdate
		Name     string `json:"tenant"`
		Revision int64  `json:"revision"`
	}{update, name, current.Revision})
	if err != nil {
		return Tenant{}, err
	}
	return sendForJSON[Tenant](ctx, c, &call{method: http.MethodPost, path: tenantsPath, body: body, requiredMember: "revision"})
}
