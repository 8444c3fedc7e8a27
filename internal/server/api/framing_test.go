package api

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// ambiguousStore applies each create, and then reports a timeout.
type ambiguousStore struct{ *fakeStore }

func (s ambiguousStore) CreateEnvelope(ctx context.Context, tenant ids.Tenant, request *envelope.Request, staged []storeapi.StagedFile, _ storeapi.WriteOptions) (storeapi.Receipt, error) {
	if _, err := s.ApplyAction(ctx, newFakeKey(tenant, request, 0), request, staged, storeapi.WriteOptions{}); err != nil {
		return storeapi.Receipt{}, err
	}
	return storeapi.Receipt{}, problem.Unavailablef(problem.ReasonTimeout, "the step is not confirmed")
}

func TestRequestWithInvalidTrailerIsRefusedBeforeItIsSubmitted(t *testing.T) {
	f := newFixture(t)
	f.options.Store = ambiguousStore{f.store}
	connection, body := f.startServer().openConnection(), encodeMultipart(testPart{"request", createJSON})
	connection.sendText(fmt.Sprintf(
		"POST /v1/envelopes HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\nContent-Length: 1\r\n\r\n",
		f.tenantToken, multipartHeaders["Content-Type"], len(body), body))
	connection.receiveResponse().requireProblem(400, problem.InvalidRequest)
	_, envelopeCount := f.store.getCounts()
	require.Zero(t, envelopeCount)
}

func TestMultipartBodyNeedsItsFinalBoundary(t *testing.T) {
	f := newFixture(t).startServer()
	prefix := strings.TrimSuffix(encodeMultipart(testPart{"request", createJSON}), "--\r\n")
	for suffix, expectedStatus := range map[string]int{
		"": 400, "\r\n": 400, "\r\nContent-Type: text/plain\r\n": 400, "--": 201, "-- ": 201, "--\r\n": 201, "--\r\nepilogue": 201,
	} {
		for _, lineBreak := range []string{"\r\n", "\n"} {
			response := f.sendRequest("POST", "/v1/envelopes", strings.ReplaceAll(prefix+suffix, "\r\n", lineBreak), multipartHeaders)
			require.Equal(t, expectedStatus, response.status, "suffix %q, line break %q: %s", suffix, lineBreak, response.body)
		}
	}
}

func TestEmptyLineAfterBodyGetsNoResponse(t *testing.T) {
	connection := newFixture(t).startServer().openConnection()
	connection.sendHeader("POST", "/v1/envelopes", len(createJSON))
	connection.sendText(createJSON + "\r\n")
	connection.receiveResponse().requireStatus(201)
	require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
	connection.requireClosed()
}

// idleFeedStore ends a long poll only when its client disconnects.
type idleFeedStore struct{ *fakeStore }

func (idleFeedStore) ReadFeed(ctx context.Context, _ ids.Tenant, query storeapi.FeedQuery) (storeapi.FeedPage, error) {
	select {
	case <-query.Disconnected:
	case <-ctx.Done():
	}
	return storeapi.FeedPage{}, ctx.Err()
}

func TestLongPollOfHalfClosedConnectionGetsAPage(t *testing.T) {
	f := newFixture(t)
	f.options.Store = idleFeedStore{f.store}
	connection := f.startServer().openConnection()
	connection.sendHeader("GET", "/v1/events?wait_seconds=60", 0)
	require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
	connection.receiveResponse().requireStatus(200)
}

func TestDotSegmentsMatchNoRoute(t *testing.T) {
	f := newFixture(t).startServer()
	for _, path := range []string{"/v1/files/..", "/v1/files/."} {
		f.sendRequest("GET", path, "", nil).requireProblem(404, problem.NotFound)
	}
}

func TestRepeatedRangeHeaderSelectsTheWholeFile(t *testing.T) {
	connection := newFixture(t).startServer().openConnection()
	connection.sendHeader("GET", documentPath, 0, "Range: bytes=0-1", "Range: bytes=4-5")
	require.Equal(t, documentContent, connection.receiveResponse().requireStatus(200).body)
}

func TestNullMetadataValueIsAbsent(t *testing.T) {
	expected, err := parseAction([]byte(`{"type":"void","metadata":{"b":"1"}}`))
	require.NoError(t, err)
	actual, err := parseAction([]byte(`{"type":"void","metadata":{"a":null,"b":"1"}}`))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestExpiryTimeFollowsRFC3339(t *testing.T) {
	parseExpiry := func(text string) (*envelope.Request, error) {
		return parseCreate([]byte(`{"expires_at":"` + text + `",` + createJSON[1:]))
	}
	for _, text := range []string{"2030-01-01t00:00:00z", "2029-12-31T23:59:60Z", "2029-12-31T15:59:60.0-08:00", "2030-01-01T23:59:00+23:59"} {
		request, err := parseExpiry(text)
		require.NoError(t, err)
		require.Equal(t, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(), request.ExpiresAtUnixMicro, text)
	}
	for _, text := range []string{
		"2030-01-01T0:00:00Z", "2030-01-01T00:00:00,5Z", "2030-01-01T00:00:00+24:00", "2030-01-01T00:00:00+01:60", "2030-01-01T12:00:60Z",
		"2030-02-30T00:00:00Z", "1970-01-01T00:00:00Z",
	} {
		_, err := parseExpiry(text)
		require.ErrorContains(t, err, "expected an RFC 3339 time after 1970-01-01T00:00:00Z", text)
	}
}
