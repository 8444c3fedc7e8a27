package objectstore

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

type failedWriteKey struct{}

// TrackFailedWrites returns a context that sets hasFailed once an S3 request other than a read has got a connection and no
// 2xx response. That includes the requests that the library repeats, whose failures no caller sees, although the store may apply them later.
func TrackFailedWrites(ctx context.Context, hasFailed *atomic.Bool) context.Context {
	return context.WithValue(ctx, failedWriteKey{}, hasFailed)
}

// writeTrackingTransport implements TrackFailedWrites.
type writeTrackingTransport struct{ http.RoundTripper }

func (t writeTrackingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	hasFailed, isTracked := request.Context().Value(failedWriteKey{}).(*atomic.Bool)
	if !isTracked || request.Method == http.MethodGet || request.Method == http.MethodHead {
		return t.RoundTripper.RoundTrip(request)
	}
	var hasConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }}
	response, err := t.RoundTripper.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if hasConnected.Load() && (err != nil || response.StatusCode >= http.StatusMultipleChoices) {
		hasFailed.Store(true)
	}
	return response, err
}
