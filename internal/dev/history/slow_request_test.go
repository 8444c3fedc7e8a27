package history

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterfile"
)

func TestSlowRequestHasItsConnectDurationAndAnswerID(t *testing.T) {
	const dialDelay = 1100 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Request-Id", "answer-1")
		fmt.Fprint(writer, `{"keys": [], "site": "a"}`)
	}))
	t.Cleanup(server.Close)
	recorder, err := NewRecorder(t.Context(), &clusterfile.File{
		Tokens: map[string]string{"demo": "token"},
		Nodes:  []clusterfile.Node{{Name: "a1", Site: "a", URL: server.URL}, {Name: "b1", Site: "b", URL: server.URL}},
	}, 0)
	require.NoError(t, err)
	t.Cleanup(recorder.Close)
	recorder.transport.DisableKeepAlives = true
	recorder.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(dialDelay)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	operation := &Operation{}
	// The recorder abandons an attempt during which this process stalls.
	for attemptCount := 0; attemptCount < 3 && !operation.IsSuccess(); attemptCount++ {
		operation = recorder.ReadStatus(t.Context(), recorder.PickTarget("demo", "a"))
	}
	require.GreaterOrEqual(t, operation.ConnectDuration, dialDelay)
	require.LessOrEqual(t, operation.ConnectDuration, operation.Silence)
	require.Equal(t, "answer-1", operation.AnswerID)
}
