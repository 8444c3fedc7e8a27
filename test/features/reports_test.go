package features_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/test/testcluster"
)

// Each test here reproduces the situation of a public bug report about another e-signature product.

func TestReports(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	t.Run("RacingSignersAndSealersGiveOneSeal", f.testRacingSignersAndSealers)
	f.runAtHomeAndAway(t, "SealMustCoverEverySignature", f.testSealCoversEverySignature)
	f.runAtHomeAndAway(t, "SecondSignatureAddsNothing", f.testSecondSignature)
	f.runAtHomeAndAway(t, "DeclineAfterSigningIsRefused", f.testDeclineAfterSigning)
	t.Run("SimultaneousSignersKeepTheirFields", f.testSimultaneousSigners)
	t.Run("DoubleCallGivesOneEvent", f.testDoubleCall)
	f.runAtHomeAndAway(t, "FeedReplayReproducesPartyStatuses", f.testFeedReplay)
}

// https://github.com/documenso/documenso/issues/3187
func (f *fixture) testRacingSignersAndSealers(t *testing.T) {
	countCompletions := func(receipts []client.Receipt) (count int) {
		for _, receipt := range receipts {
			if receipt.Status == client.StatusCompleted {
				count++
			}
		}
		return count
	}
	for index := range 6 {
		home := f.getSiteClients()[index%2]
		receipts, failures := f.applyConcurrently(t, createEnvelope(t, home, newRequest(1, 1)), newSign("p1"), newSign("p2"))
		require.Empty(t, failures)
		require.Equal(t, 1, countCompletions(receipts))

		id := createEnvelope(t, home, newManualRequest(1, 1))
		early, _ := f.applyConcurrently(t, id, newSign("p1"), newSign("p2"), newSeal(), newSeal())
		late, failures := f.applyConcurrently(t, id, newSeal(), newSeal(), newSeal(), newSeal())
		require.Equal(t, 1, countCompletions(append(early, late...)))
		for _, err := range failures {
			requireCode(t, client.CodeInvalidTransition, err)
		}
		record := f.getVerifiedRecord(t, f.a, id)
		require.Equal(t, 4, record.Version)
		require.Equal(t, record.Seal, f.getVerifiedRecord(t, f.b, id).Seal)
	}
}

// https://github.com/documenso/documenso/issues/1999
func (f *fixture) testSealCoversEverySignature(t *testing.T, home, api *client.Client) {
	id := createEnvelope(t, home, newManualRequest(1, 1), newSign("p1"))
	stale := newSeal()
	requireRejection(t, api, id, stale, client.CodeInvalidTransition)
	applyAction(t, api, id, newSign("p2"))
	stale.ExpectedVersion = 2
	requireRejection(t, api, id, stale, client.CodeVersionConflict)
	applyAction(t, api, id, newSeal())
	require.Equal(t, 4, f.getVerifiedRecord(t, api, id).Version)
}

// requireUnchangedAfterSigning checks that a party that has signed cannot take action.
func (f *fixture) requireUnchangedAfterSigning(t *testing.T, home, api *client.Client, action client.ActionRequest) {
	id := createEnvelope(t, home, newRequest(1, 1), newSign("p1"))
	before := f.getVerifiedRecord(t, home, id)
	requireRejection(t, api, id, action, client.CodeInvalidTransition)
	require.Equal(t, before.Steps, f.getVerifiedRecord(t, api, id).Steps)
}

// https://github.com/documenso/documenso/issues/192
func (f *fixture) testSecondSignature(t *testing.T, home, api *client.Client) {
	f.requireUnchangedAfterSigning(t, home, api, newSign("p1"))
}

// https://github.com/documenso/documenso/issues/3180
func (f *fixture) testDeclineAfterSigning(t *testing.T, home, api *client.Client) {
	f.requireUnchangedAfterSigning(t, home, api, client.ActionRequest{Type: client.StepDecline, PartyID: "p1"})
}

