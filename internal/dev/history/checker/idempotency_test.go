package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func TestTakeoverOfTheReportingSiteExcusesADuplicateOnlyAfterAPossibleDenial(t *testing.T) {
	for name, test := range map[string]struct{ startsBeforeCut, isWitnessCut, isViolation bool }{
		"denial and takeover are possible": {true, true, false},
		"no denial is possible":            {false, true, true},
		"no takeover is possible":          {true, false, true},
	} {
		build := func(b *builder, _ *operation) {
			request, startTime := b.newRequest(client.StepCreate, ""), b.now
			b.now += requestDuration
			var reporting *operation
			createInLinkCut := func() {
				b.runDuringFault(linkCut, func() {
					reporting = b.applyWrite("a", "second", request)
					reporting.ReportsOtherSite, reporting.Durability = true, client.SingleSite
					if test.startsBeforeCut {
						reporting.Start = startTime
					}
					b.applyWrite("b", "third", request).Durability = client.SingleSite
				})
			}
			if test.isWitnessCut {
				b.runDuringFault(history.Fault{Kind: history.Cut, Target: "a", Peer: history.Witness}, createInLinkCut)
			} else {
				createInLinkCut()
			}
			b.addOperation("a", *reporting) // A repeat after the cut must not affect the result.
		}
		require.Equal(t, test.isViolation, hasViolation(t, "one_envelope_per_key", build), name)
	}
}

func TestDuplicateOfAForwardedCreateIsAViolation(t *testing.T) {
	for _, reportsOtherSite := range []bool{false, true} {
		build := func(b *builder, _ *operation) {
			request := b.newRequest(client.StepCreate, "")
			first := b.applyWrite("a", "second", request)
			first.ReportsOtherSite = reportsOtherSite
			b.applyWrite("a", "third", request).Start = first.Start
		}
		require.True(t, hasViolation(t, "idempotency", build))
		require.True(t, hasViolation(t, "one_envelope_per_key", build))
	}
}
