package features_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

func newSignOf(partyID string, signedHash client.Hash) client.ActionRequest {
	action, file := newSign(partyID), newFile()
	file.Name, file.Replaces = "signed-by-"+partyID+".pdf", signedHash
	action.Files, action.IdempotencyKey = []client.File{file}, partyID
	return action
}

func (f *fixture) testParallelSigners(t *testing.T, home, api *client.Client) {
	request := newRequest(1, 1)
	originalHash := request.Documents[0].SHA256
	id := createEnvelope(t, home, request, client.ActionRequest{Type: client.StepView, PartyID: "p1"})
	winner, loser := newSignOf("p1", originalHash), newSignOf("p2", originalHash)
	receipts, failures := f.applyConcurrently(t, id, winner, loser)
	require.Len(t, receipts, 1)
	requireCode(t, client.CodeVersionConflict, failures[0])
	require.ErrorContains(t, failures[0], "step 3 has already replaced")
	if f.getVerifiedRecord(t, api, id).Steps[2].PartyID != winner.PartyID {
		winner, loser = loser, winner
	}

	require.Equal(t, receipts[0], applyAction(t, api, id, winner), "a repeat")
	for _, hash := range []client.Hash{{}, winner.Files[0].SHA256} {
		winner.Files[0].Replaces = hash
		requireRejection(t, api, id, winner, client.CodeIdempotencyKeyReused)
	}
	requireRejection(t, api, id, newSignOf(loser.PartyID, newFile().SHA256), client.CodeVersionConflict)
	require.Equal(t, client.StatusCompleted, applyAction(t, api, id, newSignOf(loser.PartyID, winner.Files[0].SHA256)).Status)
	f.getVerifiedRecord(t, api, id)
}

func (f *fixture) testInvalidReplaces(t *testing.T) {
	request := newRequest(1)
	id, hash := createEnvelope(t, f.a, request), request.Documents[0].SHA256
	for path, body := range map[string]string{
		"/v1/envelopes":                    `{"parties":[{"id":"p1"}],"documents":[{"sha256":"%s","replaces":"%[1]s"}]}`,
		"/v1/bulk-sends":                   `{"rows":[{"parties":[{"id":"p1"}]}],"documents":[{"sha256":"%s","replaces":"%[1]s"}]}`,
		"/v1/envelopes/" + id + "/actions": `{"type":"sign","party_id":"p1","files":[{"sha256":"%s","replaces":""}]}`,
	} {
		status, detail := f.sendRawRequest(t, http.MethodPost, path, fmt.Sprintf(body, hash))
		require.Equal(t, http.StatusBadRequest, status, path)
		require.Contains(t, detail, "[0].replaces")
	}
}
