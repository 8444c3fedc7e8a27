package simulation

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

// checkResult runs at the moment when the leader at the request's site answers. It reports
// whether the result is a rejection after which the write must never take effect.
func (o *oracle) checkResult(r *request, result *shard.Result) (isRejection bool) {
	code := problem.Code(result.Problem.GetCode())
	// A 503 promises that the write never takes effect only if it is marked as not applied.
	isFinal := code != problem.Unavailable || result.Problem.GetIsNotApplied() && !result.Problem.GetMayApplyAtPeer()
	// The workload's ids have valid check values before they are issued, so this answer must meet the conditions of 404.
	if problem.Reason(result.Problem.GetReason()) == problem.ReasonEnvelopeMissing {
		code = problem.NotFound
	}
	switch {
	case result.NeedsRetry || code == problem.Unavailable || code == problem.Overloaded:
	case r.operation.Kind == shard.OperationKind_OPERATION_KIND_RECORD_UPLOAD:
	case result.Receipt != nil:
		o.checkReceipt(r, result.Receipt)
	case result.Custody != nil:
		o.checkPolicy(r, result.Custody)
	case code == problem.Retained:
		o.coverage["purge retained"]++
		o.checkNotPurged(r, r.getKey())
	case code == problem.Purged:
		o.checkPurged(r)
	case r.startTime <= o.lastLossTime:
		// The answer may depend on single_site steps that are lost by now.
	case result.ListPage != nil:
		o.checkListPage(r, result.ListPage)
	case result.Record != nil:
		o.checkRecord(r, result.Record)
	case isCreate(r.operation.Request):
		o.checkCreateRejection(r, code)
		return true
	default:
		o.checkRejection(r, code)
		return r.operation.Request != nil && isFinal
	}
	return false
}

// checkAmbiguousAttempt forbids the rejections that a later create or upload always lifts, because an
// earlier attempt could then still take effect.
func (o *oracle) checkAmbiguousAttempt(r *request, attempt *shard.Operation, result *shard.Result) {
	if code := problem.Code(result.Problem.GetCode()); attempt.IsAmbiguous && (code == problem.NotFound || code == problem.FileNotFound) {
		o.failCheck("rejections are final", "%v is rejected with %q while an earlier attempt may be in flight", r, code)
	}
}

func (o *oracle) checkNotPurged(r *request, key ids.EnvelopeKey) {
	if purgeTime := o.getEnvelope(key).purgeTime; purgeTime != 0 && purgeTime < r.startTime {
		o.failCheck("linearizable", "%v does not see the purge of %v, which was shown at %v", r, keyDescription(key), purgeTime)
	}
}

func (o *oracle) checkRecord(r *request, record *shard.Record) {
	o.coverage["record"]++
	key := r.getKey()
	o.checkNotPurged(r, key)
	var steps chain
	for _, encoded := range record.Steps {
		steps = append(steps, decodeMessage[shard.StoredStep](encoded))
	}
	if minVersion := o.getEnvelope(key).getVersionBefore(r.startTime); len(steps) < minVersion {
		o.failCheck("linearizable", "%v returns version %d after version %d was shown", r, len(steps), minVersion)
	}
	o.recordShown(key, steps)
}

func (o *oracle) checkReceipt(r *request, receipt *shard.Receipt) {
	key, steps := receipt.GetEnvelopeKey(r.getKey()), o.chains[ids.Hash(receipt.StepHash)]
	if len(steps) != int(receipt.Version) || !bytes.Equal(steps[len(steps)-1].Step.Request.Fingerprint, r.operation.Request.Fingerprint) {
		o.failCheck("receipt matches", "the receipt of %v names version %d, which is not its step", r, receipt.Version)
	}
	o.checkNotPurged(r, key)
	if isCreate(r.operation.Request) && r.getKey().GetOrigin() != r.site.id {
		if key == r.getKey() {
			o.coverage["bulk row created at the peer"]++
		} else {
			o.coverage["bulk row adopted"]++
		}
	}
	if !receipt.IsTwoSite {
		o.coverage["single_site receipt"]++
		if r.startTime > o.lastLossTime {
			o.recordShown(key, steps)
		}
		return
	}
	o.coverage["two_site receipt"]++
	o.recordShown(key, steps)
	o.envelopes[key].twoSiteVersion = max(o.envelopes[key].twoSiteVersion, len(steps))
	for _, holder := range o.sites {
		// The other site cannot know of a loss before its Reseed, and a concurrent purge may delete everything.
		if holder.loss.isUnnoticed || r.startTime <= holder.loss.noticeTime || o.isPurgeOrdered(key) {
			continue
		}
		if !holder.getView().getRecoverableSteps(key).hasPrefix(steps) {
			o.failCheck("two_site is at both sites", "%v is two_site, but site %s lacks version %d", r, holder.id, len(steps))
		}
		if absent := holder.files.findAbsent(steps.listFiles()); len(absent) > 0 {
			o.failCheck("two_site is at both sites", "%v is two_site, but site %s lacks file %v", r, holder.id, fileDescription(absent[0].Key))
		}
	}
}

func (o *oracle) checkPurged(r *request) {
	keys := []ids.EnvelopeKey{r.getKey()}
	if isCreate(r.operation.Request) {
		// A repeat prefers the origin of the site that answers.
		keys = slices.SortedStableFunc(slices.Values(o.getCreateRecord(keys[0]).keys), func(a, b ids.EnvelopeKey) int {
			return int(a.GetOrigin()^r.site.id) - int(b.GetOrigin()^r.site.id)
		})
	}
	for _, key := range keys {
		isServed := func(s *site) bool { return s.getView().mayServe() && !s.getView().envelopes[key].hasPurge }
		if !slices.ContainsFunc(o.sites[:], isServed) {
			if shown := o.getEnvelope(key); shown.purgeTime == 0 {
				shown.purgeTime = o.now
			}
			return
		}
	}
	o.failCheck("purge needs both sites", "%v answers purged while a site has no purge", r)
}

