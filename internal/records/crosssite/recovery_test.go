package crosssite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
)

// newRestartedState has log position 10. If isDetached, the envelopes born after position 6 are private.
func newRestartedState(site ids.Site, isDetached bool) *State {
	state := &State{Site: uint32(site), LogPosition: 5}
	if isDetached {
		state.AppendMarker(MarkerKind_MARKER_KIND_DETACH)
	}
	state.LogPosition = 10
	state.ApplyRecoveryChange(&RecoveryChange{RunId: 1})
	return state
}

func TestDecideTrust(t *testing.T) {
	compared, behind := VoterCounts{Total: 3, Compared: 3}, VoterCounts{Total: 3, Behind: 2, Compared: 1, Current: 1}
	oneEmptied, oneDown := VoterCounts{Total: 3, Compared: 2, Missing: 1}, VoterCounts{Total: 3, Compared: 2, Missing: 1, Down: 1}
	twoCurrent := VoterCounts{Total: 3, Compared: 2, Current: 2, Missing: 1, Down: 1}
	confirmed, partial, unconfirmed := Decision{}, Decision{Trust: Trust_TRUST_PARTIAL}, Decision{Trust: Trust_TRUST_UNCONFIRMED}
	outdated, withLoss := Decision{Trust: Trust_TRUST_UNCONFIRMED, IsOutdated: true}, Decision{IsLossPossible: true}
	for name, test := range map[string]struct {
		findings   Findings
		isDetached bool
		expected   Decision
	}{
		"a reachable peer comes first":     {Findings{Peer: PeerAwaited, Grant: GrantClosed, Voters: compared}, false, unconfirmed},
		"counters alone":                   {Findings{Peer: PeerSilent, Grant: GrantClosed, Voters: compared}, true, unconfirmed},
		"current counters alone":           {Findings{Peer: PeerSilent, Grant: GrantClosed, Voters: VoterCounts{Total: 3, Compared: 3, Current: 2}}, false, confirmed},
		"operator with counters alone":     {Findings{Peer: PeerSilent, Grant: GrantClosed, Voters: compared, IsRecoveryRequested: true, Confirmation: failover.ConfirmsDataLoss}, false, withLoss},
		"empty peer with counters":         {Findings{Peer: PeerReplaceable, Grant: GrantClosed, Voters: compared}, false, confirmed},
		"empty peer without counters":      {Findings{Peer: PeerReplaceable, Grant: GrantClosed, Voters: VoterCounts{Total: 3, Compared: 3, ComparedByWitness: 3}}, false, unconfirmed},
		"stale counters":                   {Findings{Peer: PeerSilent, Grant: GrantClosed, Voters: VoterCounts{Total: 3, Stale: 3}}, false, unconfirmed},
		"operator with stale counters":     {Findings{Peer: PeerSilent, Voters: VoterCounts{Total: 3, Stale: 3}, IsRecoveryRequested: true, Confirmation: failover.ConfirmsDataLoss}, false, withLoss},
		"a forgotten grant":                {Findings{Peer: PeerSilent, Grant: GrantForgotten, Voters: compared}, false, unconfirmed},
		"missing voter and open grant":     {Findings{Peer: PeerConfirmed, Grant: GrantOpen, Voters: twoCurrent}, true, unconfirmed},
		"missing voter and current disks":  {Findings{Peer: PeerSilent, Grant: GrantClosed, Voters: twoCurrent}, true, confirmed},
		"dead voter":                       {Findings{Peer: PeerConfirmed, Grant: GrantClosed, Voters: oneDown}, false, partial},
		"emptied voter":                    {Findings{Peer: PeerConfirmed, Grant: GrantClosed, Voters: oneEmptied}, true, confirmed},
		"emptied voter and witness":        {Findings{Peer: PeerConfirmed, Grant: GrantNotRecorded, Voters: oneEmptied}, false, withLoss},
		"unconfirmed peer alone":           {Findings{Peer: PeerUnconfirmed, Grant: GrantClosed, Voters: VoterCounts{Total: 3}}, false, unconfirmed},
		"old disks":                        {Findings{Peer: PeerConfirmed, Grant: GrantClosed, Voters: behind}, false, outdated},
		"old disks and private envelopes":  {Findings{Peer: PeerConfirmed, Grant: GrantClosed, Voters: behind}, true, unconfirmed},
		"old disks and open grant":         {Findings{Peer: PeerConfirmed, Grant: GrantOpen, Voters: behind}, false, unconfirmed},
		"operator with the peer":           {Findings{Peer: PeerConfirmed, Grant: GrantOpen, Voters: behind, IsRecoveryRequested: true, Confirmation: failover.ConfirmsDataLoss}, false, outdated},
		"operator without the peer":        {Findings{Peer: PeerSilent, Grant: GrantClosed, Voters: behind, IsRecoveryRequested: true, Confirmation: failover.ConfirmsDataLoss}, false, unconfirmed},
		"request without a confirmation":   {Findings{Peer: PeerSilent, Grant: GrantClosed, Voters: compared, IsRecoveryRequested: true}, false, unconfirmed},
		"newest disks with counters alone": {Findings{Peer: PeerSilent, Grant: GrantClosed, Voters: compared, IsRecoveryRequested: true, Confirmation: failover.ConfirmsNewestDisks}, false, withLoss},
		"newest disks that are behind":     {Findings{Peer: PeerReplaceable, Voters: behind, IsRecoveryRequested: true, Confirmation: failover.ConfirmsNewestDisks}, false, unconfirmed},
		"operator with an empty peer":      {Findings{Peer: PeerReplaceable, Voters: behind, IsRecoveryRequested: true, Confirmation: failover.ConfirmsDataLoss}, false, withLoss},
		"sources that the peer covers":     {Findings{Peer: PeerConfirmed, Grant: GrantClosed, Voters: compared, HasPendingSources: true}, false, Decision{OwnHold: Hold_HOLD_PRIVATE}},
		"sources and open grant":           {Findings{Peer: PeerConfirmed, Grant: GrantOpen, Voters: compared, HasPendingSources: true}, true, Decision{OwnHold: Hold_HOLD_ALL}},
	} {
		require.Equal(t, test.expected, newRestartedState(ids.SiteA, test.isDetached).DecideTrust(test.findings), name)
	}
}

