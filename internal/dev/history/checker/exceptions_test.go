package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func hasViolation(t *testing.T, checkName string, build func(*builder, *operation)) bool {
	return slices.ContainsFunc(findViolations(t, historyCase{build: build}), func(found Violation) bool { return found.Check == checkName })
}

func TestFenceExcusesNoUnavailableEnvelope(t *testing.T) {
	for name, test := range map[string]struct {
		kind         history.FaultKind
		isSingleSite bool
	}{
		"single_site at a fence": {history.Fence, true},
		"two_site at a fence":    {history.Fence, false},
		"single_site at a kill":  {history.Kill, true},
	} {
		require.True(t, hasViolation(t, "signing_continues", func(b *builder, create *operation) {
			b.readStatus("b", client.StateInSync)
			if create.End = b.now + settleTime; test.isSingleSite {
				create.Durability = client.SingleSite
			}
			b.runDuringFault(history.Fault{Kind: test.kind, Target: "a"}, func() { refuseView(b) })
		}), name)
	}
}

func TestFenceExcusesNoEnvelopeThatTheOtherSiteHasServed(t *testing.T) {
	require.True(t, hasViolation(t, "signing_continues", func(b *builder, create *operation) {
		b.readEnvelope("b")
		b.readStatus("b", client.StateInSync)
		create.End, create.Durability = b.now+settleTime, client.SingleSite
		b.runDuringFault(history.Fault{Kind: history.Fence, Target: "a"}, func() { refuseView(b) })
	}))
}
