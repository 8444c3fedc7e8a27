package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// Each transfer in this file needs the link for longer than the timeout of a call or a request.

// newMultipartCreate carries documentCount new documents of documentSize bytes.
func (s *fixture) newMultipartCreate(documentCount, documentSize int) scenario.AttemptFunc {
	request := s.Recorder.NewRequest(client.StepCreate)
	request.Parties, request.IsMultipart = workload.NewParties(2), true
	for range documentCount {
		request.Files = append(request.Files, history.NewFile(documentSize))
	}
	return s.NewWrite("", request)
}

// createLongEnvelope creates an envelope at site a with viewCount views of 8 KB each. The requests are not recorded.
func (s *fixture) createLongEnvelope(document history.File, viewCount int) string {
	s.t.Helper()
	siteClient, metadata := s.NewSiteClient("a"), map[string]string{}
	for index := range 8 {
		metadata[fmt.Sprint("field", index)] = strings.Repeat("x", 1000)
	}
	envelopeID := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
	var views errgroup.Group
	views.SetLimit(8)
	for range viewCount {
		views.Go(func() error {
			_, err := siteClient.ApplyAction(s.t.Context(), envelopeID, client.ActionRequest{Type: client.StepView, PartyID: "p1", Metadata: metadata})
			return err
		})
	}
	require.NoError(s.t, views.Wait())
	return envelopeID
}

func (s *fixture) requireVersion(site, envelopeID string, expectedVersion int) {
	s.t.Helper()
	siteClient := s.NewSiteClient(site)
	var record *client.Record
	s.WaitUntil("the envelope is readable at site "+site, func() (err error) {
		record, err = siteClient.GetEnvelope(s.t.Context(), envelopeID)
		return err
	})
	require.Equal(s.t, expectedVersion, record.Version)
}

func TestRebuildCompletesOnSlowLink(t *testing.T) {
	// Each of the 12 shards gets about 400 KB, so the first pages of all need the link for 6 s.
	const envelopeCount, viewCount = 120, 5
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(4), func(options *testcluster.Options) { options.ShardCount = 12 }), t}
	s.InjectFaults("wipe b")
	document := history.NewFile(scenario.SmallFileSize)
	var envelopeIDs []string
	s.WaitForState("a", client.StateAlone)
	for range envelopeCount {
		envelopeIDs = append(envelopeIDs, s.createLongEnvelope(document, viewCount))
	}
	s.InjectFaults("start b")
	s.WaitForRecovery()
	for _, envelopeID := range envelopeIDs {
		s.requireVersion("b", envelopeID, 1+viewCount)
	}
}

func TestEnvelopeWithManyOwedFilesIsSignedOnSlowLink(t *testing.T) {
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(30), scenario.WithoutCleanup), t}
	s.InjectFaults("kill b")
	s.WaitForState("a", client.StateAlone)
	envelopeID := s.WaitForSuccess("a", s.newMultipartCreate(60, 400_000)).EnvelopeID
	s.InjectFaults("hold bulk", "start b")
	s.WaitForStatus("b", "lacks only files", func(status client.SiteStatus) bool {
		return status.ShardsUnavailable == 0 && status.RecordsOwed == 0 && status.FilesOwed > 0
	})
	s.InjectFaults("heal")
	require.Equal(t, client.TwoSite, s.WaitForSuccess("a", s.NewAction(envelopeID, client.StepSign)).Durability)
	s.finishCatchUp()
}

func TestExpressCopyOfLongEnvelopeCompletesOnSlowLink(t *testing.T) {
	const viewCount = 600
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(8), scenario.WithoutCleanup, func(options *testcluster.Options) { options.ShardCount = 1 }), t}
	document := history.NewFile(scenario.SmallFileSize)
	s.WaitForSuccess("a", s.NewCreate(document))
	// A step whose file is held back keeps site b from ingesting the log, so only express copies can deliver the later steps.
	s.InjectFaults("hold bulk")
	s.RequireRefusals("a", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
	s.InjectFaults("kill b")
	s.WaitForState("a", client.StateAlone)
	envelopeID := s.createLongEnvelope(document, viewCount)
	s.InjectFaults("start b")
	signature := s.NewAction(envelopeID, client.StepSign)
	s.WaitUntil("the signature is two_site", func() error {
		if attempt := s.SendOnce("a", signature); attempt.Durability != client.TwoSite {
			return fmt.Errorf("last attempt: %s", attempt)
		}
		return nil
	})
	s.InjectFaults("wipe a")
	s.WaitUntil("site a is declared destroyed", func() error {
		_, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "b")
		return err
	})
	s.requireVersion("b", envelopeID, viewCount+2)
}

