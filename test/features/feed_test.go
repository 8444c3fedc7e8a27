package features_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestFeed(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	f.runAtHomeAndAway(t, "EventsDescribeSteps", f.testEvents)
	f.runAtHomeAndAway(t, "FollowEvents", f.testFollowEvents)
	t.Run("LongPollOutlastsProgressTimeout", f.testIdleLongPoll)
	t.Run("BadInput", f.testBadFeedQueries)
}

func (f *fixture) testEvents(t *testing.T, home, api *client.Client) {
	earlierID := createEnvelope(t, home, newRequest(1))
	feed, replay, request := newConsumer(t, api, client.CursorNow), newConsumer(t, api, client.CursorNow), newRequest(1, 2)
	request.ExternalID = "order-17"
	id := createEnvelope(t, home, request, newSign("p1"), newSign("p2"))
	events := feed.readUntil(t, api, id, 3)
	step := f.getVerifiedRecord(t, api, id).Steps[1]
	require.Equal(t, client.Event{
		ID: events[1].ID, EnvelopeID: id, Version: 2, Type: client.StepSign, Status: client.StatusSent, Time: step.Time, Site: step.Site,
		PartyID: "p1", PendingPartyIDs: []string{"p2"}, ExternalID: "order-17",
	}, events[1])
	require.NotContains(t, feed.events, earlierID)

	require.NoError(t, api.PurgeEnvelope(t.Context(), id))
	require.Equal(t, client.StepPurge, feed.readUntil(t, api, id, 4)[3].Type)
	for index, event := range replay.readUntil(t, home, id, 4) {
		require.Equal(t, feed.events[id][index].ID, event.ID)
		require.Empty(t, event.ExternalID+event.PartyID, "a purge removes the tenant's ids from the feed")
	}
	page, err := api.WithToken(f.File.Tokens["other"]).ReadEvents(t.Context(), client.EventQuery{})
	require.NoError(t, err)
	require.Empty(t, page.Events)
}

// testFollowEvents writes each step only after the consumer has seen the previous one.
func (f *fixture) testFollowEvents(t *testing.T, home, api *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	cursor, errDone := newConsumer(t, api, client.CursorNow).cursor, errors.New("done")
	id, version := createEnvelope(t, home, newRequest(1)), 0
	var writers errgroup.Group
	err := api.FollowEvents(ctx, cursor, func(page client.EventPage) error {
		require.Len(t, page.Events, 1)
		version++
		require.Equal(t, version, page.Events[0].Version)
		if version == 20 {
			return errDone
		}
		writers.Go(func() error {
			_, err := home.ApplyAction(ctx, id, client.ActionRequest{Type: client.StepView, PartyID: "p1"})
			return err
		})
		return nil
	})
	require.ErrorIs(t, err, errDone)
	require.NoError(t, writers.Wait())
}

func (f *fixture) testIdleLongPoll(t *testing.T) {
	const wait = 5 * time.Second
	cursor, startTime := newConsumer(t, f.a, client.CursorNow).cursor, time.Now()
	status, _ := f.sendRawRequest(t, http.MethodGet, "/v1/events?wait_seconds=5&cursor="+cursor, "")
	require.Equal(t, http.StatusOK, status)
	require.GreaterOrEqual(t, time.Since(startTime), wait)
}

func (f *fixture) testBadFeedQueries(t *testing.T) {
	cursor := newConsumer(t, f.a, client.CursorNow).cursor
	otherCursor := newConsumer(t, f.a.WithToken(f.File.Tokens["other"]), client.CursorNow).cursor
	for query, expectedDetail := range map[string]string{
		"wait_seconds=61": "wait_seconds", "wait_seconds=-1": "wait_seconds", "wait=5": `"wait" is unknown`, "limit=x": "limit",
		"cursor=" + cursor[:len(cursor)-4]: "cursor", "cursor=" + otherCursor: "cursor", "cursor=*": "cursor",
	} {
		status, detail := f.sendRawRequest(t, http.MethodGet, "/v1/events?"+query, "")
		require.Equal(t, http.StatusBadRequest, status, query)
		require.Contains(t, detail, expectedDetail)
	}
}

// viewLoad adds steps to long-lived envelopes of both sites, so that their chains cross every move of a home.
type viewLoad struct {
	ids       []string
	stepCount atomic.Int64
	isStopped atomic.Bool
	writers   sync.WaitGroup
}

func (f *fixture) startViewLoad(t *testing.T) *viewLoad {
	const envelopeCount, stepInterval = 12, 100 * time.Millisecond
	load, api := &viewLoad{}, f.NewClient()
	t.Cleanup(load.stopLoad)
	for index := range envelopeCount {
		id := createEnvelope(t, f.getSiteClients()[index%2], newRequest(1))
		preferred, err := api.PreferSite(testcluster.Sites[index/2%2])
		require.NoError(t, err)
		load.ids = append(load.ids, id)
		load.writers.Go(func() {
			for ; !load.isStopped.Load(); time.Sleep(stepInterval) {
				if _, err := preferred.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepView, PartyID: "p1"}); err == nil {
					load.stepCount.Add(1)
				}
			}
		})
	}
	return load
}

