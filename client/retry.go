package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

const (
	initialBackoff = 20 * time.Millisecond
	// During failoverPeriod the backoff stays below failoverBackoff, so that a call resumes soon
	// after a handoff. Afterwards it grows to Retry-After.
	failoverPeriod    = 3 * time.Second
	failoverBackoff   = 250 * time.Millisecond
	defaultRetryAfter = time.Second
	// maxBackoffDoublings prevents overflow; 20 ms doubled this often exceeds a minute.
	maxBackoffDoublings = 12
	// After a 429 the delay is at least Retry-After, and doubles this often, because refusals cost the
	// overloaded cluster CPU time.
	maxOverloadDoublings = 2
	// attemptsPerSite is the number of nodes of a site that a call tries before the next site.
	attemptsPerSite = 2
	// minLongPollWait is the wait after which a long poll counts as a success for the retry timeout.
	minLongPollWait = time.Second
	// serverTimeout is how long a node may work on a request before it answers 503.
	serverTimeout = 4 * time.Second
)

// send runs a call. The refusal of an operator's request becomes a *WriteError if it follows an attempt with an unknown outcome.
func (c *Client) send(ctx context.Context, call *call) error {
	err := c.runAttempts(ctx, call)
	if problem, ok := errors.AsType[*Problem](err); ok && call.isAdminWrite() && problem.isDefinite() && call.outcome.isUnknown {
		return &WriteError{Err: err, IsOutcomeUnknown: true}
	}
	if earlier := call.outcome.unconfirmedAttempt; err != nil && call.isAdminWrite() && earlier != nil && !errors.Is(err, earlier) {
		return fmt.Errorf("%w; then: %w", earlier, err)
	}
	return err
}

func (c *call) isAdminWrite() bool {
	return c.method != http.MethodGet && strings.HasPrefix(c.path, "/v1/admin/")
}

// runAttempts runs attempts of a call until one succeeds, one fails permanently, or time runs out.
func (c *Client) runAttempts(ctx context.Context, call *call) error {
	var route route
	var firstFailureTime time.Time
	for failureCount := 0; ; failureCount++ {
		target, startTime := route.selectNode(c.sites), time.Now()
		if firstFailureTime.IsZero() {
			target = c.selectFileNode(target, call.fileHash)
			route.previousNode = target
		}
		err := c.runAttempt(ctx, target, call)
		if err == nil || c.retryTimeout == 0 || !isRetryable(err) || (call.canRetry != nil && !call.canRetry()) || (call.isConclusive != nil && call.isConclusive(err)) {
			return err
		}
		if route.observeFailure(err); call.needsSameSite {
			route.repeatSite()
			call.needsSameSite = false
		}
		if errors.Is(err, ErrStalled) {
			call.stallCount++
		}
		firstFailureTime = firstFailureTime.Add(call.uploadDuration)
		if call.hasWaitedInLongPoll(err, time.Since(startTime), target.healthyResponseTime.getAge()) {
			call.hasAdvanced, call.stallCount = true, 0
		}
		if failureCount == 0 || call.hasAdvanced {
			firstFailureTime, failureCount, call.hasAdvanced = time.Now(), 0, false
		}
		elapsed := time.Since(firstFailureTime)
		if elapsed >= c.retryTimeout {
			return fmt.Errorf("retry timeout %v exceeded after %d attempts: %w", c.retryTimeout, failureCount+1, err)
		}
		limit := computeBackoffLimit(err, failureCount, elapsed)
		select {
		case <-time.After(min(limit/2+rand.N(limit/2), c.retryTimeout-elapsed)):
		case <-ctx.Done():
			return fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		}
	}
}

// hasWaitedInLongPoll reports whether an attempt was a healthy long poll before it failed with err after
// duration. silence is the time since its node last answered any request with a 2xx status.
func (c *call) hasWaitedInLongPoll(err error, duration, silence time.Duration) bool {
	minWait := minLongPollWait
	if HasCode(err, CodeUnavailable) {
		minWait += serverTimeout
	}
	return c.isLongPoll && duration-silence >= minWait && duration < c.extraIdleTimeout
}

