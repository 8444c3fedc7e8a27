package rollback

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/domain/failover"
)

// continuity says whether a shard's record in the anchor has followed the node's disks since the node's replica was last complete.
type continuity uint64

// The values are stored.
const (
	// continuityUnrecorded is the value in a record of release 0.3, and in one that is missing or damaged.
	continuityUnrecorded continuity = iota
	continuityComplete
	// continuityGap means that the anchor may have been restored since, and that the node still has its disk.
	continuityGap
	// continuityLost means that the node has also lost that disk, or started on an old copy of it.
	continuityLost
	// continuityOldCopy is continuityLost for an old copy that only an observer has detected.
	continuityOldCopy
)

// shardRecord is a shard's record in the anchor.
type shardRecord struct {
	// detachNumber is that of the last detachment in which the disk took entries, and lostDetachNumber the highest of a lost disk.
	detachNumber, lostDetachNumber uint64
	continuity                     continuity
}

func (a *diskAnchor) updateShard(shard ids.Shard, update func(*shardRecord)) {
	record := a.shards[shard]
	if update(&record); record != a.shards[shard] {
		a.shards[shard] = record
		a.file.WriteRecord(getShardRecordIndex(shard), anchor.Record{record.detachNumber, record.lostDetachNumber, uint64(record.continuity)})
	}
}

// recordLostDisk follows the finding that the node's disk lacks writes. finding is continuityLost or continuityOldCopy.
func (a *diskAnchor) recordLostDisk(finding continuity) {
	for shard := range ids.Shard(len(a.shards)) {
		a.updateShard(shard, func(record *shardRecord) {
			if record.continuity == continuityGap {
				record.continuity = finding
			}
		})
	}
}

// AdoptOldRecord is for a shard whose stored state waits for no disk. A record of an earlier release then has no gap that matters.
func (t *Tracker) AdoptOldRecord(shard ids.Shard) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.anchor.updateShard(shard, func(record *shardRecord) { record.continuity = max(record.continuity, continuityComplete) })
}

// MarkNodeNew declares that the node has never been a voter, so its missing anchor hides nothing. It has no effect on a node with an anchor or a disk.
func (t *Tracker) MarkNodeNew() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for shard := ids.Shard(0); t.anchor.isPastUnknown && int(shard) < len(t.anchor.shards); shard++ {
		t.anchor.updateShard(shard, func(record *shardRecord) { record.continuity = continuityComplete })
	}
}

// IsAnchorComplete reports whether CompleteAnchor would change nothing.
func (t *Tracker) IsAnchorComplete(shard ids.Shard) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.anchor.shards[shard]
	return record.continuity == continuityComplete && record.lostDetachNumber == 0
}

// GetDiskProof judges what this node has stored of shard, whose peer has mirrored the detachments up to closedDetachNumber.
// isReplicaDamaged means that a replica of shard on the present disk counts as lost.
func (t *Tracker) GetDiskProof(shard ids.Shard, closedDetachNumber uint64, isReplicaDamaged bool) failover.DiskProof {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch record := t.anchor.shards[shard]; {
	case record.continuity == continuityOldCopy:
		return failover.ProofOldCopy
	case record.lostDetachNumber > closedDetachNumber, record.continuity == continuityLost,
		isReplicaDamaged && (record.detachNumber > closedDetachNumber || record.continuity == continuityGap):
		return failover.ProofDiskLost
	case record.continuity == continuityComplete:
		return failover.ProofComplete
	case t.verdict == Unknown:
		return failover.ProofPending
	default:
		return failover.ProofUnrefuted
	}
}