func (l *viewLoad) stopLoad() {
	l.isStopped.Store(true)
	l.writers.Wait()
}

// followLoad reads small pages from each of sources in turn, until the load has added stepCount steps.
func (c *consumer) followLoad(t *testing.T, load *viewLoad, stepCount int64, sources ...*client.Client) {
	t.Helper()
	target, deadline := load.stepCount.Load()+stepCount, time.Now().Add(testcluster.Timeout)
	for index := 0; load.stepCount.Load() < target; index++ {
		require.NoError(t, c.readPage(t, sources[index%len(sources)], 5))
		require.True(t, time.Now().Before(deadline), "timeout while waiting for %d steps", stepCount)
	}
}

// requireAllSteps compares the consumer's events with the records, and with a replay at each site.
func (f *fixture) requireAllSteps(t *testing.T, feed *consumer, ids []string) {
	replays := []*consumer{newConsumer(t, f.a, ""), newConsumer(t, f.b, "")}
	for index, id := range ids {
		record := f.getVerifiedRecord(t, f.a, id)
		events := feed.readUntil(t, f.getSiteClients()[index%2], id, record.Version)
		require.Len(t, events, record.Version)
		for stepIndex, step := range record.Steps {
			require.Equal(t, []any{step.Type, step.Time, step.Site}, []any{events[stepIndex].Type, events[stepIndex].Time, events[stepIndex].Site})
		}
		for siteIndex, replay := range replays {
			require.Equal(t, events, replay.readUntil(t, f.getSiteClients()[siteIndex], id, record.Version))
		}
	}
}

func TestFeedConsumerSeesEveryStepThroughSiteDeathAndReturn(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	load, feed := f.startViewLoad(t), newConsumer(t, f.a, "")
	feed.followLoad(t, load, 60, f.a, f.b)
	f.ApplyFaults("kill a")
	feed.followLoad(t, load, 120, f.b)
	// The envelopes of site b alone can reach a count of steps.
	view := client.ActionRequest{Type: client.StepView, PartyID: "p1"}
	applyAction(t, f.b, load.ids[0], view)
	f.ApplyFaults("start a")
	// The cursor is ahead of the returning site, which still has tentative steps to void.
	feed.followLoad(t, load, 60, f.a, f.b)
	f.WaitUntilHealthy()
	f.WaitForStatus("b", "has given the homes back", func(status client.SiteStatus) bool { return status.ShardsTakenOver == 0 })
	feed.followLoad(t, load, 60, f.b, f.a)
	applyAction(t, f.a, load.ids[0], view)
	load.stopLoad()
	f.requireAllSteps(t, feed, load.ids)

	// The consumer's order means little unless some chain went from a's log to b's and back.
	var siteChangeCount int
	for index, events := 1, feed.events[load.ids[0]]; index < len(events); index++ {
		if events[index].Site != events[index-1].Site {
			siteChangeCount++
		}
	}
	require.GreaterOrEqual(t, siteChangeCount, 2)
}

func TestFeedAndListsSurviveRebuiltSite(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	load, feed := f.startViewLoad(t), newConsumer(t, f.a, "")
	feed.followLoad(t, load, 40, f.a, f.b)
	f.ApplyFaults("wipe b")
	feed.followLoad(t, load, 60, f.a)
	f.ApplyFaults("start b")
	f.WaitUntilHealthy()
	feed.followLoad(t, load, 80, f.b, f.a)
	load.stopLoad()
	f.requireAllSteps(t, feed, load.ids)
	requireListed(t, f.b, client.ListQuery{Status: client.StatusSent}, load.ids...)
}

// A cut-off site appends steps that the takeover voids. They must leave no trace in lists or the feed.
func TestVoidedStepsLeaveNoRows(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	request := newRequest(1, 2)
	id := createEnvelope(t, f.a, request)
	feed := newConsumer(t, f.a, "")
	feed.readUntil(t, f.a, id, 1)

	f.ApplyFaults("cut a witness", "cut a b")
	// The test waits for the 503, because a request that is still in progress would be applied after the heal.
	requireRejection(t, f.newSingleAttemptClient(t, "a", nil), id, newSign("p1"), client.CodeUnavailable)
	require.NoError(t, feed.readPage(t, f.a, 0))
	require.Len(t, feed.events[id], 1)
	summaries, isComplete := readList(t, f.a, client.ListQuery{})
	require.False(t, isComplete)
	require.Empty(t, summaries)
	applyAction(t, f.b, id, client.ActionRequest{Type: client.StepView, PartyID: "p2"})

	f.ApplyFaults("heal")
	require.Equal(t, client.StepView, feed.readUntil(t, f.a, id, 2)[1].Type)
	f.WaitUntilHealthy()
	require.Equal(t, 2, f.getVerifiedRecord(t, f.a, id).Version)
	requireListed(t, f.a, client.ListQuery{PendingEmail: request.Parties[0].Email}, id)
	requireListed(t, f.a, client.ListQuery{PendingEmail: request.Parties[1].Email})
	f.requireAllSteps(t, feed, []string{id})
}
