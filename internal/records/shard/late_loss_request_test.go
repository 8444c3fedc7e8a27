package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/records/crosssite"
)

func TestLateLossRequestsChangeNothing(t *testing.T) {
	_, m := newMemoryPair()
	m.header.ClusterVersion = uint32(clusterversion.CorrectedRules)
	var requestID uint64
	newCommand := func(request *MergeRequest) *Command {
		requestID++
		request.LossRequestId, request.LossToken = requestID, m.header.getLossToken()
		return &Command{Merge: &Merge{Request: request}}
	}
	newAcknowledgement := func() *Command { return newCommand(&MergeRequest{Action: MergeAction_MERGE_ACTION_ACKNOWLEDGE_LOSS}) }
	newMark := func(isUnmerged bool) *Command {
		return newCommand(&MergeRequest{Action: MergeAction_MERGE_ACTION_MARK_SOURCE, SourceNode: 1, IsSourceUnmerged: isUnmerged})
	}

	for _, report := range []*Recover{{LossCause: "old disks"}, {AbandonsSource: true}} {
		report.Change = &crosssite.RecoveryChange{}
		applied := newAcknowledgement()
		m.commitCommand(applied)
		require.False(t, m.header.Loss.IsPending())
		delayed := newAcknowledgement()
		m.commitCommand(&Command{Recover: report})
		m.commitCommand(applied)
		m.commitCommand(delayed)
		require.True(t, m.header.Loss.IsPending(), "a late acknowledgement has cleared the report %v", report)
	}

	m.commitCommand(newMark(true))
	delayed := newMark(false)
	m.commitCommand(newMark(true))
	m.commitCommand(delayed)
	require.Equal(t, []uint32{1}, m.header.UnmergedNodes)
	m.commitCommand(newMark(false))
	require.Empty(t, m.header.UnmergedNodes)
}
