package clusterapi

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

func TestWriteDeadlineHasNotPassedAtANodeWhoseClockIsAhead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		deadline, err := time.Parse(time.RFC3339Nano, request.Header.Get(commanddeadline.HeaderName))
		assert.NoError(t, err)
		assert.True(t, deadline.After(time.Now().AddDate(20, 0, 0)), "the deadline is %s", deadline)
	}))
	defer server.Close()
	client := &Client{transport: server.Client().Transport.(*http.Transport)}
	body, err := client.sendToNode(t.Context(), server.URL, request{path: backupapi.CompletionPath, body: newBody([]byte("{}"))})
	require.NoError(t, err)
	require.NoError(t, body.Close())
}

const dialTimeout = 5 * time.Second

// silentTransport fails after dialTimeout for every host except respondingHost.
type silentTransport struct{ respondingHost string }

func (s silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == s.respondingHost {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	time.Sleep(dialTimeout)
	return nil, os.ErrDeadlineExceeded
}

func TestRequestsWaitForSilentNodesConcurrentlyAndOnce(t *testing.T) {
	for respondingHost, expectedErr := range map[string]error{"none": errNoLiveNode, "a40": nil} {
		t.Run(respondingHost, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, startTime := &Client{transport: silentTransport{respondingHost}}, time.Now()
				for index := range 40 {
					client.sites[ids.SiteA] = append(client.sites[ids.SiteA], &node{url: fmt.Sprintf("http://a%d", index+1)})
				}
				for range 256 {
					require.ErrorIs(t, client.sendToSite(t.Context(), ids.SiteA, request{path: "/"}, io.ReadCloser.Close), expectedErr)
					require.LessOrEqual(t, time.Since(startTime), 2*dialTimeout)
				}
			})
		})
	}
}
