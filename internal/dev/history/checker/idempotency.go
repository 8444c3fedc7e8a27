package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// groupEnvelopesByKey returns the ids of the envelopes that each create key has made.
func (x *index) groupEnvelopesByKey() map[createKey][]string {
	envelopeIDs := map[createKey][]string{}
	for _, e := range x.envelopes {
		if e.create != nil {
			key := createKey{e.tenant, e.create.Key, e.create.RowNumber}
			envelopeIDs[key] = append(envelopeIDs[key], e.id)
		}
	}
	return envelopeIDs
}

// checkOneEnvelopePerKey allows a second envelope for a key only if a site accepted it while it was cut off, or
// has lost disks. If one site was told of the attempt at the other, that site must also have been able to take over.
func checkOneEnvelopePerKey(x *index, report reportFunc) {
	cutOffs := map[string][]history.Interval{}
	for _, site := range history.Sites {
		cutOffs[site] = x.listCutOffs(site)
	}
	for key, envelopeIDs := range x.groupEnvelopesByKey() {
		if len(envelopeIDs) < 2 {
			continue
		}
		creates := x.createGroups[key]
		isCutOff := func(o *operation) bool { return overlapsAny(o.Interval, cutOffs[o.Site], 0) }
		if !slices.ContainsFunc(creates, isCutOff) {
			report("one idempotency key made the envelopes %v although no site was cut off: %v", envelopeIDs, creates)
		} else if slices.ContainsFunc(history.Sites, func(site string) bool { return x.mustWaitForPeer(site, creates) }) {
			report("one idempotency key made the envelopes %v although a site knew of the other attempt and could not take over: %v", envelopeIDs, creates)
		}
	}
}

// listCutOffs returns the times in which site may accept a create without its peer. Each lasts until both sites have
// reported in_sync. The site's own fence is none.
func (x *index) listCutOffs(site string) []history.Interval {
	separations := slices.DeleteFunc(x.listSeparations(), func(separation history.Interval) bool {
		return slices.ContainsFunc(x.Faults, func(fault history.Fault) bool {
			return fault.Kind == history.Fence && fault.Target == site && getDowntime(fault) == separation
		})
	})
	isInSync := func(status client.SiteStatus) bool { return status.State == client.StateInSync }
	for index, separation := range separations {
		for _, site := range history.Sites {
			// A site may notice a short outage only after its end.
			separations[index].End = max(separations[index].End, x.findStatusTime(site, separation.End+singleSiteLimit, isInSync))
		}
		if len(x.statuses) == 0 {
			separations[index].End += recoveryAllowance
		}
	}
	return separations
}

// mustWaitForPeer reports whether each of creates at site reported an attempt at its peer, no takeover by site or loss of
// disks can have preceded one, and no takeover by the peer can have ended a denial.
func (x *index) mustWaitForPeer(site string, creates []*operation) bool {
	hasAttempt, mayPeerHaveTakenOver := false, false
	for _, o := range creates {
		if x.hasLostDisks(o.Site, history.Interval{Start: creates[0].Start, End: o.End}) ||
			o.Site == site && (!o.ReportsOtherSite || x.mayFollowTakeover(o)) {
			return false
		}
		hasAttempt = hasAttempt || o.Site == site
		mayPeerHaveTakenOver = mayPeerHaveTakenOver || o.Site != site && !o.IsAudit && x.mayFollowTakeover(o)
	}
	return hasAttempt && (!mayPeerHaveTakenOver || !x.mayHaveObtainedDenial(creates))
}

// mayFollowTakeover reports whether the site of o can have taken over from its peer before it decided o.
func (x *index) mayFollowTakeover(o *operation) bool {
	peer := history.GetPeerSite(o.Site)
	isInSync := func(status client.SiteStatus) bool { return status.State == client.StateInSync }
	return slices.ContainsFunc(slices.Concat(x.siteOutages[peer], x.listWitnessCuts(peer)), func(cause history.Interval) bool {
		return cause.Start <= o.End+hangLimit && o.Start <= max(cause.End+recoveryAllowance, x.findStatusTime(o.Site, cause.End+singleSiteLimit, isInSync))
	})
}

