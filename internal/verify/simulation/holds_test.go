package simulation

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

// shownHold is a hold that was acknowledged or listed.
type shownHold struct {
	subject     ids.EnvelopeKey
	restriction *custody.Restriction
	// isPurgeDecided holds, for a tenant's hold, the envelopes whose purge was at both sites by then.
	isPurgeDecided map[ids.EnvelopeKey]bool
	// isReleaseSent ends the hold's protection.
	isReleaseSent bool
}

var requiredHoldPaths = []string{"envelope hold", "tenant hold", "purge retained", "purge after a release", "hold applied while skipping", "purge voided", "re-seed"}

func TestSeedsWithHoldsSatisfyAllChecks(t *testing.T) {
	searchSeeds(t, requiredHoldPaths, func(seed uint64, trace io.Writer) (map[string]int, error) {
		w := newWorld(seed, trace)
		w.profile.purgeRate, w.profile.largeStepRate = 0.3, 0
		w.repeatTask(func() time.Duration { return w.drawInterval(4 * w.profile.requestInterval) }, func() {
			if target := w.drawSite(); w.isFaultPhase() && len(w.workload.keys) > 0 && !target.isSilent() {
				w.workload.sendRandomHoldRequest(target)
			}
		})
		return runWorld(w)
	})
}

func (l *workload) sendRandomHoldRequest(target *site) {
	subject, holds := l.drawKey(), l.oracle.holds
	request := &shard.CustodyRequest{Action: shard.CustodyAction_CUSTODY_ACTION_PLACE_HOLD, HoldName: drawElement(l.scheduler, "first", "second")}
	if l.drawBool(0.8) {
		request.Placement = &custody.Placement{WriterId: 1 + uint64(target.id), PlacedSequence: 1 + int64(l.requestCount)}
	}
	switch percent := l.random.IntN(100); {
	case percent < 50 && len(holds) > 0:
		// A release that was sent before is a late duplicate.
		released := drawRecent(l.scheduler, holds, 6)
		if index := slices.IndexFunc(holds, func(hold *shownHold) bool { return !hold.isReleaseSent }); index >= 0 && l.drawBool(0.6) {
			released = holds[index]
		}
		for _, hold := range holds {
			hold.isReleaseSent = hold.isReleaseSent || released.covers(hold.subject, hold.restriction)
		}
		subject, request = released.subject, newJoinRequest(released.restriction.NewRelease())
	case percent < 70:
		request = &shard.CustodyRequest{}
	case percent < 80:
		l.schedule(l.drawDuration(time.Millisecond, 4*linkDelay), func() { l.voidOrPurgeEnvelope(target.getPeer(), l.drawKey()) })
		subject, request = shard.GetTenantSubject(tenant), newJoinRequest(&custody.Restriction{HoldName: fmt.Sprint(l.requestCount), PlacedRevision: 1})
	default:
		l.schedule(l.drawDuration(time.Millisecond, 4*linkDelay), func() { l.voidOrPurgeEnvelope(target.getPeer(), subject) })
		if l.drawBool(0.1) {
			l.schedule(l.drawDuration(linkDelay, 2*linkDelay), func() { l.injectFault(newWrongTakeover(), target.getPeer()) })
		}
	}
	l.newRequest(target, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_CUSTODY, EnvelopeKey: subject[:], Custody: request}).submitOperation()
}

func newJoinRequest(restriction *custody.Restriction) *shard.CustodyRequest {
	return &shard.CustodyRequest{Action: shard.CustodyAction_CUSTODY_ACTION_JOIN, Change: &custody.Policy{Restrictions: []*custody.Restriction{restriction}}}
}

// covers reports whether h is the same placement as restriction, or a later one of its name.
func (h *shownHold) covers(subject ids.EnvelopeKey, restriction *custody.Restriction) bool {
	return h.subject == subject && h.restriction.HoldName == restriction.HoldName && h.restriction.PlacedRevision >= restriction.PlacedRevision
}

