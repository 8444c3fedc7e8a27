package sitemap

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/multiraft"
)

const testBootstrapID = 7

// newTestMap returns the first map of a 3-node site in which node n has store id n.
func newTestMap() *MapRecord {
	topology, storeIDs := newTestTopology(3), map[ids.NodeID]uint64{}
	for node := range topology {
		storeIDs[node] = uint64(node)
	}
	return newInitialMap(newTestRoster(topology), testShardCount, placement.LargeGroupSize, storeIDs, testBootstrapID, 1)
}

func TestDecideAdmission(t *testing.T) {
	registered := &NodeState{IsRegistered: true, BootstrapId: testBootstrapID}
	empty := &NodeState{BootstrapId: testBootstrapID}
	for name, test := range map[string]struct {
		storeID                   uint64
		isDiskNew, hasWaitExpired bool
		others                    []*NodeState
		expected                  admissionDecision
	}{
		"all replied":                     {storeID: 1, others: []*NodeState{registered, registered}, expected: admissionAdmit},
		"all replied, the others empty":   {storeID: 1, others: []*NodeState{empty, empty}, expected: admissionAdmit},
		"majority before the timeout":     {storeID: 1, others: []*NodeState{registered}, expected: admissionWait},
		"majority after the timeout":      {storeID: 1, hasWaitExpired: true, others: []*NodeState{registered}, expected: admissionAdmit},
		"minority after the timeout":      {storeID: 1, hasWaitExpired: true, expected: admissionWait},
		"empty disk is no part of quorum": {storeID: 1, hasWaitExpired: true, others: []*NodeState{empty}, expected: admissionWait},
		"disk was replaced":               {storeID: 9, others: []*NodeState{registered, registered}, expected: admissionResetDisk},
		"new disk":                        {storeID: 9, isDiskNew: true, expected: admissionRegister},
		"new disk is registered":          {storeID: 1, isDiskNew: true, expected: admissionAdmit},
	} {
		replies := survey{nodeCount: 3, states: map[ids.NodeID]*NodeState{1: registered}}
		for index, state := range test.others {
			replies.states[ids.NodeID(index+2)] = state
		}
		require.Equal(t, test.expected, decideAdmission(admissionInput{
			self: 1, disk: multiraft.DiskState{StoreID: test.storeID, Counter: 10}, isDiskNew: test.isDiskNew,
			newest: newTestMap(), survey: replies, hasWaitExpired: test.hasWaitExpired,
		}), name)
	}
}

func TestChooseBootstrap(t *testing.T) {
	replies := survey{nodeCount: 3, states: map[ids.NodeID]*NodeState{
		1: {BootstrapId: 5, IsRegistered: true}, 2: {BootstrapId: 6, IsRegistered: true}, 3: {BootstrapId: 6},
	}}
	require.EqualValues(t, 6, replies.chooseBootstrap(5), "all nodes have replied, so they all choose alike")
	replies.nodeCount++
	require.EqualValues(t, 5, replies.chooseBootstrap(5), "no majority, so the node keeps its disk")
	replies.nodeCount--
	require.False(t, replies.selectBootstrap(6).isComplete())
	replies.states[3].IsRegistered = true
	require.EqualValues(t, 6, replies.chooseBootstrap(5))
	require.EqualValues(t, 6, replies.chooseBootstrap(0))
}

func TestFindBallotLeader(t *testing.T) {
	replies := survey{nodeCount: 3, states: map[ids.NodeID]*NodeState{1: {}, 2: {}, 3: {}}}
	require.EqualValues(t, 1, replies.findBallotLeader())
	for node := range replies.states {
		replies.states[node] = &NodeState{IsRegistered: true, PromisedBallot: 1, MapVersion: 1 << ballotShift}
	}
	require.Zero(t, replies.findBallotLeader())
	replies.states[2].PromisedBallot = 2
	require.EqualValues(t, 2, replies.findBallotLeader())
	replies.states[3].IsRegistered = false
	require.EqualValues(t, 3, replies.findBallotLeader())
}

