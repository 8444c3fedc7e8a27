package coordinator

import (
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

const (
	// A site fences itself when more than one shard in fenceShardDivisor has had no leader, or a file group no write quorum, for quorumFenceDelay.
	fenceShardDivisor = 10
	quorumFenceDelay  = 30 * time.Second
	// spaceFenceDelay is how long a site must be out of space to fence itself, and have space to resume.
	spaceFenceDelay = 6 * time.Second
)

type fenceAction uint8

const (
	actionNone fenceAction = iota
	actionFenceForQuorums
	actionFenceForSpace
	actionFenceForSpaceImmediately
	actionResume
)

// getDelay returns how long the reason for the action must have lasted.
func (a fenceAction) getDelay() time.Duration {
	switch a {
	case actionFenceForQuorums:
		return quorumFenceDelay
	case actionFenceForSpaceImmediately:
		return 0
	default:
		return spaceFenceDelay
	}
}

func hasAllShards(site *Summary, shardCount int) bool {
	return computeStatus(&Summary{Shards: site.GetShards()}, nil, shardCount).ShardsUnavailable == 0
}

// canTakeOver reports whether a site has all its shards and can obtain their grants. site may be nil.
func canTakeOver(site *Summary, shardCount, memberCount int) bool {
	return hasAllShards(site, shardCount) && findTakeoverObstacle(site, memberCount) == ""
}

// findTakeoverObstacle returns "" if a peer that is in sync can find this site gone and obtain its grants. peer may be nil.
func findTakeoverObstacle(peer *Summary, memberCount int) string {
	switch {
	case 2*int(peer.GetNodeCount()) <= memberCount:
		return fmt.Sprintf("only %d of the other site's %d members answer; start or decommission the others, or resume that site if it is fenced", peer.GetNodeCount(), memberCount)
	case !peer.reachesWitness():
		return "the other site does not reach the witness; start it, or restore the route to it"
	case 2*int(peer.WitnessReachableCount) < memberCount:
		// The witness counts stopped members as silent too.
		return fmt.Sprintf("only %d of the other site's %d members reach the witness; start the others, or restore their routes to it", peer.WitnessReachableCount, memberCount)
	case peer.IsWitnessRecovering:
		return "the witness has restarted and grants nothing until both sites have answered it; restore the routes to it, " +
			"or, only if it has the disk on which it last ran, run 'serafin witness confirm-disk'"
	}
	return ""
}

// canJudgeQuorums reports whether enough nodes are down to break a quorum, while this node reaches half of its site.
// With fewer the fault may be its own. If it is not, the peer finds the site gone without a fence.
// One node suffices if hasUnstableShards, because a new replica is no voter yet.
func canJudgeQuorums(liveCount, nodeCount int, hasUnstableShards bool) bool {
	downCount := nodeCount - liveCount
	return (downCount >= 2 || downCount == 1 && hasUnstableShards) && 2*liveCount >= nodeCount
}

// lacksLeaders reports whether more than one shard in fenceShardDivisor has no leader.
func lacksLeaders(site *Summary, shardCount int) bool {
	return (shardCount-len(site.indexShards()))*fenceShardDivisor > shardCount
}

// shouldFenceForQuorums decides for a site that lacks quorums.
func shouldFenceForQuorums(local, peer *Summary, shardCount, peerMemberCount int) bool {
	return canTakeOver(peer, shardCount, peerMemberCount) && hasPeerCaughtUp(local, peer)
}

// hasPeerCaughtUp reports whether peer holds all that this site is known to have acknowledged. A fenced site
// serves no reads and sends no backlog, so neither site would serve the rest.
func hasPeerCaughtUp(local, peer *Summary) bool {
	localShards := local.indexShards()
	for index, summary := range peer.indexShards() {
		own, other := localShards[index].GetHeader(), summary.GetHeader()
		if own != nil && !isMirroredLive(own, other) || other.GetOwed().GetRecordCount() > 0 {
			return false
		}
	}
	return peer.UncoveredFileGroups == 0
}

// canResume needs leaders too, because a full node that has stopped no longer reports its disk.
func canResume(files *placement.Files, getVoters func(ids.Shard) []ids.NodeID, site *Summary, shardCount int) bool {
	return !lacksSpace(files, getVoters, site, shardCount) && !lacksLeaders(site, shardCount)
}

func lacksSpace(files *placement.Files, getVoters func(ids.Shard) []ids.NodeID, site *Summary, shardCount int) bool {
	return isOutOfSpace(files, site) || hasExhaustedShards(getVoters, site, shardCount)
}

// isOutOfSpace reports whether full disks leave a file group without a write quorum. One such group
// suffices: the first of its files that the peer ships blocks that shard's log at the gate.
func isOutOfSpace(files *placement.Files, site *Summary) bool {
	return slices.ContainsFunc(files.Groups, func(group placement.FileGroup) bool {
		return lacksWriteQuorum(group.Nodes, placement.GetFileWriteQuorum(len(group.Nodes)), site.LiveNodes, site.FullNodes)
	})
}

// hasExhaustedShards reports whether exhausted disks leave a shard without a quorum, which blocks its writes at both sites. Such
// a shard may still have a leader, and unlike a file group it cannot move to other nodes. Nor can it promote a new replica.
// A shard whose voters are all full counts too if one is low on space, because that one may be its leader.
func hasExhaustedShards(getVoters func(ids.Shard) []ids.NodeID, site *Summary, shardCount int) bool {
	nonvotingNodes := map[ids.Shard][]uint32{}
	for _, replica := range site.NonvotingReplicas {
		nonvotingNodes[ids.Shard(replica.Shard)] = append(nonvotingNodes[ids.Shard(replica.Shard)], replica.Node)
	}
	for id := range ids.Shard(shardCount) {
		votingNodes := slices.DeleteFunc(slices.Clone(site.LiveNodes), func(node uint32) bool { return slices.Contains(nonvotingNodes[id], node) })
		voters := getVoters(id)
		hasLowSpaceVoter := slices.ContainsFunc(voters, func(node ids.NodeID) bool { return slices.Contains(site.LowSpaceNodes, uint32(node)) })
		if lacksWriteQuorum(voters, len(voters)/2+1, votingNodes, site.ExhaustedNodes) || hasLowSpaceVoter && lacksWriteQuorum(voters, 1, votingNodes, site.FullNodes) {
			return true
		}
	}
	return false
}

// lacksWriteQuorum is false if no node of group is in fullNodes.
func lacksWriteQuorum(group []ids.NodeID, quorum int, liveNodes, fullNodes []uint32) bool {
	fullCount, writableCount := 0, 0
	for _, node := range group {
		if slices.Contains(fullNodes, uint32(node)) {
			fullCount++
		} else if slices.Contains(liveNodes, uint32(node)) {
			writableCount++
		}
	}
	return fullCount > 0 && writableCount < quorum
}

// hasSpaceMargin reports whether each group of a site has a quorum of nodes that are not about to fill. site may be nil.
func hasSpaceMargin(site *Summary, memberCount int) bool {
	return memberCount-int(site.GetSpaceMarginCount()) < placement.FileWriteQuorum
}

// shouldFenceForSpace decides for a site that is out of space. A fence stops purges and cleanup at both sites,
// so the peer must have space.
func shouldFenceForSpace(local, peer *Summary, shardCount, peerMemberCount int) bool {
	return canTakeOver(peer, shardCount, peerMemberCount) && (len(peer.FullNodes) == 0 || hasSpaceMargin(peer, peerMemberCount)) && hasPeerCaughtUp(local, peer)
}

// chooseSpaceAction decides for a site that is out of space. The fence is delayed while the peer may fill too,
// or while the return of a node that is down could make it unnecessary.
func chooseSpaceAction(local, peer *Summary, shardCount, memberCount, peerMemberCount int) fenceAction {
	switch {
	case !shouldFenceForSpace(local, peer, shardCount, peerMemberCount):
		return actionNone
	case len(local.LiveNodes) == memberCount && hasSpaceMargin(peer, peerMemberCount):
		return actionFenceForSpaceImmediately
	default:
		return actionFenceForSpace
	}
}