// checkPolicy takes the answer to a read or a change of a policy.
func (o *oracle) checkPolicy(r *request, policy *custody.Policy) {
	subject, names := r.getKey(), []string{r.operation.Custody.HoldName}
	if change := r.operation.Custody.Change; change != nil {
		names = change.ListHolds()
	} else if r.operation.Custody.Action == shard.CustodyAction_CUSTODY_ACTION_READ {
		names = policy.ListHolds()
	}
	for _, name := range names {
		restriction := policy.FindHold(name)
		if !restriction.IsActive() || slices.ContainsFunc(o.holds, func(hold *shownHold) bool { return hold.covers(subject, restriction) }) {
			continue
		}
		added := &shownHold{subject: subject, restriction: restriction, isPurgeDecided: map[ids.EnvelopeKey]bool{}}
		if o.holds = append(o.holds, added); !shard.IsTenantSubject(subject) {
			o.coverage["envelope hold"]++
			continue
		}
		o.coverage["tenant hold"]++
		for _, key := range o.keys {
			added.isPurgeDecided[key] = !slices.ContainsFunc(o.sites[:], func(s *site) bool { return s.getView().mayServe() && !s.getView().envelopes[key].hasPurge })
		}
	}
	for _, holder := range o.sites {
		o.checkHoldsStored(holder.getView())
	}
}

func (o *oracle) checkHoldsStored(v *view) {
	for _, hold := range o.holds {
		if !hold.isReleaseSent && v.mayServe() && !shard.ReadCustody(v.storage, hold.subject).FindHold(hold.restriction.HoldName).IsActive() {
			o.failCheck("holds are at both sites", "site %s lacks hold %v of %v", v.site.id, hold.restriction, keyDescription(hold.subject))
		}
	}
}

// checkPurgeAgainstHolds runs when owner carries out a purge.
func (o *oracle) checkPurgeAgainstHolds(owner *site, key ids.EnvelopeKey) {
	for _, hold := range o.holds {
		switch {
		case hold.subject != key && (!shard.IsTenantSubject(hold.subject) || hold.isPurgeDecided[key]):
		case hold.isReleaseSent:
			o.coverage["purge after a release"]++
		default:
			o.failCheck("holds prevent purges", "site %s purges %v under hold %v of %v", owner.id, keyDescription(key), hold.restriction, keyDescription(hold.subject))
		}
	}
}

func TestHoldThatReachesTheNewHomeAfterItsPurgeIsNeverShown(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		sendToFormerHome := func(sent *shard.CustodyRequest) *request {
			r := w.workload.newRequest(w.home, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_CUSTODY, EnvelopeKey: w.key[:], Custody: sent})
			r.deadline = w.now + recoveryTimeout // It outlasts the repeats of the lost shipments.
			r.callLeader(r.operation)
			return r
		}
		waitForHold := func(holder *site) {
			w.waitUntil("hold", recoveryTimeout, func() string {
				return describeIf(shard.ReadCustody(holder.getView().storage, w.key) == nil, "the hold is missing")
			})
		}
		isShipment := func(call *shard.Call) bool { return call.Shipment != nil }
		w.requireReceipt(t, w.home, w.workload.newWrite(w.key, &envelope.Request{Type: envelope.StepType_STEP_TYPE_VOID}, 0, false))
		w.home.dropsCall = isShipment
		placement := sendToFormerHome(&shard.CustodyRequest{Action: shard.CustodyAction_CUSTODY_ACTION_PLACE_HOLD, HoldName: "case"})
		waitForHold(w.home)
		newWrongTakeover().inject(w.away, 2*time.Second)
		w.waitUntil("takeover", recoveryTimeout, func() string {
			protocol := w.away.getView().header.Protocol
			return describeIf(protocol.IsDetached || !protocol.IsSkipping, "the new home is not attached and skipping")
		})
		w.away.dropsCall = isShipment
		w.workload.sendOperation(w.away, shard.OperationKind_OPERATION_KIND_PURGE, w.key)
		w.waitUntil("purge", recoveryTimeout, func() string { return describeIf(!w.isPurgeOrdered(w.key), "the new home has no purge") })
		w.home.dropsCall = nil
		waitForHold(w.away)
		list := sendToFormerHome(&shard.CustodyRequest{})
		w.advanceTime(time.Second)
		w.away.dropsCall = nil
		for _, r := range []*request{placement, list} {
			require.EqualValues(t, problem.Purged, w.awaitResult(r).Problem.GetCode(), "%v", r)
		}
		w.awaitConvergence()
		w.checkEqualRows()
	})
}
