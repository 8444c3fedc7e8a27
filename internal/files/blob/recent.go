package blob

import (
	"encoding/binary"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

const (
	// recentSlotCount holds half a second of one node's files at the peak rate.
	recentSlotCount = 8192
	// recentLifetime is short because a confirmation says nothing about later failures.
	recentLifetime = time.Second
)

// recentTable is a direct-mapped cache of confirmations that a file is durable and pinned.
type recentTable struct {
	slots [recentSlotCount]recentSlot
}

type recentSlot struct {
	mutex sync.Mutex
	file  ids.FileInfo
	epoch uint64
	// expiry is a reading of monotime, which keeps pointers out of the table.
	expiry time.Duration
}

func getSlotIndex(key ids.FileKey) uint32 { return binary.BigEndian.Uint32(key[:]) % recentSlotCount }

func (t *recentTable) lockSlot(key ids.FileKey) *recentSlot {
	slot := &t.slots[getSlotIndex(key)]
	slot.mutex.Lock()
	return slot
}

func (t *recentTable) addFile(file ids.FileInfo, epoch uint64) {
	slot := t.lockSlot(file.Key)
	defer slot.mutex.Unlock()
	slot.file, slot.epoch, slot.expiry = file, epoch, clock.ReadClock()+recentLifetime
}

// getSize finds a confirmation of a pin at epoch or later.
func (t *recentTable) getSize(key ids.FileKey, epoch uint64) (size int64, isFound bool) {
	slot := t.lockSlot(key)
	defer slot.mutex.Unlock()
	return slot.file.Size, slot.file.Key == key && slot.epoch >= epoch && clock.ReadClock() < slot.expiry
}

func (t *recentTable) removeFile(key ids.FileKey) {
	slot := t.lockSlot(key)
	defer slot.mutex.Unlock()
	if slot.file.Key == key {
		slot.expiry = 0
	}
}
