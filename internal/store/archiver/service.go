// Package archiver moves the terminal envelopes of the shards that a node leads to the site's archive, and keeps their
// bundles intact until they are purged. See docs/archive.md.
package archiver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const (
	pollInterval = time.Second
	// A failed task waits for minRetryDelay, and twice as long after each further failure.
	minRetryDelay, maxRetryDelay = 500 * time.Millisecond, 15 * time.Second
	// stallTimeout is how long a request to the archive, a transfer or a commit may make no progress.
	stallTimeout = 30 * time.Second
	// batchSize is the number of envelopes whose changes share a command. batchConcurrency of them run at once.
	batchSize        = 64
	batchConcurrency = 8
	// maxOpenEnvelopes bounds a node's requests to the archive, and the memory for the files of its bundles.
	maxOpenEnvelopes = 32
)

// Options configures a Service.
type Options struct {
	Transport      *transport.Transport
	IsUp           func(ids.NodeID) bool
	IsPeerSiteGone func() bool
	GetPeerNodes   func() []ids.NodeID
	SiteMap        *sitemap.Manager
	Shards         *shardhost.Host
	ShardCount     int
	Archives       *sitearchive.Provider
	Files          *blob.Service
	Packs          *pack.Store
	Budget         *pacing.BackgroundBudget
	Memory         *admission.Budget
	SpoolDirectory string
	// GetTime returns the cluster's agreed time.
	GetTime     func() time.Time
	EraseWithin time.Duration
	// Configured may be nil.
	Configured *config.Archive
}

// task is one kind of background work on a shard.
type task struct {
	name string
	// hasWork runs every pollInterval, so it reads only a few rows.
	hasWork func(*session, shard.Reader, *shard.ArchiveState) bool
	run     func(*session, context.Context) error
}

var tasks = []task{
	{"backfill", (*session).needsBackfill, (*session).backfillDueRows},
	{"archive", (*session).hasDueRows, (*session).archiveDueEnvelopes},
	{"erase", (*session).hasErasureRows, (*session).eraseBundles},
	{"audit", (*session).isAuditDue, (*session).auditBundles},
	{"scrub", (*session).isScrubDue, (*session).scrubBundles},
}

type taskKey struct {
	shard ids.Shard
	name  string
}

// Service is safe for concurrent use.
type Service struct {
	options  Options
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	failures failureTable
	// batchTurn and scrubTurn let one shard work at a time. envelopeSlots has maxOpenEnvelopes slots.
	batchTurn, scrubTurn, envelopeSlots *semaphore.Weighted
	// recordMemory bounds the steps of the bundles that are being written.
	recordMemory *admission.BackgroundShare
	// checkedStore is the latest store whose identity was checked, or nil.
	checkedStore atomic.Pointer[sitearchive.Attachment]
	// awaitedCheck is the latest result of AwaitsOwedFiles, or nil.
	awaitedCheck atomic.Pointer[awaitedCheck]
	// locatorLocks, by shard, keep the archiving and the drain from copying one envelope twice.
	locatorLocks []*semaphore.Weighted
	// unrepairableCounts, by shard, has the damaged bundles for which the latest pass over the due rows has found no source.
	unrepairableCounts []atomic.Int64
	suspects           chan ids.EnvelopeKey

	mutex     sync.Mutex
	isRunning map[taskKey]bool
	adoptions map[ids.Shard]*adoption
	// isSuspect holds the elements of suspects.
	isSuspect map[ids.EnvelopeKey]bool
}

// session is the Service for one shard and one archive.
type session struct {
	*Service
	shard   ids.Shard
	archive *sitearchive.Archive
	// isThrottled makes each envelope wait for the throttle of a catch-up, which yields to requests.
	isThrottled bool
}

