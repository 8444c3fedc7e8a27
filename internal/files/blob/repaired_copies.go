package blob

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/base/ids"
)

// repairedCopyLifetime exceeds the time for which an upload waits for a slow node.
const repairedCopyLifetime = 10 * time.Second

// repairedCopyTable has the time at which repair has created each of the latest copies. Repair can overtake the write of an
// upload to a slow node, so such a copy does not show that the site held the file. A node of an earlier write quorum does.
type repairedCopyTable struct {
	times *lru.Cache[ids.FileKey, time.Time]
}

func newRepairedCopyTable() repairedCopyTable {
	times, _ := lru.New[ids.FileKey, time.Time](recentSlotCount) // Only a size below 1 fails.
	return repairedCopyTable{times}
}

// recordWrite takes a finished write, and returns whether that counts as the first of the file on this node.
func (t repairedCopyTable) recordWrite(key ids.FileKey, isNew, isRepair bool) bool {
	if isRepair && isNew {
		t.times.Add(key, time.Now())
	}
	if isRepair || isNew {
		return isNew
	}
	repairTime, isFound := t.times.Peek(key)
	return isFound && t.times.Remove(key) && time.Since(repairTime) < repairedCopyLifetime
}
