package crosssite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
)

func TestRecoveryOnOldDisksNeedsThePeerOrANewDeclaration(t *testing.T) {
	compared, behind := VoterCounts{Total: 3, Compared: 3}, VoterCounts{Total: 3, Behind: 3}
	for name, test := range map[string]struct {
		findings                     Findings
		isPeerDestroyed, isConfirmed bool
	}{
		"forgotten grant": {Findings{Peer: PeerSilent, Grant: GrantForgotten, Voters: compared}, false, false},
		"empty peer":      {Findings{Peer: PeerReplaceable, Voters: behind}, false, true},
		"old declaration": {Findings{Peer: PeerSilent, Voters: behind, IsDeclarationOld: true}, true, false},
		"new declaration": {Findings{Peer: PeerSilent, Voters: behind}, true, true},
	} {
		state := newRestartedState(ids.SiteA, false)
		state.Recovery.IsPeerDestroyed, test.findings.IsRecoveryRequested, test.findings.Confirmation = test.isPeerDestroyed, true, failover.ConfirmsDataLoss
		decision := state.DecideTrust(test.findings)
		require.Equal(t, test.isConfirmed, decision.Trust == Trust_TRUST_CONFIRMED, name)
		require.Equal(t, test.isConfirmed, decision.IsLossPossible, name)
	}
}

func TestMachinesThatMayBeRestoredNeedThePeerToCoverThem(t *testing.T) {
	for name, test := range map[string]struct {
		peer                PeerAnswer
		grant               GrantAnswer
		hasPrivateEnvelopes bool
		expected            Trust
	}{
		"covered":           {PeerConfirmed, GrantClosed, false, Trust_TRUST_CONFIRMED},
		"both restarted":    {PeerUnconfirmed, GrantClosedOnDisk, false, Trust_TRUST_CONFIRMED},
		"private envelopes": {PeerConfirmed, GrantClosed, true, Trust_TRUST_PARTIAL},
		"open grant":        {PeerConfirmed, GrantOpen, false, Trust_TRUST_UNCONFIRMED},
		"silent witness":    {PeerConfirmed, GrantUnknown, false, Trust_TRUST_UNCONFIRMED},
		"empty witness":     {PeerConfirmed, GrantNotRecorded, false, Trust_TRUST_UNCONFIRMED},
		"silent peer":       {PeerSilent, GrantClosed, false, Trust_TRUST_UNCONFIRMED},
	} {
		state := newRestartedState(ids.SiteA, test.hasPrivateEnvelopes)
		findings := Findings{Peer: test.peer, Grant: test.grant, Voters: VoterCounts{Total: 3, Compared: 3, Current: 3, MayLackLastWrites: 1}}
		require.Equal(t, Decision{Trust: Trust_TRUST_CONFIRMED}, state.DecideTrust(findings), name)
		findings.Voters.MayLackLastWrites = 2
		require.Equal(t, Decision{Trust: test.expected}, state.DecideTrust(findings), name)
		state.Recovery.Trust = max(test.expected, Trust_TRUST_PARTIAL)
		require.Equal(t, Decision{Trust: test.expected}, state.DecideTrust(findings), name)
		findings.IsRecoveryRequested, findings.Confirmation = true, failover.ConfirmsDataLoss
		require.Equal(t, Decision{IsLossPossible: test.expected != Trust_TRUST_CONFIRMED}, state.DecideTrust(findings), name)
	}
}

func TestRebootedSitesConfirmEachOtherOnlyAfterTheWitnessHasAnswered(t *testing.T) {
	state := newRestartedState(ids.SiteA, false)
	findings := Findings{Peer: PeerUnconfirmed, Grant: GrantClosedOnDisk, Voters: VoterCounts{Total: 3, Compared: 3, Current: 3, MayBeRestored: 3, AwaitsWitness: 1}}
	require.Equal(t, Decision{Trust: Trust_TRUST_CONFIRMED}, state.DecideTrust(findings))
	findings.Voters.AwaitsWitness = 2
	require.Equal(t, Decision{Trust: Trust_TRUST_UNCONFIRMED}, state.DecideTrust(findings))
	findings.IsRecoveryRequested, findings.Confirmation = true, failover.ConfirmsDataLoss
	require.Equal(t, Decision{Trust: Trust_TRUST_CONFIRMED, IsLossPossible: true}, state.DecideTrust(findings))
	findings.Peer, findings.IsRecoveryRequested, findings.Confirmation = PeerConfirmed, false, failover.ConfirmsNothing
	require.Equal(t, Decision{Trust: Trust_TRUST_CONFIRMED}, state.DecideTrust(findings))
}

func TestDisksWithTheirLastWritesNeedNoFullHold(t *testing.T) {
	findings := Findings{Peer: PeerReplaceable, Grant: GrantClosed, Voters: VoterCounts{Total: 3, Stale: 3, HasLastWrites: 1}}
	require.True(t, findings.MayPeerBeNewer())
	findings.Voters.HasLastWrites = 2
	require.False(t, findings.MayPeerBeNewer())
	findings.Grant = GrantForgotten
	require.True(t, findings.MayPeerBeNewer())
}

func TestOnlyADetachOfThisRunExplainsAnOpenMirror(t *testing.T) {
	require.False(t, newRestartedState(ids.SiteA, true).IsNewDetachMirrored(&State{MirrorPosition: 10}))
	state := newRestartedState(ids.SiteA, false)
	state.AppendMarker(MarkerKind_MARKER_KIND_DETACH)
	require.False(t, state.IsNewDetachMirrored(&State{MirrorPosition: 10}))
	require.True(t, state.IsNewDetachMirrored(&State{MirrorPosition: 11}))
	state.ApplyRecoveryChange(&RecoveryChange{RunId: 2})
	require.False(t, state.IsNewDetachMirrored(&State{MirrorPosition: 11}))
}
