// Package clusterapi calls the endpoints of package backupapi, on any node that answers.
package clusterapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/domain/backupapi"
)

const (
	// progressTimeout exceeds a node's own timeout plus the delay by which it paces a backup.
	progressTimeout                = 10 * time.Second
	minRetryDelay, maxRetryDelay   = 50 * time.Millisecond, time.Second
	minNodePenalty, maxNodePenalty = time.Second, time.Minute
	// nodePenaltyFactor bounds the share of time that is spent on a node that does not answer.
	nodePenaltyFactor = 6
	// slowFailureTime separates a timeout from a refused connection.
	slowFailureTime = time.Second
	// commandDeadline never passes by any node's wall clock, because every request can be repeated at any time.
	commandDeadline        = "9999-12-31T23:59:59Z"
	maxProblemSize         = 64 << 10
	maxIdleConnectionCount = 256
	socketBufferSize       = 64 << 10
)

var errNoLiveNode = errors.New("no node answers")

type node struct {
	url string
	// retryTime is the clock.ReadClock value before which the node is skipped, and failure is the reason.
	retryTime atomic.Int64
	failure   atomic.Pointer[error]
}

func (n *node) isPenalized() bool {
	return clock.ReadClock() < time.Duration(n.retryTime.Load()) && n.failure.Load() != nil
}

// recordFailure penalizes n in proportion to the duration of the failed request.
func (n *node) recordFailure(err error, duration time.Duration) {
	n.failure.Store(&err)
	n.retryTime.Store(int64(clock.ReadClock() + min(max(nodePenaltyFactor*duration, minNodePenalty), maxNodePenalty)))
}

// Client is safe for concurrent use.
type Client struct {
	transport    http.RoundTripper
	token        string
	retryTimeout time.Duration
	// sites is indexed by ids.Site.
	sites        [2][]*node
	requestCount atomic.Uint32
	// siteProbes lets concurrent requests share one call of probeSite.
	siteProbes singleflight.Group
}

// NewClient sends cluster.OperatorToken, and repeats a failed request for retryTimeout.
func NewClient(cluster *clusterfile.File, retryTimeout time.Duration) (*Client, error) {
	options, err := clusterclient.NewOptions(cluster)
	if err != nil {
		return nil, err
	}
	transport := options.Transport.(*http.Transport)
	transport.MaxIdleConnsPerHost, transport.ReadBufferSize, transport.DisableCompression = maxIdleConnectionCount, socketBufferSize, true
	c := &Client{transport: transport, token: cluster.OperatorToken, retryTimeout: retryTimeout}
	for site := range c.sites {
		for _, url := range cluster.GetURLs(ids.Site(site).String()) {
			c.sites[site] = append(c.sites[site], &node{url: strings.TrimSuffix(url, "/")})
		}
	}
	return c, nil
}

// Close ends the idle connections.
func (c *Client) Close() { c.transport.(*http.Transport).CloseIdleConnections() }

// ClearPenalties makes later requests skip a node only after it has failed again.
func (c *Client) ClearPenalties() {
	for _, target := range slices.Concat(c.sites[:]...) {
		target.retryTime.Store(0)
	}
}

type comparisonKey struct{}

type undecidedPurgeKey struct{}

// AllowUndecidedPurge returns a context whose requests have backupapi.UndecidedPurgeHeader.
func AllowUndecidedPurge(ctx context.Context) context.Context {
	return context.WithValue(ctx, undecidedPurgeKey{}, true)
}

// MarkComparison returns a context whose requests have backupapi.ComparisonHeader.
func MarkComparison(ctx context.Context) context.Context {
	return context.WithValue(ctx, comparisonKey{}, true)
}

type request struct {
	path string
	// body makes the request a PUT.
	body *io.SectionReader
	// site is tried first, and with isPinned alone.
	site     ids.Site
	isPinned bool
	// maxRetryTime, unless 0, shortens the client's retry timeout.
	maxRetryTime time.Duration
}

// GetReason returns the reason of the 503 that err wraps, or "".
func GetReason(err error) problem.Reason {
	if failure, isProblem := errors.AsType[*problem.Error](err); isProblem {
		return failure.Reason
	}
	return ""
}

// IsEnvelopeUnavailable reports whether err is a 503 that concerns one envelope, and can last until an operator acts.
func IsEnvelopeUnavailable(err error) bool {
	return slices.Contains([]problem.Reason{
		problem.ReasonForked, problem.ReasonEnvelopePartial, problem.ReasonHomeUnreachable, problem.ReasonOriginDestroyed, problem.ReasonFileUnavailable,
	}, GetReason(err))
}

// IsRefusal reports whether a node has answered with an error that a repeat does not end.
func IsRefusal(err error) bool {
	failure, isProblem := errors.AsType[*problem.Error](err)
	return isProblem && failure.Code != problem.Unavailable && failure.Code != problem.Overloaded
}

