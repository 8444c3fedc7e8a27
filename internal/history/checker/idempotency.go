package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

func checkIdempotency(x *index, report reportFunc) {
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
	for _, creates := range x.createGroups {
		checkCreateKey(creates, report)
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
			if o.EnvelopeID == first.EnvelopeID && *o.Result != *first.Result {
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
func checkCreateKey(creates []*operation, report reportFunc) {
	replicationTime := history.Forever
	var receipts []*operation
	for _, o := range creates {
		if o.Durability == client.TwoSite || o.Code == client.CodePurged {
			replicationTime = min(replicationTime, o.End)
		}
		if o.Result != nil && !slices.ContainsFunc(receipts, func(other *operation) bool { return other.EnvelopeID == o.EnvelopeID }) {
			receipts = append(receipts, o)
		}
	}
	acceptingSites := map[string]bool{}
	for _, o := range creates {
		if o.MayHaveApplied() && o.Start <= replicationTime && !o.IsAudit {
			acceptingSites[o.Site] = true
		}
		isRival := func(other *operation) bool {
			return other.Request.ID != o.Request.ID && other.MayHaveApplied() && other.Start <= min(o.End, replicationTime)
		}
		if o.Code == client.CodeIdempotencyKeyReused && !slices.ContainsFunc(creates, isRival) {
			report("%s, but no other request can have used the key", o)
		}
	}
	if len(receipts) > max(len(acceptingSites), 1) {
		report("one idempotency key made %d envelopes: %v", len(receipts), receipts)
	}
}
