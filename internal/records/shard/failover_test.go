package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

// cutOffGroup finds its peer gone, and leaves the witness's answers to the test.
type cutOffGroup struct {
	*instantGroup
	answerRequest func(failover.Grant)
}

func (*cutOffGroup) IsPeerSiteGone() bool { return true }

func (g *cutOffGroup) RequestGrant(request failover.GrantRequest, done func(failover.Grant)) {
	if request.WantsTakeover {
		g.answerRequest = done
	}
}

// The peer returned and attached after a takeover, but the link was cut again before this site attached.
func TestSecondTakeoverNeedsTheWitnessAgain(t *testing.T) {
	for _, kind := range []failover.GrantKind{failover.GrantSolo, failover.GrantTakeover} {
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

		group.postEvent(func() { group.answerRequest(failover.Grant{Kind: kind, DetachNumber: leader.protocol.DetachNumber}) })
		pair.runEvents()
		require.Equal(t, kind == failover.GrantTakeover, leader.protocol.TakeoverPosition != 0)
	}
}

func TestTakeoverGrantEndsWithReportOrPeerResync(t *testing.T) {
	for name, invalidateGrant := range map[string]func(*testing.T, *cutOffGroup){
		"report to the witness": func(t *testing.T, group *cutOffGroup) {
			var report failover.Report
			group.replicas[0].GetWitnessReport(func(sent failover.Report) { report = sent })
			require.True(t, report.AreTakeoversIngested)
		},
		"resync of the peer": func(_ *testing.T, group *cutOffGroup) {
			for _, replica := range group.replicas {
				replica.machine.header.Protocol.Closed++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newSitePair(t)
			group := &cutOffGroup{instantGroup: pair.groups[ids.SiteA]}
			leader := group.replicas[0].leader
			leader.environment, leader.lease.issuedExpiry = group, leader.now
			answerRequest := func() {
				group.answerRequest(failover.Grant{Kind: failover.GrantTakeover, DetachNumber: leader.protocol.DetachNumber})
			}
			for _, event := range []func(){func() {}, func() { invalidateGrant(t, group) }, answerRequest, func() { leader.failover.nextGrantTime = leader.now }} {
				group.postEvent(event)
				pair.runEvents()
			}
			require.Zero(t, leader.protocol.TakeoverPosition)

			group.postEvent(answerRequest)
			pair.runEvents()
			require.NotZero(t, leader.protocol.TakeoverPosition, "the grant for the next request was not used")
		})
	}
}
