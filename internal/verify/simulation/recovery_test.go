package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

const (
	// recoveryTimeout covers the last delayed messages and the timeouts of the calls that were lost.
	recoveryTimeout = 25 * time.Second
	// healthyLatencyLimit allows a few round trips, and is below the interval of any periodic Flush.
	healthyLatencyLimit = 250 * time.Millisecond
	// handoffLatencyLimit covers a verdict, the expiry of leases, a grant and a takeover.
	handoffLatencyLimit = 1700 * time.Millisecond
	// longOutage outlasts any run.
	longOutage = time.Hour
)

// runScenario injects faults under load, and then requires recovery with no further help.
func (w *world) runScenario() {
	w.writeTrace("profile %+v", w.profile)
	for _, started := range w.sites {
		w.schedule(w.drawDuration(time.Millisecond, 500*time.Millisecond), started.startSite)
	}
	w.startFaults()
	w.workload.startClients()
	if w.drawBool(0.5) {
		w.startFeedConsumer()
	}
	w.advanceTime(w.profile.faultPhaseDuration)

	w.writeTrace("PHASE recovery")
	if w.drawBool(0.5) {
		w.witness.restartWitness(longOutage, w.drawBool(0.5))
	}
	w.awaitConvergence()
	// A request of the fault phase may still be served. Afterwards the shard is idle.
	w.advanceTime(maxMessageDelay + fetchTimeout + operationTimeout)
	w.awaitConvergence()
	w.checkExpiries()
	w.checkService(w.sites[:], w.oracle.keys, healthyLatencyLimit, true)
	w.awaitFeed(healthyLatencyLimit)
	w.awaitConvergence()
	w.checkEqualRows()

	w.witness.upTime = min(w.witness.upTime, w.now)
	w.waitUntil("recovery", time.Second, func() string {
		return describeIf(w.witness.isRecovering(), "the witness has not received both reports")
	})
	w.advanceTime(w.drawDuration(time.Millisecond, 3*time.Second))
	drawElement(w.scheduler, w.checkTakeover, w.checkOneWayCut, w.checkDrain, w.checkCreatesAtCut)(w.drawSite())
	w.awaitConvergence()
	w.checkEqualRows()
	w.awaitFeed(recoveryTimeout)
}

func describeIf(condition bool, format string, arguments ...any) string {
	if !condition {
		return ""
	}
	return fmt.Sprintf(format, arguments...)
}

func (w *world) awaitConvergence() {
	w.waitUntil("recovery", recoveryTimeout, w.findDivergence)
	for _, holder := range w.sites {
		v := holder.getView()
		for _, key := range w.oracle.keys {
			stored, other := v.envelopes[key], holder.getPeer().getView().envelopes[key]
			if stored.hasPurge != other.hasPurge || !stored.hasPurge && !stored.steps.hasPrefix(other.steps) {
				w.failCheck("equal envelopes", "the sites are in sync, but hold different steps of %v", keyDescription(key))
			}
			if stored.hasPurge {
				continue
			}
			if !stored.steps.hasPrefix(w.oracle.envelopes[key].steps) {
				w.failCheck("nothing shown is lost", "site %s lacks a step of %v that a client has seen", holder.id, keyDescription(key))
			}
			w.oracle.recordShown(key, stored.steps)
			if absent := holder.files.findAbsent(stored.steps.listFiles()); len(absent) > 0 {
				w.failCheck("referenced files stay", "site %s owes nothing, but lacks file %v of %v", holder.id, fileDescription(absent[0].Key), keyDescription(key))
			}
		}
		for _, absent := range holder.files.findAbsent(w.oracle.pendingUploads) {
			if !w.oracle.isDeleted[absent] {
				w.failCheck("uploads cross", "site %s owes nothing, but lacks the single_site upload %v", holder.id, fileDescription(absent.Key))
			}
		}
	}
}

// findDivergence returns "" if both sites are in sync and have no work left.
func (w *world) findDivergence() string {
	for _, s := range w.sites {
		v, peer := s.getView(), s.getPeer().getView()
		if !v.isSeeded() || !peer.isSeeded() {
			return "a group is empty"
		}
		protocol, owed := v.header.Protocol, v.header.Owed
		for _, unmet := range []struct {
			isPresent   bool
			description string
		}{
			{s.group.leader == nil || len(s.group.uncommitted) > 0 || v.appliedCount < len(s.group.log), "has a command in progress"},
			{protocol.IsRecovering(), "is unconfirmed or held"},
			{protocol.MirrorPosition != peer.header.Protocol.LogPosition, "has not mirrored the peer's log"},
			{protocol.IsDetached || protocol.IsMirrorOpen || protocol.IsSkipping, "is not attached"},
			{owed.GetRecordCount() != 0 || owed.GetFileCount() != 0 || len(v.storage.getPrefix(prefixOwed)) > 0, "owes files"},
			{protocol.OwnWatermark != 0 || protocol.PeerWatermark != 0, "has homes that did not go back"},
			{len(v.storage.getPrefix(prefixLog)) > 0, "has not trimmed its log"},
			{len(v.storage.getPrefix(prefixExpress)) > 0, "holds express copies"},
		} {
			if unmet.isPresent {
				return fmt.Sprintf("site %s %s", s.id, unmet.description)
			}
		}
	}
	return ""
}

