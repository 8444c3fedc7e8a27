package multiraft

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

var fiveNodes = append(slices.Clone(threeNodes), ids.NewNodeID(ids.SiteA, 4), ids.NewNodeID(ids.SiteA, 5))

// newLargeCluster has five voters, which node1 leads.
func newLargeCluster(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t, 0, fiveNodes...)
	c.createGroup(0, fiveNodes...)
	c.commitCommands(0, 1)
	c.moveLeadership(0, node1)
	c.waitForReplicas(0, fiveNodes...)
	return c
}

func (c *cluster) requireRestartEpoch(isColdStart bool, nodes ...ids.NodeID) {
	c.tb.Helper()
	c.commitCommands(0, 1)
	c.waitForReplicas(0, nodes...)
	for _, node := range nodes {
		require.Equal(c.tb, isColdStart, c.getRestartEpoch(node) != 0, "node %s", node)
	}
}

func TestTwoOfFiveVotersRestartWithoutAColdStart(t *testing.T) {
	c := newLargeCluster(t)
	first, second := c.stopNode(node1), c.stopNode(node2)
	c.setDown(node1, true) // Quiescent followers learn of the leader's failure only from liveness.
	c.commitCommands(0, 3)
	c.startNode(node1, first)
	c.startNode(node2, second)
	c.setDown(node1, false)
	c.requireRestartEpoch(false, fiveNodes...)
}

// The missing voter may hold an acknowledgement or a vote that an old disk has forgotten.
func TestVoterResumesWithoutTheFifthOnlyByItsDiskOrAColdStart(t *testing.T) {
	for _, isDiskCurrent := range []bool{false, true} {
		t.Run(fmt.Sprint("current disk ", isDiskCurrent), func(t *testing.T) {
			c := newLargeCluster(t)
			c.stopNode(node1)
			c.restartNode(node2)
			waitUntil(t, "only node1 is missing", func() bool {
				missing, err := c.getGroup(node2, 0).ListMissingVoters(t.Context())
				return err == nil && len(missing) == 1
			})
			waitUntil(t, "the replica is verified", func() bool {
				c.getGroup(node2, 0).WaiveMissingVotersByDisk("test", isDiskCurrent)
				return c.getGroup(node2, 0).IsVerified()
			})
			c.requireRestartEpoch(!isDiskCurrent, fiveNodes[1:]...)
		})
	}
}

func TestSummaryOfALargeGroup(t *testing.T) {
	// Each letter is the answer of one voter: leader, verified, unverified or missing. Replica 1 or the learner 9 asks.
	summarize := func(self uint64, conditions string) answerSummary {
		voters := []uint64{1, 2, 3, 4, 5}[:len(conditions)]
		answers := map[uint64]*ReplicaAnswer{self: {}}
		for index, condition := range conditions {
			answer := &ReplicaAnswer{Condition: ReplicaCondition_REPLICA_CONDITION_VERIFIED, Term: 2, AppliedIndex: 1, Voters: voters, IsLeader: condition == 'l'}
			if condition == 'u' {
				answer.Condition = ReplicaCondition_REPLICA_CONDITION_UNVERIFIED
			}
			if condition != 'm' {
				answers[voters[index]] = answer
			}
		}
		return summarizeAnswers(self, answers)
	}
	for conditions, isColdStart := range map[string]bool{"uvvvv": false, "uuvvv": false, "uuuvv": true, "umvvv": true, "uvvv": false, "uuvv": true} {
		require.Equal(t, isColdStart, summarize(1, conditions).isColdStart, conditions)
	}
	require.Equal(t, []uint64{2}, summarize(1, "uuvvv").restartedVoters)
	require.Equal(t, []uint64{2}, summarize(1, "uuv").restartedVoters)
	require.Empty(t, summarize(1, "uuu").restartedVoters)
	for conditions, isProven := range map[string]bool{"mvv": true, "vvvv": true, "mvvv": false, "mlvv": true, "mmlv": false} {
		require.Equal(t, isProven, summarize(9, conditions).isProven, conditions)
	}
}
