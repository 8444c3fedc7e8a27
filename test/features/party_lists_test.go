package features_test

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

// testPartyEmail lists at one site right after each write at the other, so a stale answer fails.
func (f *fixture) testPartyEmail(t *testing.T, home, api *client.Client) {
	request, deputyEmail := newRequest(1, 2, 1), "deputy+"+newEmail()
	request.Parties[2].Role, request.ExternalID = client.RoleCC, rand.Text()
	id := createEnvelope(t, home, request)
	requireAllPartiesListed := func(status client.EnvelopeStatus, expectedIDs ...string) {
		t.Helper()
		for _, party := range request.Parties {
			requireListed(t, api, client.ListQuery{PartyEmail: strings.ToUpper(party.Email), Status: status}, expectedIDs...)
		}
	}
	requireAllPartiesListed("", id)
	requireListed(t, api, client.ListQuery{PartyEmail: deputyEmail})
	requireListed(t, api.WithToken(f.File.Tokens["other"]), client.ListQuery{PartyEmail: request.Parties[1].Email})

	applyAction(t, home, id, client.ActionRequest{Type: client.StepReassign, PartyID: "p1", Email: deputyEmail})
	requireListed(t, api, client.ListQuery{PartyEmail: deputyEmail}, id)
	requireAllPartiesListed(client.StatusSent, id)
	copiedEmail := request.Parties[2].Email
	requireListed(t, api, client.ListQuery{PartyEmail: copiedEmail, PendingEmail: deputyEmail}, id)
	requireListed(t, api, client.ListQuery{PartyEmail: copiedEmail, PendingEmail: request.Parties[1].Email})
	requireListed(t, api, client.ListQuery{PartyEmail: copiedEmail, ExternalID: request.ExternalID}, id)
	requireListed(t, api, client.ListQuery{PartyEmail: copiedEmail, ExternalID: "other"})

	applyAction(t, home, id, newSign("p1"))
	applyAction(t, home, id, newSign("p2"))
	requireAllPartiesListed(client.StatusSent)
	requireAllPartiesListed(client.StatusCompleted, id)
	require.NoError(t, home.PurgeEnvelope(t.Context(), id))
	requireAllPartiesListed("")
}

func (f *fixture) testPartyEmailInBulkSends(t *testing.T) {
	request, copiedEmail := newBulkRequest(120), newEmail()
	for index := range request.Rows {
		request.Rows[index].Parties = append(request.Rows[index].Parties, client.Party{ID: "copy", Email: copiedEmail, Role: client.RoleCC})
	}
	first := sendBulk(t, f.a, request)
	request.IdempotencyKey = rand.Text()
	second := sendBulk(t, f.b, request)
	require.Len(t, readCompleteList(t, f.a, client.ListQuery{PartyEmail: copiedEmail, Limit: 17}), 2*len(request.Rows))
	require.Len(t, readCompleteList(t, f.b, client.ListQuery{PartyEmail: copiedEmail, BulkSendID: first[0].BulkSendID}), len(request.Rows))

	query := client.ListQuery{PartyEmail: request.Rows[7].Parties[0].Email, Limit: 1}
	listed := readCompleteList(t, f.a, query)
	require.Len(t, listed, 2)
	requireListed(t, f.a, client.ListQuery{PartyEmail: query.PartyEmail, BulkSendID: second[0].BulkSendID}, listed[0].ID)
	requireListed(t, f.a, client.ListQuery{PartyEmail: query.PartyEmail, CreatedBefore: listed[0].CreatedAt}, listed[1].ID)

	page, err := f.a.ListEnvelopes(t.Context(), client.ListQuery{Limit: 1})
	require.NoError(t, err)
	query.Cursor = page.NextCursor
	_, err = f.a.ListEnvelopes(t.Context(), query)
	requireCode(t, client.CodeInvalidRequest, err)
}