func TestEmptyWitnessCausesLossReportOnlyWithoutProofOfTheLastWrites(t *testing.T) {
	for name, test := range map[string]struct {
		voters   VoterCounts
		expected Decision
	}{
		"late voter":            {VoterCounts{Total: 3, Compared: 2, HasLastWrites: 2, Missing: 1}, Decision{}},
		"silent voter":          {VoterCounts{Total: 3, Compared: 2, HasLastWrites: 2, Missing: 1, Down: 1}, Decision{Trust: Trust_TRUST_PARTIAL}},
		"late majority":         {VoterCounts{Total: 3, Compared: 1, HasLastWrites: 1, Missing: 2}, Decision{Trust: Trust_TRUST_UNCONFIRMED}},
		"possibly restored":     {VoterCounts{Total: 3, Compared: 2, HasLastWrites: 2, MayBeRestored: 1, Missing: 1}, Decision{IsLossPossible: true}},
		"voter without verdict": {VoterCounts{Total: 3, Compared: 1, HasLastWrites: 1, Missing: 1}, Decision{IsLossPossible: true}},
	} {
		findings := Findings{Peer: PeerConfirmed, Grant: GrantNotRecorded, Voters: test.voters}
		require.Equal(t, test.expected, newRestartedState(ids.SiteA, false).DecideTrust(findings), name)
	}
}

func TestStoredGrantNeedsProofOfTheLastWrites(t *testing.T) {
	state := newRestartedState(ids.SiteA, true)
	state.CommitGrant(state.DetachNumber, true)
	for grant, expected := range map[GrantAnswer]Trust{GrantOpen: Trust_TRUST_CONFIRMED, GrantUnknown: Trust_TRUST_UNCONFIRMED, GrantForgotten: Trust_TRUST_UNCONFIRMED} {
		findings := Findings{Peer: PeerSilent, Grant: grant, Voters: VoterCounts{Total: 3, Compared: 3, ComparedByWitness: 3}}
		require.Equal(t, Decision{Trust: Trust_TRUST_UNCONFIRMED}, state.DecideTrust(findings), grant)
		findings.Voters.HasLastWrites = 2
		require.Equal(t, Decision{Trust: expected}, state.DecideTrust(findings), grant)
	}
}

