package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/flow/admission"
)

// shortTimeout is the progress timeout of the tests that wait for it. A pause of shortPause is far
// below it, and pauseCount of them are well above it.
const (
	shortTimeout = time.Second
	shortPause   = shortTimeout / 10
	pauseCount   = 20
)

func newTimeoutFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newFixture(t)
	f.limits.progressTimeout = shortTimeout
	return f
}

func waitForCancellation(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestRoutingErrors(t *testing.T) {
	f := newFixture(t).startServer()
	for _, path := range []string{"/", "/v1/unknown", "/v1/envelopes/", "/v1/envelopes/malformed", "/v1/envelopes/%ff"} {
		f.sendRequest("GET", path, "", nil).requireProblem(404, problem.NotFound)
	}
	response := f.sendRequest("PATCH", documentPath, "", nil)
	response.requireProblem(405, codeMethodNotAllowed)
	require.Equal(t, "GET, HEAD, PUT", response.header.Get("Allow"))
	f.sendRequest("HEAD", "/healthz", "", nil).requireStatus(200)
}

func TestAuthorization(t *testing.T) {
	f := newFixture(t).startServer()
	for _, value := range []string{"", "Bearer", "Bearer invalid", "Basic " + f.tenantToken, f.tenantToken} {
		response := f.sendRequest("GET", "/v1/status", "", headers{"Authorization": value})
		response.requireProblem(401, problem.Unauthenticated)
		require.Contains(t, response.header.Get("WWW-Authenticate"), "Bearer")
	}
	f.sendRequest("GET", "/v1/status", "", headers{"Authorization": "bearer  " + f.tenantToken}).requireStatus(200)
	f.sendRequest("PUT", "/v1/admin/site/mode", `{"mode":"draining"}`, withToken(f.operatorToken)).requireStatus(204)
	require.Equal(t, "draining", f.sendRequest("GET", "/v1/status", "", withToken(f.operatorToken)).decodeObject()["mode"])
	f.sendRequest("GET", "/debug/pprof/heap", "", nil).requireProblem(403, codeForbidden)
	for _, path := range []string{"", "heap", "profile?seconds=1", "trace?seconds=0.01"} {
		f.sendRequest("GET", "/debug/pprof/"+path, "", withToken(f.operatorToken)).requireStatus(200)
	}
}

func TestInternalErrorIsNotRevealed(t *testing.T) {
	f := newFixture(t)
	f.store.intercept = func(context.Context) error { return errors.New("private cause") }
	response := f.startServer().sendRequest("POST", "/v1/envelopes", createJSON, nil)
	require.Equal(t, problem.ReasonInternal, response.requireProblem(503, problem.Unavailable).Reason)
	require.NotContains(t, response.body, "private")
}

func TestStalledStoreTimesOut(t *testing.T) {
	f := newTimeoutFixture(t)
	f.store.intercept = waitForCancellation
	connection := f.startServer().openConnection()
	// The repeat shows that the timeout leaves the connection usable.
	for range 2 {
		connection.sendHeader("POST", "/v1/envelopes", len(createJSON))
		connection.sendText(createJSON)
		require.Equal(t, problem.ReasonTimeout, connection.receiveResponse().requireProblem(503, problem.Unavailable).Reason)
	}
}

func TestSmallFileAndItsStepShareOneTimeout(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		f.store.intercept = func(ctx context.Context) error { return clock.Sleep(ctx, shortTimeout-shortPause) }
		body := encodeMultipart(testPart{"request", newCreateJSON(computeHash("new"))}, testPart{content: "new"})
		response := f.startPipeServer().sendRequest("POST", "/v1/envelopes", body, multipartHeaders)
		require.Equal(t, problem.ReasonTimeout, response.requireProblem(503, problem.Unavailable).Reason)
	})
}

