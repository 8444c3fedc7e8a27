package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var errPageReceived = errors.New("page received")

// followBehindGateway uses a gateway that publishes only /v1/, and answers 504 to each long poll.
func followBehindGateway(t *testing.T, isNodeUp bool) error {
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/", func(writer http.ResponseWriter, request *http.Request) {
		if isNodeUp && !request.URL.Query().Has("wait_seconds") {
			_, _ = io.WriteString(writer, `{"cursor":"next"}`)
			return
		}
		time.Sleep(3 * minLongPollWait)
		writer.WriteHeader(http.StatusGatewayTimeout)
	})
	gateway := httptest.NewServer(mux)
	defer gateway.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	api := newTestClient(t, Options{RetryTimeout: time.Second}, []string{gateway.URL})
	return api.FollowEvents(ctx, "", func(EventPage) error { return errPageReceived })
}

func TestGatewayRefusalOfProbeDoesNotRestartTheRetryTimeout(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, followBehindGateway(t, false), "retry timeout")
}

func TestFollowContinuesIfGatewayTimesOutOnlyLongPolls(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, followBehindGateway(t, true), errPageReceived)
}
