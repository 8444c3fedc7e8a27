package api

import (
	"net/http"
	"slices"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/keychange"
)

// monitoringPatterns are the routes whose GET reveals no personal data and starts no profiler.
var monitoringPatterns = []string{
	"/metrics", "/v1/status", "/v1/admin/status", "/v1/admin/envelopes/{id}/explanation", keychange.Path,
	"/v1/admin/nodes", "/v1/admin/nodes/{name}/safe-to-stop", "/v1/admin/forks",
	"/v1/admin/{path...}", // A starting node answers it with 503.
}

// checkOperatorScope refuses an operation that a restricted operator token does not cover.
func checkOperatorScope(identity auth.Identity, method, pattern string) error {
	switch {
	case identity.IsAuthority && pattern != keychange.Path:
		return problem.Errorf(codeForbidden, "a token of the certificate authority is valid only for %s", keychange.Path)
	case identity.IsReadOnly && (method != http.MethodGet && method != http.MethodHead || !slices.Contains(monitoringPatterns, pattern)):
		return problem.Errorf(codeForbidden, "this operation requires an operator's token that is not read-only")
	}
	return nil
}
