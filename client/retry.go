package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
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
)

// send runs attempts of a call until one succeeds, one fails permanently, or time runs out.
func (c *Client) send(ctx context.Context, call *call) error {
	var route route
	var firstFailureTime time.Time
	for failureCount := 0; ; failureCount++ {
		err := c.runAttempt(ctx, route.selectNode(c.sites), call)
		if err == nil || c.retryTimeout == 0 || !isRetryable(err) || (call.canRetry != nil && !call.canRetry()) {
			return err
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

func isRetryable(err error) bool {
	if _, ok := errors.AsType[*callbackError](err); ok {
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
}

// selectNode returns the node for the next attempt: a healthy node of the current site, then of the
// following sites, and any node if none is healthy.
func (r *route) selectNode(sites []*sitePool) *node {
	if r.siteAttemptCount == attemptsPerSite {
		r.advanceSite(len(sites))
	}
	for range sites {
		if selected := sites[r.siteIndex].selectHealthyNode(r.previousNode); selected != nil {
			r.siteAttemptCount++
			r.previousNode = selected
			return selected
		}
		r.advanceSite(len(sites))
	}
	if r.previousNode != nil && !r.previousNode.isAvoided.Load() {
		return r.previousNode
	}
	r.previousNode = selectLastResortNode(sites)
	return r.previousNode
}

func (r *route) advanceSite(siteCount int) {
	r.siteIndex, r.siteAttemptCount = (r.siteIndex+1)%siteCount, 0
}

// selectLastResortNode returns a random node, preferably one that answered its last probe: a
// draining site is not ready, but still serves requests.
func selectLastResortNode(sites []*sitePool) *node {
	var all, responsive []*node
	for _, site := range sites {
		for _, candidate := range site.nodes {
			all = append(all, candidate)
			if !candidate.isSilent.Load() {
				responsive = append(responsive, candidate)
			}
		}
	}
	if len(responsive) > 0 {
		all = responsive
	}
	return all[rand.IntN(len(all))]
}
