package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestTakeoverFreesNoKeyInDoubtAfterThePeerHasReturned(t *testing.T) {
	for name, test := range map[string]struct {
		hasReturned, changesLeader, takesOverAgain bool
		expectsCreate                              bool
	}{
		"no return":                         {expectsCreate: true},
		"no return, new leader":             {changesLeader: true, expectsCreate: true},
		"return":                            {hasReturned: true},
		"return, new leader":                {hasReturned: true, changesLeader: true},
		"return before the latest Takeover": {hasReturned: true, takesOverAgain: true, expectsCreate: true},
	} {
		for site := range ids.Site(2) {
			t.Run(name+" at site "+site.String(), func(t *testing.T) {
				pair := newSitePair(t)
				group, peerReport := pair.groups[site], pair.groups[site.GetPeer()].replicas[0].leader.peer.newReport()
				replica := group.replicas[0]
				runEvent := func(event func()) {
					group.postEvent(event)
					pair.runEvents()
				}
				takeOver := func() {
					runEvent(func() {
						replica.leader.failover.proposeTransition(&Transition{
							GrantDetachNumber: 1, GrantAllowsTakeover: true, MarkerKind: crosssite.MarkerKind_MARKER_KIND_TAKEOVER,
						})
					})
				}
				// Calls between the groups fail from here on, so the mirror never reaches a Detach of the peer.
				pair.groups[site.GetPeer()].isPeerGone = true
				runEvent(func() { group.isPeerGone = true })
				takeOver()
				runEvent(func() { group.isPeerGone = !test.hasReturned })
				runEvent(func() { replica.HandleCall(&Call{IsProbe: true, Report: peerReport}, true, func(*Reply) {}) })
				runEvent(func() { group.isPeerGone = true })
				if test.takesOverAgain {
					takeOver()
				}
				if test.changesLeader {
					runEvent(func() { replica.SetLeader(false) })
					runEvent(func() { replica.SetLeader(true) })
				}
				require.True(t, replica.leader.protocol.VoidsPeerCreates())
				require.Equal(t, test.hasReturned, replica.machine.header.PeerReturnTakeoverPosition != 0)

				logPosition := replica.leader.protocol.LogPosition
				call, key := newCreateCall(site.GetPeer())
				pair.submitCall(site, mustEncode(call))
				require.Equal(t, test.expectsCreate, replica.leader.protocol.LogPosition > logPosition, "the create is appended")
				require.Equal(t, !test.expectsCreate, replica.machine.isDenied(key), "the key is denied")
			})
		}
	}
}