// New registers the handlers. Nothing runs in the background before Start.
func New(options Options) *Service {
	s := &Service{
		options: options, batchTurn: semaphore.NewWeighted(1), scrubTurn: semaphore.NewWeighted(1), envelopeSlots: semaphore.NewWeighted(maxOpenEnvelopes),
		recordMemory: options.Memory.NewBackgroundShare(), unrepairableCounts: make([]atomic.Int64, options.ShardCount),
		suspects: make(chan ids.EnvelopeKey, maxSuspectCount), isRunning: map[taskKey]bool{}, adoptions: map[ids.Shard]*adoption{}, isSuspect: map[ids.EnvelopeKey]bool{},
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	for range options.ShardCount {
		s.locatorLocks = append(s.locatorLocks, semaphore.NewWeighted(1))
	}
	options.Transport.Handle(methodCallNode, transport.ScopeSite, s.handleNodeCall)
	options.Transport.Handle(methodReportDamage, transport.ScopeSite, s.handleDamageReport)
	options.Transport.Handle(methodPromoteFiles, transport.ScopeCluster, s.handlePromotion)
	return s
}

// Start needs the site map.
func (s *Service) Start() {
	mapChanges := make(chan struct{}, 1)
	s.options.SiteMap.Subscribe(func() {
		select {
		case mapChanges <- struct{}{}:
		default:
		}
	})
	s.startWorker(s.maintainAttachment)
	s.startWorker(s.maintainConfiguredMarker)
	s.startWorker(s.verifySuspects)
	s.startWorker(func() {
		for s.options.Archives.GetAttachment().ID == 0 {
			select {
			case <-mapChanges:
			case <-s.lifetime.Done():
				return
			}
		}
		s.startWorker(s.watchIdentity)
		for clock.Sleep(s.lifetime, pollInterval) == nil {
			s.startTasks()
		}
	})
}

// Close returns once the background work has ended.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.workers.Wait()
}

func (s *Service) startWorker(work func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() == nil {
		s.workers.Go(work)
	}
}

var errNoArchive = errors.New("this site has no archive")

func (s *Service) openSession(id ids.Shard) (*session, error) {
	archive, err := s.options.Archives.GetArchive()
	if archive == nil && err == nil {
		err = errNoArchive
	}
	return &session{Service: s, shard: id, archive: archive}, err
}

func (s *Service) startTasks() {
	isActive := map[taskKey]bool{identityKey: true}
	for _, id := range s.options.Shards.ListLedShards() {
		current, err := s.openSession(id)
		if err != nil {
			return // watchIdentity reports it.
		}
		_ = s.options.Shards.PeekShard(id, func(rows shard.Reader) {
			header := shard.ReadHeader(rows)
			for index, next := range tasks {
				isAdopted := !current.needsAdoption(header.GetArchive())
				if header.GetProtocol() != nil && (index == 0 || isAdopted) && next.hasWork(current, rows, header.Archive) {
					isActive[taskKey{id, next.name}] = true
					current.startTask(next)
				}
			}
		})
	}
	s.failures.retainFailures(isActive)
}

// setRunning reports whether it has changed the state of the task.
func (s *Service) setRunning(key taskKey, isRunning bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasRunning := s.isRunning[key]
	s.isRunning[key] = isRunning
	return wasRunning != isRunning
}

func (s *session) startTask(next task) {
	key := taskKey{s.shard, next.name}
	if !s.setRunning(key, true) {
		return
	}
	s.startWorker(func() {
		defer s.setRunning(key, false)
		err := next.run(s, s.lifetime)
		if s.lifetime.Err() != nil {
			return
		}
		if failureCount := s.failures.recordResult(key, err); err != nil {
			_ = clock.Sleep(s.lifetime, min(minRetryDelay<<min(failureCount, 8), maxRetryDelay))
		}
	})
}

var errAttachmentChanged = errors.New("the site's attachment has changed")

// readShard ends each task of a session whose attachment is outdated.
func (s *session) readShard(ctx context.Context, read func(shard.Reader)) error {
	if s.options.Archives.GetAttachment() != s.archive.Attachment {
		return errAttachmentChanged
	}
	return s.options.Shards.ReadShard(ctx, s.shard, read)
}

func (s *session) commitChange(ctx context.Context, change *shard.ArchiveChange) error {
	if !s.options.Archives.GetAttachment().HasSameStore(s.archive.Attachment) {
		return errAttachmentChanged
	}
	change.ArchiveId = s.archive.ID
	return s.options.Shards.CommitArchiveChange(ctx, s.shard, change)
}

// runBatch runs work at background priority.
func (s *session) runBatch(ctx context.Context, weight pacing.WorkWeight, work func() error) error {
	if err := s.batchTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.batchTurn.Release(1)
	return s.options.Budget.RunWork(ctx, weight, work)
}
