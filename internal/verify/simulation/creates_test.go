package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// simultaneousCreateRate is the share of creates that go to both sites within one round trip.
const simultaneousCreateRate = 0.2

// createRecord is what the oracle knows about one idempotency key of a create.
type createRecord struct {
	// mustBeWithdrawn is set if a site has appended a second create under a lease that its stopped clock has prolonged.
	mustBeWithdrawn func() bool
	// keys holds the envelopes that a site has appended for it, and firstAppendTime the time of the first.
	keys            []ids.EnvelopeKey
	firstAppendTime time.Duration
	// firstRequestTimes holds, for each origin, the start of the first request, or 0.
	firstRequestTimes [2]time.Duration
	// firstSite got the first request, at startTime.
	firstSite *site
	startTime time.Duration
	// isUnreported is set for a site that got a request which did not report an attempt at its peer.
	isUnreported [2]bool
	// followsTakeover is set if a site appended a create after it had taken over, or declared its peer destroyed.
	followsTakeover bool
	// isAppendedAlone is set if a site appended a create while its peer seemed absent.
	isAppendedAlone bool
	// replacesAbandonedCreate is set if a site that reached its peer appended a create while the peer held an abandoned one.
	replacesAbandonedCreate bool
}

func (o *oracle) getCreateRecord(key ids.EnvelopeKey) *createRecord {
	if o.creates[key.GetCreateKey()] == nil {
		o.creates[key.GetCreateKey()] = &createRecord{}
	}
	return o.creates[key.GetCreateKey()]
}

// findDuplicate returns another envelope of the site with the create key of key.
func (v *view) findDuplicate(key ids.EnvelopeKey) (ids.EnvelopeKey, bool) {
	for _, otherKey := range v.oracle.getCreateRecord(key).keys {
		if other := v.readEnvelope(otherKey); otherKey != key && (len(other.steps) > 0 || other.hasPurge) {
			return otherKey, true
		}
	}
	return key, false
}

// hasAbandonedDuplicate reports whether the result of findDuplicate is a create that the site's open Detach has not kept.
func (v *view) hasAbandonedDuplicate(key ids.EnvelopeKey) bool {
	otherKey, _ := v.findDuplicate(key)
	protocol, steps := v.header.GetProtocol(), v.readEnvelope(otherKey).steps
	return otherKey != key && len(steps) > 0 && protocol.GetIsDetached() && protocol.HasAbandonedCreates &&
		steps[0].Position > protocol.ConfirmedPosition && steps[0].Position < protocol.DetachPosition
}

// recordCreate takes an envelope whose create the site has just appended.
func (o *oracle) recordCreate(origin *site, key ids.EnvelopeKey) {
	record := o.getCreateRecord(key)
	if otherKey, isFound := origin.getView().findDuplicate(key); isFound {
		o.failCheck("exactly once", "site %s creates %v although it holds %v", origin.id, keyDescription(key), keyDescription(otherKey))
	}
	leader, startTime := origin.group.leader, record.firstRequestTimes[origin.id]
	wasPeerPresent := leader != nil && !leader.mayTreatPeerAsAbsent() && max(origin.lastPeerAbsenceTime, o.lastLossTime) < startTime &&
		!origin.group.disks.isRecovering() && !origin.getPeer().group.disks.isRecovering()
	for _, otherKey := range record.keys {
		switch {
		case !wasPeerPresent || o.getEnvelope(otherKey).getVersionBefore(startTime) == 0:
		case startTime < leader.staleLeaseEndTime:
			position := origin.getView().header.Protocol.LogPosition
			record.mustBeWithdrawn = func() bool {
				own, peer := origin.getView().header.GetProtocol(), origin.getPeer().getView().header.GetProtocol()
				return max(own.GetDetachPosition(), own.GetRecovery().GetRestartPosition()) < position && peer.GetRecovery().GetRunId() == 0
			}
		default:
			o.failCheck("exactly once", "site %s creates %v although its peer answers and has shown %v", origin.id, keyDescription(key), keyDescription(otherKey))
		}
	}
	if leader != nil && !leader.mayTreatPeerAsAbsent() && origin.getView().header.Protocol.VoidsPeerCreates() && origin.getPeer().getView().hasAbandonedDuplicate(key) {
		record.replacesAbandonedCreate = true
		o.coverage["abandoned create replaced"]++
	}
	record.isAppendedAlone = record.isAppendedAlone || leader == nil || leader.mayTreatPeerAsAbsent()
	if protocol := origin.getView().header.Protocol; (protocol.IsDetached || protocol.PeerWatermark != 0) &&
		protocol.TakeoverPosition > protocol.DetachPosition || protocol.Recovery.GetIsPeerDestroyed() {
		record.followsTakeover = true
	}
	if len(record.keys) == 0 {
		record.firstAppendTime = o.now
	}
	if !slices.Contains(record.keys, key) {
		record.keys = append(record.keys, key)
	}
	if !slices.Contains(o.workload.keys, key) {
		o.coverage["id of a later epoch"]++
		o.workload.keys = append(o.workload.keys, key)
	}
}

// checkMirroredCreate allows two envelopes for one key only if a site was lost, or was cut off from its peer. Unless
// the other has taken over, each site must also have got a request that did not report an attempt at the other.
func (v *view) checkMirroredCreate(key ids.EnvelopeKey, isBacklog bool) {
	// The command usually has the Detach too, which ends the skipping.
	if v.wasSkipping && !isBacklog {
		v.coverage["create kept after a takeover"]++
	}
	otherKey, isFound := v.findDuplicate(key)
	if !isFound {
		return
	}
	if objection := v.oracle.findObjectionToDuplicate(v.oracle.getCreateRecord(key)); objection != "" {
		v.failCheck("exactly once", "site %s holds both %v and %v, although %s", v.site.id, keyDescription(key), keyDescription(otherKey), objection)
	}
}

