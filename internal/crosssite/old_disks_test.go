package crosssite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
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
		state.Recovery.IsPeerDestroyed, test.findings.IsRecoveryRequested = test.isPeerDestroyed, true
		decision := state.DecideTrust(test.findings)
		require.Equal(t, test.isConfirmed, decision.Trust == Trust_TRUST_CONFIRMED, name)
		require.Equal(t, test.isConfirmed, decision.IsLossPossible, name)
	}
}
