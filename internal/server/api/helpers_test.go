package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	documentContent = "the content of lease.pdf"
	// testDeadline only keeps a failing test from hanging.
	testDeadline = 30 * time.Second
)

var (
	documentHash = computeHash(documentContent)
	documentPath = "/v1/files/" + documentHash
	createJSON   = newCreateJSON(documentHash)
	bulkJSON     = newBulkJSON(`{"parties":[{"id":"p1"}]}`, 3)
)

func computeHash(content string) string { return ids.Hash(sha256.Sum256([]byte(content))).String() }

func newCreateJSON(hashes ...string) string {
	var documents []string
	for index, hash := range hashes {
		documents = append(documents, fmt.Sprintf(`{"name":"%d.pdf","sha256":%q}`, index, hash))
	}
	return `{"title":"Lease","parties":[{"id":"p1","name":"A. Tenant","email":"tenant@example.com"}],"documents":[` + strings.Join(documents, ",") + `]}`
}

func newBulkJSON(row string, rowCount int) string {
	return `{"documents":[{"sha256":"` + documentHash + `"}],"rows":[` + strings.Repeat(row+",", rowCount-1) + row + `]}`
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// fixture is a server on a fakeStore that holds the document for the tenant "demo".
type fixture struct {
	t                                      testing.TB
	store                                  *fakeStore
	options                                Options
	limits                                 limits
	server                                 *server
	client                                 *http.Client
	dial                                   dialFunc
	address, baseURL                       string
	tenantToken, otherToken, operatorToken string
	issueToken                             func(tenantName string, scopes auth.Scopes) string
}

// newFixture returns a fixture that the test can adjust before startServer.
func newFixture(t testing.TB) *fixture {
	key, err := auth.NewSigningKey()
	require.NoError(t, err)
	sealer, err := envelope.NewSealer(key)
	require.NoError(t, err)
	issueToken := func(tenantName string, scopes auth.Scopes) string {
		token, err := auth.IssueToken(key, auth.Claims{TenantName: tenantName, Scopes: scopes, IsOperator: tenantName == "", ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		return token
	}
	store := &fakeStore{sealer: sealer, files: map[ids.FileKey][]byte{}, envelopes: map[ids.EnvelopeKey]*fakeEnvelope{}, mode: storeapi.ModeActive}
	_, err = store.PutFile(t.Context(), ids.NewTenant("demo"), storeapi.FileContent{Body: strings.NewReader(documentContent)})
	require.NoError(t, err)
	keys := jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key}}
	verifier, links := auth.NewVerifier(keys), LinkOptions{GetTime: time.Now, IsEnabled: func() bool { return true }}
	linkKey, err := auth.DeriveLinkKey(key)
	require.NoError(t, err)
	verifier.SetLinkKey(linkKey)
	return &fixture{
		t: t, store: store, limits: defaultLimits, options: Options{Store: store, Verifier: verifier, Links: links, GetSealKeys: func() jose.JSONWebKeySet { return keys }},
		tenantToken: issueToken("demo", auth.AllScopes), otherToken: issueToken("other", auth.AllScopes), operatorToken: issueToken("", 0), issueToken: issueToken, dial: new(net.Dialer).DialContext,
	}
}

func (f *fixture) startServer() *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	return f.startServerOn(listener)
}

func (f *fixture) startServerOn(listener net.Listener) *fixture {
	f.server, f.address, f.baseURL = newServer(f.options, f.limits), listener.Addr().String(), "http://"+listener.Addr().String()
	f.client = &http.Client{Transport: &http.Transport{DialContext: f.dial}}
	go func() { _ = f.server.http.Serve(listener) }() // It ends with the cleanup.
	f.t.Cleanup(func() { f.server.http.Close() })
	return f
}

// startTLSServer makes the client use HTTP/2.
func (f *fixture) startTLSServer() {
	source := httptest.NewUnstartedServer(nil)
	source.EnableHTTP2 = true
	source.StartTLS()
	source.Close()
	f.options.TLSConfig = source.TLS
	f.startServer()
	f.client, f.baseURL = source.Client(), "https://"+f.address
}

