package shard

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/crosssite"
)

// ungrantedGroup has a confirmed witness that has given no grant.
type ungrantedGroup struct{ *cutOffGroup }

func (ungrantedGroup) QueryGrants(done func(failover.GrantState, error)) {
	done(failover.GrantState{Trust: failover.TrustConfirmed}, nil)
}

func TestOpenMirrorIsEvidenceOfGrant(t *testing.T) {
	for _, isMirrorOpen := range []bool{false, true} {
		pair := newSitePair(t)
		group := ungrantedGroup{&cutOffGroup{instantGroup: pair.groups[ids.SiteA]}}
		for _, replica := range group.replicas {
			replica.machine.header.Protocol.IsMirrorOpen = isMirrorOpen
		}
		survivor, peer := group.replicas[0].leader, pair.groups[ids.SiteB].replicas[0].leader

		peer.protocol.Recovery = &crosssite.Recovery{}
		answers := &round{reply: &Reply{Comparison: survivor.confirmer.newComparison()}, grants: &failover.GrantState{Trust: failover.TrustConfirmed}}
		answers.reply.Comparison.Protocol.HasTakeoverGrant = true
		assert.Equal(t, isMirrorOpen, peer.confirmer.judgeGrants(answers, crosssite.PeerConfirmed) == crosssite.GrantOpen, "cold start")

		replacement := &seeder{environment: group, machine: peer.machine}
		replacement.checkLostGrant(survivor.peer.newReport(), func() {})
		assert.Equal(t, isMirrorOpen, replacement.lossCause != "", "seeding")

		survivor.environment = group
		group.postEvent(func() {})
		pair.runEvents()
		group.replicas[0].DeclarePeerDestroyed(func([]storeapi.LostStep, error) {})
		assert.Equal(t, isMirrorOpen, survivor.proposer.inFlight[0].command.Reseed.LossCause != "", "declaration")
	}
}

// The witness of ungrantedGroup has query number 0.
func TestWitnessWithAnEarlierQueryExcludesNoGrant(t *testing.T) {
	for _, answeredNumber := range []uint64{0, 1} {
		pair := newSitePair(t)
		group := ungrantedGroup{&cutOffGroup{instantGroup: pair.groups[ids.SiteA]}}
		for _, replica := range group.replicas {
			replica.machine.header.Protocol.Recovery = &crosssite.Recovery{WitnessQueryNumber: answeredNumber}
		}
		survivor := group.replicas[0].leader
		replacement, report := &seeder{environment: group, machine: pair.groups[ids.SiteB].replicas[0].machine}, survivor.peer.newReport()
		report.Confirmation.MirrorPosition++ // The lost group has had an entry.
		replacement.checkLostGrant(report, func() {})
		assert.Equal(t, answeredNumber != 0, replacement.lossCause != "", "seeding")

		survivor.environment = group
		group.postEvent(func() {})
		pair.runEvents()
		group.replicas[0].DeclarePeerDestroyed(func([]storeapi.LostStep, error) {})
		assert.Equal(t, answeredNumber != 0, survivor.proposer.inFlight[0].command.Reseed.LossCause != "", "declaration")

		answers := &round{}
		survivor.queryGrants(func(state failover.GrantState, _ error) { answers.grants = &state })
		assert.Equal(t, answeredNumber != 0, survivor.confirmer.judgeGrants(answers, crosssite.PeerSilent) == crosssite.GrantNotRecorded, "cold start")
	}
}
