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
