package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	// baseIdleTimeout exceeds the 4 s after which a node answers 503 by itself.
	baseIdleTimeout = 10 * time.Second
	// idleTimeoutPerMiB allows for replication to the other site, which moves no bytes to the client.
	idleTimeoutPerMiB = time.Second
	// maxPreallocation limits the buffer that an unverified Content-Length can reserve.
	maxPreallocation = 4 << 20
)

// call is a request that can be sent several times.
type call struct {
	method, path, query string
	idempotencyKey      string
	body                requestBody
	// extraIdleTimeout is added to the time for which a responsive node may move no bytes.
	extraIdleTimeout time.Duration
	// getRange returns the Range header of the next attempt, or "". It may be nil.
	getRange func() string
	// canRetry may be nil, which means always.
	canRetry func() bool
	// handleResponse consumes a 2xx response. It may be nil.
	handleResponse func(*http.Response) error
	// hasAdvanced is set by handleResponse when it delivers new data, and restarts the retry timeout.
	hasAdvanced bool
}

// requestBody is either data in memory or a stream that is opened once per attempt.
type requestBody struct {
	contentType string
	data        []byte
	openStream  func() io.Reader
	streamSize  int64 // -1 if unknown
}

// callbackError is an error of the caller's writer or callback. It is never retried, even if it
// wraps a retryable error of another call.
type callbackError struct{ error }

func (e *callbackError) Unwrap() error { return e.error }

func (c *Client) runAttempt(parent context.Context, target *node, call *call) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	idleTimeout := baseIdleTimeout + call.extraIdleTimeout + time.Duration(max(call.body.streamSize, 0)>>20)*idleTimeoutPerMiB
	watchdog := startWatchdog(target, c.retryTimeout > 0 && call.canRetry == nil, idleTimeout, cancel)
	defer watchdog.stop()

	request := c.buildRequest(ctx, target, call)
	var stream *watchedReader
	if call.body.openStream != nil {
		stream = &watchedReader{reader: call.body.openStream(), watchdog: watchdog}
		request.Body, request.ContentLength = stream, call.body.streamSize
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		if stream != nil && stream.getError() != nil {
			return &callbackError{fmt.Errorf("read file content: %w", stream.getError())}
		}
		return reportNetworkError(parent, ctx, target, err)
	}
	defer response.Body.Close()
	target.responseTime.setToNow()
	body := &watchedReader{reader: response.Body, watchdog: watchdog}
	watched := *response
	watched.Body = body
	if response.StatusCode >= http.StatusMultipleChoices {
		return readProblem(&watched)
	}
	if call.handleResponse == nil {
		return nil
	}
	if err = call.handleResponse(&watched); err != nil && body.getError() != nil {
		return reportNetworkError(parent, ctx, target, body.getError())
	}
	return err
}

func (c *Client) buildRequest(ctx context.Context, target *node, call *call) *http.Request {
	request := target.newRequest(ctx, call.method, call.path, call.query)
	values := make([]string, 0, 4) // One allocation for all fields.
	setHeader := func(canonicalName, value string) {
		if value != "" {
			values = append(values, value)
			request.Header[canonicalName] = slices.Clip(values[len(values)-1:])
		}
	}
	setHeader("Authorization", c.authorization)
	setHeader("Idempotency-Key", call.idempotencyKey)
	setHeader("Content-Type", call.body.contentType)
	if call.getRange != nil {
		setHeader("Range", call.getRange())
	}
	if data := call.body.data; len(data) > 0 {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(data)), int64(len(data))
	}
	return request
}

// reportNetworkError marks the node as avoided, unless the caller canceled the attempt.
func reportNetworkError(parent, attempt context.Context, target *node, err error) error {
	if parent.Err() != nil {
		return parent.Err()
	}
	if cause := context.Cause(attempt); cause != nil {
		err = cause
	}
	target.isAvoided.Store(true)
	target.site.startProbe()
	return &NetworkError{URL: target.baseURL.Redacted(), Err: err}
}

// sendForJSON sends a call and decodes its JSON response.
func sendForJSON[Result any](ctx context.Context, c *Client, call *call) (Result, error) {
	var result Result
	call.handleResponse = func(response *http.Response) error {
		data, err := readBody(response)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(data, &result); err != nil {
			return newVerificationError("response to %s %s: %v", call.method, call.path, err)
		}
		return nil
	}
	err := c.send(ctx, call)
	return result, err
}

func readBody(response *http.Response) ([]byte, error) {
	if response.ContentLength < 0 || response.ContentLength > maxPreallocation {
		return io.ReadAll(response.Body)
	}
	data := make([]byte, response.ContentLength)
	_, err := io.ReadFull(response.Body, data)
	return data, err
}

func newJSONBody(value any) (requestBody, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return requestBody{}, fmt.Errorf("encode request: %w", err)
	}
	return requestBody{contentType: "application/json", data: data}, nil
}
