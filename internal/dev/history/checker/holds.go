package checker

import (
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// holdOperations are those on the holds of one envelope, or of one tenant.
type holdOperations []*operation

// getLastEffect returns the time after which a placement or a release cannot take effect on a later operation.
func getLastEffect(o *operation) time.Duration {
	if o.IsRetryable() {
		return history.Forever
	}
	return o.End
}

// listProvenHolds returns the names that were in force at some moment of o.
func listProvenHolds(o *operation) []string {
	if o.Kind == history.PlaceHold && o.IsSuccess() {
		return []string{o.Holds.Name}
	}
	return o.Holds.Names
}

// findLastingHold returns an operation that isRelevant accepts, and one of whose holds no release can have ended by endTime.
func (h holdOperations) findLastingHold(endTime time.Duration, isRelevant func(proof *operation, name string) bool) *operation {
	for _, proof := range h {
		for _, name := range listProvenHolds(proof) {
			mayRelease := func(o *operation) bool {
				// A list may show a placement from before the condition.
				isPlacedAfterCondition := proof.Kind == history.PlaceHold && o.Holds.ConditionEnd != 0 && o.Holds.ConditionEnd < proof.Start
				return o.Kind == history.ReleaseHold && o.Holds.Name == name && o.MayHaveApplied() && !isPlacedAfterCondition && o.Start <= endTime && getLastEffect(o) >= proof.Start
			}
			if isRelevant(proof, name) && !slices.ContainsFunc(h, mayRelease) {
				return proof
			}
		}
	}
	return nil
}

// mayHaveHold reports whether a hold whose name isSelected accepts may have been in force during interval.
func (h holdOperations) mayHaveHold(interval history.Interval, isSelected func(name string) bool) bool {
	return slices.ContainsFunc(h, func(placement *operation) bool {
		endsPlacement := func(o *operation) bool {
			return o.Kind == history.ReleaseHold && o.Holds.Name == placement.Holds.Name && o.IsSuccess() && o.Start > getLastEffect(placement) && o.End < interval.Start
		}
		return placement.Kind == history.PlaceHold && placement.MayHaveApplied() && placement.Start <= interval.End &&
			isSelected(placement.Holds.Name) && !slices.ContainsFunc(h, endsPlacement)
	})
}

func checkHolds(x *index, report reportFunc) {
	bySubject := map[envelopeName]holdOperations{}
	for _, o := range x.Operations {
		if subject := (envelopeName{o.Tenant, o.EnvelopeID}); o.Holds != nil {
			bySubject[subject] = append(bySubject[subject], o)
		}
		if o.Kind == history.PlaceHold && o.IsSuccess() && x.isBlocked([]*operation{o}, o, isLinkCut, wasSent) {
			report("%s, although the other site was unreachable", o)
		}
	}
	for _, e := range x.envelopes {
		own, ofTenant := bySubject[e.envelopeName], bySubject[envelopeName{tenant: e.tenant}]
		checkHoldAnswers(e, own, ofTenant, report)
		checkPurgeAgainstHolds(e, own, ofTenant, report)
	}
}

func checkHoldAnswers(e *envelope, own, ofTenant holdOperations, report reportFunc) {
	isAnyName := func(string) bool { return true }
	for _, o := range e.operations {
		if o.Code == client.CodeRetained && !own.mayHaveHold(o.Interval, isAnyName) && !ofTenant.mayHaveHold(o.Interval, isAnyName) {
			report("%s, although no hold can have been in force", o)
		}
		if o.Kind != history.ListHolds || !o.IsSuccess() {
			continue
		}
		isOmitted := func(proof *operation, name string) bool {
			return proof.End < o.Start && !slices.Contains(o.Holds.Names, name)
		}
		if proof := own.findLastingHold(o.End, isOmitted); proof != nil {
			report("%s lacks a hold of %s", o, proof)
		}
		for _, listed := range o.Holds.Names {
			if !own.mayHaveHold(o.Interval, func(name string) bool { return name == listed }) {
				report("%s lists hold %q, which cannot have been in force", o, listed)
			}
		}
	}
}

func checkPurgeAgainstHolds(e *envelope, own, ofTenant holdOperations, report reportFunc) {
	var purged *operation
	// The envelope existed at existenceTime or later.
	existenceTime := e.purgeStart
	for _, placed := range e.timeline {
		if placed.version == purgedVersion && (purged == nil || placed.End < purged.End) {
			purged = placed.operation
		}
	}
	if purged == nil {
		return
	}
	for _, o := range e.operations {
		showsHolds := o.Code == client.CodeRetained || o.Holds != nil && o.IsSuccess()
		if showsHolds && o.Start > purged.End {
			report("%s follows %s", o, purged)
		}
		if showsHolds || o.Result != nil {
			existenceTime = max(existenceTime, o.Start)
		}
	}
	if proof := own.findLastingHold(purged.End, func(*operation, string) bool { return true }); proof != nil {
		report("%s, although no release ended a hold of %s", purged, proof)
	}
	if proof := ofTenant.findLastingHold(purged.End, func(proof *operation, _ string) bool { return proof.End < existenceTime }); proof != nil {
		report("%s, although the envelope existed after %s, which no release ended", purged, proof)
	}
}
