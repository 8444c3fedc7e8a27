package node

// This file passes the verdict on the node's disk to the pack store, whose copies prove no upload if the disk is old.

import (
	"context"
	"sync"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cluster/rollback"
)

// watchForRestore must follow the start of n.evidence, and precede that of n.files.
func (n *node) watchForRestore() {
	verdictChanged := make(chan struct{}, 1)
	n.evidence.Subscribe(func() { syncutil.Notify(verdictChanged) })
	n.applyVerdictToFiles()
	lifetime, endLifetime := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			select {
			case <-verdictChanged:
				n.applyVerdictToFiles()
			case <-lifetime.Done():
				return
			}
		}
	})
	n.cleanups = append(n.cleanups, watcher.Wait, endLifetime)
}

// isRestoreUndecided reports whether neither the anchor file nor the observers have judged the disk yet.
func (n *node) isRestoreUndecided() bool {
	self := n.process.Self
	return n.evidence.GetVerdict(self) == rollback.Unknown && n.evidence.MayBeRestored(self) && !n.evidence.IsProvenBySite()
}

func (n *node) isDiskOld() bool {
	return n.evidence.GetVerdict(n.process.Self) == rollback.Behind || n.evidence.IsOldCopy()
}

func (n *node) applyVerdictToFiles() {
	isUndecided := n.isRestoreUndecided() // A verdict that arrives after this line must not end the suspicion.
	n.markFilesIfDiskIsOld()
	n.packs.SetRestoreSuspected(isUndecided)
}

// markFilesIfDiskIsOld must also precede the check of the disk, after which no start can detect the restore again.
func (n *node) markFilesIfDiskIsOld() {
	if !n.isDiskOld() {
		return
	}
	if err := n.packs.MarkRestored(); err != nil {
		n.stopProcess(err)
	}
}
