package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

func TestEnvelopeLifecycle(t *testing.T) {
	f := newFixture(t).startServer()
	const text = `<a> & \u0000 \u2028 \ud83d\ude00 é`
	curlDefault := headers{"Content-Type": "application/x-www-form-urlencoded"}
	path := f.sendRequest("POST", "/v1/envelopes", strings.Replace(createJSON, "Lease", text, 1), curlDefault).requireStatus(201).header.Get("Location")
	f.sendRequest("POST", path+"/actions", `{"type":"view","party_id":"p1","expected_version":0}`, nil).requireProblem(409, problem.VersionConflict)
	f.sendRequest("POST", path+"/actions", `{"type":"view","party_id":"p2"}`, nil).requireProblem(400, problem.InvalidRequest)
	receipt := f.sendRequest("POST", path+"/actions", `{"type":"sign","party_id":"p1","expected_version":1}`, nil).requireStatus(200).decodeObject()
	require.Equal(t, "completed", receipt["status"])
	f.sendRequest("POST", path+"/actions", `{"type":"void"}`, nil).requireProblem(409, problem.InvalidTransition)

	record := f.sendRequest("GET", path+"?min_version=2", "", nil).requireStatus(200).decodeObject()
	require.Equal(t, "<a> & \x00 \u2028 😀 é", record["title"])
	keysJSON := f.sendRequest("GET", "/v1/keys", "", headers{"Authorization": ""}).requireStatus(200).body
	var keys jose.JSONWebKeySet
	require.NoError(t, json.Unmarshal([]byte(keysJSON), &keys))
	require.True(t, keys.Keys[0].IsPublic())
	seal, err := jose.ParseSignedCompact(record["seal"].(string), []jose.SignatureAlgorithm{jose.EdDSA})
	require.NoError(t, err)
	payload, err := seal.Verify(keys)
	require.NoError(t, err)
	require.Contains(t, string(payload), receipt["step_hash"])

	for _, minVersion := range []string{"3", "4294967297"} {
		f.sendRequest("GET", path+"?min_version="+minVersion, "", nil).requireProblem(503, problem.Unavailable)
	}
	for _, minVersion := range []string{"", "-1", "x", "3;", "%zz"} {
		f.sendRequest("GET", path+"?min_version="+minVersion, "", nil).requireProblem(400, problem.InvalidRequest)
	}
	f.sendRequest("GET", path, "", withToken(f.otherToken)).requireProblem(404, problem.NotFound)
}

func TestIdempotencyKey(t *testing.T) {
	f := newFixture(t).startServer()
	require.NotEqual(t, f.createEnvelope(), f.createEnvelope())
	key := strings.Repeat("é", maxIdempotencyKeyLength)
	first := f.sendRequest("POST", "/v1/envelopes", createJSON, headers{"Idempotency-Key": key}).requireStatus(201)
	repeat := f.sendRequest("POST", "/v1/envelopes", encodeMultipart(testPart{"request", createJSON}, testPart{content: documentContent}),
		headers{"Idempotency-Key": key, "Content-Type": multipartHeaders["Content-Type"]}).requireStatus(201)
	require.Equal(t, first.body, repeat.body)
	f.sendRequest("POST", "/v1/bulk-sends", bulkJSON, headers{"Idempotency-Key": key}).requireProblem(422, problem.IdempotencyKeyReused)

	for _, values := range [][]string{{""}, {key + "x"}, {"\xff"}, {"a", "b"}} {
		request := f.buildRequest(testRequest{"POST", "/v1/envelopes", createJSON, nil})
		request.Header["Idempotency-Key"] = values
		require.Contains(t, f.sendBuiltRequest(request).requireProblem(400, problem.InvalidRequest).Detail, "Idempotency-Key")
	}
}

