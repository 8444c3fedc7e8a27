package api

import (
	"fmt"
	"net/http"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
)

// Policy is the authorization and the audit rule of one method of a route.
type Policy struct {
	// Scopes has those of which a tenant's token needs one. A route with AccessTenant must set it for each method.
	Scopes auth.Scopes
	// Audit is nil for a tenant's operation that is not recorded. For an operator's method other than GET, nil means a
	// record that is named after the method and the pattern.
	Audit *Audit
	// IsQuery exempts an operator's POST that changes nothing from the audit log.
	IsQuery bool
}

// Policies maps HTTP methods to their policies. GET also covers HEAD.
type Policies map[string]Policy

// Audit describes the record that is durable before a handler runs.
type Audit struct {
	// Operation is the record's name, such as "purge".
	Operation string
	// Describe returns the record's target and detail, without personal data. It may read a body of up to 1 MiB, which the
	// handler then reads again. Its error refuses the request. The default target is the value of the route's wildcard, or the site.
	Describe func(*http.Request) (target, detail string, err error)
	// IsBulk makes all requests of a token in one hour share a record, if their Describe gives the same result or is nil.
	IsBulk bool
	// AllowsSingleSite lets a tenant's operation run while the other site is unreachable, and so has neither it nor its record.
	AllowsSingleSite bool
	// NeedsShards marks an operator's request that fails without the shards, so that it may also depend on them once the spool is full.
	NeedsShards bool
	// check, unless nil, runs before the record is written. It can refuse or answer a request that would change nothing.
	check func(*call) error
}

func (p Policies) getPolicy(method string) Policy {
	if method == http.MethodHead {
		method = http.MethodGet
	}
	return p[method]
}

// checkPolicies fails if a tenant can call a method that has no scope.
func (r route) checkPolicies() error {
	for method := range r.operations {
		if r.access&AccessTenant != 0 && r.policies.getPolicy(method).Scopes == 0 {
			return fmt.Errorf("route %s %s accepts a tenant's token, but its Policy has no Scopes", method, r.pattern)
		}
	}
	return nil
}

func checkTenantScope(identity auth.Identity, policy Policy) error {
	if !identity.Scopes.HasAny(policy.Scopes) {
		return problem.Errorf(codeForbidden, "this operation requires the scope %s, but the token has only %s", policy.Scopes, identity.Scopes)
	}
	return nil
}
