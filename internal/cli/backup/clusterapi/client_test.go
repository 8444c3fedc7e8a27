package clusterapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/commanddeadline"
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
