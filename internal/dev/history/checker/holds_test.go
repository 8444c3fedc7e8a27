package checker

import (
	"net/http"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// changeHold concerns the tenant if envelopeID is empty.
func (b *builder) changeHold(kind history.Kind, envelopeID string) *operation {
	return b.addOperation("a", operation{Kind: kind, Status: http.StatusNoContent, EnvelopeID: envelopeID, Holds: &history.Holds{Name: "case"}})
}

func (b *builder) listHolds(names ...string) *operation {
	return b.addOperation("b", operation{Kind: history.ListHolds, Status: http.StatusOK, EnvelopeID: testID, Holds: &history.Holds{Names: names}})
}

var plantedHoldBugs = []historyCase{
	{"purge under a hold", func(b *builder, _ *operation) {
		completeEnvelope(b)
		b.changeHold(history.PlaceHold, testID)
		b.purgeEnvelope()
	}},
	{"purge that began before a tenant's hold", func(b *builder, _ *operation) {
		completeEnvelope(b)
		setError(b.purgeEnvelope(), client.CodeUnavailable)
		b.changeHold(history.PlaceHold, "")
		b.readEnvelope("a")
		setError(b.readEnvelope("a"), client.CodePurged)
	}},
	{"late release", func(b *builder, _ *operation) {
		list := b.listHolds()
		setError(b.changeHold(history.ReleaseHold, testID), client.CodeUnavailable).Holds.ConditionEnd = list.End
		b.changeHold(history.PlaceHold, testID)
		b.listHolds()
	}},
	{"revived hold", func(b *builder, _ *operation) {
		b.changeHold(history.PlaceHold, testID)
		b.changeHold(history.ReleaseHold, testID)
		b.listHolds("case")
	}},
	{"refusal without a hold", func(b *builder, _ *operation) { setError(b.purgeEnvelope(), client.CodeRetained) }},
	{"hold during a cut", func(b *builder, _ *operation) {
		b.runDuringFault(linkCut, func() { b.changeHold(history.PlaceHold, testID) })
	}},
}

func releaseHoldsAndPurge(b *builder, _ *operation) {
	completeEnvelope(b)
	for _, subject := range []string{"", testID} {
		b.changeHold(history.PlaceHold, subject)
		setError(b.purgeEnvelope(), client.CodeRetained)
		setError(b.changeHold(history.ReleaseHold, subject), client.CodeUnavailable)
	}
	b.listHolds("case")
	b.purgeEnvelope()
}

func listHoldsAfterCondition(b *builder, _ *operation) {
	b.changeHold(history.PlaceHold, testID)
	condition := b.listHolds("case")
	b.listHolds("case")
	b.changeHold(history.ReleaseHold, testID).Holds.ConditionEnd = condition.End
	b.listHolds()
}