func TestStalledBodyTimesOut(t *testing.T) {
	f := newTimeoutFixture(t).startServer()
	var connections []*rawConnection
	for _, path := range []string{"/v1/files", "/v1/envelopes", "/v1/bulk-sends"} {
		for _, contentType := range []string{"application/json", multipartHeaders["Content-Type"]} {
			if path == "/v1/files" && contentType != "application/json" {
				contentType = "application/pdf" // A form is refused before its body is read.
			}
			connection := f.openConnection()
			connection.sendHeader("POST", path, 100, "Content-Type: "+contentType)
			connection.sendText("{")
			connections = append(connections, connection)
		}
	}
	for _, connection := range connections {
		require.Equal(t, problem.ReasonTimeout, connection.receiveResponse().requireProblem(503, problem.Unavailable).Reason)
		connection.requireClosed()
	}
}

func TestHTTP2(t *testing.T) {
	f := newTimeoutFixture(t)
	f.startTLSServer()
	f.sendRequest("GET", f.createEnvelope(), "", nil).requireStatus(200)
	require.Equal(t, documentContent, f.sendRequest("GET", documentPath, "", nil).body)
	require.Len(t, f.sendRequest("POST", "/v1/bulk-sends", bulkJSON, nil).decodeLines(), 3)

	stalled := f.buildRequest(testRequest{method: "POST", path: "/v1/files"})
	reader, writer := io.Pipe()
	defer writer.Close()
	stalled.Body, stalled.ContentLength = reader, -1
	f.sendBuiltRequest(stalled).requireProblem(503, problem.Unavailable)
}

func TestSlowUploadContinues(t *testing.T) {
	runWithFakeClock(t, func(_ *testing.T, f *fixture) {
		f.store.intercept = context.Context.Err
		connection := f.startPipeServer().openConnection()
		connection.sendHeader("POST", "/v1/files", pauseCount)
		for range pauseCount {
			time.Sleep(shortPause)
			connection.sendText("x")
		}
		connection.receiveResponse().requireStatus(201)
	})
}

func TestSlowBulkSendContinuesUntilItStalls(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		f.options.Store = scriptedBulkStore{f.store, func(ctx context.Context, emit func([]storeapi.RowResult) error) error {
			for rowIndex := range pauseCount {
				time.Sleep(shortPause)
				if err := errors.Join(ctx.Err(), emit([]storeapi.RowResult{{RowIndex: rowIndex}})); err != nil {
					return err
				}
			}
			return waitForCancellation(ctx)
		}}
		lines := f.startPipeServer().sendRequest("POST", "/v1/bulk-sends", newBulkJSON(`{"parties":[{"id":"p1"}]}`, pauseCount+1), nil).decodeLines()
		require.Len(t, lines, pauseCount+1)
		require.Nil(t, lines[pauseCount-1].Error)
		require.Equal(t, problem.ReasonTimeout, lines[pauseCount].Error.Reason)
	})
}