func TestPartialTrustDoubtsOnlyPrivateAndUnknownEnvelopes(t *testing.T) {
	state := newRestartedState(ids.SiteA, true)
	state.ApplyRecoveryChange(&RecoveryChange{Trust: new(Trust_TRUST_PARTIAL)})
	for birth, expected := range map[Birth]bool{{ids.SiteA, 0}: true, {ids.SiteA, 5}: false, {ids.SiteA, 10}: true, {ids.SiteA, 11}: false, {ids.SiteB, 0}: false} {
		require.Equal(t, expected, state.IsInDoubt(birth, false), birth)
	}
	state.ConfirmedPosition = state.LogPosition
	require.False(t, state.CanAppendMarker(MarkerKind_MARKER_KIND_RESYNC))
}

func TestExactlyOneDefectiveGroupRetires(t *testing.T) {
	for defectA := range Defect_DEFECT_OUTDATED + 1 {
		for defectB := range Defect_DEFECT_OUTDATED + 1 {
			a, b := &State{Recovery: &Recovery{Defect: defectA}}, &State{Site: uint32(ids.SiteB), Recovery: &Recovery{Defect: defectB}}
			require.Equal(t, defectA > defectB, a.MustRetire(b))
			require.Equal(t, defectA <= defectB && b.HasDefect(), b.MustRetire(a))
		}
	}
}

func TestNumbersEndAboveTheSourcesAndTheWitness(t *testing.T) {
	const highNumber = 5*reseedStride + 7
	sources := &Sources{}
	sources.AddReplica(&State{LogPosition: highNumber})
	survivor := newRestartedState(ids.SiteA, false)
	for _, state := range []*State{survivor.ReplacePeer(sources), NewRebuiltState(ids.SiteA, sources, nil)} {
		require.Greater(t, min(state.LogPosition, state.MirrorPosition, state.DetachNumber), uint64(highNumber))
	}

	alone := &State{}
	alone.ReplacePeer(nil)
	granted := [2]uint64{highNumber, highNumber}
	require.True(t, alone.NeedsGrantedNumbers(granted))
	detach := alone.ApplyRecoveryChange(&RecoveryChange{MirrorFloor: alone.MirrorFloor, GrantedNumbers: granted[:]})
	require.Greater(t, min(detach.Argument, alone.Closed), uint64(highNumber))
	require.False(t, alone.NeedsGrantedNumbers(granted))
}

func TestOneOfTwoVotersProvesTheGroup(t *testing.T) {
	require.True(t, Findings{Grant: GrantOpen, Voters: VoterCounts{Total: 2, Behind: 1, Compared: 1}}.isProvenByCounters())
	require.False(t, Findings{Grant: GrantOpen, Voters: VoterCounts{Total: 3, Behind: 2, Compared: 1}}.isProvenByCounters())
}

func TestHoldSparesTheEnvelopesOfAnUnconfirmedRun(t *testing.T) {
	state := newRestartedState(ids.SiteA, true)
	state.Recovery.OwnHold = Hold_HOLD_ALL
	for birth, expected := range map[Birth]bool{{ids.SiteA, 0}: true, {ids.SiteA, 10}: true, {ids.SiteA, 11}: false, {ids.SiteB, 11}: true} {
		require.Equal(t, expected, state.IsInDoubt(birth, false), birth)
	}
	state.Recovery.Trust = Trust_TRUST_CONFIRMED
	require.True(t, state.IsInDoubt(Birth{ids.SiteA, 11}, false))
}

func TestMissedTakeoverVoidsNothingOfAStateThatMayBeOld(t *testing.T) {
	for hold, expectsTakeover := range map[Hold]bool{Hold_HOLD_NONE: true, Hold_HOLD_ALL: false} {
		state := &State{LogPosition: 2, Recovery: &Recovery{PeerHold: hold}}
		_, isFound := state.FindMissedTakeover(&Sources{TakeoverPosition: 2, TakeoverArgument: 1})
		require.Equal(t, expectsTakeover, isFound, hold)
	}
}
