package rollback

import (
	"log/slog"
	"maps"
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/anchor"
)

// A node's anchor has the store id, run and counter of its last write at diskRecordIndex. A shardRecord follows for each shard.
// The stamp follows the last shard's record, and the record of diskAnchor.restoredRun follows the stamp.
// Release 0.2 may have written one further record.
const diskRecordIndex = 0

func getShardRecordIndex(shard ids.Shard) int { return diskRecordIndex + 1 + int(shard) }

// diskAnchor is the observer on the node's own machine, which no cut hides a write from.
type diskAnchor struct {
	file *anchor.StampedFile
	// savedRun is the store id and run of the durable History, or nil.
	savedRun atomic.Pointer[Observation]

	// Tracker.mutex guards the remaining fields.
	isDiskAbsent bool
	// isPastUnknown is the result of Tracker.IsPastUnknown, and hasPreviousRun that of Tracker.FindPreviousRun.
	isPastUnknown, hasPreviousRun bool
	// restoredRun is the last run that started on a machine which may have been restored, or 0.
	restoredRun uint64
	// shards caches the records of the file. It holds zeros until compareDisk.
	shards []shardRecord
	// lostDetachNumbers is replaced and never changed, because announcements share it.
	lostDetachNumbers map[uint32]uint64
}

// compareDisk convicts history, whose run has just started with counter, if the disk lacks the last recorded write.
func (a *diskAnchor) compareDisk(history *History, counter uint64, shardCount int) {
	record := a.file.ReadRecord(diskRecordIndex)
	last := &Observation{StoreId: record[0], Run: record[1], Counter: record[2]}
	isLost := last.Counter > 0
	a.isPastUnknown = last.Counter == 0 && counter == 0
	if last.StoreId == history.StoreId {
		isLost = history.lacksWrites(last)
		history.compareAnswer(&Answer{Observations: []*Observation{last}})
	} else {
		history.compareAnswer(&Answer{OtherDiskRun: last.Run})
	}
	restoredRunIndex := getShardRecordIndex(0) + shardCount + 1
	if a.restoredRun = a.file.ReadRecord(restoredRunIndex)[0]; a.file.MayBeRestored() {
		a.restoredRun = max(a.restoredRun, history.Run)
		a.file.WriteRecord(restoredRunIndex, anchor.Record{a.restoredRun})
	}
	if isLost {
		slog.Warn("the data directory lacks the last write that the anchor file records",
			"store_id", history.StoreId, "counter", counter, "anchor_store_id", last.StoreId, "anchor_counter", last.Counter)
	}
	a.isDiskAbsent, a.lostDetachNumbers = isLost && counter == 0, map[uint32]uint64{}
	for shard := range ids.Shard(shardCount) {
		record = a.file.ReadRecord(getShardRecordIndex(shard))
		a.shards[shard] = shardRecord{record[0], record[1], continuity(record[2])}
		a.updateShard(shard, func(updated *shardRecord) {
			if isLost {
				updated.detachNumber, updated.lostDetachNumber = 0, max(updated.detachNumber, updated.lostDetachNumber)
			}
			if a.file.MayBeRestored() && !history.isOfFirstRelease() {
				updated.continuity = max(updated.continuity, continuityGap)
			}
		})
		if number := a.shards[shard].lostDetachNumber; number != 0 {
			a.lostDetachNumbers[uint32(shard)] = number
		}
	}
	if isLost || counter == 0 {
		a.recordLostDisk(continuityLost)
	}
}

// MayBeOldCopy is IsOldCopy, and is also true if the machine may have been restored since this disk was last checked,
// and no observer has the disk's final counter. Runs on other disks in between do not end that.
func (t *Tracker) MayBeOldCopy() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	mayBeRestored := !t.history.isChecked() && t.history.getCheckedRun() < t.anchor.restoredRun
	return t.history.IsOldCopy || mayBeRestored && !hasFinalCounters(t.history, t.links.iterateObserverReports)
}

// IsPastUnknown reports whether the node has started with neither a disk nor an anchor.
// If it has run before, it may have acknowledged writes in isolation.
func (t *Tracker) IsPastUnknown() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.anchor.isPastUnknown
}

// RecordWrite takes each new counter of the Disk, once it is durable and before the write is acknowledged.
func (t *Tracker) RecordWrite(storeID, counter uint64) {
	if saved := t.anchor.savedRun.Load(); saved.GetStoreId() == storeID {
		t.anchor.file.WriteRecord(diskRecordIndex, anchor.Record{storeID, saved.Run, counter})
	}
}

// RecordDetachment must precede the acknowledgement of any entry that shard appends under detachNumber.
func (t *Tracker) RecordDetachment(shard ids.Shard, detachNumber uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.anchor.updateShard(shard, func(record *shardRecord) { record.detachNumber = detachNumber })
}

// CompleteAnchor is for a shard that lacks no steps of this node's earlier disks. It does nothing and returns false
// while the evidence for that may be an old copy.
func (t *Tracker) CompleteAnchor(shard ids.Shard) (isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.history.isChecked() {
		return false
	}
	t.anchor.updateShard(shard, func(record *shardRecord) { record.lostDetachNumber, record.continuity = 0, continuityComplete })
	if t.anchor.lostDetachNumbers[uint32(shard)] != 0 {
		t.anchor.lostDetachNumbers = maps.Clone(t.anchor.lostDetachNumbers)
		delete(t.anchor.lostDetachNumbers, uint32(shard))
		t.version++
	}
	return true
}

// GetLostDetachNumber returns the highest detach number under which a connected node of this site has written entries
// of shard to a disk that it no longer has, or 0.
func (t *Tracker) GetLostDetachNumber(shard ids.Shard) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	number := t.anchor.lostDetachNumbers[uint32(shard)]
	for _, l := range t.links[t.self.GetSite()] {
		number = max(number, l.announcement.GetLostDetachNumbers()[uint32(shard)])
	}
	return number
}
