package virtual

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
)

// feedConsumer follows one chain of cursors, at either site.
type feedConsumer struct {
	scenario *scenario.Scenario
	cursor   string
	events   []client.Event
}

// readToEnd reads the feed at site until a page is empty, and returns the error of the last request.
func (c *feedConsumer) readToEnd(t *testing.T, site string) error {
	for {
		page, err := c.scenario.NewSiteClient(site).ReadEvents(t.Context(), client.EventQuery{Cursor: c.cursor, Wait: 2 * time.Second})
		if err != nil || len(page.Events) == 0 {
			return err
		}
		c.cursor, c.events = page.Cursor, append(c.events, page.Events...)
	}
}

func (c *feedConsumer) hasEvent(envelopeID string) bool {
	return slices.ContainsFunc(c.events, func(event client.Event) bool { return event.EnvelopeID == envelopeID })
}

func TestFeedReportsADuplicateToAConsumerThatChangesSite(t *testing.T) {
	const message = "no event has duplicate_of"
	t.Run("stays at site b", func(t *testing.T) {
		knownbug.ExpectFailure(t, "GH2", message)
		checkDuplicateReport(t, "b")
	})
	t.Run("returns to site a", func(t *testing.T) {
		knownbug.ExpectFailure(t, "GK2", message)
		checkDuplicateReport(t, "a")
	})
	t.Run("alternates", func(t *testing.T) {
		knownbug.ExpectFailure(t, "GC6", message)
		checkDuplicateReport(t, "a", "b", "a")
	})
}

// checkDuplicateReport reads each create at its origin during a cut, and then the rest of the feed at finalSites.
func checkDuplicateReport(t *testing.T, finalSites ...string) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a witness", "cut a b")
		s.CreateEnvelope("a")
		s.CreateEnvelope("b")
		consumer, create := &feedConsumer{scenario: s}, s.NewCreate(history.NewFile(scenario.SmallFileSize))
		var envelopeIDs []string
		for _, site := range bothSites {
			id := s.WaitForSuccess(site, create).EnvelopeID
			require.NoError(t, consumer.readToEnd(t, site))
			require.True(t, consumer.hasEvent(id))
			envelopeIDs = append(envelopeIDs, id)
		}
		require.NotEqual(t, envelopeIDs[0], envelopeIDs[1])
		s.InjectFaults("heal")
		s.WaitUntilHealthy()
		for _, site := range finalSites {
			require.NoError(t, consumer.readToEnd(t, site))
		}
		require.True(t, slices.ContainsFunc(consumer.events, func(event client.Event) bool { return slices.Contains(envelopeIDs, event.DuplicateOf) }),
			"no event has duplicate_of")
	}, useOneShard)
}

func TestIsolatedSiteDeliversNewEnvelopesAfterAnUndecidedStep(t *testing.T) {
	knownbug.ExpectFailure(t, "GK3", "the feed lacks the acknowledged create")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		sharedID, consumer := s.CreateEnvelope("a"), &feedConsumer{scenario: s}
		require.NoError(t, consumer.readToEnd(t, "a"))
		s.InjectFaults("cut a witness", "cut a b")
		require.False(t, s.SendOnce("a", s.NewAction(sharedID, client.StepView)).IsSuccess())
		privateID := s.CreateEnvelope("a")
		err := consumer.readToEnd(t, "a")
		require.True(t, consumer.hasEvent(privateID), "the feed lacks the acknowledged create: %v", err)
	}, useOneShard)
}
