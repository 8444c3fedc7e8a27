package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// The record backlog needs the link for 200 s, which is longer than any wait of a test.
const recordBacklogBandwidthMbit, recordBacklogCount, recordMetadataKB = 1, 625, 40

// knownBugTimeout replaces testcluster.Timeout for a wait that is expected to fail.
const knownBugTimeout = 8 * time.Second

func startSlowSingleShard(t *testing.T) *fixture {
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(recordBacklogBandwidthMbit), scenario.WithoutCleanup,
		func(options *testcluster.Options) { options.ShardCount = 1 }), t}
	return s
}

// createRecordBacklog creates large envelopes with one document at site a, once it is alone. The requests are not recorded.
func (s *fixture) createRecordBacklog() {
	s.t.Helper()
	s.WaitForState("a", client.StateAlone)
	siteClient, metadata := s.NewSiteClient("a"), map[string]string{}
	for index := range recordMetadataKB {
		metadata[fmt.Sprint("field", index)] = strings.Repeat("x", 1000)
	}
	var creates errgroup.Group
	creates.SetLimit(8)
	for range recordBacklogCount {
		creates.Go(func() error {
			_, err := siteClient.CreateEnvelope(s.t.Context(), client.CreateRequest{
				Parties: workload.NewParties(1), Documents: []client.File{client.NewFile("document", []byte("lease"))}, Metadata: metadata,
			})
			return err
		})
	}
	require.NoError(s.t, creates.Wait())
}

// startRecordCatchUp returns once site b has ingested a part of the record backlog, and so the Takeover before it.
func (s *fixture) startRecordCatchUp() {
	s.t.Helper()
	s.CreateEnvelope("b")
	s.killAndAwaitHandoff("b")
	s.createRecordBacklog()
	s.InjectFaults("start b")
	s.WaitForStatus("b", "has ingested a part of the backlog", func(status client.SiteStatus) bool {
		return status.ShardsUnavailable == 0 && 0 < status.RecordsOwed && status.RecordsOwed < recordBacklogCount
	})
}

func (s *fixture) waitForTwoSite(site string, attempt scenario.AttemptFunc) (operation *history.Operation) {
	s.t.Helper()
	s.WaitUntil("site "+site+" answers two_site", func() error {
		if operation = s.SendOnce(site, attempt); operation.Durability != client.TwoSite {
			return errors.New(operation.String())
		}
		return nil
	})
	return operation
}

// createTwoSiteEnvelope uses a new key for each attempt, as CreateEnvelope does.
func (s *fixture) createTwoSiteEnvelope(site string) string {
	s.t.Helper()
	return s.waitForTwoSite(site, func(target history.Target) *history.Operation { return s.NewCreate(history.NewFile(100))(target) }).EnvelopeID
}

// requireSigningDuringCatchUp reads and changes new envelopes and envelopeIDs at both sites, before the backlog has arrived.
func (s *fixture) requireSigningDuringCatchUp(envelopeIDs ...string) {
	s.t.Helper()
	for _, envelopeID := range append(envelopeIDs, s.createTwoSiteEnvelope("a"), s.createTwoSiteEnvelope("b")) {
		for _, site := range history.Sites {
			version := s.waitForTwoSite(site, s.NewAction(envelopeID, client.StepView)).Result.Version
			require.Equal(s.t, version, s.WaitForSuccess(history.GetPeerSite(site), s.NewRead(envelopeID)).Result.Version)
		}
	}
	status := s.WaitForStatus("b", "reaches site a", func(status client.SiteStatus) bool {
		return status.State != client.StateAlone && status.ShardsUnavailable == 0
	})
	require.Positive(s.t, status.RecordsOwed, "the requests succeeded only after the backlog had arrived")
}

func (s *fixture) requireAnswerBeforeKnownBugTimeout(site string, attempt scenario.AttemptFunc) {
	s.t.Helper()
	const retryDelay = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(s.t.Context(), knownBugTimeout)
	defer cancel()
	for operation := s.SendOnce(site, attempt); operation.IsRetryable(); operation = s.SendOnce(site, attempt) {
		require.True(s.t, history.Sleep(ctx, retryDelay), "no final answer after %s: %s", knownBugTimeout, operation)
	}
}

func TestBothSitesSignDuringRecordCatchUp(t *testing.T) {
	s := startSlowSingleShard(t)
	envelopeID := s.CreateEnvelope("a")
	s.startRecordCatchUp()
	s.requireSigningDuringCatchUp(envelopeID)
}

func TestSiteSignsWhileSecondTakeoverIsBehindBacklog(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][2]string{"pause": {"pause b", "resume b"}, "restart": {"kill b", "start b"}} {
		t.Run(name, func(t *testing.T) {
			s := startSlowSingleShard(t)
			s.startRecordCatchUp()
			envelopeID := s.createTwoSiteEnvelope("b")
			s.requireSigningDuringCatchUp(envelopeID)
			s.InjectFaults(commands[0])
			s.ViewEnvelope("a", envelopeID)
			s.InjectFaults(commands[1])
			s.requireSigningDuringCatchUp(envelopeID)
		})
	}
}

func TestOpenEnvelopeIsSignedDuringCatchUpWithoutWitness(t *testing.T) {
	s := startSlowSingleShard(t)
	envelopeIDs := []string{s.CreateEnvelope("a"), s.CreateEnvelope("b")}
	s.InjectFaults("kill witness", "cut a b")
	s.createRecordBacklog()
	s.InjectFaults("heal")
	s.requireSigningDuringCatchUp(envelopeIDs...)
}

func TestReturnedSiteSignsItsEnvelopeInCutDuringCatchUp(t *testing.T) {
	s := startSlowSingleShard(t)
	s.startRecordCatchUp()
	s.requireSigningDuringCatchUp()
	envelopeID := s.createTwoSiteEnvelope("b")
	s.InjectFaults("cut a b")
	s.WaitForSuccess("b", s.NewAction(envelopeID, client.StepView))
}

func TestWitnessThatStartsDuringCutGrants(t *testing.T) {
	s := startSlowSingleShard(t)
	envelopeIDs := map[string]string{"a": s.CreateEnvelope("a"), "b": s.CreateEnvelope("b")}
	s.InjectFaults("kill witness", "cut a b")
	for _, site := range history.Sites {
		// The receipt shows that the site has detached.
		s.CreateEnvelope(site)
	}
	s.InjectFaults("start witness")
	for site, envelopeID := range envelopeIDs {
		s.WaitForSuccess(site, s.NewAction(envelopeID, client.StepView))
	}
}

func TestPurgeCompletesDuringRecordCatchUp(t *testing.T) {
	knownbug.AllowFailure(t, "K34", "no final answer after")
	s := startSlowSingleShard(t)
	envelopeID := s.createVoidedEnvelope("a")
	s.startRecordCatchUp()
	s.requireAnswerBeforeKnownBugTimeout("a", s.NewPurge(envelopeID))
}
