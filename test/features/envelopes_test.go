package features_test

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestEnvelopeOptions(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	f.runAtHomeAndAway(t, "Reassign", f.testReassign)
	f.runAtHomeAndAway(t, "Expiry", f.testExpiry)
	f.runAtHomeAndAway(t, "ManualSeal", f.testManualSeal)
	f.runAtHomeAndAway(t, "VoidBeforeSeal", f.testVoidBeforeSeal)
	f.runAtHomeAndAway(t, "ParallelSigners", f.testParallelSigners)
	t.Run("InvalidReplaces", f.testInvalidReplaces)
	t.Run("ManyExpireAtOnce", f.testManyExpireAtOnce)
	t.Run("BulkSend", f.testBulkOptions)
	t.Run("Fingerprint", f.testFingerprint)
	t.Run("Tampering", f.testTampering)
	t.Run("BadInput", f.testBadOptions)
}

func (f *fixture) testReassign(t *testing.T, home, api *client.Client) {
	request, email := newRequest(1, 2), newEmail()
	id := createEnvelope(t, home, request)
	applyAction(t, api, id, newReassign("p1", email))
	requireListed(t, api, client.ListQuery{PendingEmail: request.Parties[0].Email})
	inbox := readCompleteList(t, api, client.ListQuery{PendingEmail: strings.ToUpper(email)})
	record := f.getVerifiedRecord(t, api, id)
	require.Len(t, inbox, 1)
	require.Equal(t, record.Parties, inbox[0].Parties)
	require.Equal(t, []string{"Deputy", email}, []string{record.Parties[0].Name, record.Parties[0].Email})
	require.Equal(t, request.Parties[0].Email, record.Steps[0].Parties[0].Email)

	applyAction(t, api, id, newSign("p1"))
	requireRejection(t, api, id, newReassign("p1", newEmail()), client.CodeInvalidTransition)
	requireRejection(t, api, id, newReassign("unknown", newEmail()), client.CodeInvalidRequest)
	requireRejection(t, api, id, newReassign("p2", ""), client.CodeInvalidRequest)
	applyAction(t, api, id, newSign("p2"))
	require.Equal(t, client.StatusCompleted, f.getVerifiedRecord(t, api, id).Status)
}

func (f *fixture) testExpiry(t *testing.T, home, api *client.Client) {
	feed, request := newConsumer(t, api, client.CursorNow), newRequest(1)
	request.ExpiresAt = time.Now().Add(time.Hour)
	openID := createEnvelope(t, home, request)
	request.IdempotencyKey, request.ExpiresAt = rand.Text(), time.Now().Add(500*time.Millisecond)
	id := createEnvelope(t, home, request)

	// No request touches the envelope, so its home must act by itself.
	require.Equal(t, client.StepExpire, feed.readUntil(t, api, id, 2)[1].Type)
	requireRejection(t, api, id, newSign("p1"), client.CodeInvalidTransition)
	require.Equal(t, client.StatusExpired, f.getVerifiedRecord(t, api, id).Status)
	requireListed(t, api, client.ListQuery{PendingEmail: request.Parties[0].Email}, openID)
	require.Equal(t, id, createEnvelope(t, api, request), "a repeat after the expiry")
	require.NoError(t, api.PurgeEnvelope(t.Context(), id))

	request.IdempotencyKey, request.ExpiresAt = "", time.Now().Add(-time.Hour)
	pastID := createEnvelope(t, home, request)
	requireRejection(t, api, pastID, newSign("p1"), client.CodeInvalidTransition)
	require.Equal(t, client.StatusExpired, f.getVerifiedRecord(t, api, pastID).Status)
	require.Equal(t, client.StatusCompleted, applyAction(t, api, openID, newSign("p1")).Status)
}

