package multiraft

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// backloggedDB always has a waiting compaction, and finishes none.
type backloggedDB struct{ allowedCount, grantedCount atomic.Int32 }

func (d *backloggedDB) GetAllowedWithoutPermission() int { return int(d.allowedCount.Load()) }

func (d *backloggedDB) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return true, pebble.WaitingCompaction{}
}

func (d *backloggedDB) Schedule(pebble.CompactionGrantHandle) bool {
	d.grantedCount.Add(1)
	return true
}

func TestFlushThatRaisesConcurrencyStartsWaitingCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, scheduler := &backloggedDB{}, newDBOptions(vfs.NewMem(), DefaultCacheBytes).Experimental.CompactionScheduler
		db.allowedCount.Store(1)
		scheduler.Register(1, db)
		defer scheduler.Unregister()
		isGranted, _ := scheduler.TrySchedule()
		require.True(t, isGranted)

		db.allowedCount.Store(3)
		scheduler.UpdateGetAllowedWithoutPermission()
		synctest.Wait()
		require.EqualValues(t, 2, db.grantedCount.Load())
	})
}
