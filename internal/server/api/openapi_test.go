package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

func loadDocument(t *testing.T) *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	// Other packages serve the paths with this tag through Options.Routes, so tests on a cluster check them.
	for path, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			if slices.Contains(operation.Tags, "operator") {
				document.Paths.Delete(path)
			}
		}
	}
	return document
}

func TestDocumentListsTheRoutes(t *testing.T) {
	var served, documented []string
	for _, route := range documentedRoutes {
		for method := range route.operations {
			served = append(served, fmt.Sprint(method, route.pattern, route.access == AccessPublic || route.access == accessLink))
		}
	}
	for path, item := range loadDocument(t).Paths.Map() {
		for method, operation := range item.Operations() {
			documented = append(documented, fmt.Sprint(method, path, operation.Security != nil))
		}
	}
	require.ElementsMatch(t, served, documented)
}

func TestDocumentListsTheProblemCodes(t *testing.T) {
	var served []any
	for code := range statusByCode {
		served = append(served, string(code))
	}
	require.ElementsMatch(t, served, loadDocument(t).Components.Schemas["Problem"].Value.Properties["code"].Value.Enum)
}

// contractChecker validates real exchanges against the document and records which it has seen.
type contractChecker struct {
	*fixture
	router       routers.Router
	seenStatuses map[string]map[string]bool
}

// checkExchange also validates the request, unless the server refuses it.
func (c *contractChecker) checkExchange(r testRequest, expectedStatus int) {
	t, name := c.t, fmt.Sprint(r.method, " ", r.path, " ", expectedStatus)
	response := c.sendBuiltRequest(c.buildRequest(r))
	require.Equal(t, expectedStatus, response.status, "%s: %s", name, response.body)

	request := c.buildRequest(r)
	route, pathParameters, err := c.router.FindRoute(request)
	require.NoError(t, err, name)
	c.seenStatuses[route.Operation.OperationID][fmt.Sprint(response.status)] = true
	options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true, SkipSettingDefaults: true}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: pathParameters, Route: route, Options: options}
	if response.status < http.StatusBadRequest {
		require.NoError(t, openapi3filter.ValidateRequest(t.Context(), input), name)
	}
	if contentType := response.header.Get("Content-Type"); contentType == contentTypeNDJSON {
		for line := range strings.Lines(response.body) {
			var value any
			require.NoError(t, json.Unmarshal([]byte(line), &value))
			require.NoError(t, route.Operation.Responses.Status(response.status).Value.Content[contentType].Schema.Value.VisitJSON(value), name)
		}
		return
	}
	require.NoError(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.status, Header: response.header, Options: options,
		Body: io.NopCloser(strings.NewReader(response.body)),
	}), name)
}

func (r testRequest) withHeaders(extra headers) testRequest {
	merged := headers{}
	maps.Copy(merged, r.headers)
	maps.Copy(merged, extra)
	r.headers = merged
	return r
}

func (r testRequest) withBody(body string) testRequest {
	r.body = body
	return r
}

func (r testRequest) withPath(path string) testRequest {
	r.path = path
	return r
}

