// Package client is the Go client of the Serafin HTTP API.
//
// A Client adds an idempotency key to every write, retries with backoff, fails over between nodes
// and sites, verifies file hashes, and never returns an older version of an envelope than it has
// recently seen. Record.Verify checks a record's hash chain and seal without a server.
package client

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	defaultRetryTimeout = 30 * time.Second
	// A silent site costs one stall interval and one probe timeout, 750 ms, which ends before its handoff.
	// A silent node among responsive ones costs 300 ms.
	defaultProbeTimeout     = 600 * time.Millisecond
	defaultVersionCacheSize = 10_000
	// connectionBufferSize lets a request with a small inline file leave in one system call.
	connectionBufferSize = 16 << 10
	dialTimeout          = 5 * time.Second
	maxIdleConnections   = 256
)

// Site is one site of a cluster.
type Site struct {
	// Name identifies the site in calls such as GetStatus, usually "a" or "b".
	Name string
	// URLs holds the base URL of each node, or of a load balancer.
	URLs []string
}

// Options configures a Client. Only Sites is required.
type Options struct {
	// Sites is in order of preference.
	Sites []Site
	// Token is the bearer token of a tenant or an operator.
	Token string
	// Transport sends the requests. The default is like http.DefaultTransport with a larger pool.
	Transport http.RoundTripper
	// RetryTimeout limits how long after its first failure a call is retried. Time in which an upload moves or a
	// long poll waits does not count. The default is 30 s.
	RetryTimeout time.Duration
	// DisableRetries makes every call return the result of its first attempt.
	DisableRetries bool
	// StrictRepeats rules out a second envelope for one idempotency key. It is off by default, because the affected calls
	// fail until the other site returns or is declared destroyed. Set it if a duplicate is worse; see journal/strict-repeat.md.
	StrictRepeats StrictMode
	// ProbeTimeout is how long a node may take to answer a readiness probe before its stalled
	// requests are abandoned; a quarter of it suffices once half of its site has answered. The default
	// is 600 ms; raise it above three network round trips.
	ProbeTimeout time.Duration
	// ReadinessInterval, if positive, makes a Client in use probe /readyz of all nodes of a site at this interval, as
	// a load balancer does. Otherwise it probes only after a sign of trouble.
	ReadinessInterval time.Duration
	// DisableFileRouting sends a call with a file to a random node, instead of one that stores the file. That costs the
	// cluster up to half as many bytes again, so set it only to measure what other clients get; see journal/file-routing.md.
	DisableFileRouting bool
	// VersionCacheSize is the number of envelopes whose highest seen version is sent as min_version.
	// The default is 10,000; a negative value disables the cache.
	VersionCacheSize int
}

// Client calls the API. It is safe for concurrent use.
type Client struct {
	sites         []*sitePool
	authorization string
	tenant        string
	transport     http.RoundTripper
	retryTimeout  time.Duration // 0 if retries are disabled
	versions      *versionCache
	// pageVersions has those of events and list items, which can be many and old, and must not replace any of versions.
	pageVersions *versionCache
	strictMode   StrictMode
	// unresolvedWrites lets a later call with the same idempotency key continue the state of a failed one.
	unresolvedWrites *lru.Cache[writeID, writeOutcome]
	// unresolvedCreates holds those that a later call must report to the other site. The refusals of an outage do not evict them.
	unresolvedCreates *lru.Cache[writeID, writeOutcome]
	// singleSiteCreates holds the writeOutcome.receiptSites of successful calls. They evict no unresolved write.
	singleSiteCreates *lru.Cache[writeID, []attemptSite]
	runningWrites     *writeLocks
	// singleSiteRows holds the single_site results of failed bulk sends, which a later call must not request again.
	singleSiteRows *lru.Cache[bulkSendID, []BulkResult]
}

