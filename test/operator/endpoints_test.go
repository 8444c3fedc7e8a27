package operator_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/prerequisite"
	"serafin.example/store/test/testcluster"
)

func TestHealthyCluster(t *testing.T) {
	t.Parallel()
	shared := startFixture(t, testcluster.Options{})
	id := completeEnvelope(t, shared.NewSiteClient("a")).ID
	for name, test := range map[string]func(*fixture, string){
		"OnlyOperatorsHaveAccess":       testAccess,
		"ResponsesMatchOpenAPI":         testOpenAPI,
		"MetricsMatchAlertsAndDocs":     testMetrics,
		"RefusedRequestsAreNotLogged":   testRefusedRequests,
		"TypeScriptClientSignsEnvelope": testTypeScriptClient,
	} {
		t.Run(name, func(t *testing.T) { test(&fixture{Cluster: shared.Cluster, t: t, clusterPath: shared.clusterPath}, id) })
	}
}

func listOperatorPaths(envelopeID string) []string {
	return []string{diagnostics.StatusPath, diagnostics.GetExplanationPath(envelopeID, testcluster.Tenant), keychange.Path, "/metrics"}
}

func testAccess(f *fixture, envelopeID string) {
	tenantToken := f.File.Tokens[testcluster.Tenant]
	for _, node := range []string{"a2", "b1"} {
		for _, path := range append(listOperatorPaths(envelopeID), "/debug/pprof/", "/debug/pprof/heap") {
			for token, expectedStatus := range map[string]int{"": http.StatusUnauthorized, tenantToken: http.StatusForbidden, f.File.OperatorToken: http.StatusOK} {
				require.Equal(f.t, expectedStatus, f.sendRequest(node, http.MethodGet, path, token, "").status, path)
			}
		}
	}
	require.Equal(f.t, http.StatusForbidden, f.sendRequest("a1", http.MethodPost, keychange.Path, tenantToken, "{}").status)
	for _, arguments := range [][]string{{"status"}, {"status", "--watch"}, {"explain", envelopeID, "--tenant", testcluster.Tenant}} {
		_, err := f.trySerafin(append(arguments, "--cluster", f.clusterPath, "--token", tenantToken)...)
		require.ErrorContains(f.t, err, "requires an operator's token")
	}
}

func testOpenAPI(f *fixture, envelopeID string) {
	t := f.t
	document, err := openapi3.NewLoader().LoadFromData([]byte(f.sendRequest("a1", http.MethodGet, "/openapi.json", "", "").body))
	require.NoError(t, err)
	// The published schemas allow additions. Here an undocumented member must fail.
	for _, schema := range document.Components.Schemas {
		if len(schema.Value.Properties) > 0 {
			schema.Value.AdditionalProperties.Has = new(false)
		}
	}
	router, err := legacy.NewRouter(document)
	require.NoError(t, err)
	checkExchange := func(method, path string, expectedStatus int) {
		result := f.sendRequest("b1", method, path, f.File.OperatorToken, "")
		require.Equal(t, expectedStatus, result.status, result.body)
		parsed, err := url.Parse(path)
		require.NoError(t, err)
		request := &http.Request{Method: method, URL: parsed}
		route, _, err := router.FindRoute(request)
		require.NoError(t, err, path)
		require.NoError(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
			Status:                 result.status, Header: result.header, Body: io.NopCloser(strings.NewReader(result.body)),
			Options: &openapi3filter.Options{IncludeResponseStatus: true, ExcludeResponseBody: path == "/status"},
		}), path)
	}
	for _, path := range append(listOperatorPaths(envelopeID), "/status", diagnostics.GetExplanationPath(envelopeID, "other")) {
		checkExchange(http.MethodGet, path, http.StatusOK)
	}
	checkExchange(http.MethodGet, diagnostics.GetExplanationPath("x", testcluster.Tenant), http.StatusBadRequest)
	checkExchange(http.MethodGet, diagnostics.GetExplanationPath(envelopeID, ""), http.StatusBadRequest)
	checkExchange(http.MethodPost, keychange.Path, http.StatusBadRequest)
}