// https://github.com/OpenSignLabs/OpenSign/pull/1374
func (f *fixture) testSimultaneousSigners(t *testing.T) {
	signs := []client.ActionRequest{newSign("p1"), newSign("p2")}
	for index := range signs {
		signs[index].Files, signs[index].Metadata = []client.File{newFile()}, map[string]string{"field": signs[index].PartyID}
	}
	id := createEnvelope(t, f.a, newRequest(1, 1))
	_, failures := f.applyConcurrently(t, id, signs...)
	require.Empty(t, failures)
	steps := f.getVerifiedRecord(t, f.b, id).Steps[1:]
	require.ElementsMatch(t, []string{"p1", "p2"}, []string{steps[0].Metadata["field"], steps[1].Metadata["field"]})
	require.ElementsMatch(t, []client.Hash{signs[0].Files[0].SHA256, signs[1].Files[0].SHA256}, []client.Hash{steps[0].Files[0].SHA256, steps[1].Files[0].SHA256})

	// Both signers derive their file from version 1, so the second file is stale.
	signs[0].ExpectedVersion, signs[1].ExpectedVersion = 1, 1
	_, failures = f.applyConcurrently(t, createEnvelope(t, f.a, newRequest(1, 1)), signs...)
	require.Len(t, failures, 1)
	requireCode(t, client.CodeVersionConflict, failures[0])
}

// https://github.com/documenso/documenso/pull/1721
func (f *fixture) testDoubleCall(t *testing.T) {
	feedAtA, feedAtB := newConsumer(t, f.a, client.CursorNow), newConsumer(t, f.b, client.CursorNow)
	id, sign := createEnvelope(t, f.a, newRequest(1, 2)), newSign("p1")
	sign.IdempotencyKey = "p1-signs"
	receipts, failures := f.applyConcurrently(t, id, sign, sign)
	require.Empty(t, failures)
	require.Equal(t, receipts[0].StepHash, receipts[1].StepHash)
	applyAction(t, f.b, id, newSign("p2"))
	events := feedAtA.readUntil(t, f.a, id, 3)
	require.Equal(t, []string{"", "p1", "p2"}, []string{events[0].PartyID, events[1].PartyID, events[2].PartyID})
	require.Equal(t, events, feedAtB.readUntil(t, f.b, id, 3))
}

// https://github.com/docusealco/docuseal/issues/443
func (f *fixture) testFeedReplay(t *testing.T, home, api *client.Client) {
	feed, request := newConsumer(t, api, client.CursorNow), newRequest(1, 2, 2, 3)
	request.Parties[2].Role = client.RoleApprover
	id := createEnvelope(t, home, request)
	records := []*client.Record{f.getVerifiedRecord(t, api, id)}
	for _, action := range []client.ActionRequest{
		newSign("p1"), {Type: client.StepApprove, PartyID: "p3"}, newReassign("p2", newEmail()), newSign("p2"), {Type: client.StepDecline, PartyID: "p4"},
	} {
		applyAction(t, api, id, action)
		records = append(records, f.getVerifiedRecord(t, api, id))
	}
	outcomes := map[client.StepType]client.PartyStatus{
		client.StepSign: client.PartySigned, client.StepApprove: client.PartyApproved, client.StepDecline: client.PartyDeclined,
	}
	statuses := map[string]client.PartyStatus{"p1": client.PartyWaiting, "p2": client.PartyWaiting, "p3": client.PartyWaiting, "p4": client.PartyWaiting}
	for index, event := range feed.readUntil(t, api, id, len(records)) {
		if outcome := outcomes[event.Type]; outcome != "" {
			statuses[event.PartyID] = outcome
		}
		for _, partyID := range event.PendingPartyIDs {
			statuses[partyID] = client.PartyPending
		}
		for _, party := range records[index].Parties {
			require.Equal(t, party.Status, statuses[party.ID], "party %s at version %d", party.ID, event.Version)
		}
	}
}

// https://github.com/documenso/documenso/issues/3104
func TestReportUnsealedEnvelopeStaysListedAndFinishesAfterSiteDeath(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	id := createEnvelope(t, f.a, newManualRequest(1), newSign("p1"))
	unsealed := client.ListQuery{Status: client.StatusAwaitingSeal}
	requireListed(t, f.a, unsealed, id)
	// The first sealer stops after its upload.
	_, err := f.a.UploadFile(t.Context(), newFile())
	require.NoError(t, err)

	f.ApplyFaults("kill a")
	waitUntil(t, "site b lists the envelope without site a", func() bool {
		summaries, isComplete := readList(t, f.b, unsealed)
		return !isComplete && len(summaries) == 1 && summaries[0].ID == id
	})
	require.Equal(t, client.StatusCompleted, applyAction(t, f.b, id, newSeal()).Status)
	f.ApplyFaults("start a")
	requireListed(t, f.a, unsealed)
	require.Equal(t, client.StatusCompleted, f.getVerifiedRecord(t, f.a, id).Status)
}

// replyDropper delivers each request and discards its response.
type replyDropper struct{}

func (replyDropper) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	return nil, errors.Join(errors.New("the reply was dropped"), response.Body.Close())
}