// mayHaveObtainedDenial reports whether one of creates that reported another attempt was in flight before the key's
// first receipt, at a time when the sites may have reached each other.
func (x *index) mayHaveObtainedDenial(creates []*operation) bool {
	receiptTime := history.Forever
	for _, o := range creates {
		if o.Result != nil {
			receiptTime = min(receiptTime, o.End)
		}
	}
	return slices.ContainsFunc(creates, func(o *operation) bool {
		return o.ReportsOtherSite && !o.IsAudit && o.Start < receiptTime &&
			!x.wasInForce(history.Interval{Start: o.Start, End: min(o.End, receiptTime)}, separatesSites)
	})
}

func checkIdempotency(x *index, report reportFunc) {
	envelopeIDs := x.groupEnvelopesByKey()
	for _, e := range x.envelopes {
		versionsByKey := map[string]int{}
		for _, step := range e.steps {
			if version, isUsed := versionsByKey[step.Key]; isUsed {
				report("versions %d and %d of envelope %s have the idempotency key %s", version, step.Version, e.id, step.Key)
			}
			versionsByKey[step.Key] = step.Version
		}
	}
	for _, attempts := range x.attempts {
		checkRepeats(attempts, report)
	}
	for key, creates := range x.createGroups {
		x.checkCreateKey(creates, envelopeIDs[key], report)
	}
}

// checkRepeats compares the attempts of one request with its first receipt.
func checkRepeats(attempts []*operation, report reportFunc) {
	position := slices.IndexFunc(attempts, func(o *operation) bool { return o.Result != nil })
	if position < 0 {
		return
	}
	first := attempts[position]
	for _, o := range attempts {
		switch {
		case o.Result != nil:
			if o.EnvelopeID == first.EnvelopeID && (*o.Result != *first.Result || o.BulkSendID != first.BulkSendID) {
				report("the receipts of %s and %s differ", first, o)
			}
		case o.Start < first.End || o.IsRetryable() || o.Code == client.CodePurged:
		case o.Kind == history.Create && o.Code == client.CodeIdempotencyKeyReused: // checkCreateKey judges it.
		default:
			report("%s repeats %s", o, first)
		}
	}
}

// checkCreateKey allows one envelope for a key, or two if each site got a create before it can have heard of the other.
// A site whose disks have forgotten the key counts as another. envelopeIDs includes those whose receipts were lost.
func (x *index) checkCreateKey(creates []*operation, envelopeIDs []string, report reportFunc) {
	replicationTime := history.Forever
	for _, o := range creates {
		if o.Durability == client.TwoSite || o.Code == client.CodePurged {
			replicationTime = min(replicationTime, o.End)
		}
	}
	acceptingSites := map[string]bool{}
	for _, o := range creates {
		if o.MayHaveApplied() && o.Start <= replicationTime && !o.IsAudit {
			acceptingSites[o.Site] = true
		}
		if o.MayHaveApplied() && !o.IsAudit && x.hasLostDisks(o.Site, history.Interval{Start: creates[0].Start, End: o.End}) {
			acceptingSites["restored "+o.Site] = true
		}
		isConflicting := func(other *operation) bool {
			return other.Request.ID != o.Request.ID && other.MayHaveApplied() && other.Start <= min(o.End, replicationTime)
		}
		// The first row of a bulk send holds the key for all its rows.
		firstRows := x.createGroups[createKey{o.Tenant, o.Request.GetKeyOrID(), min(o.Request.RowNumber, 1)}]
		hasOtherBody := func(first *operation) bool {
			return first.Request.ID != firstRows[0].Request.ID && first.Start <= o.End
		}
		isJudgedByFirstRow := o.Request.RowNumber > 1 && slices.ContainsFunc(firstRows, hasOtherBody)
		if o.Code == client.CodeIdempotencyKeyReused && !isJudgedByFirstRow && !slices.ContainsFunc(creates, isConflicting) {
			report("%s, but no other request can have used the key", o)
		}
	}
	if len(envelopeIDs) > max(len(acceptingSites), 1) {
		report("one idempotency key made the envelopes %v: %v", envelopeIDs, creates)
	}
}
