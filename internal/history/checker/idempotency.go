package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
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

// checkOneEnvelopePerKey allows a second envelope for a key only if a create was sent during an outage, or before both
// sites had reported in_sync after it.
func checkOneEnvelopePerKey(x *index, report reportFunc) {
	separations := x.listSeparations()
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
	for key, envelopeIDs := range x.groupEnvelopesByKey() {
		isSeparated := func(o *operation) bool { return overlapsAny(o.Interval, separations, 0) }
		if creates := x.createGroups[key]; len(envelopeIDs) > 1 && !slices.ContainsFunc(creates, isSeparated) {
			report("one idempotency key made the envelopes %v while both sites were in sync: %v", envelopeIDs, creates)
		}
	}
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
		if o.Code == client.CodeIdempotencyKeyReused && !slices.ContainsFunc(creates, isConflicting) {
			report("%s, but no other request can have used the key", o)
		}
	}
	if len(envelopeIDs) > max(len(acceptingSites), 1) {
		report("one idempotency key made the envelopes %v: %v", envelopeIDs, creates)
	}
}