// newSingleAttemptClient returns a client of one site that does not retry. transport may be nil.
func (f *fixture) newSingleAttemptClient(t *testing.T, site string, transport http.RoundTripper) *client.Client {
	options, err := clusterclient.NewOptions(f.File)
	require.NoError(t, err)
	options.Token, options.DisableRetries, options.Transport = f.File.Tokens[testcluster.Tenant], true, transport
	api, err := client.New(options)
	require.NoError(t, err)
	api, err = api.RestrictToSite(site)
	require.NoError(t, err)
	return api
}

// https://github.com/docusign/docusign-esign-node-client/issues/238
func TestReportCreateWithLostReplyIsRepeatedAfterFailover(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	request := newRequest(1)
	request.IdempotencyKey, request.ExternalID, request.ExpiresAt = "lease-17", "order-17", time.Now().Add(3*time.Second)
	query, lossy := client.ListQuery{ExternalID: request.ExternalID}, f.newSingleAttemptClient(t, "a", replyDropper{})
	var created []client.EnvelopeSummary
	waitUntil(t, "the create has taken effect", func() bool {
		_, err := lossy.CreateEnvelope(t.Context(), request)
		require.Error(t, err)
		created = readCompleteList(t, f.b, query)
		return len(created) > 0
	})

	f.ApplyFaults("kill a")
	id := createEnvelope(t, f.b, request)
	require.Equal(t, created[0].ID, id)
	// The new home also takes over the expiry.
	require.Equal(t, client.StatusExpired, newConsumer(t, f.b, "").readUntil(t, f.b, id, 2)[1].Status)
	summaries, _ := readList(t, f.b, query)
	require.Equal(t, []string{id}, getIDs(summaries))
}

// https://github.com/linuxfoundation/easycla/issues/4254
func TestReportRecordIsNeverServedWithoutItsDocument(t *testing.T) {
	// The document needs 3 s to cross the link, and its record a few milliseconds.
	f := startFixture(t, testcluster.Options{WANBandwidthMbit: 16})
	content := make([]byte, 6<<20)
	rand.Read(content)
	document, request := client.NewFile("large.pdf", content), newRequest(1)
	request.Documents = []client.File{document.GetReference()}
	_, err := f.a.CreateEnvelope(t.Context(), request)
	requireCode(t, client.CodeFileNotFound, err)

	f.ApplyFaults("cut a b")
	f.WaitForState("a", client.StateAlone)
	request.Documents = []client.File{document}
	id := createEnvelope(t, f.a, request, newSign("p1"))
	f.ApplyFaults("heal")
	newConsumer(t, f.b, "").readUntil(t, f.b, id, 2)
	f.ApplyFaults("cut a b")
	if _, err := f.newSingleAttemptClient(t, "b", nil).GetEnvelope(t.Context(), id); err != nil {
		requireCode(t, client.CodeUnavailable, err)
		f.ApplyFaults("heal")
	} else {
		t.Log("the document arrived before the second cut")
	}
	f.getVerifiedRecord(t, f.b, id)
	var downloaded bytes.Buffer
	_, err = f.b.DownloadFile(t.Context(), document.SHA256, &downloaded)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, downloaded.Bytes()))
}

// https://github.com/documenso/documenso/issues/1848
func TestReportPurgeReachesReturningSiteAndKeepsSharedFiles(t *testing.T) {
	f := startFixture(t, testcluster.Options{FileGracePeriod: time.Second, GCInterval: 300 * time.Millisecond})
	keptRequest, request := newRequest(1), newRequest(1)
	shared, private := keptRequest.Documents[0], request.Documents[0]
	request.Documents = append(request.Documents, shared)
	keptID, id := createEnvelope(t, f.a, keptRequest), createEnvelope(t, f.a, request, newSign("p1"))

	f.ApplyFaults("kill b")
	requireCode(t, client.CodeUnavailable, f.newSingleAttemptClient(t, "a", nil).PurgeEnvelope(t.Context(), id))
	f.ApplyFaults("start b")
	require.NoError(t, f.a.PurgeEnvelope(t.Context(), id))
	for _, api := range f.getSiteClients() {
		_, err := api.GetEnvelope(t.Context(), id)
		requireCode(t, client.CodePurged, err)
		requireListed(t, api, client.ListQuery{}, keptID)
		waitUntil(t, "the purged envelope's own file is collected", func() bool {
			_, err := api.DownloadFile(t.Context(), private.SHA256, io.Discard)
			return client.HasCode(err, client.CodeNotFound)
		})
		_, err = api.DownloadFile(t.Context(), shared.SHA256, io.Discard)
		require.NoError(t, err)
	}
}
