package virtual

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
)

// feedConsumer follows one chain of cursors, at either site.
type feedConsumer struct {
	scenario *scenario.Scenario
	cursor   string
	limit    int
	events   []client.Event
}

// readToEnd reads the feed at site until a page is empty and keeps the cursor, and returns the error of the last request.
func (c *feedConsumer) readToEnd(t *testing.T, site string) error {
	for {
		page, err := c.scenario.NewSiteClient(site).ReadEvents(t.Context(), client.EventQuery{Cursor: c.cursor, Limit: c.limit, Wait: 2 * time.Second})
		if err != nil || len(page.Events) == 0 && page.Cursor == c.cursor {
			return err
		}
		c.cursor, c.events = page.Cursor, append(c.events, page.Events...)
	}
}

func (c *feedConsumer) hasEvent(envelopeID string) bool {
	return slices.ContainsFunc(c.events, func(event client.Event) bool { return event.EnvelopeID == envelopeID })
}

func (c *feedConsumer) listDuplicateEvents() []client.Event {
	return slices.DeleteFunc(slices.Clone(c.events), func(event client.Event) bool { return event.Type != client.StepDuplicate })
}

// requireCompleteFeed reads to the end at both sites, and compares each envelope's steps with those of a new chain.
func (c *feedConsumer) requireCompleteFeed(t *testing.T) {
	groupEventIDs := func(consumer *feedConsumer) map[string][]string {
		for _, site := range bothSites {
			require.NoError(t, consumer.readToEnd(t, site))
		}
		eventIDs := map[string][]string{}
		for _, event := range consumer.events {
			if event.Type != client.StepDuplicate {
				eventIDs[event.EnvelopeID] = append(eventIDs[event.EnvelopeID], event.ID)
			}
		}
		return eventIDs
	}
	require.Equal(t, groupEventIDs(&feedConsumer{scenario: c.scenario}), groupEventIDs(c))
}

func TestFeedReportsADuplicateToAConsumerThatChangesSite(t *testing.T) {
	t.Run("stays at site b", func(t *testing.T) { checkDuplicateReport(t, "b") })
	t.Run("returns to site a", func(t *testing.T) { checkDuplicateReport(t, "a") })
	t.Run("alternates", func(t *testing.T) { checkDuplicateReport(t, "a", "b", "a") })
}

func TestFeedMarksOnlyTheSecondCreateOfAKeyAfterACut(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a witness", "cut a b")
		s.CreateEnvelope("a")
		s.CreateEnvelope("b")
		create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
		envelopeIDs := []string{s.WaitForSuccess("a", create).EnvelopeID, s.WaitForSuccess("b", create).EnvelopeID}
		s.InjectFaults("heal")
		s.WaitUntilHealthy()
		checkCreates := func() (secondID string) {
			for _, site := range bothSites {
				consumer := &feedConsumer{scenario: s}
				require.NoError(t, consumer.readToEnd(t, site))
				events := slices.DeleteFunc(consumer.events, func(event client.Event) bool {
					return event.Version != 1 || !slices.Contains(envelopeIDs, event.EnvelopeID)
				})
				require.Len(t, events, 2)
				require.Equal(t, []string{"", events[0].EnvelopeID}, []string{events[0].DuplicateOf, events[1].DuplicateOf})
				secondID = events[1].EnvelopeID
			}
			return secondID
		}
		duplicateID := checkCreates()
		s.WaitForSuccess("a", s.NewAction(duplicateID, client.StepVoid))
		s.WaitForSuccess("a", s.NewPurge(duplicateID))
		s.WaitUntilHealthy()
		require.Equal(t, duplicateID, checkCreates())
	}, useOneShard)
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
		require.Len(t, consumer.listDuplicateEvents(), 1)
		report, previous := consumer.listDuplicateEvents()[0], consumer.events[len(consumer.events)-2]
		require.Equal(t, []any{previous.Version, previous.Status, previous.PendingPartyIDs}, []any{report.Version, report.Status, report.PendingPartyIDs})
	}, useOneShard)
}

func TestIsolatedSiteDeliversNewEnvelopesAfterAnUndecidedStep(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		sharedID, consumer := s.CreateEnvelope("a"), &feedConsumer{scenario: s}
		require.NoError(t, consumer.readToEnd(t, "a"))
		view := startAttempt(s, "a", s.NewAction(sharedID, client.StepView))
		injectFaultsAfterAppends(s, "cut a witness", "cut a b")
		require.False(t, (<-view).IsSuccess())
		privateID := s.CreateEnvelope("a")
		err := consumer.readToEnd(t, "a")
		require.True(t, consumer.hasEvent(privateID), "the feed lacks the acknowledged create: %v", err)
	}, useOneShard)
}

