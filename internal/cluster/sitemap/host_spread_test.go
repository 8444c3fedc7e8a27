package sitemap

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/placement"
)

func newHostedNode(node ids.NodeID, host int, racks map[int]string) config.Node {
	return config.Node{ID: node, Rack: racks[host], PeerAddress: fmt.Sprintf("192.0.2.%d:%d", host, 7000+node)}
}

// newHostedMap numbers the nodes from 1. The silentNodes have not joined.
func newHostedMap(hosts []int, racks map[int]string, silentNodes ...ids.NodeID) *MapRecord {
	roster, storeIDs := new(membership.Roster), map[ids.NodeID]uint64{}
	for index, host := range hosts {
		node := ids.NodeID(index + 1)
		if roster.Nodes = append(roster.Nodes, newHostedNode(node, host, racks)); !slices.Contains(silentNodes, node) {
			storeIDs[node] = 1
		}
	}
	return newInitialMap(roster, 12, placement.LargeGroupSize, storeIDs, testBootstrapID, 1)
}

func requireNoHostQuorum(t require.TestingT, record *MapRecord) {
	for id, group := range record.iterateGroups() {
		nodes := group.getTargetNodes()
		require.False(t, record.getTopology().HasQuorumOnOneHost(nodes, len(nodes)/2+1), "group %d is on the nodes %v", id, nodes)
	}
}

// changeGroupsOnce completes one round of changes, of which none may give a host a majority.
func changeGroupsOnce(t require.TestingT, record *MapRecord, downNodes, failedNodes []ids.NodeID) (hasChanged bool) {
	upNodes := slices.DeleteFunc(placement.GetSortedNodes(record.getTopology()), func(node ids.NodeID) bool { return slices.Contains(downNodes, node) })
	hasChanged = changeRaftGroups(record, repairInput{current: record, upNodes: upNodes, expiredNodes: failedNodes}.getSite(), upNodes, true)
	requireNoHostQuorum(t, record)
	for _, group := range record.iterateGroups() {
		group.State, group.Departing, group.IsGrowing = GroupState_GROUP_STATE_STABLE, nil, false
	}
	return hasChanged
}

func TestMemberChangesLeaveOddGroupsWithoutAHostMajority(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		racks, hostGenerator := map[int]string{}, rapid.IntRange(1, rapid.IntRange(3, 7).Draw(t, "hostCount"))
		for host := 1; host <= 7; host++ {
			racks[host] = rapid.SampledFrom([]string{"", "r1", "r2", "r3"}).Draw(t, "rack")
		}
		record := newHostedMap(append([]int{1, 2, 3}, rapid.SliceOfN(hostGenerator, 0, 6).Draw(t, "hosts")...), racks)
		requireNoHostQuorum(t, record)
		for range rapid.IntRange(1, 12).Draw(t, "changeCount") {
			var downNodes []ids.NodeID
			switch node := ids.NodeID(rapid.SampledFrom(record.Members).Draw(t, "member").Node); rapid.IntRange(0, 4).Draw(t, "change") {
			case 0, 1:
				record.insertMember(newMemberRecord(newHostedNode(ids.NodeID(len(record.Members)+1), hostGenerator.Draw(t, "host"), racks)), 1)
			case 2:
				downNodes = []ids.NodeID{node}
			default:
				_ = record.startDecommission(node, false) // A refusal changes nothing.
			}
			failedNodes := downNodes[:rapid.IntRange(0, len(downNodes)).Draw(t, "failedCount")]
			for range rapid.IntRange(0, 6).Draw(t, "roundCount") {
				changeGroupsOnce(t, record, downNodes, failedNodes)
			}
		}
		for roundCount := 0; changeGroupsOnce(t, record, nil, nil); roundCount++ {
			require.Less(t, roundCount, 1000)
		}
		members := record.listActiveMembers()
		expectedSize := 3
		if len(members) >= 7 && record.getTopology().CanAvoidHostQuorum(members, 5) {
			expectedSize = 5
		}
		requireGroupSize(t, record, expectedSize)
		require.Subset(t, members, slices.Concat(getTargetLists(record.Shards)...))
	})
}

