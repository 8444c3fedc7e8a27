package rollback

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/net/transport/transporttest"
)

// fixedDisk is a Disk without new writes.
type fixedDisk struct {
	db      *pebble.DB
	storeID uint64
}

func newFixedDisk(t *testing.T, storeID uint64) fixedDisk {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return fixedDisk{db, storeID}
}

func (d fixedDisk) GetDiskCounter() (storeID, counter uint64) { return d.storeID, 1 }

func (fixedDisk) GetDiskChanges() <-chan struct{} { return nil }

// runWithoutObservers starts a node on disk, marks that as checked, and stops the node. It returns MayBeOldCopy at the start.
func runWithoutObservers(t *testing.T, disk fixedDisk, anchorPath string) (mayBeOldCopy bool) {
	network := transporttest.NewNetwork(t)
	require.NoError(t, network.StartTransport(ids.Witness).Close())
	endpoint, anchorFile := network.StartTransport(self), anchor.Open(anchorPath, self.String())
	defer anchorFile.Close()
	defer endpoint.Close()
	tracker, err := Open(Options{Anchor: anchorFile, Transport: endpoint, DB: disk.db, ShardCount: 2})
	require.NoError(t, err)
	tracker.SetNodes([]ids.NodeID{self}, nil)
	require.NoError(t, tracker.Start(disk))
	defer tracker.Close()
	tracker.RecordWrite(disk.GetDiskCounter())
	mayBeOldCopy = tracker.MayBeOldCopy()
	tracker.MarkChecked()
	require.False(t, tracker.MayBeOldCopy())
	require.NoError(t, tracker.saveHistory())
	return mayBeOldCopy
}

func TestDiskOfARestoredMachineStaysUnprovenAfterARunOnAnotherDisk(t *testing.T) {
	anchorPath, disk, otherDisk := filepath.Join(t.TempDir(), "anchor"), newFixedDisk(t, 1), newFixedDisk(t, 2)
	runWithoutObservers(t, disk, anchorPath)
	// A stall between a stamp and its write also invalidates the stamp, so this is repeated.
	for attemptCount := 1; ; attemptCount++ {
		runWithoutObservers(t, otherDisk, anchorPath)
		if !runWithoutObservers(t, disk, anchorPath) {
			break
		}
		require.Less(t, attemptCount, 5, "a disk that was only unmounted counts as an old copy")
	}

	content, err := os.ReadFile(anchorPath)
	require.NoError(t, err)
	restoredPath := anchorPath + ".restored"
	require.NoError(t, os.WriteFile(restoredPath, content, 0o600))
	runWithoutObservers(t, otherDisk, restoredPath)
	runWithoutObservers(t, otherDisk, restoredPath)
	require.True(t, runWithoutObservers(t, disk, restoredPath))
}

// A node whose replicas are all quarantined marks its disk as checked without a verdict.
func TestDiskThatIsCheckedBeforeAnyComparisonIsProvenLater(t *testing.T) {
	node, _, network := startCheckedNode(t, 5)
	// The proof needs the final counter, which a stop omits if an answer changes the history meanwhile.
	waitUntil(t, func() bool {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		return node.history.IsKnownToWitness && !node.isHistoryUnsaved && node.uncomparedHistory == nil
	})
	node.stopNode()
	network.SetStalled(ids.Witness, true)
	node.startNode(t, network, self)
	node.MarkChecked()
	network.SetStalled(ids.Witness, false)
	waitUntil(t, func() bool { return node.HasAllWritesOf(realStoreID) })
}

func TestOldDiskThatIsCheckedBeforeAnyComparisonIsNeverProven(t *testing.T) {
	node, _, network := startCheckedNode(t, 5)
	node.stopNode()
	node.counter.Store(4)
	network.SetStalled(ids.Witness, true)
	node.startNode(t, network, self)
	node.MarkChecked()
	network.SetStalled(ids.Witness, false)
	waitUntil(t, func() bool {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		return node.uncomparedHistory == nil
	})
	require.False(t, node.HasAllWritesOf(realStoreID))
}
