package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
)

const (
	// IDLength is the length of the results of NewID.
	IDLength           = 16
	clockProbeInterval = 20 * time.Millisecond
	// minStallDuration is well below the second of silence after which a site counts as gone.
	minStallDuration   = 250 * time.Millisecond
	maxIdleConnections = 128
	// maxTotalIdleConnections keeps the descriptors of a large cluster's recorder bounded.
	maxTotalIdleConnections = 4096
	requestIDMetadataName   = "request"
)

// Recorder sends single HTTP requests, never retries, and records each. It is safe for concurrent use.
type Recorder struct {
	members   atomic.Pointer[members]
	transport *http.Transport
	sealKeys  *client.KeySet
	// runID keeps the idempotency keys of several runs on one cluster apart.
	runID        uint32
	requestCount atomic.Int64
	stopMonitor  context.CancelFunc
	startTime    time.Time
	// verifiedDigests holds the records that need no second verification.
	verifiedDigests sync.Map

	mutex          sync.Mutex
	history        History
	clock          clockTracker
	sentRequestIDs map[string]bool
	sentFiles      map[TenantFile]bool
	// createAttempts counts the attempts that are running or may have applied.
	createAttempts map[createAttempt]int
}

// members is the immutable state of a Recorder that depends on the cluster's nodes.
type members struct {
	cluster *clusterfile.File
	// urls also has the nodes that were removed, because a request may have picked one before.
	urls map[string]string
	// statusClient retries, and its requests are not recorded.
	statusClient *client.Client
}

// NewRecorder fetches the cluster's seal keys and starts the clock. The caller must call Close.
func NewRecorder(ctx context.Context, cluster *clusterfile.File, fileGracePeriod time.Duration) (*Recorder, error) {
	if len(cluster.Tokens) == 0 || len(cluster.GetURLs(Sites[0])) == 0 || len(cluster.GetURLs(Sites[1])) == 0 {
		return nil, errors.New("the cluster file must list a tenant's token and nodes of sites a and b")
	}
	tlsConfig, err := cluster.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	r := &Recorder{
		runID: rand.Uint32(), startTime: time.Now(), sentRequestIDs: map[string]bool{}, sentFiles: map[TenantFile]bool{},
		createAttempts: map[createAttempt]int{},
		transport:      &http.Transport{DialContext: cluster.DialContext, TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: maxIdleConnections, MaxIdleConns: maxTotalIdleConnections},
	}
	r.history = History{StartTime: r.startTime, Steps: map[client.Hash]Step{}, FileGracePeriod: fileGracePeriod}
	if err := r.SetCluster(cluster); err != nil {
		return nil, err
	}
	if r.sealKeys, err = r.members.Load().statusClient.GetKeys(ctx); err != nil {
		return nil, fmt.Errorf("get the seal keys: %w", err)
	}
	ctx, r.stopMonitor = context.WithCancel(context.WithoutCancel(ctx))
	go r.monitorClocks(ctx)
	return r, nil
}

// Close releases the connections.
func (r *Recorder) Close() {
	r.stopMonitor()
	r.transport.CloseIdleConnections()
	r.members.Load().statusClient.CloseIdleConnections()
}

// SetCluster directs further requests to the nodes of cluster. Calls must not overlap.
func (r *Recorder) SetCluster(cluster *clusterfile.File) error {
	options, err := clusterclient.NewOptions(cluster)
	if err != nil {
		return err
	}
	options.Token = cluster.Tokens[slices.Min(slices.Collect(maps.Keys(cluster.Tokens)))]
	next := &members{cluster: cluster, urls: map[string]string{}}
	if next.statusClient, err = client.New(options); err != nil {
		return err
	}
	if previous := r.members.Load(); previous != nil {
		maps.Copy(next.urls, previous.urls)
		previous.statusClient.CloseIdleConnections()
	}
	for _, node := range cluster.Nodes {
		next.urls[node.Name] = node.URL
	}
	r.members.Store(next)
	return nil
}

// GetCluster returns the file that SetCluster was last given. The caller must not modify it.
func (r *Recorder) GetCluster() *clusterfile.File { return r.members.Load().cluster }

// GetTime returns the present as an offset of the history.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.startTime) }

// ListTenants returns the tenants' names in ascending order.
func (r *Recorder) ListTenants() []string { return slices.Sorted(maps.Keys(r.GetCluster().Tokens)) }

// ListNodes returns the nodes that target names: a site's nodes, or one node.
func (r *Recorder) ListNodes(target string) []clusterfile.Node {
	return slices.DeleteFunc(slices.Clone(r.GetCluster().Nodes), func(node clusterfile.Node) bool { return node.Site != target && node.Name != target })
}

// PickTarget returns a random one of ListNodes(siteOrNode).
func (r *Recorder) PickTarget(tenant, siteOrNode string) Target {
	nodes := r.ListNodes(siteOrNode)
	node := nodes[rand.IntN(len(nodes))]
	return Target{Tenant: tenant, Site: node.Site, Node: node.Name}
}

// NewRequest returns a request with a new ID and a new idempotency key.
func (r *Recorder) NewRequest(stepType client.StepType) *Request {
	return &Request{ID: r.NewID(), Key: r.NewID(), Type: stepType}
}

// NewID returns a string that is unique among the runs on a cluster.
func (r *Recorder) NewID() string { return fmt.Sprintf("%08x-%07x", r.runID, r.requestCount.Add(1)) }

// IsOwnID reports whether id has the form of this recorder's ids.
func (r *Recorder) IsOwnID(id string) bool {
	return strings.HasPrefix(id, fmt.Sprintf("%08x-", r.runID))
}

// GetHistory returns what has been recorded so far.
func (r *Recorder) GetHistory() *History {
	r.sampleClocks()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	snapshot := r.history
	snapshot.Operations, snapshot.Faults = slices.Clone(snapshot.Operations), slices.Clone(snapshot.Faults)
	snapshot.Steps, snapshot.RecoveryErrors = maps.Clone(snapshot.Steps), slices.Clone(snapshot.RecoveryErrors)
	snapshot.Crashes, snapshot.ClockSteps = slices.Clone(snapshot.Crashes), slices.Clone(r.clock.steps)
	snapshot.DiskLosses = slices.Clone(snapshot.DiskLosses)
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

// ListFaults returns the faults that have been recorded so far.
func (r *Recorder) ListFaults() []Fault {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.history.Faults)
}

// SetCaseName records the type of a case of the storage sweep.
func (r *Recorder) SetCaseName(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.CaseName = name
}

// AddCrash records an unexpected exit or a panic.
func (r *Recorder) AddCrash(description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Crashes = append(r.history.Crashes, description)
}

// AddRecoveryError records that the cluster did not complete a recovery or a procedure in time.
func (r *Recorder) AddRecoveryError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.RecoveryErrors = append(r.history.RecoveryErrors, err.Error())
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

func (r *Recorder) sampleClocks() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	// Round removes the monotonic reading.
	r.clock.addSample(now.Sub(r.startTime), now.Round(0).Sub(r.history.StartTime))
}

// monitorClocks records the stalls of this process and the steps of the wall clock.
func (r *Recorder) monitorClocks(ctx context.Context) {
	for start := r.GetTime(); Sleep(ctx, clockProbeInterval); {
		end := r.GetTime()
		r.sampleClocks()
		if end-start >= minStallDuration {
			r.AddFault(Fault{Kind: Stall, Interval: Interval{start, end}})
		}
		start = end
	}
}

// Sleep waits for duration, and returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return clock.Sleep(ctx, duration) == nil
}