// recordRejection takes a rejection of a write that has reached the client.
func (o *oracle) recordRejection(r *request) {
	o.coverage["rejection"]++
	if r.startTime > o.lastLossTime {
		o.openWriteCounts[getWriteIdentity(r.getKey(), r.operation.Request)]--
	}
}

// recordUnappliedCreate takes the problem, or nil, of any answer that has reached the client.
func (o *oracle) recordUnappliedCreate(r *request, failure *shard.Problem) {
	isWrite := r.operation.Kind == shard.OperationKind_OPERATION_KIND_WRITE
	if !isWrite || !isCreate(r.operation.Request) || !failure.GetIsNotApplied() || r.startTime <= o.lastLossTime {
		return
	}
	o.coverage["create not applied"]++
	identity := getWriteIdentity(r.getKey(), r.operation.Request)
	counts := o.unappliedCreateCounts[identity]
	if counts[r.site.id]++; !failure.MayApplyAtPeer {
		counts[r.site.id.GetPeer()]++
	}
	o.unappliedCreateCounts[identity] = counts
}

func (o *oracle) checkCreateRejection(r *request, code problem.Code) {
	key := r.getKey()
	isJustified := code == problem.FileNotFound && r.operation.MissingFileHash != nil && !slices.ContainsFunc(o.getCreateRecord(key).keys, func(created ids.EnvelopeKey) bool {
		return created.GetOrigin() == key.GetOrigin() && o.getEnvelope(created).getVersionBefore(r.startTime) > 0
	})
	for _, candidate := range o.getCreateRecord(key).keys {
		for _, holder := range o.sites {
			stored := holder.getView().envelopes[candidate]
			isReused := len(stored.steps) > 0 && !bytes.Equal(stored.steps[0].Step.Request.Fingerprint, r.operation.Request.Fingerprint)
			isJustified = isJustified || code == problem.IdempotencyKeyReused && (isReused || stored.isPurged && len(stored.steps) == 0)
		}
	}
	if !isJustified {
		o.failCheck("linearizable", "no state justifies the answer %q to %v", code, r)
	}
}

// checkRejection treats a rejection as a read of the lowest version that justifies it.
func (o *oracle) checkRejection(r *request, code problem.Code) {
	key := r.getKey()
	o.checkNotPurged(r, key)
	shown := o.getEnvelope(key)
	var justifications []chain
	for _, steps := range []chain{shown.steps, o.sites[ids.SiteA].getView().envelopes[key].steps, o.sites[ids.SiteB].getView().envelopes[key].steps} {
		for version := shown.getVersionBefore(r.startTime); version <= len(steps) && steps.hasPrefix(shown.steps); version++ {
			if computeRejection(steps[:version], r.operation) == code {
				justifications = append(justifications, steps[:version])
				break
			}
		}
	}
	if len(justifications) == 0 {
		o.failCheck("linearizable", "no version from %d on justifies the answer %q to %v", shown.getVersionBefore(r.startTime), code, r)
	}
	// While the sites hold different steps, only what all justifications share is certain.
	certain := justifications[0]
	for _, other := range justifications {
		certain = certain[:certain.getCommonLength(other)]
	}
	o.recordShown(key, certain)
}

// computeRejection is the sequential specification. It returns "" if the operation succeeds after steps.
func computeRejection(steps chain, operation *shard.Operation) problem.Code {
	state := steps.computeState()
	switch {
	case len(steps) == 0:
		return problem.NotFound
	case operation.Kind == shard.OperationKind_OPERATION_KIND_PURGE && !state.IsTerminal():
		return problem.InvalidTransition
	case operation.Kind != shard.OperationKind_OPERATION_KIND_WRITE:
		return ""
	}
	if earlier := findRequest(steps, operation.Request); earlier != nil {
		if bytes.Equal(earlier.Fingerprint, operation.Request.Fingerprint) {
			return ""
		}
		return problem.IdempotencyKeyReused
	}
	if rejection := state.CheckRequest(operation.Request, nil); rejection != nil {
		return rejection.Code
	}
	if operation.MissingFileHash != nil {
		return problem.FileNotFound
	}
	return ""
}

// checkListPage treats each item as a read, and a complete page as a read of every other envelope too.
func (o *oracle) checkListPage(r *request, page *shard.ListPage) {
	o.coverage["list page"]++
	isListed := map[ids.EnvelopeKey]bool{}
	for _, item := range page.Items {
		key := ids.NewEnvelopeKey(tenant, shard.ListPosition(item.Position).GetEnvelopeID())
		steps, version := r.site.getView().envelopes[key].steps, int(item.Summary.Version)
		if minVersion := o.getEnvelope(key).getVersionBefore(r.startTime); version < minVersion || version > len(steps) {
			o.failCheck("linearizable", "%v has version %d of %v; expected %d to %d", r, version, keyDescription(key), minVersion, len(steps))
		}
		o.checkNotPurged(r, key)
		o.recordShown(key, steps[:version])
		isListed[key] = true
	}
	for _, key := range o.keys {
		isComplete := !page.IsIncomplete && len(page.LastPosition) == 0
		if isComplete && !isListed[key] && o.envelopes[key].getVersionBefore(r.startTime) > 0 && !o.isPurgeOrdered(key) {
			o.failCheck("linearizable", "%v is complete, but lacks %v", r, keyDescription(key))
		}
	}
}