func (f *fixture) testManualSeal(t *testing.T, home, api *client.Client) {
	requireRejection(t, api, createEnvelope(t, home, newRequest(1)), newSeal(), client.CodeInvalidTransition)
	id := createEnvelope(t, home, newManualRequest(1))
	require.Equal(t, client.StatusAwaitingSeal, applyAction(t, api, id, newSign("p1")).Status)
	require.Empty(t, f.getVerifiedRecord(t, api, id).Seal)
	requireCode(t, client.CodeInvalidTransition, api.PurgeEnvelope(t.Context(), id))
	requireRejection(t, api, id, client.ActionRequest{Type: client.StepDecline, PartyID: "p1"}, client.CodeInvalidTransition)
	requireRejection(t, api, id, client.ActionRequest{Type: client.StepSeal}, client.CodeInvalidRequest)
	require.Equal(t, client.StatusAwaitingSeal, applyAction(t, api, id, client.ActionRequest{Type: client.StepView, PartyID: "p1"}).Status)

	seal := newSeal()
	require.Equal(t, client.StatusCompleted, applyAction(t, api, id, seal).Status)
	require.Equal(t, seal.Files[0].SHA256, f.getVerifiedRecord(t, home, id).Steps[3].Files[0].SHA256)
}

func (f *fixture) testVoidBeforeSeal(t *testing.T, home, api *client.Client) {
	void := client.ActionRequest{Type: client.StepVoid}
	id := createEnvelope(t, home, newManualRequest(1), newSign("p1"))
	require.Equal(t, client.StatusVoided, applyAction(t, api, id, void).Status)
	requireRejection(t, api, id, newSeal(), client.CodeInvalidTransition)
	record := f.getVerifiedRecord(t, api, id)
	require.Empty(t, record.Seal)
	require.Equal(t, client.PartySigned, record.Parties[0].Status)
	require.NoError(t, api.PurgeEnvelope(t.Context(), id))

	id = createEnvelope(t, home, newManualRequest(1), newSign("p1"))
	receipts, failures := f.applyConcurrently(t, id, void, newSeal())
	require.Len(t, receipts, 1)
	requireCode(t, client.CodeInvalidTransition, failures[0])
	require.Equal(t, receipts[0].Status, f.getVerifiedRecord(t, api, id).Status)
}

// sendBulk returns the receipts in row order.
func sendBulk(t *testing.T, api *client.Client, request client.BulkRequest) []client.Receipt {
	t.Helper()
	receipts := make([]client.Receipt, len(request.Rows))
	require.NoError(t, api.SendBulk(t.Context(), request, func(result client.BulkResult) error {
		require.Nil(t, result.Problem)
		receipts[result.RowIndex] = result.Receipt
		return nil
	}))
	return receipts
}

func newBulkRequest(rowCount int) client.BulkRequest {
	request := client.BulkRequest{IdempotencyKey: rand.Text(), Title: "Policy", Documents: []client.File{newFile()}}
	for range rowCount {
		request.Rows = append(request.Rows, client.BulkRow{Parties: newRequest(1).Parties})
	}
	return request
}

func (f *fixture) testManyExpireAtOnce(t *testing.T) {
	request := newBulkRequest(1200)
	request.ExpiresAt = time.Now().Add(time.Second)
	query := client.ListQuery{BulkSendID: sendBulk(t, f.b, request)[0].BulkSendID, Status: client.StatusSent}
	waitUntil(t, "no row is open", func() bool { return len(readCompleteList(t, f.a, query)) == 0 })
	query.Status, query.Limit = client.StatusExpired, 1000
	require.Len(t, readCompleteList(t, f.a, query), len(request.Rows))
}

func (f *fixture) testBulkOptions(t *testing.T) {
	request := newBulkRequest(3)
	request.ExternalID, request.ExpiresAt, request.SealMode = rand.Text(), time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC), client.SealManual
	request.Rows[1].ExternalID, request.Rows[1].ExpiresAt = rand.Text(), request.ExpiresAt.Add(time.Hour)
	receipts := sendBulk(t, f.a, request)
	require.Equal(t, receipts, sendBulk(t, f.b, request))
	requireListed(t, f.b, client.ListQuery{ExternalID: request.ExternalID}, receipts[0].EnvelopeID, receipts[2].EnvelopeID)
	requireListed(t, f.b, client.ListQuery{ExternalID: request.Rows[1].ExternalID}, receipts[1].EnvelopeID)
	require.Equal(t, request.Rows[1].ExpiresAt, f.getVerifiedRecord(t, f.b, receipts[1].EnvelopeID).ExpiresAt)
	require.Equal(t, request.ExpiresAt, f.getVerifiedRecord(t, f.b, receipts[2].EnvelopeID).ExpiresAt)

	applyAction(t, f.b, receipts[2].EnvelopeID, newSign("p1"))
	requireListed(t, f.a, client.ListQuery{BulkSendID: receipts[1].BulkSendID, Status: client.StatusAwaitingSeal}, receipts[2].EnvelopeID)
	request.Rows[1].ExternalID = rand.Text()
	requireCode(t, client.CodeIdempotencyKeyReused, f.b.SendBulk(t.Context(), request, func(client.BulkResult) error { return nil }))
}

