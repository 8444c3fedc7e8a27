package coordinator

import (
	"slices"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/placement"
)

const (
	// A site fences itself when more than one shard in fenceShardDivisor has had no leader for quorumFenceDelay.
	fenceShardDivisor = 10
	quorumFenceDelay  = 30 * time.Second
	// spaceFenceDelay is how long a site must be out of space to fence itself, and have space to resume.
	spaceFenceDelay = 6 * time.Second
	// fileWriteQuorum is the number of nodes that must store a file.
	fileWriteQuorum = placement.ReplicaCount/2 + 1
)

type fenceAction uint8

const (
	actionNone fenceAction = iota
	actionFenceForQuorums
	actionFenceForSpace
	actionResume
)

// getDelay returns how long the reason for the action must have lasted.
func (a fenceAction) getDelay() time.Duration {
	if a == actionFenceForQuorums {
		return quorumFenceDelay
	}
	return spaceFenceDelay
}

// canTakeOver reports whether a site has all its shards and reaches the witness. site may be nil.
func canTakeOver(site *Summary, shardCount int) bool {
	return computeStatus(&Summary{Shards: site.GetShards()}, nil, shardCount).ShardsUnavailable == 0 && site.GetWitnessReachableCount() > 0
}

func shouldFenceForQuorums(local, peer *Summary, shardCount int) bool {
	leaderlessCount := shardCount - len(local.indexShards())
	return leaderlessCount*fenceShardDivisor > shardCount && canTakeOver(peer, shardCount)
}

// isOutOfSpace reports whether full disks leave a file group without a write quorum. One such group
// suffices: the first of its files that the peer ships blocks that shard's log at the gate.
func isOutOfSpace(files *placement.Files, liveNodes []ids.NodeID, site *Summary) bool {
	return slices.ContainsFunc(files.Groups, func(group placement.FileGroup) bool {
		fullCount, writableCount := 0, 0
		for _, node := range group.Nodes {
			if slices.Contains(site.FullNodes, uint32(node)) {
				fullCount++
			} else if slices.Contains(liveNodes, node) {
				writableCount++
			}
		}
		return fullCount > 0 && writableCount < min(fileWriteQuorum, len(group.Nodes))
	})
}

// shouldFenceForSpace decides for a site that is out of space. A fenced site serves no reads and stops
// purges and cleanup at both sites, so the peer must have space and hold all that this site has acknowledged.
func shouldFenceForSpace(local, peer *Summary, shardCount int) bool {
	if !canTakeOver(peer, shardCount) || len(peer.FullNodes) > 0 {
		return false
	}
	localShards, peerShards := local.indexShards(), peer.indexShards()
	for index := range uint32(shardCount) {
		own, other := localShards[index].GetHeader(), peerShards[index].GetHeader()
		if !isMirroredLive(own, other) || other.GetOwed().GetRecordCount() > 0 {
			return false
		}
	}
	return true
}
