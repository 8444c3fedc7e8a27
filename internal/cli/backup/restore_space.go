package backup

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	spacePollInterval  = 5 * time.Second
	envelopeRetryDelay = time.Second
	// minResumeTimeout exceeds the time that a fenced site needs to resume once it has space.
	minResumeTimeout = time.Minute
)

// fullDiskObserver shares the cluster's status among the jobs of a restore.
type fullDiskObserver struct {
	mutex syncutil.ChannelMutex
	// fullTime is when the status last showed a full disk and no outage of a site.
	fullTime time.Time
}

// hasRecentFullDisk reports whether a node's disk is full, or has been until so recently that its site may still be fenced.
func (r *restore) hasRecentFullDisk(ctx context.Context) bool {
	o := &r.fullDisks
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, site := range bothSites {
		if time.Since(o.fullTime) < spacePollInterval {
			break
		} else if isFull, err := r.Cluster.HasFullDisk(ctx, site); isFull && err == nil && !r.hasSiteOutage(ctx) {
			o.fullTime = time.Now()
		}
	}
	return time.Since(o.fullTime) < max(r.RetryTimeout, minResumeTimeout)
}

// hasSiteOutage reports whether a site does not answer, or the sites are cut although neither is fenced. Free space ends neither.
func (r *restore) hasSiteOutage(ctx context.Context) bool {
	var isAlone, isFenced bool
	for _, site := range bothSites {
		status, err := r.Cluster.GetStatus(ctx, site)
		if err != nil {
			return true
		}
		isAlone, isFenced = isAlone || status.State == storeapi.Alone, isFenced || status.Mode == storeapi.ModeFenced
	}
	return isAlone && !isFenced
}

// retryWhileDisksAreFull also covers a site that has fenced itself for lack of space, for which the cluster answers with other reasons than disk_full.
// Without full disks, it repeats request for RetryTimeout after the answers that clusterapi.Client does not repeat.
func (r *restore) retryWhileDisksAreFull(ctx context.Context, request func() error) error {
	lastingReasons := []problem.Reason{problem.ReasonForked, problem.ReasonOriginDestroyed}
	for deadline := time.Now().Add(r.RetryTimeout); ; {
		err := request()
		reason := clusterapi.GetReason(err)
		if reason == "" || slices.Contains(lastingReasons, reason) {
			return err
		}
		mayRetry := clusterapi.IsEnvelopeUnavailable(err) && time.Now().Before(deadline)
		isFull := r.hasRecentFullDisk(ctx) || reason == problem.ReasonDiskFull
		if !isFull && mayRetry && clock.Sleep(ctx, envelopeRetryDelay) == nil {
			continue
		}
		// A site fences itself before its status shows the cause.
		if !isFull && (clock.Sleep(ctx, spacePollInterval) != nil || !r.hasRecentFullDisk(ctx)) {
			return err
		}
		if err := r.waitForSpace(ctx); err != nil {
			return err
		}
	}
}

// waitForSpace is repeated without a timeout, because eviction to the archive, or an operator, frees space.
func (r *restore) waitForSpace(ctx context.Context) error {
	r.setStage("Waiting for free space on the nodes' disks")
	defer r.setStage("Restoring")
	return clock.Sleep(ctx, spacePollInterval)
}
