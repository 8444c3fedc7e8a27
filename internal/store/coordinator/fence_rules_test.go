package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

func TestSiteIsOutOfSpaceOnceAFileGroupHasNoWriteQuorum(t *testing.T) {
	files := &placement.Files{Groups: []placement.FileGroup{{Nodes: []ids.NodeID{1, 2, 3}}, {Nodes: []ids.NodeID{2, 3, 4, 5, 6}}}}
	allNodes := []uint32{1, 2, 3, 4, 5, 6}
	require.False(t, isOutOfSpace(files, &Summary{LiveNodes: allNodes, FullNodes: []uint32{1, 4, 5, 6}}))
	require.True(t, isOutOfSpace(files, &Summary{LiveNodes: allNodes, FullNodes: []uint32{1, 2}}))
	require.True(t, isOutOfSpace(files, &Summary{LiveNodes: allNodes[1:], FullNodes: []uint32{2}}))
	require.False(t, isOutOfSpace(files, &Summary{LiveNodes: allNodes[2:]}), "no disk is full")
}

func TestFullSiteFencesItselfOnlyIfThePeerCanContinue(t *testing.T) {
	newSummary := func(fullNodes ...uint32) *Summary {
		return &Summary{NodeCount: 3, WitnessReachableCount: 3, FullNodes: fullNodes, Shards: []*shard.Summary{{Header: &shard.Header{Protocol: &crosssite.State{}}}}}
	}
	require.True(t, shouldFenceForSpace(newSummary(1, 2, 3), newSummary(), 1, 3))
	require.False(t, shouldFenceForSpace(newSummary(1, 2, 3), nil, 1, 3))
	for name, change := range map[string]func(local, peer *Summary){
		"the peer has a full disk":   func(_, peer *Summary) { peer.FullNodes = []uint32{1} },
		"the peer has no witness":    func(_, peer *Summary) { peer.WitnessReachableCount = 0 },
		"the peer lacks a shard":     func(_, peer *Summary) { peer.Shards = nil },
		"the peer owes files":        func(_, peer *Summary) { peer.Shards[0].Header.Owed = &shard.OwedTotals{RecordCount: 1} },
		"the peer lacks the records": func(local, _ *Summary) { local.Shards[0].Header.Protocol.IsDetached = true },
	} {
		local, peer := newSummary(1, 2, 3), newSummary()
		change(local, peer)
		require.False(t, shouldFenceForSpace(local, peer, 1, 3), name)
	}
}

func TestSiteWithoutQuorumsFencesItselfOnlyIfThePeerHasCaughtUp(t *testing.T) {
	// Shard 1 has no leader at the local site.
	newSummary := func(shardCount uint32) *Summary {
		summary := &Summary{NodeCount: 3, WitnessReachableCount: 3}
		for index := range shardCount {
			summary.Shards = append(summary.Shards, &shard.Summary{Shard: index, Header: &shard.Header{Protocol: &crosssite.State{}}})
		}
		return summary
	}
	require.True(t, shouldFenceForQuorums(newSummary(1), newSummary(2), 2, 3))
	for name, change := range map[string]func(local, peer *Summary){
		"the peer owes files":                       func(_, peer *Summary) { peer.Shards[0].Header.Owed = &shard.OwedTotals{RecordCount: 1} },
		"the peer owes files of a leaderless shard": func(_, peer *Summary) { peer.Shards[1].Header.Owed = &shard.OwedTotals{RecordCount: 1} },
		"the peer lacks the records":                func(local, _ *Summary) { local.Shards[0].Header.Protocol.IsDetached = true },
		"the peer may have lost files":              func(_, peer *Summary) { peer.UncoveredFileGroups = 1 },
		"the witness cannot grant yet":              func(_, peer *Summary) { peer.IsWitnessRecovering = true },
	} {
		local, peer := newSummary(1), newSummary(2)
		change(local, peer)
		require.False(t, shouldFenceForQuorums(local, peer, 2, 3), name)
	}
}

func TestExhaustedReplicaCountsAgainstTheQuorumOfItsShards(t *testing.T) {
	getShardNodes := func(index ids.Shard) []ids.NodeID {
		if index == 0 {
			return []ids.NodeID{1, 2, 3}
		}
		return []ids.NodeID{3, 4, 5}
	}
	site := &Summary{LiveNodes: []uint32{2, 3, 4, 5}, FullNodes: []uint32{3}}
	require.False(t, hasExhaustedShards(getShardNodes, site, 9), "node 3 still stores records")
	site.ExhaustedNodes = site.FullNodes
	require.True(t, hasExhaustedShards(getShardNodes, site, 9))
	require.True(t, hasExhaustedShards(getShardNodes, site, 256), "one shard suffices")
	site.LiveNodes = append(site.LiveNodes, 1)
	require.False(t, hasExhaustedShards(getShardNodes, site, 9))
}

func TestFenceForSpaceIsImmediateOnlyIfNoDelayCouldAvoidIt(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(local, peer *Summary)
		expected fenceAction
	}{
		"two nodes are full":         {func(_, _ *Summary) {}, actionFenceForSpaceImmediately},
		"one peer node is full":      {func(_, peer *Summary) { peer.FullNodes, peer.SpaceMarginCount = []uint32{1}, 2 }, actionFenceForSpaceImmediately},
		"the peer is about to fill":  {func(_, peer *Summary) { peer.SpaceMarginCount = 1 }, actionFenceForSpace},
		"the peer has begun to fill": {func(_, peer *Summary) { peer.FullNodes, peer.SpaceMarginCount = []uint32{1}, 1 }, actionNone},
		"a shard's leader is down":   {func(local, _ *Summary) { local.LiveNodes, local.Shards = []uint32{1, 2}, nil }, actionFenceForSpace},
	} {
		shards := []*shard.Summary{{Header: &shard.Header{Protocol: &crosssite.State{}}}}
		local := &Summary{Shards: shards, LiveNodes: []uint32{1, 2, 3}, FullNodes: []uint32{1, 2}}
		peer := &Summary{Shards: shards, NodeCount: 3, WitnessReachableCount: 3, SpaceMarginCount: 3}
		test.change(local, peer)
		require.Equal(t, test.expected, chooseSpaceAction(local, peer, 1, 3, 3), name)
	}
}