func TestReplacementInASiteOfSixLeavesThreeReplicas(t *testing.T) {
	record := newHostedMap([]int{1, 1, 2, 2, 3, 3}, nil)
	record.insertMember(newMemberRecord(newHostedNode(7, 1, nil)), 1)
	changeGroupsOnce(t, record, nil, nil)
	require.Len(t, record.MapGroup.Replicas, 4)
	require.NotZero(t, newMap(record).CountSingleHostGroups())
	require.NoError(t, record.startDecommission(1, false))
	settleRaftGroups(t, record)
	requireGroupSize(t, record, 3)
	require.Zero(t, newMap(record).CountSingleHostGroups())
}

func TestDeadNeighborIsNoFailureDomainOfADecommission(t *testing.T) {
	require.ErrorContains(t, newHostedMap([]int{1, 1, 2, 2, 3, 3}, nil).startDecommission(1, false, 2), "last active node on host")
	racks := map[int]string{1: "r1", 2: "r1", 3: "r2", 4: "r2", 5: "r3", 6: "r3"}
	require.ErrorContains(t, newHostedMap([]int{1, 2, 3, 4, 5, 6}, racks).startDecommission(1, false, 2), "last active node in rack")
}

func TestDecommissionWaitsIfItsHostFailsAfterwards(t *testing.T) {
	record, deadNodes := newHostedMap([]int{1, 1, 2, 2, 3, 3}, nil), []ids.NodeID{1, 2}
	require.NoError(t, record.startDecommission(1, false))
	for changeGroupsOnce(t, record, deadNodes, deadNodes) {
		continue
	}
	require.Contains(t, slices.Concat(getTargetLists(record.Shards)...), ids.NodeID(1))
	require.NoError(t, record.startDecommission(1, true))
	settleRaftGroups(t, record, deadNodes...)
	require.NotContains(t, slices.Concat(getTargetLists(record.Shards)...), ids.NodeID(1))
}

func TestNewGroupsBesideADeadHostGiveNoHostAMajority(t *testing.T) {
	record := newHostedMap([]int{1, 1, 2, 2, 3, 3}, nil, 1, 2)
	require.Zero(t, newMap(record).CountSingleHostGroups())
	input := repairInput{current: record, upNodes: []ids.NodeID{3, 4, 5, 6}}
	for index, group := range record.Shards {
		record.Shards[index] = newGroup(record.Version, input.chooseRecreatedNodes(group))
	}
	requireNoHostQuorum(t, record)
}

func TestFiveReplicasShareAHostOnlyIfTheRacksRequireItAndAreThenCounted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts, racks, capacity := []int{}, map[int]string{}, 0
		for rack, hostCount := range rapid.SliceOfN(rapid.IntRange(1, 4), 3, 4).Draw(t, "hostCounts") {
			for range hostCount {
				racks[len(racks)+1] = fmt.Sprint("r", rack)
			}
			capacity += min(hostCount, 2)
		}
		for _, host := range slices.Sorted(maps.Keys(racks)) {
			hosts = append(hosts, host, host)
		}
		record := newHostedMap(hosts, racks)
		settleRaftGroups(t, record)
		require.Equal(t, len(racks) >= 5 && capacity < 5, newMap(record).CountTwoHostGroups() > 0)
	})
}

func TestDecommissionRemovesNoRunningVoterBesideStoppedOnes(t *testing.T) {
	record, downNodes := newHostedMap([]int{1, 2, 3, 4, 5, 6, 7}, nil), []ids.NodeID{1, 2}
	require.NoError(t, record.startDecommission(3, false, downNodes...))
	for changeGroupsOnce(t, record, downNodes, nil) {
		for id, group := range record.iterateGroups() {
			nodes := group.getTargetNodes()
			require.True(t, isMajority(len(nodes)-countNodesIn(nodes, downNodes), len(nodes)), "group %d is on the nodes %v", id, nodes)
		}
	}
	for roundCount := 0; changeGroupsOnce(t, record, downNodes, downNodes); roundCount++ {
		require.Less(t, roundCount, 100)
	}
	for id, group := range record.iterateGroups() {
		require.Subset(t, []ids.NodeID{4, 5, 6, 7}, group.getTargetNodes(), "group %d", id)
	}
}
