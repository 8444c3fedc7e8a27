package node

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/store/gc"
)

// cleanupStore is the pack store, with deletes that also reach the caches and the repair of files, and with the candidates of the comparison.
type cleanupStore struct {
	*pack.Store
	files *blob.Service
}

func (s cleanupStore) DeleteFiles(keys []ids.FileKey, condition pack.DeleteCondition) ([]bool, error) {
	return s.files.Local.DeleteFiles(keys, condition)
}

func (s cleanupStore) EvictFiles(keys []ids.FileKey, condition pack.DeleteCondition) ([]bool, error) {
	return s.files.Local.EvictFiles(keys, condition)
}

func (s cleanupStore) ListCandidates(queuedBefore time.Time, limit int) (pack.CandidatePage, error) {
	return s.files.Local.ListCandidates(queuedBefore, limit)
}

// startFileCleanup starts the rounds that delete unreferenced files, and the compaction that frees their space.
func (n *node) startFileCleanup() {
	process := n.process
	collector := gc.New(gc.Options{
		Transport: n.transport, Liveness: n.liveness, SiteMap: n.siteMap, Shards: n.shards, Store: cleanupStore{n.packs, n.files},
		GetPeerNodes: n.getPeerNodes, ShardCount: process.ShardCount, Archives: n.archives, ReportBundleDamage: n.archiver.ReportDamage,
		GracePeriod: process.FileGracePeriod, Interval: process.GCInterval, CheckQuarantinesEmpty: n.merge.CheckQuarantinesEmpty,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var compaction sync.WaitGroup
	compaction.Go(func() { n.packs.RunCompaction(ctx) })
	n.cleanups = append(n.cleanups, compaction.Wait, cancel, collector.Close)
}

// startFileComparison starts the search for files that only the peer site has.
func (n *node) startFileComparison(records blob.Records) {
	ctx, cancel := context.WithCancel(context.Background())
	var comparison sync.WaitGroup
	comparison.Go(func() {
		n.files.Coverage.RunComparisons(ctx, records, n.process.FileGracePeriod)
	})
	n.cleanups = append(n.cleanups, comparison.Wait, cancel)
}
