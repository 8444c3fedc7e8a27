package erasure

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const callTimeout = 5 * time.Second

// Stage removes from one part of the data directory all bytes that were deleted before its start.
type Stage struct {
	Name string
	Run  func(context.Context) error
}

// OverdueFiles finds the files that this node holds although cleanup should have deleted them.
type OverdueFiles interface {
	// QueueOverdueFiles returns all of them, and makes them candidates of cleanup.
	QueueOverdueFiles(context.Context) ([]ids.FileKey, error)
	// SelectHeldFiles returns those of keys of which this node has a copy that is no upload inside the grace period,
	// and the latest time at which a repair or a move has made one of those copies, or a copy that has been deleted.
	SelectHeldFiles(keys []ids.FileKey) (heldKeys []ids.FileKey, repairTime time.Time, err error)
	SelectUnreferencedFiles(ctx context.Context, keys []ids.FileKey) ([]ids.FileKey, error)
	// GetStoreTime reads the clock of repairTime.
	GetStoreTime() time.Time
}

// Options configures a Service.
type Options struct {
	Policy
	FS           vfs.FS
	ProgressPath string
	Packs        *pack.Store
	Transport    *transport.Transport
	SiteMap      *sitemap.Manager
	Shards       *shardhost.Host
	IsUp         func(ids.NodeID) bool
	// ReadTime is clustertime.Clock.ReadLatestTime.
	ReadTime func() (latest time.Time, isCertain bool)
	// IsSiteSettled reports whether the sites are in sync, every replica of this site is current, and its archive is attached.
	IsSiteSettled func(context.Context) bool
	OverdueFiles  OverdueFiles
	// Stages make up a pass, in order.
	Stages []Stage
}

// Status is one node's share of its site's erasure.
type Status struct {
	// ErasedBefore is the node's watermark. It is zero if a node of release 0.3 has none yet.
	ErasedBefore time.Time `json:"erased_before,omitzero"`
	// OldestPurgeTime is that of the oldest purge that a node of the site may still hold, in the shards that this node leads.
	OldestPurgeTime time.Time `json:"oldest_purge_at,omitzero"`
	// IsBehindSite means that the node has a restored disk, and the site's watermark has yet to be lowered to ErasedBefore.
	IsBehindSite bool `json:"is_behind_site,omitempty"`
	// Shards holds the shards that OldestPurgeTime covers. It is nil for a node of release 0.3.
	Shards []ids.Shard `json:"shards"`
	// Error is the cause for which the node's last pass has failed.
	Error string `json:"error,omitempty"`
	// WarningAgeSeconds is Policy.GetWarningAge.
	WarningAgeSeconds float64 `json:"warning_age_seconds"`
}

// Service runs a node's passes, and updates the site's watermark while the node leads the site map.
type Service struct {
	options Options

	// progressMutex serializes the writes of progress, and guards latestRepairTime and graceWait.
	progressMutex syncutil.ChannelMutex
	// graceWait is part of each write of progress.
	graceWait graceWait
	// latestRepairTime is the highest repairTime of an unreferenced or deleted copy.
	latestRepairTime time.Time

	// receivedMutex guards receivedKeys, the results of pack.Store.TakeUnconfirmedKeys that await their examination.
	receivedMutex syncutil.ChannelMutex
	receivedKeys  []ids.FileKey

	mutex         sync.Mutex
	progress      progress
	cleanedBefore time.Time
	passErr       error
}

// MarkDiskNew is for a data directory that was empty at this start.
func MarkDiskNew(fs vfs.FS, progressPath string) error {
	return atomicfile.WriteJSONTo(fs, progressPath, progress{IsDiskNew: true}, atomicfile.Sync)
}

// DiscardWatermark is for a node whose files were restored, and so may hold any purge. It must precede New, and needs no free space.
func DiscardWatermark(fs vfs.FS, progressPath string) error {
	if err := fs.Remove(progressPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("discard the erasure watermark: %w", err)
	}
	return atomicfile.SyncPath(fs, fs.PathDir(progressPath))
}

