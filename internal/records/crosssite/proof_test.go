package crosssite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestComparedQuarantineRetiresAGroupButNeverConfirmsIt(t *testing.T) {
	complete := VoterCounts{Total: 3, Behind: 1, Compared: 1, ComparedInQuarantine: 1}
	for name, test := range map[string]struct {
		peer       PeerAnswer
		voters     VoterCounts
		isOutdated bool
	}{
		"two compared disks":     {PeerConfirmed, complete, true},
		"silent peer":            {PeerSilent, complete, false},
		"uncompared quarantine":  {PeerConfirmed, VoterCounts{Total: 3, Behind: 1, Compared: 1}, false},
		"a quorum of old voters": {PeerConfirmed, VoterCounts{Total: 3, Behind: 2, ComparedInQuarantine: 1}, false},
	} {
		decision := newRestartedState(ids.SiteB, true).DecideTrust(Findings{Peer: test.peer, Grant: GrantOpen, Voters: test.voters})
		require.Equal(t, Decision{Trust: Trust_TRUST_UNCONFIRMED, IsOutdated: test.isOutdated}, decision, name)
	}
}