// newSingleAttemptClient returns a client of site a that does not retry.
func newSingleAttemptClient(t *testing.T, s *scenario.Scenario) *client.Client {
	t.Helper()
	options, err := clusterclient.NewOptions(s.File)
	require.NoError(t, err)
	options.Token, options.DisableRetries = s.File.Tokens[testcluster.Tenant], true
	created, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(created.CloseIdleConnections)
	restricted, err := created.RestrictToSite("a")
	require.NoError(t, err)
	return restricted
}

func TestCreateWithManyPartsCompletesOnSlowLink(t *testing.T) {
	s := scenario.Start(t, scenario.WithBandwidthMbit(20), scenario.WithoutCleanup)
	siteClient := newSingleAttemptClient(t, s)
	var receipt client.Receipt
	s.WaitUntil("one attempt creates an envelope with new documents", func() (err error) {
		request := client.CreateRequest{Parties: workload.NewParties(1)}
		for index := range 60 {
			request.Documents = append(request.Documents, client.NewFile(fmt.Sprint("document", index), history.NewFile(400_000).GetContent()))
		}
		receipt, err = siteClient.CreateEnvelope(t.Context(), request)
		return err
	})
	require.Equal(t, client.TwoSite, receipt.Durability)
}

func TestLargeUploadCompletesOnSlowLink(t *testing.T) {
	s := scenario.Start(t, scenario.WithBandwidthMbit(2), scenario.WithoutCleanup)
	siteClient := newSingleAttemptClient(t, s)
	var receipt client.FileReceipt
	s.WaitUntil("one attempt uploads a new file", func() (err error) {
		receipt, err = siteClient.UploadFile(t.Context(), client.NewFile("document", history.NewFile(2_500_000).GetContent()))
		return err
	})
	require.Equal(t, client.TwoSite, receipt.Durability)
}

func TestSimultaneousLargeUploadsDoNotTimeOut(t *testing.T) {
	s := scenario.Start(t, scenario.WithBandwidthMbit(4), scenario.WithoutCleanup)
	uploads, ctx := errgroup.WithContext(t.Context())
	for range 12 {
		siteClient, file := newSingleAttemptClient(t, s), client.NewFile("document", history.NewFile(1_200_000).GetContent())
		uploads.Go(func() error {
			_, err := siteClient.UploadFile(ctx, file)
			if refusal, isProblem := errors.AsType[*client.Problem](err); isProblem && refusal.Status == http.StatusTooManyRequests {
				return nil
			}
			return err
		})
	}
	require.NoError(t, uploads.Wait())
}

func TestRepeatedUploadUsesTheTransferOfAnEarlierAttempt(t *testing.T) {
	// The file needs the link for 6 s.
	const attemptTimeout = 4 * time.Second
	s := scenario.Start(t, scenario.WithBandwidthMbit(4), scenario.WithoutCleanup)
	file := history.NewFile(3_000_000)
	upload := s.WaitForSuccess("a1", func(target history.Target) *history.Operation {
		ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
		defer cancel()
		return s.Recorder.UploadFile(ctx, target, file)
	})
	require.Equal(t, client.TwoSite, upload.Durability)
}

func TestRelayedUploadCompletesOnSlowLink(t *testing.T) {
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(4), scenario.WithoutCleanup), t}
	s.InjectFaults("cut a1 b")
	s.waitForFirstNode("a1 is degraded", func(node diagnostics.NodeReport) bool { return node.DegradedReason != "" })
	nodeClient, err := client.New(client.Options{Token: s.File.Tokens[testcluster.Tenant], DisableRetries: true, Sites: []client.Site{{Name: "a", URLs: []string{s.GetNode("a1").URL}}}})
	require.NoError(t, err)
	defer nodeClient.CloseIdleConnections()
	var receipt client.FileReceipt
	s.WaitUntil("one attempt uploads a new file", func() (err error) {
		receipt, err = nodeClient.UploadFile(t.Context(), client.NewFile("document", history.NewFile(3_500_000).GetContent()))
		return err
	})
	require.Equal(t, client.TwoSite, receipt.Durability)
	s.InjectFaults("heal")
}