// New validates options and returns a Client. It opens no connection.
func New(options Options) (*Client, error) {
	if len(options.Sites) == 0 {
		return nil, errors.New("client: Options.Sites is empty")
	}
	if options.RetryTimeout < 0 || options.ProbeTimeout < 0 {
		return nil, fmt.Errorf("client: RetryTimeout %v and ProbeTimeout %v must not be negative", options.RetryTimeout, options.ProbeTimeout)
	}
	unresolvedWrites, err := lru.New[writeID, writeOutcome](maxUnresolvedWriteCount)
	if err != nil {
		return nil, err
	}
	unresolvedCreates, err := lru.New[writeID, writeOutcome](maxUnresolvedCreateCount)
	if err != nil {
		return nil, err
	}
	singleSiteCreates, err := lru.New[writeID, []attemptSite](maxUnresolvedWriteCount)
	if err != nil {
		return nil, err
	}
	singleSiteRows, err := lru.New[bulkSendID, []BulkResult](maxResumableBulkSendCount)
	if err != nil {
		return nil, err
	}
	client := &Client{
		strictMode:        options.StrictRepeats,
		singleSiteRows:    singleSiteRows,
		unresolvedWrites:  unresolvedWrites,
		singleSiteCreates: singleSiteCreates,
		unresolvedCreates: unresolvedCreates,
		runningWrites:     new(writeLocks),
		transport:         options.Transport,
		versions:          newVersionCache(cmp.Or(options.VersionCacheSize, defaultVersionCacheSize)),
		pageVersions:      newVersionCache(cmp.Or(options.VersionCacheSize, defaultVersionCacheSize)),
	}
	if client.transport == nil {
		client.transport = newDefaultTransport()
	}
	if !options.DisableRetries {
		client.retryTimeout = cmp.Or(options.RetryTimeout, defaultRetryTimeout)
	}
	for _, site := range options.Sites {
		if _, err := client.findSite(site.Name); err == nil {
			return nil, fmt.Errorf("client: site name %q appears twice", site.Name)
		}
		pool, err := newSitePool(site, client.transport, cmp.Or(options.ProbeTimeout, defaultProbeTimeout))
		if err != nil {
			return nil, err
		}
		pool.readinessInterval = options.ReadinessInterval
		if !options.DisableFileRouting && len(site.URLs) >= minRoutedURLCount {
			pool.fileRouter = new(fileRouter)
		}
		client.sites = append(client.sites, pool)
	}
	return client.WithToken(options.Token), nil
}

func newDefaultTransport() *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     30 * time.Second,
		TLSHandshakeTimeout: 10 * time.Second,
		DisableCompression:  true,
		WriteBufferSize:     connectionBufferSize,
		ReadBufferSize:      connectionBufferSize,
	}
}

// WithToken returns a Client that uses token. It shares connections, node health and the version
// cache with c.
func (c *Client) WithToken(token string) *Client {
	derived := *c
	derived.authorization = ""
	if token = strings.TrimSpace(token); token != "" {
		derived.authorization = "Bearer " + token
	}
	derived.tenant = parseTenant(token)
	return &derived
}

// PreferSite returns a Client that tries the named site first. It shares state with c.
func (c *Client) PreferSite(name string) (*Client, error) {
	index, err := c.findSite(name)
	if err != nil {
		return nil, err
	}
	derived := *c
	derived.sites = slices.Concat(c.sites[index:index+1], c.sites[:index], c.sites[index+1:])
	return &derived, nil
}

// RestrictToSite returns a Client that calls only the named site. It shares state with c.
func (c *Client) RestrictToSite(name string) (*Client, error) {
	index, err := c.findSite(name)
	if err != nil {
		return nil, err
	}
	derived := *c
	derived.sites = c.sites[index : index+1]
	return &derived, nil
}

// CloseIdleConnections closes the transport's idle connections, if the transport supports that.
func (c *Client) CloseIdleConnections() {
	if closer, ok := c.transport.(interface{ CloseIdleConnections() }); ok {
		closer.CloseIdleConnections()
	}
}

func (c *Client) findSite(name string) (int, error) {
	index := slices.IndexFunc(c.sites, func(site *sitePool) bool { return site.name == name })
	if index < 0 {
		return 0, fmt.Errorf("client: no site is named %q", name)
	}
	return index, nil
}
