package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

// inspectedGroup answers InspectGroup and QueryGrants at once.
type inspectedGroup struct {
	manualPeerGroup
	inspection GroupInspection
	grants     failover.GrantState
}

func (*inspectedGroup) GetRandom() uint64                                   { return 1 }
func (g *inspectedGroup) InspectGroup(done func(GroupInspection, error))    { done(g.inspection, nil) }
func (g *inspectedGroup) QueryGrants(done func(failover.GrantState, error)) { done(g.grants, nil) }

func TestQuarantinedReplicaKeepsAGroupEmptyAtTheInitialVersion(t *testing.T) {
	for name, test := range map[string]struct {
		hasSource                   bool
		peerReply                   *Reply
		grantedNumber, detachNumber uint64
		isSeedExpected              bool
	}{
		"empty peer, no source": {peerReply: &Reply{IsEmpty: true}, isSeedExpected: true},
		"empty peer":            {hasSource: true, peerReply: &Reply{IsEmpty: true}},
		"open grant, no source": {peerReply: &Reply{Report: &Report{}}, grantedNumber: 1, isSeedExpected: true},
		"open grant":            {hasSource: true, peerReply: &Reply{Report: &Report{}}, grantedNumber: 1},
		"open mirror":           {hasSource: true, peerReply: &Reply{Report: &Report{IsMirrorOpen: true}}},
		"isolated detachment":   {hasSource: true, peerReply: &Reply{Report: &Report{}}, detachNumber: 1},
		"closed grant":          {hasSource: true, peerReply: &Reply{Report: &Report{Closed: 1}}, grantedNumber: 1, detachNumber: 1, isSeedExpected: true},
	} {
		t.Run(name, func(t *testing.T) {
			group := &inspectedGroup{inspection: GroupInspection{Sources: &crosssite.Sources{IsPending: test.hasSource}, SourceDetachNumber: test.detachNumber}}
			group.grants.Trust, group.grants.Granted[ids.SiteA] = failover.TrustDisk, test.grantedNumber
			options := Options{Site: ids.SiteA, GetClusterVersion: func() clusterversion.Version { return clusterversion.Initial }}
			s := &seeder{environment: group, machine: &machine{options: options, header: &Header{}}, proposer: &proposer{consensus: group}}
			requestSeed := func() (reply *Reply) {
				s.handleCall(&Call{SeedRequest: &SeedRequest{}}, func(received *Reply) { reply = received })
				return reply
			}
			require.True(t, requestSeed().IsRefused, "before the inspection")
			s.flushWork()
			require.Equal(t, test.hasSource, requestSeed().IsRefused)
			group.callbacks[0](test.peerReply, nil)
			require.Equal(t, test.isSeedExpected, len(s.proposer.inFlight) > 0)
			if !test.isSeedExpected {
				require.Contains(t, s.describeWait(), "finish the upgrade")
			}
		})
	}
}
