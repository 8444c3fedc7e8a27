package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/storeapi"
)

func TestLongestFeedCursorIsWithinTheHeaderLimit(t *testing.T) {
	path := "/v1/events?cursor=" + strings.Repeat("0", config.MaxShardCount*storeapi.MaxFeedCursorLengthPerShard)
	for name, startServer := range map[string]func(*fixture){"plain": func(f *fixture) { f.startServer() }, "TLS": (*fixture).startTLSServer} {
		f := newFixture(t)
		f.options.ShardCount = config.MaxShardCount
		startServer(f)
		response, err := f.client.Do(f.buildRequest(testRequest{method: http.MethodGet, path: path}))
		require.NoError(t, err, name)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, name)
	}
}

func TestFeedTakesItsParametersFromAForm(t *testing.T) {
	f := newFixture(t)
	f.options.ShardCount = config.MaxShardCount
	f.startServer()
	longestCursor := strings.Repeat("0", config.MaxShardCount*storeapi.MaxFeedCursorLengthPerShard)
	for _, example := range []struct {
		path, form, expectedText string
		expectedStatus           int
	}{
		{"/v1/events", "limit=5&cursor=" + longestCursor, `"cursor":"next"`, http.StatusOK},
		{"/v1/events", "", `"cursor":"next"`, http.StatusOK},
		{"/v1/events", "limit=0", "limit is", http.StatusBadRequest},
		{"/v1/events?cursor=now", "", "as a form in the body", http.StatusBadRequest},
		{"/v1/events", "cursor=" + longestCursor + strings.Repeat("0", headerLengthBesideCursor), "too_large", http.StatusRequestEntityTooLarge},
	} {
		response := f.sendRequest(http.MethodPost, example.path, example.form, headers{"Content-Type": "application/x-www-form-urlencoded", "Expect": "100-continue"})
		require.Equal(t, example.expectedStatus, response.status, response.body)
		require.Contains(t, response.body, example.expectedText)
	}
}
