// Package commanddeadline keeps an operator's request from taking effect after its sender has abandoned it, for
// example at a node that was paused. The sender obtains a deadline from the node, so its own clock does not matter.
package commanddeadline

import (
	"context"
	"io"
	"net/http"
	"time"

	"serafin.example/store/internal/base/clock"
)

const (
	// HeaderName holds RequestValue or a time in RFC 3339 format.
	HeaderName = "Serafin-Deadline"
	// RequestValue makes a node answer with a deadline in place of running the request.
	RequestValue = "request"
	// Timeout is the time from that answer to the deadline.
	Timeout = 5 * time.Second
)

// SendRequest sends request with a deadline. If the node may have received it and does not answer, it returns only after
// the deadline, or when ctx ends. A request with a body must have GetBody.
func SendRequest(ctx context.Context, request *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	request.Header.Set(HeaderName, RequestValue)
	response, err := send(request)
	if err != nil || response.Header.Get(HeaderName) == "" {
		return response, err
	}
	expiry := time.Now().Add(Timeout)
	_, _ = io.Copy(io.Discard, response.Body) // An error only prevents the reuse of the connection.
	_ = response.Body.Close()
	request = request.Clone(request.Context())
	request.Header.Set(HeaderName, response.Header.Get(HeaderName))
	if request.GetBody != nil {
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	response, err = send(request)
	if err != nil || response.StatusCode == http.StatusBadGateway || response.StatusCode == http.StatusGatewayTimeout {
		_ = clock.Sleep(ctx, time.Until(expiry))
	}
	return response, err
}

type contextKey struct{}

// AttachDeadline does not end the returned context at deadline, because a request that has begun may take longer.
func AttachDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, contextKey{}, deadline)
}

type disconnectCheckKey struct{}

// AttachDisconnectCheck makes the request expire once hasDisconnected reports true.
func AttachDisconnectCheck(ctx context.Context, hasDisconnected func() bool) context.Context {
	return context.WithValue(ctx, disconnectCheckKey{}, hasDisconnected)
}

// HasExpired reports whether the deadline of AttachDeadline, if any, has passed, or the sender has disconnected.
func HasExpired(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Value(contextKey{}).(time.Time)
	hasDisconnected, hasCheck := ctx.Value(disconnectCheckKey{}).(func() bool)
	return hasDeadline && time.Now().After(deadline) || hasCheck && hasDisconnected()
}
