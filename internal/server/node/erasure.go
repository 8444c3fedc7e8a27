package node

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/internal/store/erasure"
	"serafin.example/store/internal/store/gc"
)

func (n *node) getErasurePath() string { return filepath.Join(n.dataDirectory, "erasure") }

// isDiskNew reports whether the data directory has neither records nor files. It must precede their opening.
func (n *node) isDiskNew() bool {
	names, err := n.environment.FS.List(n.dataDirectory)
	hasData := slices.ContainsFunc(names, func(name string) bool {
		return slices.Contains([]string{"records", "files", "commit.log", "quarantine"}, name)
	})
	return errors.Is(err, fs.ErrNotExist) || err == nil && !hasData
}

// newEraser calls getDiagnostics only after startErasure.
func (n *node) newEraser(store storeapi.Store, getDiagnostics func() *diagnostics.Service) *erasure.Service {
	policy := erasure.Policy{EraseWithin: n.process.GetEraseWithin(), GracePeriod: n.process.FileGracePeriod, GCInterval: n.process.GCInterval}
	isSiteSettled := func(ctx context.Context) bool {
		status, err := store.GetStatus(ctx)
		return err == nil && status.State == storeapi.InSync && status.UnderReplicated == 0 && !getDiagnostics().IsArchiveDetached()
	}
	startTime := n.clock.GuessTime()
	return erasure.New(erasure.Options{
		Policy: policy, FS: n.environment.FS, ProgressPath: n.getErasurePath(), Packs: n.packs,
		Transport: n.transport, SiteMap: n.siteMap, Shards: n.shards, IsUp: n.liveness.IsUp, ReadTime: n.clock.ReadLatestTime,
		IsSiteSettled: isSiteSettled,
		OverdueFiles: gc.OverdueFinder{Packs: n.packs, Background: n.background, Options: gc.Options{
			Transport: n.transport, Liveness: n.liveness, SiteMap: n.siteMap, ShardCount: n.process.ShardCount, GracePeriod: policy.GracePeriod,
		}},
		Stages: []erasure.Stage{
			{Name: "quarantine", Run: n.checkQuarantineEmpty},
			{Name: "Raft logs", Run: func(ctx context.Context) error { return n.raft.TrimLogs(ctx, policy.GetCatchUpTime()) }},
			{Name: "commit.log", Run: n.log.OverwriteRecords},
			{Name: "records", Run: func(ctx context.Context) error {
				return n.directory.EraseDeletedRows(ctx, func(step func() error) error { return n.background.RunWork(ctx, pacing.WeightMaintenance, step) })
			}},
			{Name: "packs", Run: n.packs.EraseDeletedFiles},
			{Name: "damaged ranges", Run: func(context.Context) error { return n.packs.RemoveDamagedRanges(getDiagnostics().CheckAuditSince) }},
			{Name: "orphaned packs", Run: func(ctx context.Context) error {
				// The replay at the start may have dropped a pack from the index, so an earlier audit does not count.
				return n.packs.RemoveOrphanedPacks(ctx, func() error { return getDiagnostics().CheckAuditSince(startTime) })
			}},
			{Name: "replaced files", Run: func(ctx context.Context) error {
				return n.directory.RemoveReplacedFiles(func() error {
					if !isSiteSettled(ctx) {
						return errors.New("it stays until the site is in sync and fully replicated")
					}
					return n.checkQuarantineEmpty(ctx)
				})
			}},
			// A replica that has moved there during the pass links tables that were not compacted yet.
			{Name: "new quarantine", Run: n.checkQuarantineEmpty},
		},
	})
}

// checkQuarantineEmpty erases nothing, because only a merge can tell that a quarantined replica is no last copy. The merge then deletes it.
func (n *node) checkQuarantineEmpty(context.Context) error {
	if len(n.quarantine.ListReplicas()) > 0 || n.quarantine.HasUnreadableDisk() {
		return errors.New("a replica awaits its merge, or 'serafin site acknowledge-loss'")
	}
	return nil
}

func (n *node) announceErasureWatermark() {
	options := erasure.Options{FS: n.environment.FS, ProgressPath: n.getErasurePath(), Transport: n.transport, SiteMap: n.siteMap, IsUp: n.liveness.IsUp}
	n.startErasureTask(func(ctx context.Context) { erasure.AnnounceWatermark(ctx, options) })
}

func (n *node) startErasure(eraser *erasure.Service) { n.startErasureTask(eraser.Run) }

func (n *node) startErasureTask(run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var runner sync.WaitGroup
	runner.Go(func() { run(ctx) })
	n.cleanups = append(n.cleanups, runner.Wait, cancel)
}
