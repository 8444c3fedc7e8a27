package coordinator

import (
	"time"

	"serafin.example/store/internal/files/blob"
)

const (
	// stalledCatchUpTimeout exceeds the time that a slow link needs for one batch of small owed files, or one chunk of a large one.
	stalledCatchUpTimeout = time.Minute
	// blockedCatchUpTimeout applies if a lost file or an unavailable shard explains the lack of progress.
	blockedCatchUpTimeout = 5 * time.Second
)

// catchUpProgress decides whether a comparison of files waits for a catch-up. It would otherwise list
// the whole backlog a second time. The decision affects only that cost.
type catchUpProgress struct {
	remainder  catchUpRemainder
	changeTime time.Time
}

// catchUpRemainder sums over both sites.
type catchUpRemainder struct{ emptyShards, unavailableShards, openMirrors, owedRecords, backlogSteps, pulledChunks int64 }

func (r *catchUpRemainder) addSite(receiver, sender *Summary, shardCount int) {
	receivers, senders := receiver.indexShards(), sender.indexShards()
	for index := range uint32(shardCount) {
		own, other := receivers[index].GetHeader(), senders[index].GetHeader()
		r.owedRecords += own.GetOwed().GetRecordCount()
		if own.GetOwed().GetRecordCount() > 0 {
			r.pulledChunks += receivers[index].PulledChunkCount
		}
		switch {
		case own == nil && receivers[index] != nil && other != nil:
			r.emptyShards++
		case own == nil || other == nil:
			r.unavailableShards++
		case !isMirroredLive(other, own):
			r.openMirrors++
			r.backlogSteps += other.LogTotals.GetStepCount() - own.MirrorTotals.GetStepCount()
		}
	}
}

// updateState counts a seeding as progress however long it takes, because it lists the files itself.
func (p *catchUpProgress) updateState(local, peer *Summary, shardCount int, now time.Time) blob.CatchUpState {
	var remainder catchUpRemainder
	remainder.addSite(local, peer, shardCount)
	remainder.addSite(peer, local, shardCount)
	hasLostFiles := len(local.LostFileKeys)+len(peer.LostFileKeys) > 0
	if hasLostFiles {
		// The intact chunks of a lost file are pulled repeatedly.
		remainder.pulledChunks = 0
	}
	if remainder != p.remainder {
		p.remainder, p.changeTime = remainder, now
	}
	timeout := stalledCatchUpTimeout
	if hasLostFiles || remainder.owedRecords == 0 {
		timeout = blockedCatchUpTimeout
	}
	switch {
	case remainder == catchUpRemainder{}:
		return blob.CatchUpNone
	case remainder.emptyShards > 0 || now.Sub(p.changeTime) < timeout:
		return blob.CatchUpRunning
	default:
		return blob.CatchUpStalled
	}
}
