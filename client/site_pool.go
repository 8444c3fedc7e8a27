package client

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the minimum time between two probes of a site.
	probeInterval = 250 * time.Millisecond
	// Once half of a site has answered a probe, the other nodes have until probeLatencyFactor times that
	// latency, which covers a new TLS connection, and at least the probe timeout divided by probeLatencyFactor.
	probeLatencyFactor = 4
	// A probe request outlives its timeout, and its node gets no other meanwhile, because net/http does not cancel a
	// dial with its request. These bound its wait for the response and for the connection.
	maxProbeResponseWait   = 3 * time.Second
	maxProbeConnectionWait = 3 * time.Minute
)

// node is a base URL and its last known health.
type node struct {
	site    *sitePool
	baseURL *url.URL
	// name is the latest nodeHeaderName field, or nil.
	name atomic.Pointer[string]
	// fileAttemptCount counts the running attempts that move a file.
	fileAttemptCount atomic.Int64
	// isAvoided is set by a network error, a fence or a failed probe, and cleared by a successful probe.
	isAvoided atomic.Bool
	// isSilent is true if the node sent no HTTP response to any request during the last probe, or since.
	isSilent     atomic.Bool
	responseTime timestamp
	// healthyResponseTime counts only 2xx, because a gateway also sends other statuses for a dead node.
	healthyResponseTime timestamp
	// probeRequest is the latest one, or nil. Only the site's running probe uses the field.
	probeRequest *probeRequest
}

func (n *node) recordResponse(status int) {
	n.isSilent.Store(false)
	n.responseTime.setToNow()
	if status < http.StatusMultipleChoices {
		n.healthyResponseTime.setToNow()
	}
}

type probeRequest struct {
	done chan struct{}
	// isAnswered is valid once done is closed.
	isAnswered bool
}

func (r *probeRequest) isFinished() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// sitePool selects among the nodes of one site. It probes them after a failure or a stall, and at readinessInterval.
type sitePool struct {
	name              string
	nodes             []*node
	transport         http.RoundTripper
	probeTimeout      time.Duration
	readinessInterval time.Duration // 0 for none
	fileRouter        *fileRouter   // nil if files go to random nodes
	// isFenced is set by a 503 with that reason, and cleared by a successful probe.
	isFenced atomic.Bool

	mutex        sync.Mutex
	probeDone    chan struct{} // closed when the latest probe ends
	isProbing    bool
	probeEndTime time.Time
}

func newSitePool(site Site, transport http.RoundTripper, probeTimeout time.Duration) (*sitePool, error) {
	if len(site.URLs) == 0 {
		return nil, fmt.Errorf("client: site %q has no URLs", site.Name)
	}
	pool := &sitePool{name: site.Name, transport: transport, probeTimeout: probeTimeout}
	for _, text := range site.URLs {
		baseURL, err := url.Parse(strings.TrimRight(text, "/"))
		if err != nil || (baseURL.Scheme != "http" && baseURL.Scheme != "https") || baseURL.Host == "" {
			return nil, fmt.Errorf("client: URL %q of site %q is not an absolute http or https URL", text, site.Name)
		}
		pool.nodes = append(pool.nodes, &node{site: pool, baseURL: baseURL})
	}
	return pool, nil
}

// selectHealthyNode returns a random node that is neither avoided nor excluded, or nil.
func (p *sitePool) selectHealthyNode(excluded *node) *node {
	var selected *node
	candidateCount, hasAvoidedNode := 0, false
	for _, candidate := range p.nodes {
		switch {
		case candidate.isAvoided.Load():
			hasAvoidedNode = true
		case candidate != excluded:
			if candidateCount++; rand.IntN(candidateCount) == 0 {
				selected = candidate
			}
		}
	}
	if hasAvoidedNode {
		p.startProbe()
	} else if p.readinessInterval > 0 {
		p.startProbeIfOlder(p.readinessInterval)
	}
	return selected
}

// observeProblem lets later calls avoid the nodes that are not ready.
func (p *sitePool) observeProblem(problem *Problem) {
	if problem.Reason == reasonFenced {
		p.isFenced.Store(true)
		for _, fenced := range p.nodes {
			fenced.isAvoided.Store(true)
		}
	}
	if problem.Status >= http.StatusInternalServerError {
		p.startProbe()
	}
}

// startProbe probes all nodes unless a probe is running or recent, and returns a channel that is
// closed when the results are stored. Probing all nodes at once lets one timeout reveal a silent site.
func (p *sitePool) startProbe() <-chan struct{} { return p.startProbeIfOlder(probeInterval) }

func (p *sitePool) startProbeIfOlder(minAge time.Duration) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isProbing && time.Since(p.probeEndTime) >= minAge {
		p.isProbing, p.probeDone = true, make(chan struct{})
		go p.probeNodes()
	}
	return p.probeDone
}

func (p *sitePool) probeNodes() {
	ctx, cancel := context.WithTimeout(context.Background(), p.probeTimeout)
	defer cancel()
	startTime := time.Now()
	var probes sync.WaitGroup
	var answerCount atomic.Int64
	for _, target := range p.nodes {
		probes.Go(func() {
			if target.probeReadiness(ctx) && int(answerCount.Add(1)) == (len(p.nodes)+1)/2 {
				latency := time.Since(startTime)
				time.AfterFunc(max(probeLatencyFactor*latency, p.probeTimeout/probeLatencyFactor)-latency, cancel)
			}
		})
	}
	probes.Wait()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isProbing, p.probeEndTime = false, time.Now()
	close(p.probeDone)
}

func (n *node) probeReadiness(ctx context.Context) (isAnswered bool) {
	startTime, request := time.Now(), n.probeRequest
	if request == nil || request.isFinished() {
		request = &probeRequest{done: make(chan struct{})}
		n.probeRequest = request
		go func() {
			defer close(request.done)
			request.isAnswered = n.sendProbeRequest()
		}()
	}
	select {
	case <-request.done:
		if request.isAnswered {
			return true
		}
	case <-ctx.Done():
	}
	probeDuration := time.Since(startTime)
	isSilent := n.responseTime.getAge() >= probeDuration
	n.isSilent.Store(isSilent)
	n.isAvoided.CompareAndSwap(false, isSilent)
	return false
}

func (n *node) sendProbeRequest() (isAnswered bool) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	responseWait := max(maxProbeResponseWait, n.site.probeTimeout)
	timer := time.AfterFunc(responseWait, cancel)
	defer timer.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { timer.Reset(maxProbeConnectionWait) },
		GotConn: func(httptrace.GotConnInfo) { timer.Reset(responseWait) },
	})
	response, err := n.site.transport.RoundTrip(n.newRequest(ctx, http.MethodGet, "/readyz", ""))
	if err != nil {
		return false
	}
	isReady := response.StatusCode < http.StatusInternalServerError
	n.recordResponse(response.StatusCode)
	n.isAvoided.Store(!isReady)
	n.site.isFenced.CompareAndSwap(isReady, false)
	_, _ = io.CopyN(io.Discard, response.Body, maxProblemSize) // Only to reuse the connection.
	_ = response.Body.Close()
	return true
}

func (n *node) newRequest(ctx context.Context, method, path, query string) *http.Request {
	target := *n.baseURL
	target.Path += path
	target.RawQuery = query
	request := http.Request{Method: method, URL: &target, Host: target.Host, Header: http.Header{}}
	return request.WithContext(ctx)
}