func TestDrainNeedsAPeerThatCanTakeOver(t *testing.T) {
	require.Empty(t, findTakeoverObstacle(&Summary{NodeCount: 2, WitnessReachableCount: 2}, 3))
	require.Contains(t, findTakeoverObstacle(&Summary{NodeCount: 3}, 3), "witness")
	require.Contains(t, findTakeoverObstacle(&Summary{NodeCount: 2, WitnessReachableCount: 2}, 4), "only 2 of")
	require.Contains(t, findTakeoverObstacle(nil, 3), "only 0 of")
	require.Contains(t, findTakeoverObstacle(&Summary{NodeCount: 3, WitnessReachableCount: 3, IsWitnessRecovering: true}, 3), "witness confirm-disk")
}

func TestNodeThatReachesAMinorityDoesNotFenceItsSite(t *testing.T) {
	require.False(t, canJudgeQuorums(1, 3, false))
	require.False(t, canJudgeQuorums(2, 5, false))
	require.False(t, canJudgeQuorums(4, 5, false))
	require.True(t, canJudgeQuorums(2, 4, false))
	require.True(t, canJudgeQuorums(3, 5, false))
}

func TestTakeoverNeedsHalfOfAllMembersToReachTheWitness(t *testing.T) {
	require.Contains(t, findTakeoverObstacle(&Summary{NodeCount: 2, WitnessReachableCount: 1}, 3), "only 1 of the other site's 3 members reach the witness")
	require.Empty(t, findTakeoverObstacle(&Summary{NodeCount: 3, WitnessReachableCount: 2}, 4))
}

func TestAutomaticFenceCountsStoppedMembersOfThePeer(t *testing.T) {
	newSummary := func(nodeCount, witnessReachableCount int32) *Summary {
		return &Summary{NodeCount: nodeCount, WitnessReachableCount: witnessReachableCount, Shards: []*shard.Summary{{Header: &shard.Header{Protocol: &crosssite.State{}}}}}
	}
	for _, test := range []struct {
		peer        *Summary
		memberCount int
		expected    bool
	}{
		{newSummary(2, 2), 3, true},
		{newSummary(2, 1), 3, false},
		{newSummary(2, 2), 4, false},
	} {
		require.Equal(t, test.expected, shouldFenceForSpace(newSummary(3, 3), test.peer, 1, test.memberCount), test)
		require.Equal(t, test.expected, shouldFenceForQuorums(&Summary{}, test.peer, 1, test.memberCount), test)
	}
}

func TestNonvotingReplicaDoesNotCountTowardsTheQuorumOfItsShard(t *testing.T) {
	getShardNodes := func(id ids.Shard) []ids.NodeID { return [][]ids.NodeID{{1, 2, 3}, {1, 2, 4}}[id] }
	site := &Summary{LiveNodes: []uint32{1, 2, 3, 4}, NonvotingReplicas: []*Replica{{Shard: 0, Node: 1}, {Shard: 1, Node: 1}}}
	require.False(t, hasExhaustedShards(getShardNodes, site, 2), "a replaced disk alone")
	site.ExhaustedNodes = []uint32{3}
	require.True(t, hasExhaustedShards(getShardNodes, site, 2))
	site.NonvotingReplicas = []*Replica{{Shard: 0, Node: 3}, {Shard: 0, Node: 4}, {Shard: 1, Node: 1}}
	require.False(t, hasExhaustedShards(getShardNodes, site, 2), "nodes 1 and 2 vote in shard 0")
}

func TestOneDeadNodeCanBreakTheQuorumOfAnUnstableShard(t *testing.T) {
	require.True(t, canJudgeQuorums(4, 5, true))
	require.False(t, canJudgeQuorums(5, 5, true))
	require.False(t, canJudgeQuorums(2, 5, true))
}

func TestSiteResumesOnlyWithSpaceAndLeaders(t *testing.T) {
	const shardCount = 20
	nodes := []ids.NodeID{1, 2, 3}
	files := &placement.Files{Groups: []placement.FileGroup{{Nodes: nodes}}}
	getVoters := func(ids.Shard) []ids.NodeID { return nodes }
	// Node 3 has stopped, so it does not report its full disk.
	newSummary := func(leaderCount uint32, fullNodes ...uint32) *Summary {
		summary := &Summary{LiveNodes: []uint32{1, 2}, FullNodes: fullNodes}
		for index := range leaderCount {
			summary.Shards = append(summary.Shards, &shard.Summary{Shard: index, Header: &shard.Header{Protocol: &crosssite.State{}}})
		}
		return summary
	}
	require.True(t, canResume(files, getVoters, newSummary(18), shardCount), "exactly a tenth of the shards have no leader")
	require.False(t, canResume(files, getVoters, newSummary(17), shardCount), "over a tenth of the shards have no leader")
	require.False(t, canResume(files, getVoters, newSummary(shardCount, 2), shardCount), "node 2 is full")
}
