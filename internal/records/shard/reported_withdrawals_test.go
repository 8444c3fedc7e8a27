package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// withdrawBehindGate appends one create at both sites. Site b withdraws its own, for whose file the mirror of site a waits.
func withdrawBehindGate(t *testing.T, version clusterversion.Version) (pair *sitePair, loser VoidedCreate) {
	pair = newSitePairAtVersion(t, version)
	pair.storesAllRows, pair.groups[ids.SiteA].defersGates = true, true
	for _, group := range pair.groups {
		group.postEvent(func() { group.replicas[0].leader.proposer.proposeCommand(newLifecycleCommand(0, 0)) })
	}
	pair.runEvents()
	origin := pair.groups[ids.SiteB].replicas[0].leader
	require.Len(t, origin.protocol.WithdrawnPositions, 1)
	require.NotEmpty(t, pair.groups[ids.SiteA].deferredGates)
	return pair, origin.machine.readWithdrawal(origin.protocol.WithdrawnPositions[0]).getVoidedCreate()
}

func TestWithdrawalIsRecordedWhileTheMirrorWaitsForAFile(t *testing.T) {
	pair, loser := withdrawBehindGate(t, clusterversion.Current)
	group, origin := pair.groups[ids.SiteA], pair.groups[ids.SiteB].replicas[0].leader
	receiver := group.replicas[0].leader
	require.Less(t, receiver.protocol.MirrorPosition, origin.protocol.WithdrawnPositions[0])
	require.True(t, loser.isRecorded(group))
	require.Equal(t, origin.protocol.MirrorPosition, receiver.protocol.DiscardPosition, "old disks of site b would not be detected")

	group.defersGates = false
	for _, finishGate := range group.deferredGates {
		group.postEvent(func() { finishGate(nil) })
	}
	pair.runEvents()
	require.Equal(t, origin.protocol.LogPosition, receiver.protocol.MirrorPosition)
	require.Nil(t, group.Get(makeStepKey(loser.Key, 1)))
}

func TestWithdrawalIsNotReportedBeforeClusterVersion6(t *testing.T) {
	pair, loser := withdrawBehindGate(t, clusterversion.ExtendedRules)
	require.Empty(t, pair.groups[ids.SiteB].replicas[0].leader.peer.newReport().Withdrawals)
	require.False(t, loser.isRecorded(pair.groups[ids.SiteA]))
}

func TestInvalidOrObsoleteWithdrawalIsIgnored(t *testing.T) {
	r := newCreateRace()
	r.b.ingestLog(r.a)
	confirmation, valid := r.b.newConfirmation(), r.b.readWithdrawal(1)
	require.Len(t, r.a.selectNewWithdrawals([]*Withdrawal{{Position: 1, EnvelopeKey: []byte{1}}, valid}, confirmation, 0), 1)
	r.a.header.Protocol.MirrorFloor = confirmation.LogPosition + 1
	require.Empty(t, r.a.selectNewWithdrawals([]*Withdrawal{valid}, confirmation, 0))
}