func (o *oracle) findObjectionToDuplicate(record *createRecord) string {
	wasCutOff := func(s *site) bool {
		return s.lastPeerAbsenceTime >= record.startTime || s.group.leader != nil && s.group.leader.mayTreatPeerAsAbsent()
	}
	switch {
	case o.lastLossTime >= record.firstAppendTime:
		return ""
	case record.replacesAbandonedCreate:
		return "the first origin had abandoned its create, and answered"
	case record.mustBeWithdrawn != nil && record.mustBeWithdrawn():
		return "the second origin has neither detached nor restarted"
	case o.lastDetachedTime < record.firstAppendTime:
		return "both sites were attached"
	case !record.isAppendedAlone && !slices.ContainsFunc(o.sites[:], wasCutOff):
		return "each site reached the other"
	case !record.followsTakeover && record.isUnreported != [2]bool{true, true}:
		return "one site was told of the attempt at the other, and did not take over"
	default:
		return ""
	}
}

// observeCreateRules runs for each command, before its steps are observed.
func (v *view) observeCreateRules() {
	if v.header.GetProtocol().GetIsDetached() {
		v.oracle.lastDetachedTime = v.now
	}
	v.coverage["create withdrawn"] += len(v.header.GetProtocol().GetWithdrawnPositions())
	if v.site.id == ids.SiteA {
		v.coverage["create withdrawn for one with precedence"] += len(v.header.GetProtocol().GetWithdrawnPositions())
	}
}

func (l *workload) sendCreate(target *site) {
	create := l.newCreate(true)
	l.sendWithRetries(target, create)
	if l.drawBool(simultaneousCreateRate) {
		l.schedule(l.drawDuration(time.Microsecond, 2*linkDelay), func() {
			if !target.getPeer().isSilent() {
				l.sendWithRetries(target.getPeer(), create)
			}
		})
	}
}

// checkCreatesAtCut requires receipts for the creates that are in flight when a site loses its peer and the witness.
func (w *world) checkCreatesAtCut(isolated *site) {
	w.writeTrace("PHASE isolation of site %s", isolated.id)
	var requests []*request
	for range 3 {
		for _, target := range w.sites {
			requests = append(requests, w.workload.sendWrite(target, w.workload.newCreateWithoutFiles()))
		}
		w.advanceTime(w.drawDuration(time.Millisecond, linkDelay))
	}
	cutLink(isolated, longOutage)
	isolated.witnessCutEndTime = w.now + longOutage
	w.waitUntil("availability", handoffLatencyLimit, func() string {
		if index := slices.IndexFunc(requests, func(r *request) bool { return r.result.GetReceipt() == nil }); index >= 0 {
			return fmt.Sprintf("%v has no receipt", requests[index])
		}
		return ""
	})
	w.advanceTime(w.drawDuration(time.Millisecond, time.Second))
	cutLink(isolated, 0)
	isolated.witnessCutEndTime = w.now
}

// newCreateWithoutFiles returns a create that waits for no transfer before it starts.
func (l *workload) newCreateWithoutFiles() write {
	create := l.newCreate(false)
	create.request.Files, create.staged = nil, nil
	return create
}

// reportsAttempts reports whether the client of request tells a site of its attempt at the other.
func reportsAttempts(request *envelope.Request) bool {
	return isCreate(request) && request.RequestId[0]%2 == 0
}

func TestSuspendedSiteWithdrawsACreateThatItsPeerHasAcknowledged(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		w.away.witnessCutEndTime, w.home.pauseEndTime = w.now+time.Hour, w.now+3*time.Second
		for _, p := range w.home.group.processes {
			p.extendPause(w.home.pauseEndTime, true)
		}
		// The create is appended before or after the Detach.
		w.advanceTime(drawElement(w.scheduler, 0, 2*time.Second))
		create := w.workload.newCreateWithoutFiles()
		create.request.RequestId[0] |= 1 // The client does not report its first attempt.
		original := w.awaitResult(w.workload.sendWrite(w.away, create)).Receipt
		// The repeat arrives before any message of the peer.
		w.away.cutEndTime = w.home.pauseEndTime + 100*time.Millisecond
		w.advanceTime(w.home.pauseEndTime - w.now)
		repeated := w.awaitResult(w.workload.sendWrite(w.home, create))
		require.NotNil(t, repeated.Receipt, repeated)
		require.Equal(t, original.GetEnvelopeKey(create.key), repeated.Receipt.GetEnvelopeKey(create.key))
		w.awaitConvergence()
		w.checkEqualRows()
	})
}

func TestOracleIgnoresACreateThatALostGroupApplies(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		lost := w.home.group
		w.workload.sendWrite(w.home, w.workload.newCreateWithoutFiles())
		hasAppend := func(entry *logEntry) bool { return len(entry.command.Appends) > 0 }
		for deadline := w.now + operationTimeout; !slices.ContainsFunc(lost.log[lost.view.appliedCount:], hasAppend); w.advanceTime(time.Microsecond) {
			require.Less(t, w.now, deadline)
		}
		appliedCount := lost.view.appliedCount
		w.home.group = newGroup(w.home)
		lost.leader.applyEntries()
		require.Equal(t, appliedCount, lost.view.appliedCount)
	})
}