func (w *world) checkEqualRows() {
	a, b := w.sites[ids.SiteA].getView(), w.sites[ids.SiteB].getView()
	for _, prefix := range []byte{prefixExpiry, prefixStep, prefixReference, prefixFeed, prefixList, prefixCustody, prefixCustodyChange, prefixEnvelopeCount, prefixFileRank} {
		if !slices.EqualFunc(a.storage.getPrefix(prefix), b.storage.getPrefix(prefix), func(left, right row) bool {
			return bytes.Equal(left.key, right.key) && bytes.Equal(left.value, right.value)
		}) {
			w.failCheck("equal envelopes", "the sites' rows with prefix %q differ", prefix)
		}
	}
	for _, v := range []*view{a, b} {
		v.checkUsage()
		v.checkListRows()
		w.oracle.checkHoldsStored(v)
		sent, received := v.header.LogTotals, v.site.getPeer().getView().header.MirrorTotals
		if sent.GetStepCount() != received.GetStepCount() || sent.GetFileCount() != received.GetFileCount() || v.header.PendingPurgeCount != 0 {
			w.failCheck("exact totals", "site %s has sent %v, its peer has received %v, and %d purges are pending", v.site.id, sent, received, v.header.PendingPurgeCount)
		}
	}
}

// checkExpiries requires that the home has expired each envelope that is overdue on its clock.
func (w *world) checkExpiries() {
	for _, key := range w.oracle.keys {
		home := w.sites[key.GetOrigin()]
		expiryTime := home.getView().envelopes[key].steps.computeState().GetExpiryTime()
		if expiryTime != 0 && !w.isPurgeOrdered(key) && expiryTime < home.group.leader.readClock().Add(-time.Second).UnixMicro() {
			w.failCheck("expiry", "site %s has not expired %v", home.id, keyDescription(key))
		}
	}
}

// checkService sends a create to each of targets, and a read and an action for the newest of keys. Each
// must receive an answer other than 503 within latencyLimit.
func (w *world) checkService(targets []*site, keys []ids.EnvelopeKey, latencyLimit time.Duration, expectsTwoSite bool) {
	const maxKeyCount = 8
	var requests []*request
	for _, target := range targets {
		requests = append(requests, w.workload.sendWrite(target, w.workload.newCreate(false)))
		for _, key := range keys[max(len(keys)-maxKeyCount, 0):] {
			requests = append(requests,
				w.workload.sendOperation(target, shard.OperationKind_OPERATION_KIND_READ, key), w.workload.sendWrite(target, w.workload.newView(key)))
		}
	}
	w.waitUntil("availability", latencyLimit, func() string {
		for _, r := range requests {
			if r.result == nil {
				return fmt.Sprintf("%v has no answer", r)
			}
			isDegraded := expectsTwoSite && r.result.Receipt != nil && !r.result.Receipt.IsTwoSite
			if isDegraded || problem.HasCode(r.result.GetError(), problem.Unavailable) && !w.reportsLostEnvelope(r) {
				w.failCheck("availability", "%v ends with %v", r, resultDescription{r.result})
			}
		}
		return ""
	})
}

// reportsLostEnvelope reports whether the answer is envelope_missing, and the envelope is lost or voided.
// Unlike a real client, the workload also knows the ids of voided creates.
func (w *world) reportsLostEnvelope(r *request) bool {
	hasCopy := slices.ContainsFunc(w.sites[:], func(holder *site) bool {
		stored := holder.getView().envelopes[r.getKey()]
		return len(stored.steps) > 0 || stored.isPurged
	})
	return problem.Reason(r.result.Problem.GetReason()) == problem.ReasonEnvelopeMissing && !hasCopy && len(w.oracle.getEnvelope(r.getKey()).steps) == 0
}

// listKeys returns the keys of the envelopes that a site holds and that have one of origins.
func (w *world) listKeys(holder *site, origins ...ids.Site) []ids.EnvelopeKey {
	return slices.DeleteFunc(slices.Clone(w.oracle.keys), func(key ids.EnvelopeKey) bool {
		return len(holder.getView().envelopes[key].steps) == 0 || !slices.Contains(origins, key.GetOrigin())
	})
}

// checkTakeover requires that the peer of a synced site that vanishes serves every envelope.
func (w *world) checkTakeover(lost *site) {
	w.writeTrace("PHASE takeover from site %s", lost.id)
	lost.stopSite()
	survivor := lost.getPeer()
	// A large file would wait for the verdict before the request starts.
	w.advanceTime(verdictHeartbeatCount*heartbeatInterval + heartbeatInterval)
	w.checkService([]*site{survivor}, w.listKeys(survivor, ids.SiteA, ids.SiteB), handoffLatencyLimit-time.Second, false)
	lost.startSite()
}

// checkOneWayCut requires that both sites serve their own envelopes while one does not hear the other.
func (w *world) checkOneWayCut(sender *site) {
	w.writeTrace("PHASE one-way cut from site %s", sender.id)
	sender.cutEndTime = w.now + longOutage
	w.advanceTime(verdictHeartbeatCount*heartbeatInterval + heartbeatInterval)
	for _, target := range w.sites {
		w.checkService([]*site{target}, w.listKeys(target, target.id), handoffLatencyLimit-time.Second, false)
	}
	sender.cutEndTime = w.now
}

// checkDrain requires that a drain moves the homes and fails no request.
func (w *world) checkDrain(drained *site) {
	w.writeTrace("PHASE drain of site %s", drained.id)
	drained.drainEndTime = w.now + longOutage
	w.advanceTime(w.drawDuration(heartbeatInterval/2, 2*heartbeatInterval))
	w.checkService(w.sites[:], w.oracle.keys, 2*healthyLatencyLimit, true)
	w.waitUntil("recovery", 2*time.Second, func() string {
		return describeIf(drained.getPeer().getView().header.Protocol.PeerWatermark == 0, "site %s has not given up its homes", drained.id)
	})
	drained.drainEndTime = w.now
}
