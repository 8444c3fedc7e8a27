package checker

import (
	"slices"

	"serafin.example/store/internal/dev/history"
)

// checkOneEnvelopePerImport is stricter than checkOneEnvelopePerKey: being cut off excuses no second envelope. Only lost disks
// do, or attempts that know nothing of each other and reach both sites before those have noticed their separation.
func checkOneEnvelopePerImport(x *index, report reportFunc) {
	for key, envelopeIDs := range x.groupEnvelopesByKey() {
		attempts := x.createGroups[key]
		if len(envelopeIDs) < 2 || !attempts[0].IsImport() {
			continue
		}
		followsDiskLoss := func(o *operation) bool {
			return x.hasLostDisks(o.Site, history.Interval{Start: attempts[0].Start, End: o.End})
		}
		isRacedAtBothSites := func(separation history.Interval) bool {
			return !slices.ContainsFunc(history.Sites, func(site string) bool {
				return !slices.ContainsFunc(attempts, func(o *operation) bool {
					return o.Site == site && o.MayHaveApplied() && !o.ReportsOtherSite && o.Start < separation.Start+settleTime && o.End > separation.Start
				})
			})
		}
		if !slices.ContainsFunc(attempts, followsDiskLoss) && !slices.ContainsFunc(x.listSeparations(), isRacedAtBothSites) {
			report("one import made the envelopes %v: %v", envelopeIDs, attempts)
		}
	}
}
