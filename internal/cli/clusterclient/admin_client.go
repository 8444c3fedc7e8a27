package clusterclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cli/clusterfile"
)

// This file calls the operator endpoints of chosen nodes.

const (
	// requestTimeout exceeds the time for which a node waits for unresponsive nodes of both sites.
	requestTimeout = 8 * time.Second
	// hedgeDelay is the wait before another node is asked as well.
	hedgeDelay = 1500 * time.Millisecond
	// maxRedirectCount is the default of http.Client, which CheckRedirect replaces.
	maxRedirectCount = 10
)

// AdminClient is safe for concurrent use.
type AdminClient struct {
	http  *http.Client
	token string
}

// NewAdminClient returns a client that trusts the certificates of cluster and sends token.
func NewAdminClient(cluster *clusterfile.File, token string) (*AdminClient, error) {
	tlsConfig, err := cluster.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{Proxy: selectProxy(cluster), DialContext: cluster.DialContext, TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	return &AdminClient{http: &http.Client{Transport: transport, Timeout: requestTimeout, CheckRedirect: checkRedirect}, token: token}, nil
}

// WithToken returns a client that sends token instead.
func (c *AdminClient) WithToken(token string) *AdminClient {
	return &AdminClient{http: c.http, token: token}
}

// checkRedirect refuses a 301, 302 or 303 for a write. http.Client would follow it with a GET, which changes nothing and can succeed.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	if first := previous[0]; next.Method != first.Method {
		return &refusalError{next.Response.StatusCode, fmt.Sprintf("%s %s was not applied: it was redirected with status %d to %s; use the URL of the redirect's target",
			first.Method, first.URL.Redacted(), next.Response.StatusCode, next.URL.Redacted())}
	}
	if len(previous) >= maxRedirectCount {
		return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
	}
	return nil
}

type refusalError struct {
	status int
	detail string
}

func (e *refusalError) Error() string { return e.detail }

// IsRefusal reports whether err wraps a problem document that is not retryable, or the redirect of a write.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[*refusalError](err)
	return isRefusal
}

// IsTokenRejected reports whether err wraps a 401.
func IsTokenRejected(err error) bool { return hasStatus(err, http.StatusUnauthorized) }

// IsForbidden reports whether err wraps a 403.
func IsForbidden(err error) bool { return hasStatus(err, http.StatusForbidden) }

func hasStatus(err error, status int) bool {
	refusal, isRefusal := errors.AsType[*refusalError](err)
	return isRefusal && refusal.status == status
}

func (c *AdminClient) sendRequest(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		return c.http.Do(request)
	}
	return commanddeadline.SendRequest(request.Context(), request, c.http.Do)
}

// ErrOutcomeUnknown is in the error of a request that a node has proposed, and that can still take effect.
var ErrOutcomeUnknown = errors.New("the outcome is unknown")

// ErrChangeNotShown is the error for a 200 that does not confirm a write, as from a proxy or another service.
var ErrChangeNotShown = errors.New("the response does not show the requested change")

// CallNode sends a GET, or a POST if body is not nil, and decodes the JSON response.
func CallNode[T any](ctx context.Context, c *AdminClient, baseURL, path string, body any) (*T, error) {
	method, payload := http.MethodGet, &bytes.Buffer{}
	if body != nil {
		method = http.MethodPost
		if err := json.NewEncoder(payload).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(baseURL, "/")+path, payload)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		result := new(T)
		if err := json.NewDecoder(response.Body).Decode(result); err != nil {
			return nil, fmt.Errorf("decode the response of %s: %w", baseURL, err)
		}
		return result, nil
	}
	var document struct {
		Detail      string         `json:"detail"`
		Reason      problem.Reason `json:"reason"`
		IsRetryable bool           `json:"retryable"`
	}
	if json.NewDecoder(response.Body).Decode(&document) == nil && !document.IsRetryable && document.Detail != "" {
		return nil, &refusalError{response.StatusCode, document.Detail}
	}
	err = &retryableResponseError{fmt.Sprintf("%s answered %s: %s", baseURL, response.Status, document.Detail)}
	if document.Reason == problem.ReasonOutcomeUnknown {
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return nil, err
}

type retryableResponseError struct{ message string }

func (e *retryableResponseError) Error() string { return e.message }