func TestServerMatchesDocument(t *testing.T) {
	document := loadDocument(t)
	// The published schemas allow additions. Here an undocumented member must fail.
	for _, schema := range document.Components.Schemas {
		if len(schema.Value.Properties) > 0 {
			schema.Value.AdditionalProperties.Has = new(false)
		}
	}
	router, err := legacy.NewRouter(document)
	require.NoError(t, err)
	c := &contractChecker{fixture: newFixture(t), router: router, seenStatuses: map[string]map[string]bool{}}
	operations := map[string]*openapi3.Operation{}
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			operations[operation.OperationID], c.seenStatuses[operation.OperationID] = operation, map[string]bool{}
		}
	}
	// The store fails with injected once successCount further calls have succeeded.
	var injected atomic.Pointer[problem.Error]
	var successCount atomic.Int32
	c.store.intercept = func(context.Context) error {
		if err := injected.Load(); err != nil && successCount.Add(-1) < 0 {
			return err
		}
		return nil
	}
	c.startServer()

	asJSON, asBinary := headers{"Content-Type": "application/json"}, headers{"Content-Type": "application/octet-stream"}
	envelopePath, unknownHash := c.createEnvelope(), computeHash("unknown")
	put := testRequest{"PUT", "/v1/files/" + computeHash("put"), "put", asBinary}
	post := testRequest{"POST", "/v1/files", "post", asBinary}
	get, head := testRequest{method: "GET", path: documentPath}, testRequest{method: "HEAD", path: documentPath}
	create := testRequest{"POST", "/v1/envelopes", fullCreateJSON, asJSON}.withHeaders(headers{"Idempotency-Key": "create", "Prefer": "return=representation"})
	action := testRequest{"POST", envelopePath + "/actions", `{"type":"view","party_id":"p1","metadata":null}`, asJSON}
	read := testRequest{method: "GET", path: envelopePath + "?consistency=session&min_version=1"}
	purge := testRequest{method: "DELETE", path: envelopePath}
	list := testRequest{method: "GET", path: "/v1/envelopes?status=sent&external_id=x&created_from=2030-01-01T00:00:00Z&limit=5&cursor=next"}
	events := testRequest{method: "GET", path: "/v1/events?cursor=now&limit=5&wait_seconds=0"}
	bulk := testRequest{"POST", "/v1/bulk-sends", fullBulkJSON, asJSON}
	status, readiness := testRequest{method: "GET", path: "/v1/status"}, testRequest{method: "GET", path: "/readyz"}
	mode := testRequest{"PUT", "/v1/admin/site/mode", `{"mode":"active"}`, asJSON}.withHeaders(withToken(c.operatorToken))
	declare := testRequest{"POST", "/v1/admin/site/declare-peer-destroyed", "", withToken(c.operatorToken)}
	accept := testRequest{"POST", "/v1/admin/site/accept-lost-files", "", withToken(c.operatorToken)}
	filePlacement := get.withPath("/v1/file-placement")
	tenantRequests, operatorRequests := []testRequest{put, post, get, head, filePlacement, create, action, read, purge, bulk, list, events}, []testRequest{mode, declare, accept}
	holds := testRequest{method: "GET", path: envelopePath + "/holds"}
	hold, release := testRequest{method: "PUT", path: holds.path + "/case"}, testRequest{method: "DELETE", path: holds.path + "/case"}
	newLink := testRequest{"POST", documentPath + "/links", `{"name":"lease.bin","content_type":"a/b","disposition":"inline","lifetime_seconds":600}`, asJSON}
	linkPath := c.createLink(newLink.body).Path
	linkedRequests := []testRequest{get.withPath(linkPath), head.withPath(linkPath)}
	tenantRequests = append(tenantRequests, holds, hold, release, newLink)
	eventsByForm := testRequest{"POST", "/v1/events", "cursor=now&limit=5&wait_seconds=0", headers{"Content-Type": "application/x-www-form-urlencoded"}}
	tenantRequests = append(tenantRequests, eventsByForm)
	imported := testRequest{"POST", importsPattern, fullImportJSON, asJSON}.withHeaders(headers{"Prefer": "return=representation"})
	dryRun := imported.withPath(importDryRunPattern)
	tenantRequests = append(tenantRequests, imported, dryRun)
	checkAll := func(expectedStatus int, requests ...testRequest) {
		for _, request := range requests {
			c.checkExchange(request, expectedStatus)
		}
	}
	asMultipart := func(r testRequest) testRequest {
		return r.withHeaders(multipartHeaders).withBody(fmt.Sprintf(
			"--%[1]s\r\nContent-Disposition: form-data; name=request\r\nContent-Type: application/json\r\n\r\n%s\r\n--%[1]s--\r\n", testBoundary, r.body))
	}

	bulkVoid := testRequest{"POST", "/v1/bulk-sends/" + strings.Repeat("0f", digestLength) + "/void?cursor=next", `{"metadata":{"reason":"wrong file"}}`, asJSON}
	tenantRequests = append(tenantRequests, bulkVoid)
	checkAll(200, bulkVoid, bulkVoid.withBody(""), bulk.withHeaders(headers{"Accept": contentTypeJSON}))
	checkAll(400, bulkVoid.withBody(`{"files":[]}`), bulkVoid.withPath("/v1/bulk-sends/0f/void"), bulkVoid.withPath(bulkVoid.path+"&status=sent"))
	checkAll(413, bulkVoid.withBody(`{`+newMetadataJSON("k", 51)+`}`))
	checkAll(200, newLink)
	checkAll(204, testRequest{method: "OPTIONS", path: linkPath})
	checkAll(401, testRequest{method: "OPTIONS", path: linkPath + "x"})
	checkAll(400, newLink.withBody("{"))
	checkAll(404, newLink.withPath("/v1/files/"+unknownHash+"/links"))
	checkAll(413, newLink.withBody(strings.Repeat(" ", maxJSONLength+1)))
	for _, download := range linkedRequests {
		checkAll(200, download)
		checkAll(206, download.withHeaders(headers{"Range": "bytes=1-2"}))
		checkAll(304, download.withHeaders(headers{"If-None-Match": `"` + documentHash + `"`}))
		checkAll(401, download.withPath(linkPath+"x"))
		checkAll(416, download.withHeaders(headers{"Range": "bytes=100-"}))
		for _, code := range []problem.Code{problem.NotFound, problem.Overloaded, problem.Unavailable} {
			injected.Store(problem.Errorf(code, "injected"))
			checkAll(statusByCode[code], download)
		}
		injected.Store(nil)
	}
	checkAll(409, purge)
	checkAll(200, dryRun)
	checkAll(201, imported, asMultipart(imported))
	checkAll(200, dryRun)
	for _, request := range []testRequest{imported, dryRun} {
		checkAll(400, request.withBody("{"))
		checkAll(413, request.withBody(strings.Repeat(" ", maxJSONLength+1)))
		checkAll(422, request.withBody(strings.Replace(fullImportJSON, "Lease", "Loan", 1)))
	}
	checkAll(204, hold)
	checkAll(200, holds)
	checkAll(409, release.withHeaders(headers{holdsRevisionHeaderName: "0"}))
	checkAll(204, release.withHeaders(headers{holdsRevisionHeaderName: "1"}), release)
	checkAll(409, hold.withHeaders(headers{holdsRevisionHeaderName: "0"}))
	checkAll(400, hold.withPath(hold.path+"%0A"), release.withHeaders(headers{holdsRevisionHeaderName: "-1"}))
	checkAll(404, holds.withPath("/v1/envelopes/unknown/holds"), hold.withPath("/v1/envelopes/unknown/holds/case"), release.withPath("/v1/envelopes/unknown/holds/case"))
	checkAll(201, put, post, create, asMultipart(create))
	checkAll(200, put, post, get, head, filePlacement, action, asMultipart(action), read, bulk, status, readiness, declare, accept,
		action.withBody(strings.Replace(fullActionJSON, ":0,", ":3,", 1)).withHeaders(headers{"Idempotency-Key": "sign"}), read,
		testRequest{method: "OPTIONS", path: "/healthz"}, testRequest{method: "OPTIONS", path: "/readyz"},
		get.withPath("/healthz"), get.withPath("/v1/keys"), get.withPath("/openapi.json"))
	withOptions := func(r testRequest) testRequest {
		return r.withBody(`{"external_id":"x","expires_at":"9999-01-01T00:00:00+01:00","seal_mode":"manual",` + r.body[1:]).withHeaders(headers{"Idempotency-Key": ""})
	}
	manualPath := c.sendBuiltRequest(c.buildRequest(withOptions(create.withBody(createJSON)))).requireStatus(201).header.Get("Location")
	manualAction := action.withPath(manualPath + "/actions")
	checkAll(201, withOptions(create))
	checkAll(200, withOptions(bulk), manualAction.withBody(`{"type":"reassign","party_id":"p1","name":"B","email":"b@example.com"}`),
		manualAction.withBody(`{"type":"sign","party_id":"p1"}`), list, events,
		manualAction.withBody(`{"type":"seal","files":[{"sha256":"`+documentHash+`"}]}`), read.withPath(manualPath))
	checkAll(400, list.withPath("/v1/envelopes?limit=0"), events.withPath("/v1/events?limit=0"))
	checkAll(200, eventsByForm)
	checkAll(400, eventsByForm.withBody("limit=0"))
	checkAll(413, eventsByForm.withBody("cursor="+strings.Repeat("0", computeHeaderLimit(0))))
	checkAll(204, mode, purge)
	for _, download := range []testRequest{get, head} {
		checkAll(206, download.withHeaders(headers{"Range": "bytes=1-2"}))
		checkAll(304, download.withHeaders(headers{"If-None-Match": `"` + documentHash + `"`}))
		checkAll(400, download.withPath("/v1/files/malformed"))
		checkAll(404, download.withPath("/v1/files/"+unknownHash))
		checkAll(416, download.withHeaders(headers{"Range": "bytes=100-"}))
	}
	checkAll(400, put.withBody("other"), create.withBody("{"), action.withBody("{"), bulk.withBody("{"), mode.withBody("{}"), read.withPath(read.path+"x"))
	checkAll(404, purge.withPath("/v1/envelopes/unknown"), read.withPath("/v1/envelopes/unknown"), action.withPath("/v1/envelopes/unknown/actions"))
	checkAll(409, action)
	tooLong := strings.Repeat(" ", maxJSONLength+1)
	checkAll(413, create.withBody(tooLong), action.withBody(tooLong), mode.withBody(tooLong), bulk.withBody(`{`+newMetadataJSON("k", 51)+`}`))
	checkAll(422, create.withBody(createJSON), action.withHeaders(headers{"Idempotency-Key": "sign"}),
		bulk.withBody(strings.Replace(bulk.body, documentHash, unknownHash, 1)))
	for _, request := range slices.Concat(tenantRequests, operatorRequests, []testRequest{status}) {
		checkAll(401, request.withHeaders(headers{"Authorization": ""}))
	}
	for _, request := range tenantRequests {
		checkAll(403, request.withHeaders(withToken(c.operatorToken)))
	}
	checkAll(403, mode.withHeaders(withToken(c.tenantToken)), declare.withHeaders(withToken(c.tenantToken)), accept.withHeaders(withToken(c.tenantToken)))

	for code, requests := range map[problem.Code][]testRequest{
		problem.InvalidRequest:    {post},
		problem.NotFound:          {bulkVoid},
		problem.InvalidTransition: {mode, declare, accept},
		problem.Purged:            {create, action, read, holds, hold, release, imported, dryRun},
		problem.TooLarge:          {put, post, hold},
		problem.Overloaded:        append([]testRequest{status}, tenantRequests...),
		problem.Unavailable:       slices.Concat(tenantRequests, operatorRequests, []testRequest{status, readiness, {method: "OPTIONS", path: "/readyz"}}),
	} {
		injected.Store(problem.Errorf(code, "injected"))
		checkAll(statusByCode[code], requests...)
	}
	successCount.Store(1)
	checkAll(200, bulk) // One receipt and one error line.

	for id, operation := range operations {
		require.ElementsMatch(t, slices.Collect(maps.Keys(operation.Responses.Map())), slices.Collect(maps.Keys(c.seenStatuses[id])), id)
	}
}