// runConfigurationChanges applies planned changes until there is none. Only currentMembers work.
func runConfigurationChanges(group *GroupRecord, voters, currentMembers []multiraft.Member) (changes []configurationChange) {
	status := multiraft.GroupStatus{Voters: slices.Clone(voters), Current: currentMembers}
	for {
		change := planConfigurationChange(group, voters[0], status)
		isChanged := func(member multiraft.Member) bool { return member == change.member }
		status.Voters, status.Learners = slices.DeleteFunc(status.Voters, isChanged), slices.DeleteFunc(status.Learners, isChanged)
		switch change.kind {
		case changeNone:
			return changes
		case changeAddLearner:
			status.Learners = append(status.Learners, change.member)
		case changePromoteLearner:
			status.Voters = append(status.Voters, change.member)
		}
		changes = append(changes, change)
	}
}

func TestPlanConfigurationChange(t *testing.T) {
	group := newGroup(1, []ids.NodeID{1, 2, 3})
	voters := group.getListedMembers()
	leader, follower, old, successor := voters[0], voters[1], voters[2], multiraft.Member{Node: 4, Incarnation: 4}
	add, promote := configurationChange{changeAddLearner, successor}, configurationChange{changePromoteLearner, successor}
	remove := configurationChange{changeRemoveMember, old}
	working := []multiraft.Member{leader, follower, successor}
	require.Empty(t, runConfigurationChanges(group, voters, voters))
	require.Empty(t, runConfigurationChanges(group, working, working), "the map is older than the configuration")

	group.moveReplica(2, successor.Node)
	require.Equal(t, []configurationChange{add}, runConfigurationChanges(group, voters, voters), "learner is behind")
	require.Equal(t, []configurationChange{add}, runConfigurationChanges(group, voters, voters[:2]), "a voter that is down may return")
	require.Equal(t, []configurationChange{add, remove, promote}, runConfigurationChanges(group, voters, working), "old voter is down")
	all := append(slices.Clone(working), old)
	require.Equal(t, []configurationChange{add, promote, remove}, runConfigurationChanges(group, voters, all), "old voter works")
	require.Equal(t, []configurationChange{add, promote}, runConfigurationChanges(group, []multiraft.Member{old, leader, follower}, all), "old voter leads")

	group.Departing = nil
	require.Equal(t, []configurationChange{remove, add, promote}, runConfigurationChanges(group, voters, working), "old disk is gone")
}

func TestChoosePreferredLeader(t *testing.T) {
	group := newGroup(1, []ids.NodeID{3, 1, 2})
	members := group.getListedMembers()
	require.EqualValues(t, 3, choosePreferredLeader(group, multiraft.GroupStatus{Voters: members, Current: members}, newNodeMatcher(0)))
	require.EqualValues(t, 1, choosePreferredLeader(group, multiraft.GroupStatus{Voters: members, Current: members}, newNodeMatcher(3)))
	require.EqualValues(t, 1, choosePreferredLeader(group, multiraft.GroupStatus{Voters: members[1:], Current: members}, newNodeMatcher(0)))
	require.Zero(t, choosePreferredLeader(group, multiraft.GroupStatus{Voters: members, Current: members[2:]}, newNodeMatcher(2)))
}

func TestIsMajorityLost(t *testing.T) {
	record := newTestMap()
	group := record.MapGroup
	initial := &ReplicaState{Voters: slices.Clone(group.Replicas), AppliedIndex: 5}
	record.replaceStores(map[ids.NodeID]uint64{3: 13})
	repaired := &ReplicaState{Voters: slices.Clone(group.Replicas), AppliedIndex: 9}
	require.False(t, isMajorityLost(group, replicaStates{1: initial, 2: initial, 3: {}}))

	record.replaceStores(map[ids.NodeID]uint64{2: 12})
	require.True(t, isMajorityLost(group, replicaStates{1: initial, 2: {}, 3: {}}))
	require.False(t, isMajorityLost(group, replicaStates{2: {}, 3: {}}), "node 1 is only down")
	require.False(t, isMajorityLost(group, replicaStates{1: initial, 2: {}, 3: repaired}), "node 3 was promoted before the second wipe")
	require.True(t, isMajorityLost(group, replicaStates{1: {}, 2: {}, 3: {}}))
}