func isRetryableResponse(err error) bool {
	_, isResponse := errors.AsType[*retryableResponseError](err)
	return isResponse
}

// selectReportedError prefers a response to a network error, unless the latter may have interrupted a write.
func selectReportedError(previous, next error, isWrite bool) error {
	networkError, isNetworkError := errors.AsType[*net.OpError](next)
	hasNoEffect := !isWrite || isNetworkError && networkError.Op == "dial"
	if IsTokenRejected(previous) || errors.Is(previous, ErrOutcomeUnknown) || isRetryableResponse(previous) && hasNoEffect && !IsTokenRejected(next) {
		return previous
	}
	return next
}

type probeResult struct {
	baseURL string
	err     error
}

// probeNodes requests /healthz from all baseURLs at once. The channel receives one result for each.
func (c *AdminClient) probeNodes(ctx context.Context, baseURLs []string) <-chan probeResult {
	probes := make(chan probeResult, len(baseURLs))
	for _, baseURL := range baseURLs {
		go func() {
			_, err := CallNode[struct{}](ctx, c, baseURL, "/healthz", nil)
			probes <- probeResult{baseURL, err}
		}()
	}
	return probes
}

// FindRespondingNode asks all baseURLs at once, and returns the first whose /healthz succeeds within hedgeDelay, or "".
func (c *AdminClient) FindRespondingNode(ctx context.Context, baseURLs []string) string {
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	probes := c.probeNodes(ctx, baseURLs)
	for range baseURLs {
		if probe := <-probes; probe.err == nil {
			return probe.baseURL
		}
	}
	return ""
}

// GetFromAnyNode is CallAnyNode without a body.
func GetFromAnyNode[T any](ctx context.Context, c *AdminClient, baseURLs []string, path string) (*T, error) {
	return CallAnyNode[T](ctx, c, baseURLs, path, nil)
}

// CallAnyNode returns the first response or refusal. It asks the next node when one fails or, without a body, is slow.
// Once a node is slow, it probes all remaining nodes at once, and skips those whose probe times out.
// It returns a 401 only if no node accepts the token, because a node may have missed a rotation of the token key.
func CallAnyNode[T any](ctx context.Context, c *AdminClient, baseURLs []string, path string, body any) (*T, error) {
	type outcome struct {
		result *T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(baseURLs))
	lastErr := errors.New("no node is listed")
	var probes <-chan probeResult
	remainingURLs, isBeingProbed := slices.Clone(baseURLs), map[string]bool{}
	for runningCount, isNextDue, isSlow := 0, true, false; runningCount+len(remainingURLs) > 0; {
		index := slices.IndexFunc(remainingURLs, func(baseURL string) bool { return !isBeingProbed[baseURL] })
		if index >= 0 && (runningCount == 0 || body == nil && isNextDue) {
			baseURL := remainingURLs[index]
			remainingURLs, runningCount, isNextDue = slices.Delete(remainingURLs, index, index+1), runningCount+1, false
			go func() {
				result, err := CallNode[T](ctx, c, baseURL, path, body)
				outcomes <- outcome{result, err}
			}()
		}
		if isSlow && probes == nil {
			probes = c.probeNodes(ctx, remainingURLs)
			for _, baseURL := range remainingURLs {
				isBeingProbed[baseURL] = true
			}
		}
		select {
		case finished := <-outcomes:
			if finished.err == nil || IsRefusal(finished.err) && !IsTokenRejected(finished.err) {
				return finished.result, finished.err
			}
			runningCount, isNextDue = runningCount-1, true
			lastErr = selectReportedError(lastErr, finished.err, body != nil)
		case probe := <-probes:
			delete(isBeingProbed, probe.baseURL)
			if requestErr, isRequestErr := errors.AsType[*url.Error](probe.err); isRequestErr && requestErr.Timeout() {
				remainingURLs = slices.DeleteFunc(remainingURLs, func(baseURL string) bool { return baseURL == probe.baseURL })
			}
		case <-time.After(hedgeDelay):
			isNextDue, isSlow = true, true
		}
	}
	if IsTokenRejected(lastErr) {
		return nil, lastErr
	}
	if isRetryableResponse(lastErr) {
		return nil, fmt.Errorf("none of %d nodes served the request: %w", len(baseURLs), lastErr)
	}
	return nil, fmt.Errorf("none of %d nodes answered: %w", len(baseURLs), lastErr)
}
