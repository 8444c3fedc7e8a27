package sitemap

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// runRepairs commits the repairs of the input of newCopiedMove, with the same downtime for all failed nodes.
func runRepairs(input *repairInput, down downtime, isAuditClean bool) {
	input.downtimes, input.removableNodes = map[ids.NodeID]downtime{}, slices.Concat(input.upNodes, input.expiredNodes)
	for _, node := range input.expiredNodes {
		input.downtimes[node] = down
	}
	for range 3 {
		if input.fileEvidence.auditedNodes = nil; isAuditClean {
			input.fileEvidence.auditedNodes, _ = input.listNodesAwaitingAudit()
		}
		if successor := planRepair(*input); successor != nil {
			input.current = successor
		}
	}
}

func TestNodeThatIsDownIsRemovedOnlyAfterACleanAuditOrAConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		prepare          func(*repairInput, *downtime)
		needsGracePeriod bool
	}{
		"the other members had its files": {func(*repairInput, *downtime) {}, false},
		"the leader has restarted":        {func(_ *repairInput, down *downtime) { down.wasSeenUp = false }, true},
		"it has misplaced files":          {func(input *repairInput, _ *downtime) { input.current.findMember(4).StrayGroups = []byte{1} }, true},
		"a move has skipped it":           {func(input *repairInput, _ *downtime) { input.current.findMember(4).HasUncopiedFiles = true }, true},
		"a member may have lost copies":   {func(input *repairInput, _ *downtime) { input.reports.files[fileReplica{0, 1}].MayHaveLostCopies = true }, true},
	} {
		for conditions := range 8 {
			isAuditClean, hasOutlastedGracePeriod, isGivenUp := conditions&1 != 0, conditions&2 != 0, conditions&4 != 0
			input, down := newCopiedMove(switchedGroup, 4), downtime{wasSeenUp: true, hasOutlastedGracePeriod: hasOutlastedGracePeriod}
			input.fileEvidence.isPeerComplete = true
			input.current.findMember(4).IsDecommissioning, input.current.findMember(4).AreFilesGivenUp = true, isGivenUp
			test.prepare(input, &down)
			runRepairs(input, down, isAuditClean)
			isExpected := isGivenUp || isAuditClean && (hasOutlastedGracePeriod || !test.needsGracePeriod)
			require.Equal(t, isExpected, len(input.current.RemovedNodes) > 0, "%s, conditions %03b", name, conditions)
		}
	}
}

func TestAuditMustBeginAfterTheLastFailure(t *testing.T) {
	input, lastFailureTime := newCopiedMove(switchedGroup, 4, 5), time.Unix(2, 0)
	input.downtimes = map[ids.NodeID]downtime{4: {lastFailureTime, true, true}, 5: {time.Unix(1, 0), true, true}}
	nodes, notBefore := input.listNodesAwaitingAudit()
	require.Equal(t, input.expiredNodes, nodes)
	require.Equal(t, lastFailureTime, notBefore)
}

func TestNodeThatReturnsAfterItsFilesWereGivenUpIsRemovedOnlyAfterACleanAudit(t *testing.T) {
	input := newCopiedMove(switchedGroup, 4)
	input.current.findMember(4).IsDecommissioning, input.current.findMember(4).AreFilesGivenUp = true, true
	input.reports.files[fileReplica{0, 1}].MayHaveLostCopies = true
	require.True(t, tryEndingPhase(input))
	input.upNodes, input.expiredNodes = append(input.upNodes, 4), nil
	for _, isAuditClean := range []bool{false, true} {
		runRepairs(input, downtime{}, isAuditClean)
		require.Equal(t, isAuditClean, len(input.current.RemovedNodes) > 0)
	}
}

func TestGroupWithoutAWriteQuorumSwitchesOnlyIfThePeerSiteIsComplete(t *testing.T) {
	input := newCopiedMove(placement.FileGroup{Nodes: []ids.NodeID{1, 4, 5}, Next: []ids.NodeID{1, 2, 3}}, 4, 5)
	input.current.findMember(4).IsDecommissioning = true
	require.True(t, input.needsPeerEvidence())
	require.False(t, tryEndingPhase(input))
	input.fileEvidence.isPeerComplete = true
	require.True(t, tryEndingPhase(input))
}
