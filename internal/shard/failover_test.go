package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/witness"
)

// cutOffGroup finds its peer gone, and leaves the witness's answers to the test.
type cutOffGroup struct {
	*instantGroup
	answerRequest func(witness.Grant)
}

func (*cutOffGroup) IsPeerSiteGone() bool { return true }

func (g *cutOffGroup) RequestGrant(request witness.GrantRequest, done func(witness.Grant)) {
	if request.WantsTakeover {
		g.answerRequest = done
	}
}

// The peer returned and attached after a takeover, but the link was cut again before this site attached.
func TestSecondTakeoverNeedsTheWitnessAgain(t *testing.T) {
	for _, kind := range []witness.GrantKind{witness.GrantSolo, witness.GrantTakeover} {
		pair := newSitePair(t)
		group := &cutOffGroup{instantGroup: pair.groups[ids.SiteA]}
		for _, replica := range group.replicas {
			protocol := replica.machine.header.Protocol
			protocol.AppendMarker(crosssite.MarkerKind_MARKER_KIND_DETACH)
			protocol.CommitGrant(protocol.DetachNumber, true)
		}
		leader := group.replicas[0].leader
		leader.environment, leader.lease.issuedExpiry = group, leader.now
		group.postEvent(func() {})
		pair.runEvents()
		require.Zero(t, leader.protocol.TakeoverPosition, "the earlier grant was used")

		group.postEvent(func() { group.answerRequest(witness.Grant{Kind: kind, DetachNumber: leader.protocol.DetachNumber}) })
		pair.runEvents()
		require.Equal(t, kind == witness.GrantTakeover, leader.protocol.TakeoverPosition != 0)
	}
}
