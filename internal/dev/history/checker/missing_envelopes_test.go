package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func TestEnvelopeMayBeMissingOnlyWithoutCopy(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		violations := findViolations(t, historyCase{build: func(b *builder, create *operation) {
			b.HasUnrecordedFaults, create.Durability = true, client.SingleSite
			b.loseDisks(create)
			b.DiskLosses[0].RequestIDs[create.Request.ID] = !hasCopy
			for _, site := range history.Sites {
				audit := setError(b.readEnvelope(site), client.CodeUnavailable)
				audit.IsAudit, audit.Detail = true, "envelope_missing"
			}
		}})
		require.Equal(t, hasCopy, len(violations) > 0, "%v", violations)
	}
}
