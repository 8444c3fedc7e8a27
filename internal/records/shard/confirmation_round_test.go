package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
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

func TestHoldForAMergeEndsBeforeTheBacklogUnlessItHasForked(t *testing.T) {
	source := newMemoryMachine(ids.SiteA)
	source.commitCommand(newLifecycleCommand(0, 0, 1, 2))
	for action, isEndExpected := range map[MergeAction]bool{
		MergeAction_MERGE_ACTION_MARK_SOURCE: true, MergeAction_MERGE_ACTION_EXTEND: true, MergeAction_MERGE_ACTION_FORK: false,
	} {
		peer := newMemoryMachine(ids.SiteA)
		peer.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
		peer.commitCommand(newLifecycleCommand(0, 0))
		peer.commitRecoveryChange(&crosssite.RecoveryChange{RunId: 1})
		peer.commitRecoveryChange(&crosssite.RecoveryChange{Trust: new(crosssite.Trust_TRUST_CONFIRMED)})
		peer.commitMerge(&MergeRequest{Action: action, Steps: getEncodedSteps(source.getFirstEnvelope().steps)})
		own := &crosssite.State{MirrorPosition: 1, Recovery: &crosssite.Recovery{PeerHold: crosssite.Hold_HOLD_OLD}}
		require.Equal(t, isEndExpected, new(roundState).canEndPeerHold(own, peer.header.Protocol), "%s", action)
		own.Recovery.PeerHold = crosssite.Hold_HOLD_ALL
		require.False(t, new(roundState).canEndPeerHold(own, peer.header.Protocol), "%s", action)
	}
}