func TestJSONLengthLimit(t *testing.T) {
	f := newFixture(t).startServer()
	for excess, status := range []int{201, 413} {
		body := createJSON + strings.Repeat(" ", maxJSONLength-len(createJSON)+excess)
		f.sendRequest("POST", "/v1/envelopes", body, nil).requireStatus(status)
		f.sendRequest("POST", "/v1/envelopes", encodeMultipart(testPart{"request", body}), multipartHeaders).requireStatus(status)
		chunked := f.buildRequest(testRequest{"POST", "/v1/envelopes", body, nil})
		chunked.ContentLength = -1
		f.sendBuiltRequest(chunked).requireStatus(status)
	}
}

func TestMultipartStagesEachFileOnce(t *testing.T) {
	f := newFixture(t).startServer()
	parts := []testPart{{name: "request"}}
	var hashes []string
	for _, size := range []int{0, 1, transferBufferSize - 1, transferBufferSize, 3 * transferBufferSize, 1, 2} {
		content := strings.Repeat("x", size)
		hashes, parts = append(hashes, computeHash(content)), append(parts, testPart{strings.ToUpper(computeHash(content)), content})
	}
	parts[0].content = newCreateJSON(append(hashes, documentHash)...)
	f.sendRequest("POST", "/v1/envelopes", encodeMultipart(parts...), multipartHeaders).requireStatus(201)
	var stagedHashes []string
	for _, file := range f.store.staged {
		stagedHashes = append(stagedHashes, file.Key.GetHash().String())
	}
	require.Equal(t, slices.Delete(hashes, 5, 6), stagedHashes)
}

func TestMultipartStagesSmallPartsConcurrently(t *testing.T) {
	const partCount = 5
	f := newFixture(t)
	// No StageFile returns until all have started.
	var mutex sync.Mutex
	callCount, allStarted := 0, make(chan struct{})
	f.store.intercept = func(ctx context.Context) error {
		mutex.Lock()
		if callCount++; callCount == partCount {
			close(allStarted)
		}
		mutex.Unlock()
		select {
		case <-allStarted:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	f.startServer()
	parts := []testPart{{name: "request"}}
	var hashes []string
	for index := range partCount {
		hashes, parts = append(hashes, computeHash(fmt.Sprint(index))), append(parts, testPart{content: fmt.Sprint(index)})
	}
	parts[0].content = newCreateJSON(hashes...)
	f.sendRequest("POST", "/v1/envelopes", encodeMultipart(parts...), multipartHeaders).requireStatus(201)
}

func TestMultipartRejections(t *testing.T) {
	request, file := testPart{"request", newCreateJSON(computeHash("new"))}, testPart{content: "new"}
	valid, corrupt := encodeMultipart(request, file), testPart{computeHash("new"), "corrupt"}
	for name, test := range map[string]struct {
		body         string
		code         problem.Code
		newFileCount int
	}{
		"no part":           {encodeMultipart(), problem.InvalidRequest, 0},
		"not multipart":     {createJSON, problem.InvalidRequest, 0},
		"file first":        {encodeMultipart(file, request), problem.InvalidRequest, 0},
		"invalid JSON":      {encodeMultipart(testPart{"request", strings.Replace(request.content, `"p1"`, `""`, 1)}, file), problem.InvalidRequest, 0},
		"unreferenced part": {encodeMultipart(request, testPart{content: "other"}), problem.InvalidRequest, 0},
		"second request":    {encodeMultipart(request, request), problem.InvalidRequest, 0},
		"excess part":       {encodeMultipart(request, file, file), problem.InvalidRequest, 1},
		"long part header":  {encodeMultipart(request, testPart{name: strings.Repeat("x", 2*maxPartHeaderLength)}), problem.InvalidRequest, 0},
		"truncated":         {valid[:strings.LastIndex(valid, "\r\n--")], problem.InvalidRequest, 0},
		"streamed mismatch": {encodeMultipart(request, corrupt), problem.HashMismatch, 0},
		"buffered mismatch": {encodeMultipart(testPart{"request", newCreateJSON(corrupt.name, documentHash)}, corrupt), problem.HashMismatch, 0},
		"repeated mismatch": {encodeMultipart(testPart{"request", newCreateJSON(corrupt.name, corrupt.name)}, file, corrupt), problem.HashMismatch, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t).startServer()
			f.sendRequest("POST", "/v1/envelopes", test.body, multipartHeaders).requireProblem(400, test.code)
			fileCount, envelopeCount := f.store.getCounts()
			require.Equal(t, 1+test.newFileCount, fileCount)
			require.Zero(t, envelopeCount)
		})
	}
	newFixture(t).startServer().sendRequest("POST", "/v1/envelopes", valid, headers{"Content-Type": "multipart/form-data"}).
		requireProblem(400, problem.InvalidRequest)
}

