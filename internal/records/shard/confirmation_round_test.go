package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/test/knownbug"
)

func TestOldDiskLeavesARunUnprovenBeforeAnyDecision(t *testing.T) {
	const runID = 7
	for behindCount, expectedRunID := range []uint64{0, runID} {
		pair := newSitePair(t)
		group := pair.groups[ids.SiteA]
		l := group.replicas[0].leader
		l.protocol.ApplyRecoveryChange(&crosssite.RecoveryChange{RunId: runID})
		voters := crosssite.VoterCounts{Total: 3, Compared: 1, Behind: behindCount, Missing: 2 - behindCount}
		l.confirmer.rounds.current = &round{isPeerGone: true, inspection: &GroupInspection{Voters: voters, Sources: &crosssite.Sources{}}}
		group.postEvent(func() { l.confirmer.finishRound(l.confirmer.rounds.current) })
		pair.runEvents()
		require.Equal(t, expectedRunID, l.protocol.Recovery.UnprovenRunId)
	}
}

func TestOverwrittenTailLeavesARunUnprovenUnlessAllDisksAreProven(t *testing.T) {
	for voters, expected := range map[crosssite.VoterCounts]bool{
		{Total: 3, TailCopies: 1, Compared: 3}:                       false,
		{Total: 3, TailCopies: 1, Compared: 3, MayLackLastWrites: 1}: true,
		{Total: 3, TailCopies: 1, Compared: 3, MayBeRestored: 1}:     true,
		{Total: 3, TailCopies: 1, Compared: 2, Stale: 1}:             true,
		{Total: 3, TailCopies: 1, Compared: 2, Missing: 1}:           true,
	} {
		require.Equal(t, expected, crosssite.Findings{Voters: voters}.MayLackCommits(), "%+v", voters)
	}
}

func TestHoldForAMergeThatAppendedNothingEndsBeforeTheBacklog(t *testing.T) {
	knownbug.ExpectFailure(t, "HT3", "the hold lasts until the backlog has crossed")
	own := &crosssite.State{MirrorPosition: 5, Recovery: &crosssite.Recovery{PeerHold: crosssite.Hold_HOLD_OLD}}
	peer := &crosssite.State{LogPosition: 1000, Recovery: &crosssite.Recovery{RestartPosition: 1000}}
	require.True(t, new(roundState).canEndPeerHold(own, peer), "the hold lasts until the backlog has crossed")
}
