package coordinator

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

func (s *Summary) addSummary(other *Summary) {
	s.Shards = append(s.Shards, other.Shards...)
	s.FullNodes = append(s.FullNodes, other.FullNodes...)
	s.ExhaustedNodes = append(s.ExhaustedNodes, other.ExhaustedNodes...)
	s.LowSpaceNodes = append(s.LowSpaceNodes, other.LowSpaceNodes...)
	s.NonvotingReplicas = append(s.NonvotingReplicas, other.NonvotingReplicas...)
	s.ArchiveViews = append(s.ArchiveViews, other.ArchiveViews...)
	s.SpaceMarginCount += other.SpaceMarginCount
	s.DrainingCount += other.DrainingCount
	s.UnreadyCount += other.UnreadyCount
	s.NodeCount += other.NodeCount
	s.WitnessReachableCount += other.WitnessReachableCount
	s.IsWitnessRecovering = s.IsWitnessRecovering || other.IsWitnessRecovering
	s.UncoveredFileGroups = max(s.UncoveredFileGroups, other.UncoveredFileGroups)
	s.HasUnmergedReplicas = s.HasUnmergedReplicas || other.HasUnmergedReplicas
	s.FilesStored += other.FilesStored
	s.UnderReplicated += other.UnderReplicated
	s.LostFileKeys = append(s.LostFileKeys, other.LostFileKeys...)
	s.IsLostFileReferenced = s.IsLostFileReferenced || other.IsLostFileReferenced
}

// indexShards maps each shard that has a leader to its summary. If a deposed leader reported too, the
// state with the longer logs is the current one. s may be nil.
func (s *Summary) indexShards() map[uint32]*shard.Summary {
	getProgress := func(summary *shard.Summary) uint64 {
		protocol := summary.GetHeader().GetProtocol()
		return protocol.GetLogPosition() + protocol.GetMirrorPosition()
	}
	indexed := map[uint32]*shard.Summary{}
	for _, summary := range s.GetShards() {
		if getProgress(summary) >= getProgress(indexed[summary.Shard]) {
			indexed[summary.Shard] = summary
		}
	}
	return indexed
}

// isMirroredLive reports whether receiver has ingested every entry that sender acknowledged alone.
func isMirroredLive(sender, receiver *shard.Header) bool {
	return sender != nil && receiver != nil && !sender.Protocol.IsDetached && receiver.Protocol.Closed == sender.Protocol.DetachNumber
}

// allowsInSync tests the conditions of service.InSync that concern a whole site. s may be nil.
func (s *Summary) allowsInSync() bool {
	return s != nil && !s.IsWitnessRecovering && !s.IsLostFileReferenced && s.UncoveredFileGroups == 0 && !s.HasUnmergedReplicas && s.findArchiveObstacle() == ""
}

// reachesWitness needs half of the running nodes, since up to half are degraded for a lost route and lead no shard.
func (s *Summary) reachesWitness() bool {
	return s.WitnessReachableCount > 0 && 2*s.WitnessReachableCount >= s.NodeCount
}

// computeStatus combines the summaries of both sites. peer is nil if that site cannot be reached.
func computeStatus(local, peer *Summary, shardCount int) storeapi.Status {
	status := storeapi.Status{
		State: storeapi.InSync, NodesUp: int(local.NodeCount + local.UnresponsiveNodeCount), WitnessReachable: local.reachesWitness(),
		FilesStored: local.FilesStored, UnderReplicated: int(local.UnderReplicated), ShardsTotal: shardCount,
		FilesLost: len(ids.SplitFileKeySet(local.LostFileKeys)),
	}
	// The replicas of an unresponsive node are not known to be current.
	status.UnderReplicated += int(local.UnresponsiveNodeCount)
	isInSync := local.allowsInSync() && peer.allowsInSync()
	localShards, peerShards := local.indexShards(), peer.indexShards()
	for index := range uint32(shardCount) {
		own, other := localShards[index].GetHeader(), peerShards[index].GetHeader()
		if localShards[index] == nil {
			status.UnderReplicated++
		} else if own == nil {
			// An empty group lacks both logs whole.
			status.RecordsOwed += other.GetLogTotals().GetStepCount() + other.GetMirrorTotals().GetStepCount()
		}
		addShardStatus(&status, own, other)
		owedCount := own.GetOwed().GetRecordCount() + other.GetOwed().GetRecordCount()
		isInSync = isInSync && isMirroredLive(own, other) && isMirroredLive(other, own) && owedCount == 0 && localShards[index].IsSettled() && peerShards[index].IsSettled()
		isInSync = isInSync && !own.HasMissedMove(other) && !other.HasMissedMove(own)
	}
	switch {
	case peer == nil:
		status.State = storeapi.Alone
	case !isInSync:
		status.State = storeapi.CatchingUp
	}
	return status
}

// addShardStatus counts what this site lacks of one shard. Either header is nil if that side is unavailable.
func addShardStatus(status *storeapi.Status, own, other *shard.Header) {
	if own == nil {
		status.ShardsUnavailable++
		return
	}
	if own.Protocol.OwnWatermark != 0 {
		status.ShardsHandedOff++
	}
	if own.Protocol.PeerWatermark != 0 {
		status.ShardsTakenOver++
	}
	status.FilesOwed += own.Owed.GetFileCount()
	status.BytesOwed += own.Owed.GetByteCount()
	// While the peer is attached, the entries in flight are not acknowledged, so they are not owed.
	if other != nil && !isMirroredLive(other, own) {
		status.RecordsOwed += max(other.LogTotals.GetStepCount()-own.MirrorTotals.GetStepCount(), 0)
		status.FilesOwed += max(other.LogTotals.GetFileCount()-own.MirrorTotals.GetFileCount(), 0)
		status.BytesOwed += max(other.LogTotals.GetByteCount()-own.MirrorTotals.GetByteCount(), 0)
	}
}