func testMetrics(f *fixture, envelopeID string) {
	t, tenantToken := f.t, f.File.Tokens[testcluster.Tenant]
	sendVariedRequests := func(index int) {
		f.sendRequest("a3", http.MethodPost, fmt.Sprint("/v1/envelopes/", personalMarker, index, "/actions"), tenantToken, "{}")
		f.sendRequest("a3", http.MethodGet, fmt.Sprint("/", personalMarker, index), "", "")
		f.sendRequest("a3", fmt.Sprint("METHOD", index), "/healthz", "", "")
	}
	scrapeMetrics := func() string { return f.sendRequest("a3", http.MethodGet, "/metrics", f.File.OperatorToken, "").body }
	scrapeMetrics()
	sendVariedRequests(0)
	before := scrapeMetrics()
	for index := range 20 {
		sendVariedRequests(index)
	}
	metrics := scrapeMetrics()
	require.Equal(t, strings.Count(before, "\nserafin_"), strings.Count(metrics, "\nserafin_"), "the number of series")
	require.Contains(t, metrics, `serafin_http_requests_total{code="405",method="OTHER",node="a3",route="/healthz",site="a"} 21`)
	for _, series := range []string{`received_messages_total\{method="RaftFrame"`, `received_bytes_total\{method="RaftFrame"`, `sent_batches_total\{channel="raft"`} {
		require.Regexp(t, `serafin_rpc_`+series+`.*\} [1-9]`, metrics)
	}
	require.NotContains(t, metrics, personalMarker)
	require.NotContains(t, metrics, envelopeID)

	rules, documentation := readFile(t, repositoryRoot, "deploy/prometheus/alerts.yml"), readFile(t, repositoryRoot, "docs/monitoring.md")
	for _, name := range regexp.MustCompile(`serafin_[a-z_]+`).FindAllString(rules+documentation, -1) {
		require.Regexp(t, `(?m)^`+name+`(_bucket)?\{`, metrics, "metric %s is not exported", name)
	}
	for _, label := range regexp.MustCompile(`\{(\w+="[^"]*")\}`).FindAllStringSubmatch(strings.ReplaceAll(rules, `up{job="serafin"}`, ""), -1) {
		require.Contains(t, metrics, label[1])
	}
	for _, match := range regexp.MustCompile(`# TYPE (serafin_\w+)|alert: (\w+)`).FindAllStringSubmatch(metrics+rules, -1) {
		require.Contains(t, documentation, "`"+match[1]+match[2]+"`")
	}
	runbook := strings.ToLower(readFile(t, repositoryRoot, "docs/runbook.md"))
	for _, match := range regexp.MustCompile(`runbook\.md#([\w-]+)`).FindAllStringSubmatch(rules, -1) {
		require.Contains(t, runbook, "\n## "+strings.ReplaceAll(match[1], "-", " ")+"\n")
	}
	command{input: metrics}.runProgram(t, prerequisite.FindTool(t, "promtool"), "check", "metrics")
}

// testRefusedRequests puts personal data and tokens where the server quotes them in its errors.
func testRefusedRequests(f *fixture, envelopeID string) {
	token := f.File.Tokens[testcluster.Tenant]
	for _, request := range []struct{ method, path, token, body string }{
		{http.MethodGet, "/v1/status", token + "x", ""},
		{http.MethodGet, "/v1/status?access_token=" + token, "", ""},
		{http.MethodGet, "/v1/envelopes?pending_email=" + personalMarker + "@example.com&cursor=" + personalMarker, token, ""},
		{http.MethodGet, "/v1/files/" + personalMarker, token, ""},
		{http.MethodPut, "/v1/files/" + strings.Repeat("0", 64), token, personalMarker},
		{http.MethodPost, "/v1/envelopes", token, `{"` + personalMarker},
		{http.MethodPost, "/v1/envelopes", token, `{"parties":[{"id":"p1","role":"` + personalMarker + `"}]}`},
		{http.MethodPost, "/v1/envelopes/" + envelopeID + "/actions", token, `{"type":"sign","party_id":"` + personalMarker + `"}`},
		{http.MethodPost, "/v1/bulk-sends", token, `{"rows":[{"parties":[{"email":"` + personalMarker + `"}]}]}`},
		{http.MethodPost, keychange.Path, f.File.OperatorToken, `{"change":"` + token + `"}`},
	} {
		require.GreaterOrEqual(f.t, f.sendRequest("a1", request.method, request.path, request.token, request.body).status, http.StatusBadRequest, request.path)
	}
	f.requireCleanLogs()
	require.Contains(f.t, readFile(f.t, f.Directory, "logs", "a1.log"), `"level":"DEBUG"`)
}

func testTypeScriptClient(f *fixture, _ string) {
	t, npm := f.t, prerequisite.FindTool(f.t, "npm")
	project := command{directory: t.TempDir(), environment: []string{"SERAFIN_TOKEN=" + f.File.Tokens[testcluster.Tenant], "REDOCLY_TELEMETRY=off"}}
	require.NoError(t, os.CopyFS(project.directory, os.DirFS("typescript")))
	require.NotContains(t, readFile(t, "typescript", "package-lock.json"), `"resolved"`, "the lock file must name no registry")
	document := f.sendRequest("a1", http.MethodGet, "/openapi.json", "", "").body
	require.NoError(t, os.WriteFile(filepath.Join(project.directory, "openapi.json"), []byte(document), 0o600))
	project.runProgram(t, npm, "ci", "--prefer-offline", "--no-audit", "--no-fund")
	project.runProgram(t, npm, "run", "build")

	// The seal comes from a rotated key, so the library has to select it from the set by its id.
	f.runSerafin("keys", "rotate-seal-key", "--dir", f.Directory)
	id := strings.TrimSpace(project.runProgram(t, prerequisite.FindTool(t, "node"), "sign.js", f.GetNode("a1").URL, f.GetNode("b1").URL))
	record, err := f.NewClient().GetEnvelope(t.Context(), id)
	require.NoError(t, err)
	require.NotEmpty(t, record.Seal)
}
