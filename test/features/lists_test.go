package features_test

import (
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestLists(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	f.runAtHomeAndAway(t, "InboxFollowsTheTurn", f.testInbox)
	f.runAtHomeAndAway(t, "StatusAndTime", f.testStatusAndTime)
	f.runAtHomeAndAway(t, "PartyEmail", f.testPartyEmail)
	t.Run("PartyEmailInBulkSends", f.testPartyEmailInBulkSends)
	t.Run("Paging", f.testPaging)
	t.Run("LargeTitles", f.testLargeTitles)
	t.Run("BadInput", f.testBadListQueries)
}

// testInbox lists at one site right after each write at the other, so a stale answer fails.
func (f *fixture) testInbox(t *testing.T, home, api *client.Client) {
	request := newRequest(1, 1, 2, 1)
	request.Parties[1].Email, request.Parties[3].Role = request.Parties[0].Email, client.RoleCC
	getInbox := func(partyIndex int) client.ListQuery {
		return client.ListQuery{PendingEmail: request.Parties[partyIndex].Email}
	}
	id := createEnvelope(t, home, request)
	requireListed(t, api, getInbox(0), id)
	requireListed(t, api, getInbox(2))
	requireListed(t, api, getInbox(3))
	requireListed(t, api.WithToken(f.File.Tokens["other"]), getInbox(0))
	applyAction(t, home, id, newSign("p1"))
	requireListed(t, api, getInbox(0), id)
	applyAction(t, api, id, newSign("p2"))
	requireListed(t, home, getInbox(0))
	requireListed(t, home, getInbox(2), id)
	applyAction(t, api, id, client.ActionRequest{Type: client.StepDecline, PartyID: "p3"})
	requireListed(t, home, getInbox(2))
}

func (f *fixture) testStatusAndTime(t *testing.T, home, api *client.Client) {
	request := newRequest(1)
	request.ExternalID = rand.Text()
	sentID := createEnvelope(t, home, request)
	completedID := createEnvelope(t, home, request, newSign("p1"))
	voidedID := createEnvelope(t, home, request, client.ActionRequest{Type: client.StepVoid})
	all := readCompleteList(t, api, client.ListQuery{ExternalID: request.ExternalID})
	require.Equal(t, []string{voidedID, completedID, sentID}, getIDs(all))
	record := f.getVerifiedRecord(t, api, completedID)
	require.Equal(t, client.EnvelopeSummary{
		ID: completedID, Version: 2, Status: client.StatusCompleted, Title: request.Title, Parties: record.Parties,
		CreatedAt: record.Steps[0].Time, UpdatedAt: record.Steps[1].Time, ExternalID: request.ExternalID,
	}, all[1])

	firstTime := all[2].CreatedAt
	requireListed(t, api, client.ListQuery{CreatedFrom: firstTime, Status: client.StatusSent}, sentID)
	requireListed(t, api, client.ListQuery{CreatedFrom: firstTime, CreatedBefore: all[0].CreatedAt}, sentID, completedID)
	requireListed(t, api, client.ListQuery{CreatedFrom: firstTime.Add(1), CreatedBefore: all[0].CreatedAt.Add(1)}, completedID, voidedID)
	requireListed(t, api, client.ListQuery{CreatedFrom: all[0].CreatedAt, CreatedBefore: firstTime})
	requireListed(t, api, client.ListQuery{CreatedBefore: time.Unix(-1, 0)})

	require.NoError(t, api.PurgeEnvelope(t.Context(), completedID))
	for _, reader := range f.getSiteClients() {
		requireListed(t, reader, client.ListQuery{CreatedFrom: firstTime}, sentID, voidedID)
	}
	_, err := home.GetEnvelope(t.Context(), completedID)
	requireCode(t, client.CodePurged, err)
}

// testPaging alternates between the sites. A bulk send gives many envelopes the same creation time.
func (f *fixture) testPaging(t *testing.T) {
	var expectedIDs []string
	receipts := sendBulk(t, f.a, newBulkRequest(700))
	for index, receipt := range receipts {
		if expectedIDs = append(expectedIDs, receipt.EnvelopeID); index%50 == 0 {
			applyAction(t, f.a, receipt.EnvelopeID, newSign("p1"))
		}
	}
	for _, limit := range []int{7, 100, 700, 1000} {
		query := client.ListQuery{BulkSendID: receipts[0].BulkSendID, Limit: limit}
		var listed []client.EnvelopeSummary
		waitUntil(t, "the last page is read", func() bool {
			for range len(receipts) {
				page, err := f.getSiteClients()[len(listed)/limit%2].ListEnvelopes(t.Context(), query)
				require.NoError(t, err)
				if !page.IsComplete {
					break
				}
				require.Len(t, page.Envelopes, min(limit, len(receipts)-len(listed)))
				if listed, query.Cursor = append(listed, page.Envelopes...), page.NextCursor; query.Cursor == "" {
					return true
				}
			}
			return false
		})
		require.ElementsMatch(t, expectedIDs, getIDs(listed))
		require.True(t, slices.IsSortedFunc(listed, func(a, b client.EnvelopeSummary) int { return b.CreatedAt.Compare(a.CreatedAt) }))
	}
}

// testLargeTitles makes the shards cut their pages short.
func (f *fixture) testLargeTitles(t *testing.T) {
	request := newBulkRequest(30)
	request.Title = strings.Repeat("t", 400<<10)
	receipts := sendBulk(t, f.a, request)
	listedIDs := getIDs(readCompleteList(t, f.b, client.ListQuery{BulkSendID: receipts[0].BulkSendID}))
	require.Len(t, listedIDs, len(receipts))
	for _, receipt := range receipts {
		require.Contains(t, listedIDs, receipt.EnvelopeID)
	}
}

func (f *fixture) testBadListQueries(t *testing.T) {
	sendBulk(t, f.a, newBulkRequest(2))
	page, err := f.a.ListEnvelopes(t.Context(), client.ListQuery{Limit: 1})
	require.NoError(t, err)
	for query, expectedDetail := range map[string]string{
		"status=draft": "status", "status=sent&status=voided": "status occurs 2 times", "limit=0": "limit", "limit=1001": "limit",
		"email=x": `"email" is unknown`, "party_email=": "party_email is empty", "pending_email=": "pending_email is empty", "pending_email=x&external_id=y": "exclude each other",
		"bulk_send_id=17": "bulk_send_id", "created_from=2030-01-01": "created_from", "created_before=2030-01-01T00:00:00+01:00": "%2B",
		"cursor=now": "cursor", "cursor=" + page.NextCursor[1:]: "cursor", "external_id=x&cursor=" + page.NextCursor: "cursor", "status=%zz": "malformed",
	} {
		status, detail := f.sendRawRequest(t, http.MethodGet, "/v1/envelopes?"+query, "")
		require.Equal(t, http.StatusBadRequest, status, query)
		require.Contains(t, detail, expectedDetail)
	}
}

func TestListsInLinkCut(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	request := newRequest(1, 2)
	all, inbox := client.ListQuery{Limit: 2}, client.ListQuery{PendingEmail: request.Parties[0].Email}
	openAtA, openAtB := createEnvelope(t, f.a, request), createEnvelope(t, f.b, request)
	completedAtB := createEnvelope(t, f.b, request, newSign("p1"), newSign("p2"))

	f.ApplyFaults("cut a b")
	applyAction(t, f.b, openAtB, newSign("p1"))
	newAtA, newAtB := createEnvelope(t, f.a, request), createEnvelope(t, f.b, request)
	applyAction(t, f.a, openAtA, client.ActionRequest{Type: client.StepView, PartyID: "p1"})
	// Site a's copy of openAtB is stale, so it must be in neither list.
	for _, c := range []struct {
		api         *client.Client
		query       client.ListQuery
		expectedIDs []string
	}{
		{f.a, inbox, []string{openAtA, newAtA}},
		{f.a, all, []string{openAtA, newAtA, completedAtB}},
		{f.b, inbox, []string{newAtB}},
		{f.b, all, []string{openAtB, newAtB, completedAtB}},
	} {
		summaries, isComplete := readList(t, c.api, c.query)
		require.False(t, isComplete)
		require.ElementsMatch(t, c.expectedIDs, getIDs(summaries))
	}

	f.ApplyFaults("heal")
	for _, api := range f.getSiteClients() {
		requireListed(t, api, inbox, openAtA, newAtA, newAtB)
		requireListed(t, api, all, openAtA, openAtB, completedAtB, newAtA, newAtB)
	}
}