func TestPlanRepairAdvancesGroups(t *testing.T) {
	record := newTestMap()
	input := repairInput{current: record, upNodes: []ids.NodeID{1, 2, 3}, states: map[multiraft.GroupID]replicaStates{}}
	require.Nil(t, planRepair(input))

	record.replaceStores(map[ids.NodeID]uint64{3: 13})
	repaired := &ReplicaState{Voters: record.Shards[0].Replicas}
	input.states[0] = replicaStates{1: repaired}
	require.Nil(t, planRepair(input), "only the leader has applied the configuration")
	input.states[0][3] = repaired
	input.isLossConfirmed = map[multiraft.GroupID]bool{1: true}
	input.current = planRepair(input)
	require.Equal(t, record.Version+1, input.current.Version)
	require.Equal(t, GroupState_GROUP_STATE_STABLE, input.current.Shards[0].State)
	require.Equal(t, GroupState_GROUP_STATE_LOST, input.current.Shards[1].State)

	input.states[1] = replicaStates{2: nil, 3: nil}
	require.Nil(t, planRepair(input), "node 1 has not replied")
	input.states[1][1] = &ReplicaState{}
	require.Nil(t, planRepair(input), "node 1 still has its replica")
	input.states[1][1] = nil
	recreated := planRepair(input).Shards[1]
	require.Equal(t, record.Version+2, recreated.Generation)
	require.Equal(t, record.Shards[1].getNodes(), getMemberNodes(convertToMembers(recreated.InitialReplicas)))
}

func TestPlanRepairMovesFewReplicasAtATime(t *testing.T) {
	countMoves := func(record *MapRecord) (count int) {
		for _, group := range record.iterateGroups() {
			count += len(group.Departing)
		}
		return count
	}
	input := repairInput{current: newTestMap(), upNodes: []ids.NodeID{2, 3}, expiredNodes: []ids.NodeID{1}}
	require.Nil(t, planRepair(input), "no spare node")

	input.current, input.upNodes = newInitialMap(newTestRoster(newTestTopology(4)), 40, placement.LargeGroupSize, nil, testBootstrapID, 1), []ids.NodeID{4}
	require.Nil(t, planRepair(input), "no group has a live majority")
	input.upNodes = []ids.NodeID{2, 3, 4}
	input.current = planRepair(input)
	require.Equal(t, maxConcurrentMoves, countMoves(input.current))
	require.Equal(t, []ids.NodeID{4, 2, 3, 1}, input.current.MapGroup.getNodes())
	require.Nil(t, planRepair(input))

	input.states = map[multiraft.GroupID]replicaStates{GroupID: {2: {Voters: input.current.MapGroup.Replicas}, 3: {Voters: input.current.MapGroup.Replicas}}}
	input.current = planRepair(input)
	require.Equal(t, []ids.NodeID{4, 2, 3}, input.current.MapGroup.getNodes())
	require.Equal(t, maxConcurrentMoves, countMoves(input.current))
}

func TestMapThatArrivesDuringASurveyIsKept(t *testing.T) {
	replies := survey{nodeCount: 3, states: map[ids.NodeID]*NodeState{1: {}, 2: {}, 3: {}}}
	require.EqualValues(t, 5, replies.chooseBootstrap(5))
}

func newNodeMatcher(expected ids.NodeID) func(ids.NodeID) bool {
	return func(node ids.NodeID) bool { return node == expected }
}

func TestWorkingVoterIsNotRemovedIfTheOthersLackAMajority(t *testing.T) {
	group := newGroup(1, []ids.NodeID{1, 2, 3, 4, 5})
	voters := group.getListedMembers()
	group.Replicas, group.Departing = group.Replicas[:4], group.Replicas[4:]
	require.Empty(t, runConfigurationChanges(group, voters, slices.Concat(voters[:2], voters[4:])))
	require.Equal(t, []configurationChange{{changeRemoveMember, voters[4]}}, runConfigurationChanges(group, voters, slices.Concat(voters[:3], voters[4:])))
}