// sendRequest repeats the request until readBody succeeds on a response.
func (c *Client) sendRequest(ctx context.Context, r request, readBody func(io.ReadCloser) error) error {
	timeout := c.retryTimeout
	if r.maxRetryTime != 0 {
		timeout = min(timeout, r.maxRetryTime)
	}
	for deadline, delay := time.Now().Add(timeout), minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := c.sendToSite(ctx, r.site, r, readBody)
		if err != nil && !r.isPinned && !IsRefusal(err) && !problem.HasCode(err, problem.Overloaded) {
			if peerErr := c.sendToSite(ctx, r.site.GetPeer(), r, readBody); !errors.Is(peerErr, errNoLiveNode) {
				err = peerErr
			}
		}
		if err == nil || IsRefusal(err) || IsEnvelopeUnavailable(err) || r.isPinned && errors.Is(err, errNoLiveNode) || !time.Now().Before(deadline) {
			return err
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// sendToSite returns the outcome at the first node that answers.
func (c *Client) sendToSite(ctx context.Context, site ids.Site, r request, readBody func(io.ReadCloser) error) error {
	nodes, firstIndex, lastFailure := c.sites[site], int(c.requestCount.Add(1)), errors.New("the cluster file lists none")
	for offset := range nodes {
		target, startTime := nodes[(firstIndex+offset)%len(nodes)], clock.ReadClock()
		if !target.isPenalized() {
			body, err := c.sendToNode(ctx, target.url, r)
			if err == nil {
				err = readBody(body)
			}
			if _, isAnswer := errors.AsType[*problem.Error](err); isAnswer || err == nil || ctx.Err() != nil {
				return err
			}
			duration := clock.ReadClock() - startTime
			if target.recordFailure(err, duration); duration >= slowFailureTime {
				select {
				case <-c.siteProbes.DoChan(site.String(), func() (any, error) { c.probeSite(ctx, site); return site, nil }):
				case <-ctx.Done():
				}
			}
		}
		lastFailure = *target.failure.Load()
	}
	return fmt.Errorf("%w at site %s: %w", errNoLiveNode, site, lastFailure)
}

// probeSite requests /healthz from all nodes of site at once, and penalizes those that time out.
// One timeout after the other would outlast the penalties, so that a silent site would never be skipped.
func (c *Client) probeSite(ctx context.Context, site ids.Site) {
	var probes sync.WaitGroup
	for _, target := range c.sites[site] {
		if target.isPenalized() {
			continue
		}
		probes.Go(func() {
			startTime := clock.ReadClock()
			body, err := c.sendToNode(ctx, target.url, request{path: "/healthz"})
			_, isAnswer := errors.AsType[*problem.Error](err)
			if duration := clock.ReadClock() - startTime; err == nil {
				_ = body.Close()
			} else if !isAnswer && ctx.Err() == nil && duration >= slowFailureTime {
				target.recordFailure(err, duration)
			}
		})
	}
	probes.Wait()
}

// watchedBody restarts the timeout of ctx whenever bytes move.
type watchedBody struct {
	io.ReadCloser
	ctx    context.Context
	cancel context.CancelFunc
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	watchdog.ReportProgress(b.ctx)
	return b.ReadCloser.Read(buffer)
}

func (b watchedBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

func (c *Client) sendToNode(ctx context.Context, baseURL string, r request) (_ io.ReadCloser, err error) {
	ctx, cancel := watchdog.WithTimeout(ctx, progressTimeout)
	defer func() {
		if err != nil {
			cancel()
		}
	}()
	outgoing, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+r.path, nil)
	if err != nil {
		return nil, err
	}
	outgoing.Header.Set("Authorization", "Bearer "+c.token)
	outgoing.Header.Set(backupapi.VersionHeader, fmt.Sprint(uint64(clusterversion.Current)))
	if ctx.Value(comparisonKey{}) != nil {
		outgoing.Header.Set(backupapi.ComparisonHeader, "true")
	}
	if ctx.Value(undecidedPurgeKey{}) != nil {
		outgoing.Header.Set(backupapi.UndecidedPurgeHeader, "true")
	}
	if r.body != nil {
		outgoing.Header.Set(commanddeadline.HeaderName, commandDeadline)
		if outgoing.Method, outgoing.ContentLength = http.MethodPut, r.body.Size(); r.body.Size() > 0 {
			outgoing.Body = watchedBody{io.NopCloser(io.NewSectionReader(r.body, 0, r.body.Size())), ctx, func() {}}
		}
	}
	response, err := c.transport.RoundTrip(outgoing)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", baseURL, err)
	}
	if response.StatusCode == http.StatusOK {
		return watchedBody{response.Body, ctx, cancel}, nil
	}
	defer response.Body.Close()
	failure := &problem.Error{}
	if json.NewDecoder(io.LimitReader(response.Body, maxProblemSize)).Decode(failure) != nil || failure.Code == "" {
		return nil, fmt.Errorf("%s answered %s", baseURL, response.Status)
	}
	return nil, failure
}
