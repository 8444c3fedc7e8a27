package rollback

import (
	"context"
	"time"

	"serafin.example/store/internal/base/clock"
)

// A disk is written at least once in twice idleWriteInterval, so the observers detect any copy that is older than that.
const idleWriteInterval = 30 * time.Second

// runIdleWriter raises the counter of a disk without writes until ctx ends. An unchecked disk keeps the counter by which it is judged.
func (t *Tracker) runIdleWriter(ctx context.Context) {
	for previous := uint64(0); clock.Sleep(ctx, idleWriteInterval) == nil; {
		t.mutex.Lock()
		isChecked := t.history.isChecked() && !t.isDiskReplacedLocked()
		t.mutex.Unlock()
		_, counter := t.disk.GetDiskCounter()
		if isChecked && counter == previous && counter > 0 {
			t.disk.RaiseDiskCounter()
		}
		previous = counter
	}
}