func (f *fixture) testFingerprint(t *testing.T) {
	request := newRequest(1)
	request.IdempotencyKey = rand.Text()
	id := createEnvelope(t, f.a, request)
	request.SealMode = client.SealAutomatic
	require.Equal(t, id, createEnvelope(t, f.b, request), "a default that is written out")
	changed := [...]client.CreateRequest{request, request, request}
	changed[0].ExternalID, changed[1].ExpiresAt, changed[2].SealMode = "other", time.Now().Add(time.Hour), client.SealManual
	for _, other := range changed {
		_, err := f.b.CreateEnvelope(t.Context(), other)
		requireCode(t, client.CodeIdempotencyKeyReused, err)
	}
	reassign := newReassign("p1", newEmail())
	reassign.IdempotencyKey = "reassign"
	require.Equal(t, applyAction(t, f.a, id, reassign), applyAction(t, f.b, id, reassign))
	otherName, otherEmail := reassign, reassign
	otherName.Name, otherEmail.Email = "Other", newEmail()
	requireRejection(t, f.b, id, otherName, client.CodeIdempotencyKeyReused)
	requireRejection(t, f.b, id, otherEmail, client.CodeIdempotencyKeyReused)
}

// testTampering changes each new member at the top level alone, and then in the steps too.
func (f *fixture) testTampering(t *testing.T) {
	request := newManualRequest(1)
	request.ExternalID, request.ExpiresAt = "order-17", time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC)
	id := createEnvelope(t, f.a, request, newReassign("p1", "deputy@example.com"), newSign("p1"), newSeal())
	archived, err := json.Marshal(f.getVerifiedRecord(t, f.b, id))
	require.NoError(t, err)
	for original, forged := range map[string]string{
		"order-17": "order-18", "2999-01": "2999-02", `"manual"`: `"automatic"`, "deputy@": "forger@", `"Deputy"`: `"Forger"`,
	} {
		require.Equal(t, 2, strings.Count(string(archived), original))
		for count := 1; count <= 2; count++ {
			record, err := client.ParseRecord([]byte(strings.Replace(string(archived), original, forged, count)))
			require.NoError(t, err)
			require.ErrorIs(t, record.Verify(f.keys), client.ErrVerification, original)
		}
	}
}

func (f *fixture) testBadOptions(t *testing.T) {
	actionsPath := "/v1/envelopes/" + createEnvelope(t, f.b, newRequest(1)) + "/actions"
	for _, c := range []struct{ path, body, expectedDetail string }{
		{"/v1/envelopes", `{"expires_at":"2030-01-31"}`, "expires_at"},
		{"/v1/envelopes", `{"expires_at":1900000000}`, "expires_at"},
		{"/v1/envelopes", `{"expires_at":"1970-01-01T00:00:00Z"}`, "expires_at"},
		{"/v1/envelopes", `{"expires_at":"9999-12-31T23:59:59-01:00"}`, "expires_at"},
		{"/v1/envelopes", `{"external_id":""}`, "external_id"},
		{"/v1/envelopes", `{"external_id":"` + strings.Repeat("é", 256) + `"}`, "external_id"},
		{"/v1/envelopes", `{"seal_mode":"later"}`, "seal_mode"},
		{"/v1/bulk-sends", `{"rows":[{"parties":[{"id":"p1"}]},{"expires_at":"soon"}]}`, "rows[1].expires_at"},
		{"/v1/bulk-sends", `{"rows":[{"seal_mode":"manual"}]}`, "rows[0].seal_mode"},
		{actionsPath, `{"type":"expire"}`, "type"},
		{actionsPath, `{"type":"seal","party_id":"p1"}`, "party_id"},
		{actionsPath, `{"type":"sign","party_id":"p1","email":"x@example.com"}`, "email"},
		{actionsPath, `{"type":"reassign","email":"x@example.com"}`, "party_id"},
	} {
		status, detail := f.sendRawRequest(t, http.MethodPost, c.path, c.body)
		require.Equal(t, http.StatusBadRequest, status, c.body)
		require.Contains(t, detail, c.expectedDetail)
	}
}
