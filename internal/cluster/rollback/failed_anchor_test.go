package rollback

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/net/transport/transporttest"
)

// emptyDisk is a Disk without writes.
type emptyDisk struct{ fixedDisk }

func (d emptyDisk) GetDiskCounter() (storeID, counter uint64) { return d.storeID, 0 }

func TestAnchorThatMissedADetachmentProvesNothingAfterAWipe(t *testing.T) {
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"one block is unwritable": func(operation errorfs.Op) bool { return operation.Offset == 32 },
		"the file is unwritable":  func(errorfs.Op) bool { return true },
	} {
		for _, isTrusted := range []bool{false, true} {
			var isVolumeFull atomic.Bool
			path := filepath.Join(t.TempDir(), "anchor")
			fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isVolumeFull.Load() && operation.Kind == errorfs.OpFileWriteAt && isFailing(operation) {
					return syscall.ENOSPC
				}
				return nil
			}))
			runNode := func(options Options, disk Disk, run func(*Tracker)) {
				network := transporttest.NewNetwork(t)
				require.NoError(t, network.StartTransport(ids.Witness).Close())
				options.Transport, options.Anchor = network.StartTransport(self), anchor.OpenOn(fileSystem, anchor.ReadSystemIdentity, path, "owner")
				options.ShardCount, options.TrustsAnchorAfterReboot = 1, isTrusted
				defer options.Anchor.Close()
				defer options.Transport.Close()
				tracker, err := Open(options)
				require.NoError(t, err)
				tracker.SetNodes([]ids.NodeID{self}, nil)
				require.NoError(t, tracker.Start(disk))
				defer tracker.Close()
				run(tracker)
			}
			disk, wiped := newFixedDisk(t, 1), emptyDisk{newFixedDisk(t, 2)}
			runNode(Options{DB: disk.db}, disk, func(tracker *Tracker) {
				tracker.RecordWrite(disk.GetDiskCounter())
				tracker.MarkChecked()
				require.True(t, tracker.CompleteAnchor(0))
				isVolumeFull.Store(true)
				tracker.RecordDetachment(0, 1)
				isVolumeFull.Store(false)
				tracker.RecordWrite(disk.GetDiskCounter())
			})
			runNode(Options{DB: wiped.db}, wiped, func(tracker *Tracker) {
				require.Equal(t, failover.ProofDiskLost, tracker.GetDiskProof(0, 0, false), "%s, and isTrusted is %t", name, isTrusted)
			})
		}
	}
}