// New registers the handlers. The node must have joined its site.
func New(options Options) *Service {
	s := &Service{options: options}
	stored := readProgress(options.FS, options.ProgressPath)
	s.graceWait = stored.GraceWait
	s.progress = stored.inheritWatermark(options.SiteMap.GetMap().GetErasedBefore()).limitSearchTime(options.Packs.GetOpenTime())
	if stored.IsDiskNew || s.progress.SearchTime.Before(stored.SearchTime) {
		if err := s.storeProgressLocked(s.progress); err != nil {
			slog.Warn("the erasure watermark was not stored at the start", "error", err)
		}
	}
	options.Packs.SetDeleteObserver(s.examineDeletedCopies)
	s.examineDeletedCopies()
	options.Transport.Handle(transport.MethodErasureFindCopies, transport.ScopeSite, func(request *transport.Request) {
		go func() { request.Answer(s.serveFindCopies(request.Payload)) }()
	})
	options.Transport.Handle(transport.MethodErasureGetStatus, transport.ScopeSite, func(request *transport.Request) {
		go func() { request.Answer(s.serveStatus()) }()
	})
	options.Transport.Handle(transport.MethodErasureLowerWatermark, transport.ScopeSite, func(request *transport.Request) {
		go func() { request.Answer(nil, s.serveAnnouncement(request.Payload)) }()
	})
	return s
}

// Run returns when ctx has ended.
func (s *Service) Run(ctx context.Context) {
	tracker := resumeTracker(s.graceWait, s.options.Packs.GetOpenTime()) // Only this goroutine changes it.
	var passes sync.WaitGroup
	defer passes.Wait()
	passes.Go(func() { s.runPasses(ctx) })
	for s.waitForCheck(ctx) {
		// A watermark by a wrong time would cover later purges.
		if now, isCertain := s.options.ReadTime(); isCertain {
			tracker.observeRounds(now, s.options.OverdueFiles.GetStoreTime(), s.options.SiteMap.GetMap().GetCleanupRoundCount(), s.options.GracePeriod, func() bool { return s.options.IsSiteSettled(ctx) })
		}
		if !tracker.graceStartTime.IsZero() {
			s.storeGraceWait(graceWait{tracker.startTime, tracker.graceStartTime})
		}
		s.mutex.Lock()
		s.cleanedBefore = tracker.cleanedBefore
		s.mutex.Unlock()
		if s.options.SiteMap.IsLeader() {
			s.updateSiteWatermark(ctx)
		}
	}
}

func (s *Service) storeGraceWait(wait graceWait) {
	s.progressMutex.Lock()
	defer s.progressMutex.Unlock()
	if wait == s.graceWait {
		return
	}
	s.graceWait = wait
	if err := s.storeProgressLocked(s.getProgress()); err != nil {
		slog.Warn("a restart would repeat the erasure's wait for the grace period", "error", err)
	}
}

// waitForCheck returns false once ctx has ended. A rollback to the previous release stays possible, because nothing runs before cluster version 5.
func (s *Service) waitForCheck(ctx context.Context) bool {
	for clock.Sleep(ctx, s.options.getCheckInterval()) == nil {
		if s.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
			return true
		}
	}
	return false
}

func (s *Service) runPasses(ctx context.Context) {
	var retryTime time.Time
	for s.waitForCheck(ctx) {
		s.mutex.Lock()
		stored, cleanedBefore := s.progress, s.cleanedBefore
		s.mutex.Unlock()
		now, _ := s.options.ReadTime()
		if !s.options.isPassDue(stored, cleanedBefore, now) || time.Now().Before(retryTime) {
			continue
		}
		next := stored
		if next.PassTime = now; !cleanedBefore.IsZero() {
			next.ErasedBefore, next.IsInherited = cleanedBefore, false
		}
		startTime := time.Now()
		err := s.runPass(ctx, stored, next)
		if err == nil {
			slog.Info("erasure pass finished", "seconds", time.Since(startTime).Seconds())
		} else if retryTime = time.Now().Add(s.options.GetPeriod() / retriesPerPeriod); ctx.Err() == nil {
			slog.Warn("erasure pass failed", "error", err)
		}
		s.recordPass(err)
	}
}

// runPass stores next only if the stages have succeeded after the deletion of every file that was overdue at its start.
// A file that stays delays the stages by half a period at most.
func (s *Service) runPass(ctx context.Context, stored, next progress) (err error) {
	var overdueKeys []ids.FileKey
	searchTime := s.options.OverdueFiles.GetStoreTime()
	foundKeys, searchErr := s.options.OverdueFiles.QueueOverdueFiles(ctx)
	if searchErr == nil {
		foundKeys, searchErr = s.awaitCleanup(ctx, foundKeys)
	}
	// An unchanged watermark does not depend on the search.
	if !next.ErasedBefore.Equal(stored.ErasedBefore) || next.IsInherited != stored.IsInherited {
		next.SearchTime, overdueKeys, err = searchTime, foundKeys, searchErr
	}
	if len(overdueKeys) > 0 {
		// The wait continues with the same files, because a new search would add those of later purges.
		s.recordPass(errors.Join(err, s.runStages(ctx)))
		if _, err = s.awaitCleanup(ctx, overdueKeys); err != nil {
			return err
		}
	}
	if err = errors.Join(err, s.runStages(ctx)); err != nil {
		return err
	}
	s.progressMutex.Lock()
	defer s.progressMutex.Unlock()
	return s.storeProgressLocked(next)
}

