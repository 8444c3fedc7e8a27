package audit

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// checkInterval is the period at which a node checks whether it has to run a pass.
	checkInterval = 250 * time.Millisecond
	// A failed page is repeated after a delay that doubles from checkInterval to maxRetryDelay.
	maxRetryDelay = 2 * time.Second
)

var errPassCanceled = errors.New("this node no longer leads the site map")

// Options configures a Service.
type Options struct {
	Transport    *transport.Transport
	Liveness     *liveness.Monitor
	SiteMap      *sitemap.Manager
	Shards       *shardhost.Host
	Files        *blob.Service
	Packs        *pack.Store
	Budget       *pacing.BackgroundBudget
	GetPeerNodes func() []ids.NodeID
	ShardCount   int
	// Interval is the pause after a pass that has found no deficit.
	Interval time.Duration
}

// Service audits the pages that it is given, and runs its site's passes while this node leads the site map.
type Service struct {
	options      Options
	ctx          context.Context
	cancel       context.CancelFunc
	handlerSlots *semaphore.Weighted
	runner       sync.WaitGroup

	mutex        sync.Mutex
	schedule     schedule
	verification verification
}

// Status describes the audit of a site.
type Status struct {
	// MissingFileCount counts the referenced files that no live node of the site holds and that could not be fetched.
	// It omits those that are certainly lost.
	MissingFileCount int64 `json:"unavailable_files"`
	// The remaining fields describe the last finished pass, and are zero before the first.
	EndTime             time.Time `json:"ended_at,omitzero"`
	DurationSeconds     float64   `json:"duration_seconds"`
	ReferencedFileCount int64     `json:"referenced_files"`
	RepairedFileCount   int64     `json:"repaired_files"`
}

// New registers the handlers and starts the schedule. The site map must have started.
func New(options Options) *Service {
	s := &Service{options: options, handlerSlots: semaphore.NewWeighted(maxHandlerCount), schedule: schedule{interval: options.Interval}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.registerHandlers()
	s.runner.Go(s.runPasses)
	return s
}

// Close cancels a running pass and waits for the handlers. Call it once.
func (s *Service) Close() {
	s.cancel()
	s.runner.Wait()
	_ = s.handlerSlots.Acquire(context.Background(), maxHandlerCount) // fails only if the context ends
}

// GetStatus returns nil unless this node leads the site map. Another node may have missed the last report.
func (s *Service) GetStatus() *Status {
	if !s.options.SiteMap.IsLeader() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := &s.schedule.last
	return &Status{
		MissingFileCount: s.schedule.getMissingCount(), EndTime: last.endTime.UTC(), DurationSeconds: last.endTime.Sub(last.startTime).Seconds(),
		ReferencedFileCount: last.counts.GetReferencedCount(), RepairedFileCount: last.counts.GetRepairedCount(),
	}
}

// MayLackFiles reports whether the site must not count as in sync. While all nodes of both sites are up, the
// comparison between the sites finds every file that exists, so a due pass alone is no reason.
func (s *Service) MayLackFiles() bool {
	options := &s.options
	if !options.SiteMap.IsLeader() {
		return false
	}
	isDown := func(node ids.NodeID) bool { return !options.Liveness.IsUp(node) }
	needsResult := slices.ContainsFunc(slices.Concat(options.SiteMap.GetMap().GetNodes(), options.GetPeerNodes()), isDown) &&
		options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) && !options.Liveness.IsPeerSiteGone()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.schedule.getMissingCount() > 0 || needsResult && s.schedule.isResultAwaited(time.Now(), options.Files.Coverage.GetUncoveredTime())
}

