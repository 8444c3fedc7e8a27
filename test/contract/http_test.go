package contract_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

type (
	object = map[string]any
	array  = []any
)

var httpClient = &http.Client{
	Timeout:       testcluster.Timeout,
	Transport:     &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// endpoint is a node together with the token that requests to it carry.
type endpoint struct {
	process
	token string
}

type request struct {
	method, path, key string
	header            map[string]string
	body              []byte
	// stream replaces body. It is sent in chunked encoding unless streamSize is set.
	stream     io.Reader
	streamSize int64
}

type response struct {
	status int
	header http.Header
	body   []byte
}

func newGet(path string) request { return request{method: http.MethodGet, path: path} }

// newPost returns a request with a JSON body. A body of type string is sent as it is.
func newPost(path, key string, body any) request {
	return request{
		method: http.MethodPost, path: path, key: key, body: encodeJSON(body),
		header: map[string]string{"Content-Type": "application/json"},
	}
}

func encodeJSON(value any) []byte {
	if text, isText := value.(string); isText {
		return []byte(text)
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// mergeObjects returns a copy of base with the members of overrides. A nil value removes the member.
func mergeObjects(base, overrides object) object {
	merged := maps.Clone(base)
	maps.Copy(merged, overrides)
	maps.DeleteFunc(merged, func(_ string, value any) bool { return value == nil })
	return merged
}

// openResponse returns the answer with its body unread.
func (e endpoint) openResponse(r request) (*http.Response, error) {
	body := r.stream
	if body == nil {
		body = bytes.NewReader(r.body)
	}
	outgoing, err := http.NewRequest(r.method, e.URL+r.path, body)
	if err != nil {
		return nil, err
	}
	if r.streamSize > 0 {
		outgoing.ContentLength = r.streamSize
	}
	if e.token != "" {
		outgoing.Header.Set("Authorization", "Bearer "+e.token)
	}
	if r.key != "" {
		outgoing.Header.Set("Idempotency-Key", r.key)
	}
	for name, value := range r.header {
		outgoing.Header.Set(name, value)
	}
	if outgoing.URL.Scheme == "https" {
		return getHTTP2Client().Do(outgoing)
	}
	return httpClient.Do(outgoing)
}

// trySend makes one attempt.
func (e endpoint) trySend(r request) (response, error) {
	incoming, err := e.openResponse(r)
	if err != nil {
		return response{}, err
	}
	defer incoming.Body.Close()
	body, err := io.ReadAll(incoming.Body)
	return response{status: incoming.StatusCode, header: incoming.Header, body: body}, err
}

// hasRetryableRow reports whether a row of a bulk send got 429 or 503.
func (r response) hasRetryableRow() bool {
	return r.status == http.StatusOK && r.header.Get("Content-Type") == "application/x-ndjson" && bytes.Contains(r.body, []byte(`"retryable":true`))
}

// trySendWithRetries repeats a request after 429 and 503 if the contract makes that safe.
func (e endpoint) trySendWithRetries(r request) (response, error) {
	isRepeatable := r.stream == nil && (r.method != http.MethodPost || r.key != "" || r.path == "/v1/files")
	for start := time.Now(); ; time.Sleep(pollInterval) {
		answer, err := e.trySend(r)
		isRetryable := answer.status == http.StatusServiceUnavailable || answer.status == http.StatusTooManyRequests || answer.hasRetryableRow()
		if err != nil || !isRetryable || !isRepeatable || time.Since(start) > testcluster.Timeout {
			return answer, err
		}
	}
}

func (e endpoint) send(t *testing.T, r request) response {
	t.Helper()
	answer, err := e.trySendWithRetries(r)
	require.NoError(t, err)
	return answer
}

func (e endpoint) sendOnce(t *testing.T, r request) response {
	t.Helper()
	answer, err := e.trySend(r)
	require.NoError(t, err)
	return answer
}

// sendConcurrently calls send with each index below count at once, and returns the answers by index.
func sendConcurrently(t *testing.T, count int, send func(index int) (response, error)) []response {
	t.Helper()
	answers, errs := make([]response, count), make([]error, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { answers[index], errs[index] = send(index) })
	}
	group.Wait()
	for _, err := range errs {
		require.NoError(t, err)
	}
	return answers
}

func (r response) decodeObject(t *testing.T, expectedStatus int, expectedMediaType string) (value object) {
	t.Helper()
	require.Equal(t, expectedStatus, r.status, "%.500s", r.body)
	r.requireMediaType(t, expectedMediaType)
	require.True(t, utf8.Valid(r.body))
	require.NoError(t, json.Unmarshal(r.body, &value))
	return value
}

func (r response) requireMediaType(t *testing.T, expected string) {
	t.Helper()
	mediaType, _, err := mime.ParseMediaType(r.header.Get("Content-Type"))
	require.NoError(t, err)
	require.Equal(t, expected, mediaType)
}

func (r response) requireJSON(t *testing.T, expectedStatus int) object {
	t.Helper()
	return r.decodeObject(t, expectedStatus, "application/json")
}

var statusByCode = map[string]int{
	"invalid_request": 400, "hash_mismatch": 400, "unauthenticated": 401, "not_found": 404,
	"version_conflict": 409, "invalid_transition": 409, "purged": 410, "too_large": 413,
	"file_not_found": 422, "idempotency_key_reused": 422, "overloaded": 429, "unavailable": 503,
}

// requireProblem checks an error answer, whose detail must contain each of detailParts.
func (r response) requireProblem(t *testing.T, expectedCode string, detailParts ...string) {
	t.Helper()
	expectedStatus := statusByCode[expectedCode]
	problem := r.decodeObject(t, expectedStatus, "application/problem+json")
	isRetryable := expectedCode == "overloaded" || expectedCode == "unavailable"
	requireMembers(t, object{"status": expectedStatus, "code": expectedCode, "retryable": isRetryable}, problem)
	require.NotEmpty(t, problem["title"])
	for _, part := range detailParts {
		require.Contains(t, problem["detail"], part)
	}
	if isRetryable {
		_, err := strconv.ParseUint(r.header.Get("Retry-After"), 10, 32)
		require.NoError(t, err, "Retry-After")
	}
	if expectedCode == "unavailable" {
		require.NotEmpty(t, problem["reason"])
	}
}

// requireMembers checks that actual has every member of expected, with an equal JSON value.
func requireMembers(t *testing.T, expected object, actual any) {
	t.Helper()
	selected := object{}
	for name := range expected {
		if value, isPresent := actual.(object)[name]; isPresent {
			selected[name] = value
		}
	}
	require.JSONEq(t, string(encodeJSON(expected)), string(encodeJSON(selected)), fmt.Sprintf("%.500s", encodeJSON(actual)))
}
