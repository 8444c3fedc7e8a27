package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/clusterclient"
	"serafin.example/store/internal/clusterfile"
	"serafin.example/store/internal/ctxtime"
)

const (
	stallProbeInterval = 20 * time.Millisecond
	// minStallDuration is well below the second of silence after which a site counts as gone.
	minStallDuration      = 250 * time.Millisecond
	maxIdleConnections    = 128
	statusPollInterval    = 100 * time.Millisecond
	statusRequestTimeout  = 5 * time.Second
	requestIDMetadataName = "request"
)

// Recorder sends single HTTP requests, never retries, and records each. It is safe for concurrent use.
type Recorder struct {
	cluster   *clusterfile.File
	transport *http.Transport
	operator  *client.Client
	sealKeys  *client.KeySet
	// runID keeps the idempotency keys of several runs on one cluster apart.
	runID        uint32
	requestCount atomic.Int64
	stopMonitor  context.CancelFunc
	startTime    time.Time
	// verifiedDigests holds the records that need no second verification.
	verifiedDigests sync.Map

	mutex   sync.Mutex
	history History
}

// NewRecorder fetches the cluster's seal keys and starts the clock. The caller must call Close.
func NewRecorder(ctx context.Context, cluster *clusterfile.File, fileGracePeriod time.Duration) (*Recorder, error) {
	if len(cluster.Tokens) == 0 || len(cluster.GetURLs(Sites[0])) == 0 || len(cluster.GetURLs(Sites[1])) == 0 {
		return nil, errors.New("the cluster file must list a tenant's token and nodes of sites a and b")
	}
	options, err := clusterclient.NewOptions(cluster)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := cluster.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	r := &Recorder{
		cluster: cluster, runID: rand.Uint32(), startTime: time.Now(),
		transport: &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: maxIdleConnections},
	}
	r.history = History{StartTime: r.startTime, Steps: map[client.Hash]Step{}, FileGracePeriod: fileGracePeriod}
	options.Token = cluster.Tokens[r.ListTenants()[0]]
	if r.operator, err = client.New(options); err != nil {
		return nil, err
	}
	if r.sealKeys, err = r.operator.GetKeys(ctx); err != nil {
		return nil, fmt.Errorf("get the seal keys: %w", err)
	}
	ctx, r.stopMonitor = context.WithCancel(context.WithoutCancel(ctx))
	go r.monitorStalls(ctx)
	return r, nil
}

// Close releases the connections.
func (r *Recorder) Close() {
	r.stopMonitor()
	r.transport.CloseIdleConnections()
	r.operator.CloseIdleConnections()
}

// GetTime returns the present as an offset of the history.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.startTime) }

// ListTenants returns the tenants' names in ascending order.
func (r *Recorder) ListTenants() []string { return slices.Sorted(maps.Keys(r.cluster.Tokens)) }

// ListNodes returns the nodes that target names: a site's nodes, or one node.
func (r *Recorder) ListNodes(target string) []clusterfile.Node {
	return slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(node clusterfile.Node) bool { return node.Site != target && node.Name != target })
}

// PickTarget returns a random one of ListNodes(siteOrNode).
func (r *Recorder) PickTarget(tenant, siteOrNode string) Target {
	nodes := r.ListNodes(siteOrNode)
	node := nodes[rand.IntN(len(nodes))]
	return Target{Tenant: tenant, Site: node.Site, Node: node.Name}
}

// NewRequest returns a request with a new ID and a new idempotency key.
func (r *Recorder) NewRequest(stepType client.StepType) *Request {
	id := fmt.Sprintf("%08x-%d", r.runID, r.requestCount.Add(1))
	return &Request{ID: id, Key: id, Type: stepType}
}

// GetHistory returns what has been recorded so far.
func (r *Recorder) GetHistory() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	snapshot := r.history
	snapshot.Operations, snapshot.Faults = slices.Clone(snapshot.Operations), slices.Clone(snapshot.Faults)
	snapshot.Steps, snapshot.RecoveryErrors = maps.Clone(snapshot.Steps), slices.Clone(snapshot.RecoveryErrors)
	return &snapshot
}

// ListFileHashes returns the files of the record that read returned.
func (r *Recorder) ListFileHashes(read *Operation) (hashes []client.Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stepHash := range r.history.ListSteps(read.Result.StepHash) {
		hashes = append(hashes, r.history.Steps[stepHash].FileHashes...)
	}
	return hashes
}

// AddFault records a fault.
func (r *Recorder) AddFault(fault Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Faults = append(r.history.Faults, fault)
}

// EndFaults ends the faults in force that isLifted accepts. liftTime is when their removal began.
func (r *Recorder) EndFaults(liftTime time.Duration, isLifted func(Fault) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, fault := range r.history.Faults {
		if fault.End == Forever && isLifted(fault) {
			r.history.Faults[index].EffectiveEnd, r.history.Faults[index].End = liftTime, r.GetTime()
		}
	}
}

func (r *Recorder) addOperation(operation *Operation) *Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Operations = append(r.history.Operations, operation)
	return operation
}

func (r *Recorder) monitorStalls(ctx context.Context) {
	for start := r.GetTime(); Sleep(ctx, stallProbeInterval); {
		end := r.GetTime()
		if end-start >= minStallDuration {
			r.AddFault(Fault{Kind: Stall, Interval: Interval{start, end}})
		}
		start = end
	}
}

// WaitForStatus polls the status of site until isExpected accepts it or ctx ends.
func (r *Recorder) WaitForStatus(ctx context.Context, site string, isExpected func(client.SiteStatus) bool) error {
	var lastFailure error
	for {
		requestContext, cancel := context.WithTimeout(ctx, statusRequestTimeout)
		status, err := r.operator.GetStatus(requestContext, site)
		cancel()
		switch {
		case err == nil && isExpected(status):
			return nil
		case err == nil:
			lastFailure = fmt.Errorf("the status of site %s is %+v", site, status)
		case ctx.Err() == nil || lastFailure == nil:
			lastFailure = fmt.Errorf("get the status of site %s: %w", site, err)
		}
		if !Sleep(ctx, statusPollInterval) {
			return lastFailure
		}
	}
}

// IsRepaired reports that all nodes of a site are up and everything has three copies there.
func IsRepaired(status client.SiteStatus) bool {
	return status.NodesUp == status.NodesTotal && status.UnderReplicated == 0 && status.ShardsUnavailable == 0
}

// WaitForRecovery reports whether both sites become repaired and in sync within timeout, and records a failure.
func (r *Recorder) WaitForRecovery(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, site := range Sites {
		err := r.WaitForStatus(ctx, site, func(status client.SiteStatus) bool { return IsRepaired(status) && status.State == client.StateInSync })
		if err != nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.history.RecoveryErrors = append(r.history.RecoveryErrors, fmt.Sprintf("no recovery within %s: %v", timeout, err))
			return false
		}
	}
	return true
}

// Sleep waits for duration, and returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return ctxtime.Sleep(ctx, duration) == nil
}