func TestCursorDeliversEachStepOnceAfterItPassedUndecidedOnes(t *testing.T) {
	for name, witnessFault := range map[string]string{"a takeover voids them": "cut a witness", "they stay": "cut b witness"} {
		for _, limit := range []int{1, 100} {
			t.Run(fmt.Sprintf("%s, limit %d", name, limit), func(t *testing.T) {
				scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
					sharedID, consumer := s.CreateEnvelope("a"), &feedConsumer{scenario: s, limit: limit}
					firstView := startAttempt(s, "a", s.NewAction(sharedID, client.StepView))
					time.Sleep(time.Millisecond)
					keptCreate := s.NewCreate(history.NewFile(scenario.SmallFileSize))
					keptAttempt := startAttempt(s, "a", keptCreate)
					secondView := startAttempt(s, "a", s.NewAction(sharedID, client.StepView))
					injectFaultsAfterAppends(s, "cut a witness", witnessFault, "cut a b")
					require.False(t, (<-secondView).IsSuccess())
					<-firstView
					<-keptAttempt
					keptID, privateID := s.WaitForSuccess("a", keptCreate).EnvelopeID, s.CreateEnvelope("a")
					s.ViewEnvelope("a", privateID)
					require.NoError(t, consumer.readToEnd(t, "a"))
					require.True(t, consumer.hasEvent(keptID) && consumer.hasEvent(privateID))
					require.Len(t, consumer.events, 4)
					s.CreateEnvelope("b")
					require.NoError(t, consumer.readToEnd(t, "b"))
					s.InjectFaults("heal")
					s.WaitUntilHealthy()
					for _, id := range []string{sharedID, keptID, privateID} {
						s.ViewEnvelope("b", id)
					}
					consumer.requireCompleteFeed(t)
					require.Empty(t, consumer.listDuplicateEvents())
				}, useOneShard)
			})
		}
	}
}

func TestCursorSkipsOnlyTheRecoveredStepsThatItHasDelivered(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id, consumer := s.CreateEnvelope("a"), &feedConsumer{scenario: s, limit: 1}
		s.InjectFaults("kill b")
		create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
		lostID := s.WaitForSuccess("a", create).EnvelopeID
		for range 3 {
			time.Sleep(time.Second)
			s.ViewEnvelope("a", id)
		}
		require.NoError(t, consumer.readToEnd(t, "a"))
		s.ViewEnvelope("a", id)
		s.InjectFaults("kill a", "unmount a", "start a", "start b")
		time.Sleep(unaidedRecoveryTimeout)
		s.WaitUntil("site a is recovered", func() error { return recoverSiteA(t, s, false, true) })
		require.NotEqual(t, lostID, s.WaitForSuccess("b", create).EnvelopeID)
		require.NoError(t, consumer.readToEnd(t, "b"))
		s.InjectFaults("remount a1", "start a1")
		time.Sleep(unaidedRecoveryTimeout)
		require.Equal(t, 5, s.WaitForSuccess("a", s.NewRead(id)).Result.Version)
		consumer.requireCompleteFeed(t)
		require.Len(t, consumer.listDuplicateEvents(), 1)
	}, useOneShard)
}

func TestSiteDeliversMirroredCreatesBehindAnUndecidedStepInAOneWayCut(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		sharedID, consumer := s.CreateEnvelope("a"), &feedConsumer{scenario: s}
		s.InjectFaults("kill witness")
		view := startAttempt(s, "a", s.NewAction(sharedID, client.StepView))
		create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
		firstAttempt := startAttempt(s, "b", create)
		injectFaultsAfterAppends(s, "cut a b --one-way")
		<-view
		<-firstAttempt
		id := s.WaitForSuccess("a", create).EnvelopeID
		require.Equal(t, s.WaitForSuccess("b", create).EnvelopeID, id, "site a has not mirrored the create")
		err := consumer.readToEnd(t, "a")
		require.True(t, consumer.hasEvent(id), "the feed lacks the acknowledged create: %v", err)
		s.InjectFaults("heal", "start witness")
		s.WaitUntilHealthy()
		consumer.requireCompleteFeed(t)
	}, useOneShard)
}

