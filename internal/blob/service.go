// Package blob replicates files inside a site and between the two sites.
//
// Each placement group has a list of up to five nodes: three replicas, then substitutes that take a
// write in place of a dead or slow replica. A file is durable at a site once any two nodes of its list
// hold it. Across sites a node talks to one partner, which verifies SHA-256 and applies its own site's
// placement. So every handler acts on the local disk for a sender of this site, and on the whole
// site for a sender of the peer site. placement.FileGroup describes how a group changes its list.
package blob

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pacing"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/placement"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// The limits of one node. An idle node uses none of this memory.
const (
	maxTaskCount = 16384
	// maxUploadBytes covers the buffers of uploads. Large uploads can take at most half of it.
	maxUploadBytes  = 128 << 20
	maxLargeUploads = 64
	// maxDownloadBytes covers the chunks that open readers hold.
	maxDownloadBytes = 256 << 20
	// maxInboundBytes covers small files from other nodes that are not yet on disk.
	maxInboundBytes = 128 << 20
	// maxFetchBytes covers fetches and pushes, and keeps their replies below the transport's queue limit.
	maxFetchBytes = 24 << 20
)

// Options configures a Service. The functions must be fast and safe for concurrent use.
type Options struct {
	Transport *transport.Transport
	Packs     *pack.Store
	// SpoolDirectory holds large uploads whose hash is not known in advance. New empties it.
	SpoolDirectory string
	// LossPath is the file that lists the files of which neither site has a copy.
	LossPath string
	// GetPeerNodes returns the members of the peer site in ascending order.
	GetPeerNodes func() []ids.NodeID
	// GetPlacement returns the newest placement that is on this node's disk. Call NotifyPlacementChanged after a change.
	GetPlacement func() *placement.Files
	// RequestPlacement asks to fetch the placement of a node that may have a newer one. It must not block.
	RequestPlacement func(ids.NodeID)
	GetEpoch         func() uint64
	IsUp             func(ids.NodeID) bool
	ReportFailure    func(ids.NodeID)
	IsPeerSiteGone   func() bool
	// Pacing selects how Drain shares the link with live traffic.
	Pacing pacing.Settings
	// Throttle limits the CPU time that Drain takes. It may be nil.
	Throttle *pacing.Throttle
}

// Service is one node's part of file replication. Its methods are safe for concurrent use.
type Service struct {
	options  Options
	self     ids.NodeID
	links    *transfer.Links
	backlog  *transfer.Backlog
	groups   *groupTable
	arrivals arrivalTable
	writes   siteWriteTable
	fetches  flightTable
	pushes   flightTable
	resender resender
	verdict  verdictSignal
	cleanup  cleanupState

	// placementChanged wakes runMoves.
	placementChanged chan struct{}
	drainClaims      claimTable
	// readSlots maps a connectionKey to its *semaphore.Weighted.
	readSlots sync.Map

	arrivalWaits arrivalEstimator
	// localPins, sitePins and peerPins hold the files that were recently confirmed as durable and
	// pinned on this node, on a quorum of this site, and on a quorum of the peer site.
	localPins, sitePins, peerPins recentTable

	ctx    context.Context
	cancel context.CancelFunc

	tasks, uploadBudget, largeUploads, downloadBudget, inboundBudget, fetchBudget *semaphore.Weighted
	throttleTurn, drainTurn, drainBatches, drainWrites                            *semaphore.Weighted
}

// New registers the handlers and starts repair. GetPlacement and GetEpoch must already be current.
func New(options Options) (*Service, error) {
	if err := errors.Join(os.RemoveAll(options.SpoolDirectory), os.MkdirAll(options.SpoolDirectory, 0o700)); err != nil {
		return nil, fmt.Errorf("empty spool directory %q: %w", options.SpoolDirectory, err)
	}
	s := &Service{
		options: options, self: options.Transport.GetSelf(),
		tasks:          semaphore.NewWeighted(maxTaskCount),
		uploadBudget:   semaphore.NewWeighted(maxUploadBytes),
		largeUploads:   semaphore.NewWeighted(maxLargeUploads),
		downloadBudget: semaphore.NewWeighted(maxDownloadBytes),
		inboundBudget:  semaphore.NewWeighted(maxInboundBytes),
		fetchBudget:    semaphore.NewWeighted(maxFetchBytes),
		throttleTurn:   semaphore.NewWeighted(1),
		drainTurn:      semaphore.NewWeighted(1),
		drainBatches:   semaphore.NewWeighted(maxDrainBatches),
		drainWrites:    semaphore.NewWeighted(maxDrainWriteBytes),
	}
	// Pins do not survive a restart, so no cleanup round that has already begun may delete a file.
	options.Packs.SetEpochFloor(options.GetEpoch() + 1)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.cleanup.lostFiles.added = make(chan struct{}, 1)
	s.cleanup.losses.loadLosses(options.LossPath)
	s.placementChanged = make(chan struct{}, 1)
	s.groups = newGroupTable(s.self, options.GetPlacement, s.isUp)
	s.links = transfer.NewLinks(transfer.Options{Transport: options.Transport, IsUp: s.isUp, ReportFailure: options.ReportFailure})
	s.backlog = transfer.NewBacklog(s.links, pacing.NewController(options.Pacing), s.prepareBacklog)
	transfer.NewReceiver(transfer.ReceiverOptions{
		Transport: options.Transport, IdleTimeout: transfer.StreamIdleTimeout, OpenSink: s.openSink, StartTask: s.startTask,
	})
	options.Transport.Handle(methodWrite, transport.ScopeCluster, s.handleWrite)
	options.Transport.Handle(methodLookUp, transport.ScopeCluster, s.handleLookUp)
	options.Transport.Handle(methodRead, transport.ScopeCluster, s.handleRead)
	s.registerRepairHandlers()
	return s, errors.Join(s.startCleanup(), s.startTask(s.runRepair), s.startTask(s.runMoves))
}

// Close stops all background work and waits for it. The pack store may be closed afterwards.
func (s *Service) Close() {
	if s.ctx.Err() == nil {
		s.cancel()
		_ = s.tasks.Acquire(context.Background(), maxTaskCount)
	}
}

// startTask runs task on a new goroutine, unless there are too many or the Service is closed.
func (s *Service) startTask(task func(context.Context)) error {
	if !s.tasks.TryAcquire(1) {
		return problem.Errorf(problem.Overloaded, "node %s is stopping or runs %d file tasks", s.self, maxTaskCount)
	}
	go func() {
		defer s.tasks.Release(1)
		task(s.ctx)
	}()
	return nil
}

// serveInTask answers request from a new goroutine, so that serve may block.
func (s *Service) serveInTask(request *transport.Request, serve func(context.Context) ([][]byte, error)) {
	err := s.startTask(func(ctx context.Context) {
		if parts, err := serve(ctx); err != nil {
			request.Fail(err)
		} else {
			request.Reply(parts...)
		}
	})
	if err != nil {
		request.Fail(err)
	}
}

func (s *Service) isPeer(node ids.NodeID) bool { return node.GetSite() != s.self.GetSite() }

func (s *Service) isUp(node ids.NodeID) bool {
	return node == s.self || s.options.IsUp(node) && (!s.isPeer(node) || !s.options.IsPeerSiteGone())
}
