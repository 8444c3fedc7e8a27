package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"serafin.example/store/internal/base/commanddeadline"
)

const (
	// baseIdleTimeout exceeds the 4 s after which a node answers 503 by itself.
	baseIdleTimeout = 10 * time.Second
	// idleTimeoutPerMiB allows for replication to the other site, which moves no bytes to the client.
	idleTimeoutPerMiB = time.Second
	// A tunnel or proxy may acknowledge up to maxRelayBufferSize bytes at once, and pass them on at minRelayBytesPerSecond.
	maxRelayBufferSize     = 8 << 20
	minRelayBytesPerSecond = 64 << 10
	// maxStallDoublings bounds how often abandoned attempts double the timeouts of the next one.
	maxStallDoublings = 6
	// maxPreallocation limits the buffer that an unverified Content-Length can reserve.
	maxPreallocation = 4 << 20
)

// call is a request that can be sent several times.
type call struct {
	method, path, query string
	idempotencyKey      string
	body                requestBody
	// identity, unless empty, tells repeats of a write from other writes in place of idempotencyKey.
	identity string
	// holdsRevision, unless empty, is the condition of a change of a hold.
	holdsRevision string
	// fileHash, unless nil, is that of the largest file that the call moves.
	fileHash *Hash
	// extraIdleTimeout is added to the time for which a responsive node may move no bytes.
	extraIdleTimeout time.Duration
	// getRange returns the Range header of the next attempt, or "". It may be nil.
	getRange func() string
	// canRetry may be nil, which means always.
	canRetry func() bool
	// expectsContinue delays the first read of a streamed body until the status 100, so that an earlier refusal leaves it unread.
	expectsContinue bool
	// isConclusive reports whether a retryable error answers the call. It may be nil.
	isConclusive func(error) bool
	// requiredMember, unless empty, names a member without which a JSON response does not confirm a write.
	requiredMember string
	// handleResponse consumes a 2xx response. If it is nil, the status must be 204.
	handleResponse func(*http.Response) error
	// hasAdvanced is set by handleResponse when it delivers new data, and restarts the retry timeout.
	hasAdvanced bool
	// areAllResultsKnown means that a bulk send's callback has failed, but the site is known to lack each row without a result.
	areAllResultsKnown bool
	// needsSameSite is set by handleResponse if the next attempt must go to the site that has answered.
	needsSameSite bool
	// isLongPoll means that a healthy node may wait for extraIdleTimeout before it answers.
	isLongPoll bool
	// isCreate is set for a create, an import and a bulk send.
	isCreate bool
	// isStrict selects StrictAlways for this call.
	isStrict bool
	// includesRecord sends the preference return=representation.
	includesRecord bool
	// getRows returns the rowsHeaderName field of the next attempt, or "". It may be nil.
	getRows func() string
	// prepareAttempt runs before each attempt, and its error counts as that of the attempt. It may be nil.
	prepareAttempt func(context.Context, *node) error

	outcome writeOutcome
	// site receives the current attempt.
	site attemptSite
	// stallCount counts the attempts that ended with ErrStalled.
	stallCount int
	// uploadDuration is how long the body of the last attempt was moving.
	uploadDuration time.Duration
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

func isCallbackError(err error) bool {
	_, ok := errors.AsType[*callbackError](err)
	return ok
}

// getStallLimits returns the minStall and idleTimeout of the next attempt's watchdog. They grow after each stall, which
// may have been a slow link whose progress the client cannot observe.
func (c *call) getStallLimits(isRepeatable bool) (minStall, idleTimeout time.Duration) {
	doublings, size := min(c.stallCount, maxStallDoublings), max(c.body.streamSize, 0)
	relayDuration := time.Duration(min(size, maxRelayBufferSize)) * time.Second / minRelayBytesPerSecond
	relayDoublings := 2 // An attempt that cannot be repeated gets the limit of the last repeat.
	if isRepeatable {
		relayDoublings = min(doublings, relayDoublings)
	}
	idleTimeout = baseIdleTimeout + c.extraIdleTimeout + time.Duration(size>>20)*idleTimeoutPerMiB + relayDuration<<relayDoublings
	if !isRepeatable || size > 0 && doublings > 0 {
		return minFinalStall << min(doublings, 3), idleTimeout
	}
	return stallInterval << doublings, idleTimeout
}

func (c *Client) runAttempt(parent context.Context, target *node, call *call) (err error) {
	call.uploadDuration = 0
	if call.prepareAttempt != nil {
		if err := call.prepareAttempt(parent, target); err != nil {
			return err
		}
	}
	if call.fileHash != nil {
		target.fileAttemptCount.Add(1)
		defer target.fileAttemptCount.Add(-1)
	}
	ctx, cancel := context.WithCancelCause(parent)
	startTime := time.Now()
	call.site = attemptSite{pool: target.site}
	minStall, idleTimeout := call.getStallLimits(c.retryTimeout > 0 && call.canRetry == nil)
	watchdog := startWatchdog(target, minStall, idleTimeout, cancel)
	request := c.buildRequest(httptrace.WithClientTrace(ctx, watchdog.newTrace()), target, call)
	if getBody := request.GetBody; call.isCreate && getBody != nil {
		// The transport's own replay would not state the earlier attempt, and a load balancer may pass it to the other site.
		request.GetBody = func() (io.ReadCloser, error) {
			if watchdog.connection.mayHaveSentRequest() {
				return nil, errors.New("the connection ended before the response")
			}
			return getBody()
		}
	}
	var stream *requestStream
	if call.body.openStream != nil {
		stream = newRequestStream(call.body.openStream(), watchdog)
		request.Body, request.ContentLength = stream, call.body.streamSize
		if call.expectsContinue {
			request, stream.waitForContinue = expectContinue(request)
		}
	}
	defer func() {
		watchdog.stop()
		cancel(nil)
		if stream != nil {
			stream.endReads(parent)
		}
		if watchdog.connection.isReplayed.Load() {
			call.outcome.recordFailure(attemptSite{pool: target.site}, io.ErrUnexpectedEOF)
		}
		if err != nil && !call.areAllResultsKnown && watchdog.connection.mayHaveSentRequest() {
			call.outcome.recordFailure(call.site, err)
		}
	}()
	var response *http.Response
	if call.isAdminWrite() {
		response, err = commanddeadline.SendRequest(parent, request, func(request *http.Request) (*http.Response, error) {
			watchdog.connection.resetConnection() // The command is no replay of the request for its deadline.
			return c.transport.RoundTrip(request)
		})
	} else {
		response, err = c.sendRequest(request, stream != nil)
	}
	if stream != nil {
		call.uploadDuration = time.Since(startTime) - watchdog.progressTime.getAge()
	}
	if err != nil {
		if stream != nil && stream.getError() != nil {
			return &callbackError{fmt.Errorf("read file content: %w", stream.getError())}
		}
		return reportNetworkError(parent, ctx, target, err)
	}
	defer response.Body.Close()
	if call.expectsContinue && response.StatusCode >= http.StatusMultipleChoices {
		// On HTTP/2, Close waits for the Read that awaits the status 100.
		defer cancel(nil)
	}
	target.recordResponse(response.StatusCode)
	target.recordName(response.Header)
	call.site.answeringName = strings.TrimRight(response.Header.Get(nodeHeaderName), "0123456789")
	body := &responseReader{watchedReader{reader: response.Body, watchdog: watchdog}}
	watched := *response
	watched.Body = body
	if response.StatusCode >= http.StatusMultipleChoices {
		problem := readProblem(&watched)
		if readErr := body.getError(); readErr != nil && !problem.Retryable {
			return reportNetworkError(parent, ctx, target, readErr)
		}
		target.site.observeProblem(problem)
		return problem
	}
	if call.handleResponse == nil {
		if response.StatusCode != http.StatusNoContent {
			return newVerificationError("response to %s %s has status %d, expected 204", call.method, call.path, response.StatusCode)
		}
		return nil
	}
	err = call.handleResponse(&watched)
	if readErr := body.getError(); readErr != nil && errors.Is(err, readErr) && !isCallbackError(err) {
		return reportNetworkError(parent, ctx, target, readErr)
	}
	return err
}

// sendRequest returns when the request's context ends. RoundTrip alone waits for a Read of a streamed body, which may block.
func (c *Client) sendRequest(request *http.Request, isStreamed bool) (*http.Response, error) {
	if !isStreamed {
		return c.transport.RoundTrip(request)
	}
	type roundTripResult struct {
		response *http.Response
		err      error
	}
	ctx, results := request.Context(), make(chan roundTripResult)
	go func() {
		response, err := c.transport.RoundTrip(request)
		select {
		case results <- roundTripResult{response, err}:
		case <-ctx.Done():
			if err == nil {
				_ = response.Body.Close()
			}
		}
	}()
	select {
	case result := <-results:
		return result.response, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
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
	setHeader(holdsRevisionHeaderName, call.holdsRevision)
	if call.isCreate {
		mode := c.strictMode
		if call.isStrict {
			mode = StrictAlways
		}
		if value := mode.getOtherSiteValue(call.outcome.includesOtherSite(target.site)); value != "" {
			setHeader(otherSiteHeaderName, value)
		} else if len(call.outcome.listReportedSites()) > 0 {
			setHeader(triedSiteHeaderName, call.outcome.formatTriedSites()+";"+mode.getOtherSiteValue(true))
		}
		if mode == StrictAfterUnknownOutcome {
			setHeader(strictForwardingHeaderName, "true")
		}
	}
	if call.includesRecord {
		setHeader("Prefer", "return=representation")
	}
	if call.getRows != nil {
		setHeader(rowsHeaderName, call.getRows())
	}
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
		if err := cmp.Or(json.Unmarshal(data, &result), checkRequiredMember(data, call.requiredMember)); err != nil {
			return newVerificationError("response to %s %s: %v", call.method, call.path, err)
		}
		return nil
	}
	err := c.send(ctx, call)
	return result, err
}

func checkRequiredMember(object []byte, name string) error {
	if name == "" {
		return nil
	}
	var members map[string]jsontext.Value
	if err := json.Unmarshal(object, &members); err != nil {
		return err
	}
	if _, isPresent := members[name]; !isPresent {
		return fmt.Errorf("member %q is missing", name)
	}
	return nil
}

func readBody(response *http.Response) ([]byte, error) {
	if response.ContentLength < 0 || response.ContentLength > maxPreallocation {
		return io.ReadAll(response.Body)
	}
	data := make([]byte, response.ContentLength)
	_, err := io.ReadFull(response.Body, data)
	return data, err
}

// newJSONBody sorts map keys, because SendBulk identifies a request by the hash of its body.
func newJSONBody(value any) (requestBody, error) {
	data, err := json.Marshal(value, json.Deterministic(true))
	if err != nil {
		return requestBody{}, fmt.Errorf("encode request: %w", err)
	}
	return requestBody{contentType: "application/json", data: data}, nil
}