// CheckCleanPass reports whether all live nodes have read their copies after notBefore, a later pass has found enough copies of each
// referenced file, with all shards in sync, and the site cannot have lost all copies of one since. If not, it requests what is missing.
func (s *Service) CheckCleanPass(notBefore time.Time) bool {
	s.mutex.Lock()
	verificationID := s.verification.requestVerification(time.Now(), notBefore)
	s.mutex.Unlock()
	tokens, areCopiesVerified, err := s.fetchTokens(s.ctx, verificationID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return err == nil && s.verification.recordReplies(time.Now(), verificationID, areCopiesVerified) && s.schedule.checkProof(time.Now(), s.verification.endTime, tokens)
}

func (s *Service) runPasses() {
	for wasEvictionEnabled := s.isEvictionEnabled(); clock.Sleep(s.ctx, checkInterval) == nil; {
		if isEnabled := s.isEvictionEnabled(); isEnabled != wasEvictionEnabled {
			s.mutex.Lock()
			s.schedule.requestTime, wasEvictionEnabled = time.Now(), isEnabled
			s.mutex.Unlock()
		}
		if !s.options.SiteMap.IsLeader() || !s.canAudit() || !s.startPassIfDue() {
			continue
		}
		if err := s.runAndReportPass(); err != nil {
			slog.Debug("audit of references was canceled", "error", err)
		}
	}
}

func (s *Service) isEvictionEnabled() bool {
	return s.options.SiteMap.GetMap().GetArchive().GetIsEvictionEnabled()
}

// canAudit is false while a catch-up or the comparison between the sites has yet to deliver files, which they do at less cost.
func (s *Service) canAudit() bool {
	return !s.options.Liveness.IsPeerSiteGone() && s.options.Files.Coverage.IsCovered()
}

func (s *Service) startPassIfDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.schedule.isPassDue(time.Now(), s.options.Files.Coverage.GetUncoveredTime()) {
		return false
	}
	s.schedule.running = &Counts{}
	return true
}

func (s *Service) runAndReportPass() error {
	tokens, _, err := s.fetchTokens(s.ctx, 0)
	startTime := time.Now()
	if err == nil {
		err = runPass(s.ctx, len(tokens), s.auditPageWithRetries, func(counts *Counts) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.schedule.running.addCounts(counts)
		})
	}
	s.mutex.Lock()
	counts, previousCounts := s.schedule.running, s.schedule.last.counts
	if s.schedule.running = nil; err == nil {
		s.schedule.recordPass(passResult{counts: counts, startTime: startTime, endTime: time.Now(), tokens: tokens})
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if !proto.Equal(counts, previousCounts) {
		slog.Info("audit of references ended", "referenced_count", counts.ReferencedCount, "repaired_count", counts.RepairedCount, "unrepaired_count", counts.UnrepairedCount,
			"missing_count", counts.MissingCount, "lost_count", counts.LostCount, "are_shards_in_sync", !counts.HasIncompleteIndex, "duration", time.Since(startTime))
	}
	_, err = callLiveNodes[Empty](s.ctx, s, transport.MethodAuditReportPass, &PassReport{Counts: counts, DurationMicroseconds: time.Since(startTime).Microseconds()})
	return err
}

// auditPageWithRetries is a pageAuditor that fails only if the pass is canceled, so a fault does not restart a long pass.
func (s *Service) auditPageWithRetries(ctx context.Context, lane int, keys keyRange) (*PageReply, error) {
	for attempt, delay := 0, checkInterval; s.options.SiteMap.IsLeader(); attempt, delay = attempt+1, min(2*delay, maxRetryDelay) {
		if s.canAudit() {
			nodes := s.listLiveNodes()
			reply, err := callNode[PageReply](ctx, s, nodes[(lane+attempt)%len(nodes)], transport.MethodAuditPage, pageTimeout, encodeRange(keys))
			if err == nil {
				return reply, nil
			}
			slog.Debug("a page of the audit of references failed", "error", err)
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
	return nil, errPassCanceled
}

func (s *Service) servePassReport(report *PassReport) (*Empty, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); s.schedule.running == nil && !s.options.SiteMap.IsLeader() {
		s.schedule.recordPass(passResult{counts: report.Counts, startTime: now.Add(-time.Duration(report.DurationMicroseconds) * time.Microsecond), endTime: now})
	}
	return &Empty{}, nil
}