func isRetryable(err error) bool {
	if isCallbackError(err) {
		return false
	}
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Retryable
	}
	_, ok := errors.AsType[*NetworkError](err)
	return ok
}

// computeBackoffLimit returns the upper bound of the jittered delay before the next attempt. The lower bound is half of it.
func computeBackoffLimit(err error, failureCount int, elapsed time.Duration) time.Duration {
	limit := defaultRetryAfter
	if problem, ok := errors.AsType[*Problem](err); ok {
		limit = cmp.Or(problem.RetryAfter, defaultRetryAfter)
		if problem.Status == http.StatusTooManyRequests {
			return 2 * limit << min(failureCount, maxOverloadDoublings)
		}
	}
	if elapsed < failoverPeriod {
		limit = min(limit, failoverBackoff)
	}
	return min(limit, initialBackoff<<min(failureCount, maxBackoffDoublings))
}

// route is the failover state of one call.
type route struct {
	siteIndex        int
	siteAttemptCount int
	previousNode     *node
	isRepeatingNode  bool
	// needsOtherSite means that the site of previousNode cannot answer without the other.
	needsOtherSite bool
}

// selectNode returns the node for the next attempt: a healthy node of the current site, then of the
// following sites, and any node if none is healthy.
func (r *route) selectNode(sites []*sitePool) *node {
	if r.siteAttemptCount == attemptsPerSite {
		r.advanceSite(len(sites))
	}
	for range sites {
		site := sites[r.siteIndex]
		selected := site.selectHealthyNode(r.previousNode)
		if selected == nil && r.needsOtherSite && site != r.previousNode.site {
			selected = site.selectUnreadyNode()
		}
		if selected != nil {
			r.siteAttemptCount++
			r.previousNode = selected
			return selected
		}
		r.advanceSite(len(sites))
	}
	// The only healthy node alternates with the others, since an unready node may serve what it cannot.
	if r.isRepeatingNode = !r.isRepeatingNode; r.isRepeatingNode && r.previousNode != nil && !r.previousNode.isAvoided.Load() {
		return r.previousNode
	}
	r.previousNode = selectLastResortNode(sites, r.previousNode == nil)
	return r.previousNode
}

// observeFailure skips the site's other nodes if they would give the same answer.
func (r *route) observeFailure(err error) {
	problem, ok := errors.AsType[*Problem](err)
	if r.needsOtherSite = ok && (problem.Reason == reasonHomeUnreachable || problem.Reason == reasonKeyInDoubt); r.needsOtherSite {
		r.siteAttemptCount = attemptsPerSite
	}
}

// repeatSite gives the site of the last attempt its attempts again, at any of its nodes.
func (r *route) repeatSite() { *r = route{siteIndex: r.siteIndex} }

func (r *route) advanceSite(siteCount int) {
	r.siteIndex, r.siteAttemptCount = (r.siteIndex+1)%siteCount, 0
}

// selectUnreadyNode returns nil unless the site is not fenced and a node has answered its last probe, as at a drained site.
func (p *sitePool) selectUnreadyNode() *node {
	if selected := selectLastResortNode([]*sitePool{p}, false); !selected.isSilent.Load() && !p.isFenced.Load() {
		return selected
	}
	return nil
}

// selectLastResortNode returns a random node, preferably one that answered its last probe: a
// draining site is not ready, but still serves requests. Only a first attempt omits fenced sites, because a fence may have ended.
func selectLastResortNode(sites []*sitePool, isFirstAttempt bool) *node {
	var all, responsive []*node
	for _, site := range sites {
		for _, candidate := range site.nodes {
			all = append(all, candidate)
			if !candidate.isSilent.Load() && (!isFirstAttempt || !site.isFenced.Load()) {
				responsive = append(responsive, candidate)
			}
		}
	}
	if len(responsive) > 0 {
		all = responsive
	}
	return all[rand.IntN(len(all))]
}