// awaitCleanup waits for half a period. It returns the files that are still overdue then, with an error.
func (s *Service) awaitCleanup(ctx context.Context, overdueKeys []ids.FileKey) ([]ids.FileKey, error) {
	var searchErr error
	for deadline := time.Now().Add(s.options.GetPeriod() / 2); len(overdueKeys) > 0; {
		if !time.Now().Before(deadline) || !s.waitForCheck(ctx) {
			return overdueKeys, errors.Join(searchErr, fmt.Errorf("cleanup has not deleted %d unreferenced files, such as %s; a request that names a file postpones that",
				len(overdueKeys), overdueKeys[0].GetHash()))
		}
		var remainingKeys []ids.FileKey
		if remainingKeys, searchErr = s.selectOverdueFiles(ctx, overdueKeys); searchErr == nil {
			overdueKeys = remainingKeys
		}
	}
	return nil, nil
}

// runStages goes on after a failed stage.
func (s *Service) runStages(ctx context.Context) (err error) {
	for _, stage := range s.options.Stages {
		stageContext, cancel := context.WithTimeout(ctx, max(s.options.GetPeriod(), time.Hour))
		if stageErr := stage.Run(stageContext); stageErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", stage.Name, stageErr))
		}
		cancel()
	}
	return err
}

func (s *Service) recordPass(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.passErr = err
}

// GetStatus reads one row of each shard that this node leads.
func (s *Service) GetStatus() Status {
	s.mutex.Lock()
	status := Status{ErasedBefore: s.progress.ErasedBefore, Shards: []ids.Shard{}, WarningAgeSeconds: s.options.GetWarningAge().Seconds()}
	if s.passErr != nil {
		status.Error = s.passErr.Error()
	}
	s.mutex.Unlock()
	siteWatermark := s.options.SiteMap.GetMap().GetErasedBefore()
	status.IsBehindSite = status.ErasedBefore.Before(siteWatermark)
	for _, id := range s.options.Shards.ListLedShards() {
		_ = s.options.Shards.PeekShard(id, func(rows shard.Reader) { // It fails only if the shard has just got another leader.
			status.Shards = append(status.Shards, id)
			status.OldestPurgeTime = SelectEarlier(status.OldestPurgeTime, findPendingPurgeTime(rows, siteWatermark))
		})
	}
	return status
}

// findPendingPurgeTime also awaits an audit of the shard's archive, which finds the bundles that no erasure row names.
// Until the first audit of an archive ends, the purges that were erased elsewhere count as one purge at its start.
func findPendingPurgeTime(rows shard.Reader, siteWatermark time.Time) time.Time {
	pendingTime, archive := shard.FindPurgeTime(rows, siteWatermark), shard.ReadHeader(rows).GetArchive()
	if archive.GetArchiveId() == 0 {
		return pendingTime
	}
	auditedBefore := archive.GetAudit().GetCompletedStartTimeUnixMicro()
	unauditedTime := shard.FindPurgeTime(rows, time.UnixMicro(auditedBefore))
	if auditedBefore == 0 && !unauditedTime.IsZero() {
		unauditedTime = time.UnixMicro(cmp.Or(archive.GetAudit().GetStartTimeUnixMicro(), archive.GetTimeUnixMicro())).UTC().Truncate(time.Second)
	}
	return SelectEarlier(pendingTime, unauditedTime)
}

func (s *Service) updateSiteWatermark(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	siteMap := s.options.SiteMap.GetMap()
	replies := s.options.Transport.CallEach(ctx, siteMap.GetNodes(), s.options.IsUp, transport.MethodErasureGetStatus, nil)
	statuses := make([]Status, len(siteMap.GetNodes()))
	for index, node := range siteMap.GetNodes() {
		_ = json.Unmarshal(replies[node], &statuses[index]) // A node without a reply has the zero Status.
	}
	if watermark := computeSiteWatermark(siteMap.GetErasedBefore(), statuses); !watermark.Equal(siteMap.GetErasedBefore()) {
		if err := s.options.SiteMap.SetErasedBefore(ctx, watermark); err != nil {
			slog.Debug("the erasure watermark was not committed", "error", err)
		}
	}
}