func TestCursorSkipsTheRecoveredStepsOfTwoLostGroups(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		consumer := &feedConsumer{scenario: s}
		var envelopeIDs []string
		for lossIndex := range 2 {
			id := s.CreateEnvelope("a")
			envelopeIDs = append(envelopeIDs, id)
			s.InjectFaults("kill b")
			s.ViewEnvelope("a", id)
			require.NoError(t, consumer.readToEnd(t, "a"))
			s.InjectFaults("kill a")
			if lossIndex == 0 {
				s.InjectFaults("snapshot a1")
			}
			s.InjectFaults("wipe a", "start a", "start b")
			time.Sleep(unaidedRecoveryTimeout)
			s.WaitUntil("site a is recovered", func() error { return recoverSiteA(t, s, false, true) })
			s.WaitUntilHealthy()
			require.NoError(t, consumer.readToEnd(t, "b"))
		}
		s.InjectFaults("kill a1", "rollback a1", "start a1")
		time.Sleep(unaidedRecoveryTimeout)
		require.Equal(t, 2, s.WaitForSuccess("a", s.NewRead(envelopeIDs[0])).Result.Version)
		require.NoError(t, consumer.readToEnd(t, "a"))
		var versions []int
		for _, event := range consumer.events {
			if event.EnvelopeID == envelopeIDs[0] {
				versions = append(versions, event.Version)
			}
		}
		require.Equal(t, []int{1, 2}, versions)
	}, useOneShard)
}

func TestSiteDeliversAcknowledgedCreatesBehindAnEnvelopeWithAnUndecidedPurge(t *testing.T) {
	knownbug.ExpectFailure(t, "PF9", "the feed lacks the acknowledged create")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		purgedIDs, consumer := make([]string, 20), &feedConsumer{scenario: s}
		for index := range purgedIDs {
			purgedIDs[index] = s.CreateEnvelope("b")
			s.WaitForSuccess("b", s.NewAction(purgedIDs[index], client.StepVoid))
		}
		id := s.CreateEnvelope("b")
		s.InjectFaults("kill witness")
		var purges sync.WaitGroup
		for _, purgedID := range purgedIDs { // The cut finds a purge in each of its phases.
			purges.Go(func() { s.SendOnce("b", s.NewPurge(purgedID)) })
			time.Sleep(10 * time.Millisecond)
		}
		s.InjectFaults("cut b a --one-way")
		purges.Wait()
		err := consumer.readToEnd(t, "b")
		require.True(t, consumer.hasEvent(id), "the feed lacks the acknowledged create: %v", err)
	}, useOneShard)
}

func TestFeedMarksNoCreateAsTheDuplicateOfARestoredTombstone(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a witness", "cut a b")
		s.CreateEnvelope("a")
		s.CreateEnvelope("b")
		const pairCount = 8
		var keptIDs, purgedIDs []string
		for index := range pairCount {
			create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
			keptIDs = append(keptIDs, s.WaitForSuccess(bothSites[index%2], create).EnvelopeID)
			purgedIDs = append(purgedIDs, s.WaitForSuccess(bothSites[1-index%2], create).EnvelopeID)
		}
		s.InjectFaults("heal")
		s.WaitUntilHealthy()
		for _, id := range purgedIDs {
			s.WaitForSuccess("a", s.NewAction(id, client.StepVoid))
			s.WaitForSuccess("a", s.NewPurge(id))
		}
		f, target := newBackupFixture(t), startNewCluster(t, s.Cluster, withOneShard)
		f.runBackup(s.Cluster)
		_, err := f.restoreInto(target, backup.RestoreOptions{IsDataLossConfirmed: true})
		require.NoError(t, err)

		for _, site := range bothSites {
			var createdIDs []string
			for page := (client.EventPage{HasMore: true}); page.HasMore; {
				page, err = target.NewSiteClient(site).ReadEvents(t.Context(), client.EventQuery{Cursor: page.Cursor})
				require.NoError(t, err)
				for _, event := range page.Events {
					require.Empty(t, event.DuplicateOf, "envelope %s at site %s", event.EnvelopeID, site)
					createdIDs = append(createdIDs, event.EnvelopeID)
				}
			}
			require.Subset(t, createdIDs, keptIDs)
		}
	}, useOneShard)
}
