package features_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

// startSingleShardFixture puts all events behind the same unconfirmed entry.
func startSingleShardFixture(t *testing.T) *fixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, RTT: 10 * time.Millisecond})
	return &fixture{Cluster: cluster, a: cluster.NewSiteClient("a"), b: cluster.NewSiteClient("b")}
}

// blockMirror appends a step at site a whose file cannot cross, so that site b ingests no later entry.
func (f *fixture) blockMirror(t *testing.T) {
	id := createEnvelope(t, f.a, newRequest(1))
	f.WaitUntilHealthy()
	f.ApplyFaults("hold bulk")
	view := client.ActionRequest{Type: client.StepView, PartyID: "p1", Files: []client.File{newFile()}}
	requireRejection(t, f.newSingleAttemptClient(t, "a", nil), id, view, client.CodeUnavailable)
}

func TestFeedDeliversAPurgeOnlyOnceBothSitesHaveIt(t *testing.T) {
	f := startSingleShardFixture(t)
	purgedID := createEnvelope(t, f.a, newRequest(1), newSign("p1"))
	f.blockMirror(t)
	singleAttempt := f.newSingleAttemptClient(t, "a", nil)
	// Only an audit record of site b can become final. The purge is then forwarded to site a, which appends it.
	requireCode(t, client.CodeUnavailable, f.newSingleAttemptClient(t, "b", nil).PurgeEnvelope(t.Context(), purgedID))
	f.ApplyFaults("cut a b")
	laterID := createEnvelope(t, f.a, newRequest(1))

	feeds := []*consumer{newConsumer(t, f.a, ""), newConsumer(t, f.a, "")}
	for _, feed := range feeds {
		feed.readUntil(t, f.a, laterID, 1)
		require.Len(t, feed.events[purgedID], 2, "the feed announces a purge that site b lacks")
	}
	_, err := singleAttempt.ReadEvents(t.Context(), client.EventQuery{Cursor: client.CursorNow})
	requireCode(t, client.CodeUnavailable, err)

	f.ApplyFaults("heal")
	f.WaitUntilHealthy()
	for index, api := range f.getSiteClients() {
		require.Equal(t, client.StepPurge, feeds[index].readUntil(t, api, purgedID, 3)[2].Type)
	}
	// The consumers fail if the purge comes again before this step.
	applyAction(t, f.a, laterID, newSign("p1"))
	slices.Reverse(feeds)
	for index, api := range f.getSiteClients() {
		feeds[index].readUntil(t, api, laterID, 2)
	}
}

func TestFeedDoesNotEndBeforeAcknowledgedSteps(t *testing.T) {
	f := startSingleShardFixture(t)
	f.blockMirror(t)
	f.ApplyFaults("kill witness", "cut a b")
	id := createEnvelope(t, f.a, newRequest(1))
	page, err := f.a.ReadEvents(t.Context(), client.EventQuery{})
	require.NoError(t, err)
	require.Len(t, page.Events, 2)
	require.Equal(t, id, page.Events[1].EnvelopeID)
}

// An undecided purge hides the earlier events of its envelope, and those behind them.
func TestFeedDoesNotEndBeforeAcknowledgedStepsThatItHides(t *testing.T) {
	f := startSingleShardFixture(t)
	purgedID := createEnvelope(t, f.a, newRequest(1), newSign("p1"))
	f.blockMirror(t)
	requireCode(t, client.CodeUnavailable, f.newSingleAttemptClient(t, "b", nil).PurgeEnvelope(t.Context(), purgedID))
	f.ApplyFaults("kill witness", "cut a b")
	f.WaitUntil("the feed delivers an envelope from after the Detach", func() error {
		createEnvelope(t, f.a, newRequest(1))
		_, err := f.newSingleAttemptClient(t, "a", nil).ReadEvents(t.Context(), client.EventQuery{})
		return err
	})
	page, err := f.a.ReadEvents(t.Context(), client.EventQuery{})
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(page.Events, func(event client.Event) bool { return event.EnvelopeID == purgedID }))
	require.True(t, page.HasMore)
	_, err = f.newSingleAttemptClient(t, "a", nil).ReadEvents(t.Context(), client.EventQuery{Cursor: page.Cursor})
	requireCode(t, client.CodeUnavailable, err)
}

