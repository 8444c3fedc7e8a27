package simulation

import "serafin.example/store/internal/domain/envelope"

// checkListRows requires one list row per distinct term of each envelope, and none for a purged one.
func (v *view) checkListRows() {
	expectedCount := 0
	for _, stored := range v.envelopes {
		if stored.hasPurge || stored.isPurged {
			continue
		}
		state, isCounted := stored.steps.computeState(), map[envelope.Term]bool{}
		for _, term := range state.AppendPartyTerms(state.AppendTerms(nil)) {
			isCounted[term] = true
		}
		expectedCount += len(isCounted)
	}
	if rowCount := len(v.storage.getPrefix(prefixList)); rowCount != expectedCount {
		v.failCheck("exact totals", "site %s has %d list rows; expected %d", v.site.id, rowCount, expectedCount)
	}
}
