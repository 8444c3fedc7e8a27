package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func TestFeedMustReportExactlyTheDuplicates(t *testing.T) {
	for name, test := range map[string]struct {
		firstDuplicateOf, createDuplicateOf, laterDuplicateOf string
		isViolation                                           bool
	}{
		"on the create":      {createDuplicateOf: "second"},
		"in a later event":   {laterDuplicateOf: "second"},
		"on both creates":    {firstDuplicateOf: "third", createDuplicateOf: "second", isViolation: true},
		"never":              {isViolation: true},
		"another key":        {createDuplicateOf: testID, isViolation: true},
		"another key, later": {laterDuplicateOf: testID, isViolation: true},
	} {
		require.Equal(t, test.isViolation, hasViolation(t, "feed", func(b *builder, _ *operation) {
			request := b.newRequest(client.StepCreate, "")
			b.runDuringFault(linkCut, func() {
				b.applyWrite("a", "second", request).Durability = client.SingleSite
				b.applyWrite("b", "third", request).Durability = client.SingleSite
			})
			page := b.readEvents(1).Page
			addEvent := func(id, site string, eventType client.StepType, duplicateOf string) {
				page.Items = append(page.Items, history.Item{
					EnvelopeID: id, Version: 1, Status: client.StatusSent, ExternalID: request.ID, PendingPartyIDs: []string{"p1"},
					EventID: id + string(eventType), Type: eventType, Site: site, DuplicateOf: duplicateOf,
				})
			}
			addEvent("second", "a", client.StepCreate, test.firstDuplicateOf)
			addEvent("third", "b", client.StepCreate, test.createDuplicateOf)
			if test.laterDuplicateOf != "" {
				addEvent("third", "b", client.StepDuplicate, test.laterDuplicateOf)
			}
			b.endFeed()
		}), name)
	}
}
