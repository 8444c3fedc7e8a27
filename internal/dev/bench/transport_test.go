package bench

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectTransport(t *testing.T) {
	hangStarted := make(chan struct{})
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/hang":
			close(hangStarted)
			<-request.Context().Done()
		case "/refuse":
			writer.WriteHeader(http.StatusTooManyRequests)
		default:
			_, _ = io.WriteString(writer, request.RemoteAddr)
		}
	}))
	defer server.Close()
	transport := &directTransport{tlsConfig: server.Client().Transport.(*http.Transport).TLSClientConfig}
	defer transport.CloseIdleConnections()
	// sendRequest returns the status and up to readLimit bytes of the body.
	sendRequest := func(ctx context.Context, path string, bodySize int, readLimit int64) (int, string, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, bytes.NewReader(make([]byte, bodySize)))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return 0, "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(io.LimitReader(response.Body, readLimit))
		return response.StatusCode, string(body), err
	}
	getLocalAddress := func(readLimit int64) string {
		_, address, err := sendRequest(t.Context(), "/", 1, readLimit)
		require.NoError(t, err)
		return address
	}

	firstAddress := getLocalAddress(100)
	require.Equal(t, firstAddress, getLocalAddress(100), "a finished connection is reused")
	getLocalAddress(1)
	require.NotEqual(t, firstAddress, getLocalAddress(100), "a connection with unread bytes is closed")

	status, _, err := sendRequest(t.Context(), "/refuse", 32<<20, 100)
	require.NoError(t, err)
	require.Equal(t, http.StatusTooManyRequests, status, "a refusal arrives although the body was not read")

	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-hangStarted; cancel() }()
	_, _, err = sendRequest(ctx, "/hang", 0, 100)
	require.Error(t, err)
}
