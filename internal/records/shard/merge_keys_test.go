package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/crosssite"
)

// backlogPair is a sitePair whose site b can be kept from the log of site a, and held for a merge.
type backlogPair struct {
	*sitePair
	isLogDelayed, refusesExpressCopies bool
}

// backlogGroup is the Environment of a leader of a backlogPair.
type backlogGroup struct {
	*instantGroup
	backlog *backlogPair
}

func (g backlogGroup) CallPeer(call *Call, timeout time.Duration, done func(*Reply, error)) {
	if g.site == ids.SiteA && (g.backlog.isLogDelayed && len(call.GetShipment().GetRecords()) > 0 || g.backlog.refusesExpressCopies && call.Express != nil) {
		g.postEvent(func() { done(nil, errPeerRefused) })
		return
	}
	g.instantGroup.CallPeer(call, timeout, done)
}

func (g backlogGroup) RequestGrant(request failover.GrantRequest, done func(failover.Grant)) {
	g.postEvent(func() { done(failover.Grant{Kind: failover.GrantSolo, DetachNumber: request.DetachNumber}) })
}

func (g backlogGroup) InspectGroup(done func(GroupInspection, error)) {
	g.postEvent(func() { done(GroupInspection{Sources: &crosssite.Sources{IsPending: true}}, nil) })
}

func (backlogGroup) DrainFiles([]ids.FileInfo, storeapi.Bases, func([]storeapi.DrainFailure)) {}

func (backlogGroup) FindAbsentFiles([]ids.FileInfo, func([]ids.FileInfo, error)) {}

// newBacklogPair returns a pair whose site a has lost site b.
func newBacklogPair(t *testing.T) *backlogPair {
	p := &backlogPair{sitePair: newSitePair(t), isLogDelayed: true}
	p.storesAllRows = true
	for _, group := range p.groups {
		group.frozenTime, group.replicas[0].leader.environment = time.Now(), backlogGroup{group, p}
		for _, replica := range group.replicas {
			replica.machine.advanceIDEpoch()
		}
	}
	p.setPeerGone(ids.SiteA, true)
	return p
}

// advanceTime runs the timers for longer than any lease or retry lasts.
func (p *backlogPair) advanceTime() {
	for range 30 {
		for _, group := range p.groups {
			group.frozenTime = group.frozenTime.Add(sweepInterval)
			group.postEvent(func() {})
		}
		p.runEvents()
	}
}

func (p *backlogPair) setPeerGone(site ids.Site, isGone bool) {
	p.groups[site].isPeerGone = isGone
	p.advanceTime()
}

// submitAndWait returns nil if the first operation of call has no result after advanceTime.
func (p *backlogPair) submitAndWait(site ids.Site, call *Call) (result *Result) {
	group := p.groups[site]
	call = cloneMessage(call)
	call.Operations.TimeoutMilliseconds = 2000
	group.postEvent(func() { group.replicas[0].HandleCall(call, false, func(reply *Reply) { result = reply.Results[0] }) })
	p.advanceTime()
	return result
}

func (p *backlogPair) holdSiteB() {
	confirmer := p.groups[ids.SiteB].replicas[0].leader.confirmer
	p.groups[ids.SiteB].postEvent(func() { confirmer.proposeChange(&crosssite.RecoveryChange{OwnHold: new(crosssite.Hold_HOLD_ALL)}, nil) })
	p.advanceTime()
}

func (p *backlogPair) countEnvelopes(site ids.Site, key ids.CreateKey) int {
	return len(p.groups[site].replicas[0].machine.histories.listCreated(key))
}

func TestMergeWaitsForARepeatThatIsBehindABacklog(t *testing.T) {
	merge := newCreateMergeCall(t, ids.SiteB)
	for _, isHeld := range []bool{false, true} {
		for _, test := range []struct{ isPeerGone, isDenied, hasExpressCopy bool }{
			{false, false, false}, {false, true, true}, {true, true, false}, {true, false, true},
		} {
			t.Run(fmt.Sprintf("isHeld=%t,%+v", isHeld, test), func(t *testing.T) {
				p := newBacklogPair(t)
				p.refusesExpressCopies = !test.hasExpressCopy
				repeat, key := newCreateCall(ids.SiteA)
				if !test.isDenied {
					require.NotNil(t, p.submitAndWait(ids.SiteA, repeat).GetReceipt())
				}
				p.setPeerGone(ids.SiteA, false)
				receipt, home := p.submitAndWait(ids.SiteA, repeat).GetReceipt(), p.groups[ids.SiteB].replicas[0].machine
				require.Equal(t, 1, p.countEnvelopes(ids.SiteA, key))
				require.Equal(t, []bool{test.isDenied, test.hasExpressCopy, test.hasExpressCopy}, []bool{home.isDenied(key), home.hasExpressCopy(key), receipt.GetIsTwoSite()})
				if isHeld {
					p.holdSiteB()
				}
				p.setPeerGone(ids.SiteB, test.isPeerGone)
				require.True(t, home.header.Protocol.CanAppendStep(crosssite.Birth{Origin: ids.SiteB, Position: crosssite.RestoredBirthPosition}))
				require.Error(t, p.submitAndWait(ids.SiteB, merge).GetError())
				require.Zero(t, p.countEnvelopes(ids.SiteB, key))

				p.isLogDelayed = false
				p.setPeerGone(ids.SiteB, false)
				require.True(t, p.submitAndWait(ids.SiteB, merge).GetMergeResult().GetComparison().GetHasOtherId())
				require.Equal(t, isHeld, home.header.Protocol.IsHeld())
				require.Equal(t, []int{1, 1}, []int{p.countEnvelopes(ids.SiteA, key), p.countEnvelopes(ids.SiteB, key)})
			})
		}
	}
}

func TestMergeRestoresACreateThatWasNotRepeated(t *testing.T) {
	merge := newCreateMergeCall(t, ids.SiteB)
	_, key := newCreateCall(ids.SiteB)
	for _, isHeld := range []bool{false, true} {
		for _, isPeerGone := range []bool{false, true} {
			t.Run(fmt.Sprintf("isHeld=%t,isPeerGone=%t", isHeld, isPeerGone), func(t *testing.T) {
				p := newBacklogPair(t)
				p.setPeerGone(ids.SiteA, false)
				if isHeld {
					p.holdSiteB()
				}
				p.setPeerGone(ids.SiteB, isPeerGone)
				require.NotNil(t, p.submitAndWait(ids.SiteB, merge).GetMergeResult())
				require.Equal(t, 1, p.countEnvelopes(ids.SiteB, key))
				require.Equal(t, !isPeerGone, p.groups[ids.SiteA].replicas[0].machine.isDenied(key))
			})
		}
	}
}