// headers are set on a request. An empty value removes the header.
type headers map[string]string

func withToken(token string) headers { return headers{"Authorization": "Bearer " + token} }

type testRequest struct {
	method, path, body string
	headers            headers
}

type testResponse struct {
	t      testing.TB
	status int
	header http.Header
	body   string
}

func (f *fixture) buildRequest(r testRequest) *http.Request {
	ctx, cancel := context.WithTimeout(f.t.Context(), testDeadline)
	f.t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, r.method, f.baseURL+r.path, strings.NewReader(r.body))
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.tenantToken)
	for name, value := range r.headers {
		if request.Header.Set(name, value); value == "" {
			request.Header.Del(name)
		}
	}
	return request
}

func (f *fixture) sendRequest(method, path, body string, headers headers) testResponse {
	return f.sendBuiltRequest(f.buildRequest(testRequest{method, path, body, headers}))
}

func (f *fixture) sendBuiltRequest(request *http.Request) testResponse {
	response, err := f.client.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return f.readResponse(response)
}

func (f *fixture) readResponse(response *http.Response) testResponse {
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return testResponse{f.t, response.StatusCode, response.Header, string(body)}
}

// createEnvelope returns the path of a new envelope with the signer "p1".
func (f *fixture) createEnvelope() string {
	return f.sendRequest("POST", "/v1/envelopes", createJSON, nil).requireStatus(201).header.Get("Location")
}

func (r testResponse) requireStatus(status int) testResponse {
	r.t.Helper()
	require.Equal(r.t, status, r.status, "body: %.300s", r.body)
	return r
}

func (r testResponse) decodeObject() (object map[string]any) {
	require.NoError(r.t, json.Unmarshal([]byte(r.body), &object))
	return object
}

func (r testResponse) requireProblem(status int, code problem.Code) (document problemDocument) {
	r.t.Helper()
	r.requireStatus(status)
	require.Equal(r.t, "application/problem+json", r.header.Get("Content-Type"))
	require.NoError(r.t, json.Unmarshal([]byte(r.body), &document))
	require.Equal(r.t, code, document.Code, r.body)
	require.Equal(r.t, status, document.Status)
	require.Equal(r.t, status == 429 || status == 503, document.Retryable)
	require.Equal(r.t, document.Retryable, r.header.Get("Retry-After") != "")
	require.Equal(r.t, status == 503, document.Reason != "")
	return document
}

// testPart is a part of a multipart body. The default name is the hash of the content.
type testPart struct{ name, content string }

const testBoundary = "test-boundary"

var multipartHeaders = headers{"Content-Type": "multipart/form-data; boundary=" + testBoundary}

func encodeMultipart(parts ...testPart) string {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	_ = writer.SetBoundary(testBoundary) // The boundary is valid, and a bytes.Buffer never fails.
	for _, part := range parts {
		_ = writer.WriteField(cmp.Or(part.name, computeHash(part.content)), part.content)
	}
	writer.Close()
	return body.String()
}

// rawConnection lets a test control when each byte of a request is sent.
type rawConnection struct {
	net.Conn
	fixture *fixture
	reader  *bufio.Reader
}

func (f *fixture) openConnection() *rawConnection {
	connection, err := f.dial(f.t.Context(), "tcp", f.address)
	require.NoError(f.t, err)
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(testDeadline)))
	f.t.Cleanup(func() { connection.Close() })
	return &rawConnection{connection, f, bufio.NewReader(connection)}
}

func (c *rawConnection) sendText(text string) {
	_, err := io.WriteString(c, text)
	require.NoError(c.fixture.t, err)
}

func (c *rawConnection) sendHeader(method, path string, contentLength int, extraLines ...string) {
	c.sendText(fmt.Sprintf("%s %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n",
		method, path, c.fixture.tenantToken, contentLength, strings.Join(append(extraLines, ""), "\r\n")))
}

func (c *rawConnection) receiveResponse() testResponse {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.fixture.t, err)
	defer response.Body.Close()
	return c.fixture.readResponse(response)
}

func (c *rawConnection) requireClosed() {
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.fixture.t, err, io.EOF)
}
