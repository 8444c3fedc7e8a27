package api

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/auth"
)

// The table of this test is openapi.json, so a new route needs an x-scopes member there.
func TestEachTenantOperationRequiresItsDocumentedScope(t *testing.T) {
	f, document, wildcard := newFixture(t).startServer(), loadDocument(t), regexp.MustCompile(`{\w+}`)
	for _, route := range documentedRoutes {
		if route.access&AccessTenant == 0 {
			continue
		}
		for method := range route.operations {
			documented, _ := document.Paths.Value(route.pattern).GetOperation(method).Extensions["x-scopes"].(string)
			expected, err := auth.ParseScopes(documented)
			require.NoError(t, err, "x-scopes of %s %s", method, route.pattern)
			for _, name := range auth.AllScopes.ListNames() {
				scope, err := auth.ParseScopes(name)
				require.NoError(t, err)
				response := f.sendRequest(method, wildcard.ReplaceAllString(route.pattern, "x"), "", withToken(f.issueToken("demo", scope)))
				require.Equal(t, !expected.HasAny(scope), response.status == http.StatusForbidden, "%s %s with scope %s", method, route.pattern, name)
			}
		}
	}
}

func TestTenantRouteWithoutScopeStopsTheServer(t *testing.T) {
	extra := Route{Pattern: "/extra", Access: AccessTenant, Handlers: map[string]Handler{http.MethodGet: nil, http.MethodPut: nil}}
	extra.Policies = Policies{http.MethodGet: {Scopes: auth.ScopeRead}}
	require.PanicsWithError(t, "route PUT /extra accepts a tenant's token, but its Policy has no Scopes", func() { NewServer(Options{Routes: []Route{extra}}) })
}

func TestReceiptHasNoRecordWithoutReadScope(t *testing.T) {
	f := newFixture(t).startServer()
	for scopes, hasRecord := range map[auth.Scopes]bool{auth.ScopeWrite: false, auth.DefaultScopes: true} {
		sent := headers{"Authorization": "Bearer " + f.issueToken("demo", scopes), "Prefer": "return=representation"}
		require.Equal(t, hasRecord, strings.Contains(f.sendRequest("POST", "/v1/envelopes", createJSON, sent).requireStatus(201).body, `"record"`))
	}
}