// downloadAfterPause stops reading for twice shortTimeout, with more data pending than socket buffers hold.
func downloadAfterPause(f *fixture) error {
	const size = 64 << 20
	f.options.Store = syntheticFileStore{f.store, size, size}
	response, err := f.startServer().client.Do(f.buildRequest(testRequest{method: "GET", path: documentPath}))
	require.NoError(f.t, err)
	defer response.Body.Close()
	time.Sleep(2 * shortTimeout)
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func TestSlowDownloadContinues(t *testing.T) {
	require.NoError(t, downloadAfterPause(newTimeoutFixture(t)))
}

func TestStalledDownloadIsAborted(t *testing.T) {
	f := newTimeoutFixture(t)
	f.limits.writeTimeout = shortPause
	require.Error(t, downloadAfterPause(f))
}

func TestEarlyRefusalKeepsConnectionReusable(t *testing.T) {
	connection := newFixture(t).startServer().openConnection()
	for _, length := range []int{10, 16 << 20} {
		connection.sendHeader("PUT", "/v1/files/malformed", length)
		connection.sendText(strings.Repeat("x", length))
		connection.receiveResponse().requireProblem(400, problem.InvalidRequest)
	}
	connection.sendHeader("GET", "/v1/status", 0)
	connection.receiveResponse().requireStatus(200)
}

func TestEarlyRefusalClosesStalledConnection(t *testing.T) {
	connection := newTimeoutFixture(t).startServer().openConnection()
	connection.sendHeader("PUT", "/v1/files/malformed", 10)
	connection.receiveResponse().requireProblem(400, problem.InvalidRequest)
	connection.requireClosed()
}

func TestLargeRecordsShareABudget(t *testing.T) {
	f := newFixture(t)
	path := f.startServer().createEnvelope()
	reassign := `{"type": "reassign", "party_id": "p1", "email": "p1@example.com", "name": "` + strings.Repeat("n", maxOrdinaryResponseSize) + `"}`
	f.sendRequest("POST", path+"/actions", reassign, nil).requireStatus(200)
	f.options.Admission = admission.NewController(3 * maxOrdinaryResponseSize) // The JSON has the last name twice.
	limited, read := newServer(f.options, f.limits), testRequest{method: "GET", path: path}
	require.Equal(t, http.StatusOK, f.newMemoryExchange(read).runOn(limited))
	f.sendRequest("POST", path+"/actions", reassign, nil).requireStatus(200)
	require.Equal(t, http.StatusTooManyRequests, f.newMemoryExchange(read).runOn(limited))
}

func TestLargeListPagesAreChargedToTheMemoryBudget(t *testing.T) {
	f := newFixture(t)
	create := strings.Replace(createJSON, `"name":"`, `"name":"`+strings.Repeat("n", 3*maxOrdinaryResponseSize), 1)
	f.startServer().sendRequest("POST", "/v1/envelopes", create, nil).requireStatus(201)
	for budget, expected := range map[int64]int{maxOrdinaryResponseSize: http.StatusTooManyRequests, 16 * maxOrdinaryResponseSize: http.StatusOK} {
		f.options.Admission = admission.NewController(budget)
		require.Equal(t, expected, f.newMemoryExchange(testRequest{method: "GET", path: "/v1/envelopes"}).runOn(newServer(f.options, f.limits)))
	}
}

func TestAdmissionRefusesAndRecovers(t *testing.T) {
	create, bulk := testRequest{"POST", "/v1/envelopes", createJSON, nil}, testRequest{"POST", "/v1/bulk-sends", bulkJSON, nil}
	limitMemory := func(byteCount int) func(*fixture) {
		return func(f *fixture) { f.options.Admission = admission.NewController(int64(byteCount)) }
	}
	for name, test := range map[string]struct {
		setLimit func(*fixture)
		request  testRequest
	}{
		"requestCount": {func(f *fixture) { f.limits.requestCount = 1 }, create},
		"jsonBytes":    {limitMemory(jsonMemoryFactor*len(createJSON) + 1), create},
		"bulkCount":    {func(f *fixture) { f.limits.bulkCount = 1 }, bulk},
		"bulkBytes":    {limitMemory(jsonMemoryFactor*len(bulkJSON) + 1), bulk},
		"fileBytes":    {limitMemory(3), testRequest{"POST", "/v1/files", "new", nil}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.setLimit(f)
			connection := f.startServer().openConnection()
			r := test.request
			// The interim response shows that the first request is admitted.
			connection.sendHeader(r.method, r.path, len(r.body), "Expect: 100-continue")
			connection.receiveResponse().requireStatus(http.StatusContinue)
			f.sendRequest(r.method, r.path, r.body, nil).requireProblem(429, problem.Overloaded)
			for _, path := range []string{"/healthz", "/readyz", "/v1/status"} {
				f.sendRequest("GET", path, "", withToken(f.operatorToken)).requireStatus(200)
			}
			connection.sendText(r.body)
			status := connection.receiveResponse().status
			require.Less(t, status, 300)
			connection.sendHeader(r.method, r.path, len(r.body))
			connection.sendText(r.body)
			require.Less(t, connection.receiveResponse().status, 300)
		})
	}
}
