// Package bench generates load through the public API, checks every answer and reports latencies.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// maxHotSteps is the version past which the API refuses views.
	maxHotSteps         = 1800
	maxFilesPerEnvelope = 500
	// actionsPerEnvelope is a create, then a view and a sign by each of two signers.
	actionsPerEnvelope = 5
)

// Options applies to every mode.
type Options struct {
	ClusterPath string `json:"-"`
	// Cluster, if not nil, replaces the file at ClusterPath.
	Cluster *clusterfile.File `json:"-"`
	// Sites receive the requests. Empty means all.
	Sites []string `json:"sites"`
	// ExcludedNodes receive no requests.
	ExcludedNodes []string `json:"excluded_nodes,omitempty"`
	// Tenants send the requests. Empty means all.
	Tenants []string `json:"tenants,omitempty"`
	// Retries enables the client's retries and failover. Without it, each failed attempt is an error.
	Retries bool `json:"retries"`
	// UsesRandomNodes is client.Options.DisableFileRouting.
	UsesRandomNodes bool `json:"random_nodes,omitzero"`
	// IncludesRecords asks for the record with each receipt of a create or an action.
	IncludesRecords bool `json:"records,omitzero"`
	// ReadinessInterval is client.Options.ReadinessInterval.
	ReadinessInterval time.Duration `json:"readiness_interval_ns,omitzero"`
	FileSize          int64         `json:"file_size"`
	// Concurrency limits requests in flight. In a closed loop it is the number of workers.
	Concurrency int `json:"concurrency"`
	// SeriesInterval is the width of an entry of Result.Series. 0 means one second.
	SeriesInterval time.Duration `json:"series_interval_ns,omitempty"`
	// StartTime is when load begins, warm-up included. Zero means as soon as set-up is done.
	StartTime time.Time `json:"-"`
}

func (o Options) validate() error {
	return errors.Join(
		checkRange("file-size", o.FileSize, minFileSize, storeapi.MaxFileSize),
		checkRange("concurrency", o.Concurrency, 1, 1<<20),
		checkRange("series-interval", o.getSeriesInterval(), 10*time.Millisecond, time.Hour),
	)
}

// loadCluster returns a copy whose nodes and tokens the caller may change.
func (o Options) loadCluster() (*clusterfile.File, error) {
	if o.Cluster == nil {
		return clusterfile.Read(o.ClusterPath)
	}
	cluster := *o.Cluster
	cluster.Nodes, cluster.Tokens = slices.Clone(cluster.Nodes), maps.Clone(cluster.Tokens)
	return &cluster, nil
}

func (o Options) getSeriesInterval() time.Duration { return cmp.Or(o.SeriesInterval, time.Second) }

// MixOptions configures the open-loop workload.
type MixOptions struct {
	Workload Workload `json:"workload"`
	// BulkRowCount is the size of a send in WorkloadBulk. 0 means the envelopes of one second.
	BulkRowCount int `json:"bulk_rows,omitempty"`
	// Rate is in actions per second. Reads and downloads are additional.
	Rate     float64       `json:"rate"`
	Duration time.Duration `json:"duration_ns"`
	WarmUp   time.Duration `json:"warm_up_ns"`
	// StepInterval separates the intended starts of an envelope's actions.
	StepInterval time.Duration `json:"step_interval_ns"`
	// Skew is the Zipf exponent for tenants, hot envelopes and shared documents; 0 is uniform.
	Skew float64 `json:"skew"`
	// HotShare is the fraction of Rate that is views of hot envelopes.
	HotShare         float64 `json:"hot_share"`
	HotEnvelopeCount int     `json:"hot_envelopes"`
	// HotStepCount is the version at which a hot envelope is replaced.
	HotStepCount int `json:"hot_steps"`
	// SharedShare is the fraction of envelopes that also reference a shared document.
	SharedShare float64 `json:"shared_share"`
	// UploadShare is the fraction of actions with a file that upload it in a separate request.
	UploadShare float64 `json:"upload_share"`
	// ReadsPerAction is the mean number of reads and downloads after an action, from 0 to 2.
	ReadsPerAction float64 `json:"reads_per_action"`
	// UsesSessionReads makes each read but the audit's a session read at the highest version seen.
	UsesSessionReads bool `json:"session_reads,omitzero"`
	// Audit rereads every acknowledged envelope and its files after the run.
	Audit bool `json:"audit"`
	// AuditSites are the sites that the audit reads. Empty means all.
	AuditSites []string `json:"audit_sites,omitempty"`
}

// NewDefaultMixOptions returns the mix at the design's peak rate.
func NewDefaultMixOptions() MixOptions {
	return MixOptions{
		Workload: WorkloadRandom, Rate: 3000, Duration: 10 * time.Second, WarmUp: 3 * time.Second, StepInterval: 250 * time.Millisecond,
		Skew: 1, HotShare: 0.05, HotEnvelopeCount: 4, HotStepCount: 500,
		SharedShare: 0.2, UploadShare: 0.1, ReadsPerAction: 1.5,
	}
}

// EstimateThreadCount returns a GOMAXPROCS that leaves the generator's threads about half idle. Further threads
// only add wake-ups and cache misses.
func (o MixOptions) EstimateThreadCount(fileSize int64) int {
	const minThreadCount, actionsPerThread, bytesPerThread = 4, 2500, 200e6
	return minThreadCount + int(o.Rate/actionsPerThread+o.Rate*float64(fileSize)/bytesPerThread)
}

func (o MixOptions) getEnvelopeRate() float64 { return o.Rate * (1 - o.HotShare) / actionsPerEnvelope }

func (o MixOptions) validate() error {
	return errors.Join(
		o.Workload.validate(),
		checkRange("bulk-rows", o.BulkRowCount, 0, storeapi.MaxBulkRowCount),
		checkRange("rate", o.Rate, 0.01, 1e6),
		checkRange("duration", o.Duration, time.Millisecond, 24*time.Hour),
		checkRange("warm-up", o.WarmUp, 0, time.Hour),
		checkRange("step-interval", o.StepInterval, 0, time.Hour),
		checkRange("skew", o.Skew, 0, 10),
		checkRange("hot-share", o.HotShare, 0, 1),
		checkRange("hot-envelopes", o.HotEnvelopeCount, 1, 10_000),
		checkRange("hot-steps", o.HotStepCount, 2, maxHotSteps),
		checkRange("shared-share", o.SharedShare, 0, 1),
		checkRange("upload-share", o.UploadShare, 0, 1),
		checkRange("reads-per-action", o.ReadsPerAction, 0, 2),
	)
}

func checkRange[T ~int | ~int64 | ~float64](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, low, high)
}
