package crosssite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
)

func TestPartialTrustSurvivesRestarts(t *testing.T) {
	state := newRestartedState(ids.SiteA, false)
	state.ApplyRecoveryChange(&RecoveryChange{Trust: new(Trust_TRUST_PARTIAL)})
	findings := Findings{Peer: PeerConfirmed, Grant: GrantClosed, Voters: VoterCounts{Total: 3, Compared: 2, Current: 2, Missing: 1, Down: 1}}
	for _, runID := range []uint64{2, 3} {
		state.ApplyRecoveryChange(&RecoveryChange{RunId: runID})
		require.Equal(t, Decision{Trust: Trust_TRUST_PARTIAL}, state.DecideTrust(findings))
	}
	requested, complete := findings, findings
	requested.IsRecoveryRequested, complete.Voters = true, VoterCounts{Total: 3, Compared: 3}
	requested.RequiredConfirmation = failover.ConfirmsNewestDisks
	require.Equal(t, Decision{Trust: Trust_TRUST_PARTIAL}, state.DecideTrust(requested))
	requested.Confirmation = failover.ConfirmsNewestDisks
	require.Equal(t, Decision{Trust: Trust_TRUST_CONFIRMED, IsLossPossible: true}, state.DecideTrust(requested))
	require.Equal(t, Decision{Trust: Trust_TRUST_CONFIRMED}, state.DecideTrust(complete))

	state.ApplyRecoveryChange(&RecoveryChange{Trust: new(Trust_TRUST_CONFIRMED)})
	state.ApplyRecoveryChange(&RecoveryChange{RunId: 4})
	require.Equal(t, Decision{Trust: Trust_TRUST_CONFIRMED}, state.DecideTrust(findings))
}