func TestFeedDoesNotEndBeforeTwoSiteSteps(t *testing.T) {
	t.Parallel()
	// Each function returns an envelope whose signature has a receipt.
	for name, hideSignature := range map[string]func(*testing.T, *fixture) string{
		"held file": func(t *testing.T, f *fixture) string {
			id := createEnvelope(t, f.b, newRequest(1))
			f.blockMirror(t)
			applyAction(t, f.a, id, newSign("p1"))
			return id
		},
		"new leader": func(t *testing.T, f *fixture) string {
			f.ApplyFaults("kill witness")
			id := createEnvelope(t, f.a, newRequest(1), newSign("p1"))
			f.ApplyFaults("cut a b", "kill a1")
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startSingleShardFixture(t)
			id := hideSignature(t, f)
			isSignature := func(event client.Event) bool { return event.EnvelopeID == id && event.Type == client.StepSign }
			f.WaitUntil("the feed has the signature, or does not end", func() error {
				page, err := f.newSingleAttemptClient(t, "a", nil).ReadEvents(t.Context(), client.EventQuery{})
				if err == nil && !page.HasMore && !slices.ContainsFunc(page.Events, isSignature) {
					return fmt.Errorf("the feed ends after %d events", len(page.Events))
				}
				if err != nil && strings.Contains(err.Error(), "has not confirmed") {
					return nil
				}
				return err
			})
		})
	}
}

// Overlapping polls keep one read of node a1 waiting from before the events are held back.
func TestWaitingLongPollLearnsThatEventsAreHeldBack(t *testing.T) {
	f := startSingleShardFixture(t)
	blockingID, signedID := createEnvelope(t, f.a, newRequest(1)), createEnvelope(t, f.b, newRequest(1))
	f.WaitUntilHealthy()
	node, err := client.New(client.Options{Token: f.File.Tokens[testcluster.Tenant], Sites: []client.Site{{Name: "a", URLs: []string{f.GetNode("a1").URL}}}})
	require.NoError(t, err)
	end, err := node.ReadEvents(t.Context(), client.EventQuery{Cursor: client.CursorNow})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, wait := range []time.Duration{47 * time.Second, 59 * time.Second} {
		go func() {
			for ctx.Err() == nil {
				_, _ = node.ReadEvents(ctx, client.EventQuery{Cursor: end.Cursor, Wait: wait})
			}
		}()
	}
	query := client.EventQuery{Cursor: end.Cursor, Wait: time.Second}
	page, err := node.ReadEvents(t.Context(), query)
	require.NoError(t, err)
	require.Empty(t, page.Events)

	f.ApplyFaults("hold bulk")
	view := client.ActionRequest{Type: client.StepView, PartyID: "p1", Files: []client.File{newFile()}}
	requireRejection(t, f.newSingleAttemptClient(t, "a", nil), blockingID, view, client.CodeUnavailable)
	applyAction(t, f.b, signedID, newSign("p1"))
	f.WaitUntil("a long poll has has_more", func() error {
		page, err := node.ReadEvents(t.Context(), query)
		if err == nil && !page.HasMore {
			return errors.New("has_more is false")
		}
		return err
	})
}

func TestCursorNowWorksOnceTheOtherSiteIsDeclaredDestroyed(t *testing.T) {
	f := startSingleShardFixture(t)
	earlierID := createEnvelope(t, f.a, newRequest(1))
	f.ApplyFaults("wipe a")
	f.WaitForState("b", client.StateAlone)
	f.WaitUntil("site b accepts the declaration", func() error {
		_, err := f.GetOperator().DeclarePeerDestroyed(t.Context(), "b")
		return err
	})
	feed := newConsumer(t, f.b, client.CursorNow)
	feed.readUntil(t, f.b, createEnvelope(t, f.b, newRequest(1)), 1)
	require.NotContains(t, feed.events, earlierID)
}

func TestLongPollFailsWhenAShardLosesItsQuorum(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Options{NodesPerSite: 5, ShardCount: 12})}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetNode("a1").URL+"/v1/events?wait_seconds=60", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+f.File.Tokens[testcluster.Tenant])
	var poll errgroup.Group
	var failure struct{ Reason string }
	poll.Go(func() error {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&failure)
	})
	// By the end of this poll, all shards have answered the other one too.
	_, err = f.NewSiteClient("a").ReadEvents(t.Context(), client.EventQuery{Wait: time.Second})
	require.NoError(t, err)
	f.ApplyFaults("kill a4", "kill a5")
	require.NoError(t, poll.Wait())
	require.Equal(t, "no_quorum", failure.Reason)
}
