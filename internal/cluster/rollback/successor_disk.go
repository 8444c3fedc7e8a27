package rollback

import "serafin.example/store/internal/disk/anchor"

// A release without a History does not update the anchor. After a downgrade to it, the anchor names a disk that the
// present one has replaced, as it does when an old disk returns. The site map orders the two disks, because a new disk
// is registered by a map that follows every map which listed its predecessor.

// MapPosition identifies a site map that lists a disk as this node's. The zero value means that there is none.
type MapPosition struct{ BootstrapID, Version uint64 }

func getMapRecordIndex(shardCount int) int { return getShardRecordIndex(0) + shardCount + 2 }

// RecordMapPosition stores the result of Options.GetMapPosition in the anchor. It must follow Start.
func (t *Tracker) RecordMapPosition() {
	storeID := t.anchor.savedRun.Load().GetStoreId()
	if position := t.options.GetMapPosition(storeID); position != (MapPosition{}) {
		t.anchor.file.WriteRecord(getMapRecordIndex(t.options.ShardCount), anchor.Record{storeID, position.BootstrapID, position.Version})
	}
}

// orderAfterPredecessorLocked dates the writes that precede the disk's first History at the anchor's last run, if the site
// map proves that they followed it. That run, and earlier runs on other disks, then no longer convict the disk.
func (t *Tracker) orderAfterPredecessorLocked() {
	if t.options.GetMapPosition == nil || len(t.history.Ancestors) != 1 || t.history.Ancestors[0].Run != 0 {
		return
	}
	last, recorded := t.anchor.file.ReadRecord(diskRecordIndex), t.anchor.file.ReadRecord(getMapRecordIndex(t.options.ShardCount))
	lastStoreID, lastRun, position := last[0], last[1], t.options.GetMapPosition(t.history.StoreId)
	isPredecessorRecorded := recorded != (anchor.Record{}) && recorded[0] == lastStoreID && lastStoreID != t.history.StoreId
	if isPredecessorRecorded && position.BootstrapID == recorded[1] && position.Version > recorded[2] {
		t.history.Ancestors[0].Run, t.history.Run = lastRun, max(t.history.Run, lastRun+1)
	}
}