type bulkLine struct {
	Row        int
	EnvelopeID string `json:"envelope_id"`
	Error      *problemDocument
}

func (r testResponse) decodeLines() (lines []bulkLine) {
	require.Equal(r.t, "application/x-ndjson", r.requireStatus(200).header.Get("Content-Type"))
	for text := range strings.Lines(r.body) {
		var line bulkLine
		require.NoError(r.t, json.Unmarshal([]byte(text), &line))
		lines = append(lines, line)
	}
	return lines
}

func TestBulkSend(t *testing.T) {
	f := newFixture(t).startServer()
	body := `{"rows": [ {"parties":[{"id":"p1"}]} , {"metadata":{"b":"row","c":"row"},"parties":[{"id":"p2"}]} ],
		"title":"Policy","documents":[{"sha256":"` + documentHash + `"}],"metadata":{"a":"shared","b":"shared"}}`
	f.sendRequest("POST", "/v1/bulk-sends", strings.Replace(body, `"p2"`, `""`, 1), nil).requireProblem(400, problem.InvalidRequest)
	_, envelopeCount := f.store.getCounts()
	require.Zero(t, envelopeCount)

	lines := f.sendRequest("POST", "/v1/bulk-sends", body, headers{"Idempotency-Key": "k"}).decodeLines()
	require.Equal(t, lines, f.sendRequest("POST", "/v1/bulk-sends", body, headers{"Idempotency-Key": "k"}).decodeLines())
	for rowIndex, expected := range []map[string]any{{"a": "shared", "b": "shared"}, {"a": "shared", "b": "row", "c": "row"}} {
		record := f.sendRequest("GET", "/v1/envelopes/"+lines[rowIndex].EnvelopeID, "", nil).decodeObject()
		require.Equal(t, expected, record["metadata"])
		require.Equal(t, "Policy", record["title"])
	}
}

// scriptedBulkStore replaces SendBulk.
type scriptedBulkStore struct {
	*fakeStore
	sendBulk func(ctx context.Context, emit func([]storeapi.RowResult) error) error
}

func (s scriptedBulkStore) SendBulk(ctx context.Context, _ ids.Tenant, _ storeapi.BulkSend, emit func([]storeapi.RowResult) error) error {
	return s.sendBulk(ctx, emit)
}

func TestBulkSendGivesEveryRowOneLine(t *testing.T) {
	for _, finalErr := range []error{nil, errors.New("private cause"), context.DeadlineExceeded} {
		f := newFixture(t)
		f.options.Store = scriptedBulkStore{f.store, func(_ context.Context, emit func([]storeapi.RowResult) error) error {
			return errors.Join(emit([]storeapi.RowResult{{RowIndex: 2}, {RowIndex: 0, Err: problem.Errorf(problem.Overloaded, "busy")}}), finalErr)
		}}
		response := f.startServer().sendRequest("POST", "/v1/bulk-sends", bulkJSON, nil)
		require.NotContains(t, response.body, "private")
		lines := response.decodeLines()
		require.Len(t, lines, 3)
		require.Equal(t, []int{2, 0, 1}, []int{lines[0].Row, lines[1].Row, lines[2].Row})
		require.Nil(t, lines[0].Error)
		require.Equal(t, problem.Overloaded, lines[1].Error.Code)
		require.Equal(t, problem.Unavailable, lines[2].Error.Code)
	}
}
