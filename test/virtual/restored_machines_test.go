package virtual

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

var bothSites = []string{"a", "b"}

func newKeyedCreate(key string) client.CreateRequest {
	return client.CreateRequest{IdempotencyKey: key, Title: key, Parties: workload.NewParties(2), Documents: []client.File{client.NewFile("lease.txt", []byte(key))}}
}

func requireProblemStatus(t *testing.T, expectedStatus int, err error) {
	t.Helper()
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, expectedStatus, problem.Status, "%v", err)
}

func newStrictClient(t *testing.T, s *scenario.Scenario, site string) *client.Client {
	options, err := clusterclient.NewOptions(s.File)
	require.NoError(t, err)
	options.Token, options.DisableRetries, options.StrictRepeats = s.File.Tokens[testcluster.Tenant], true, client.StrictAlways
	unrestricted, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(unrestricted.CloseIdleConnections)
	restricted, err := unrestricted.RestrictToSite(site)
	require.NoError(t, err)
	return restricted
}

func TestStrictRepeatOfAForgottenCreateWaitsForRecovery(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeIDs := createOpenEnvelopes(s, "a", "b")
		s.InjectFaults("kill b")
		viewEnvelopes(s, "a", envelopeIDs)
		s.InjectFaults("cut a witness", "snapshot a")
		create := newKeyedCreate("forgotten")
		bulk := client.BulkRequest{IdempotencyKey: "bulk", Documents: create.Documents, Rows: []client.BulkRow{{Parties: create.Parties}}}
		_, err := s.NewSiteClient("a").CreateEnvelope(t.Context(), create)
		require.NoError(t, err)
		require.NoError(t, s.NewSiteClient("a").SendBulk(t.Context(), bulk, func(client.BulkResult) error { return nil }))
		s.InjectFaults("restore a", "heal", "start a", "start b")
		s.WaitForRecovery()
		for _, site := range bothSites {
			strict := newStrictClient(t, s, site)
			_, err = strict.CreateEnvelope(t.Context(), create)
			requireProblemStatus(t, http.StatusServiceUnavailable, err)
			requireProblemStatus(t, http.StatusServiceUnavailable, strict.SendBulk(t.Context(), bulk, func(client.BulkResult) error { return nil }))
		}
		require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "a", true))
		s.WaitForRecovery()
		_, err = newStrictClient(t, s, "b").CreateEnvelope(t.Context(), create)
		require.NoError(t, err)
	}, useOneShard)
}

func useOneShard(options *testcluster.Options) { options.ShardCount = 1 }

func TestRestoredSiteWithAGrantAndNoHomesDoubtsUnknownEnvelopes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.DrainSite(t.Context(), "a"))
		s.InjectFaults("cut a b")
		// Site a detaches and obtains the witness's grant.
		time.Sleep(4 * time.Second)
		s.InjectFaults("cut a witness", "snapshot a")
		s.CreateEnvelope("a")
		s.InjectFaults("restore a", "heal", "start a")
		s.WaitUntil("the status advises the recovery of site a, and its list is incomplete", func() error {
			page, err := s.NewSiteClient("a").ListEnvelopes(t.Context(), client.ListQuery{})
			require.NoError(t, err)
			require.False(t, page.IsComplete)
			if len(page.Envelopes) == 0 || !s.Recorder.IsDiskConfirmationAdvised(t.Context(), "a") {
				return fmt.Errorf("the list has %d envelopes", len(page.Envelopes))
			}
			return nil
		})
	}, useOneShard)
}

func TestFileOfAForgottenStepIsUnavailableUntilRecovery(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		keptFile, forgottenFile := history.NewFile(scenario.SmallFileSize), history.NewFile(scenario.SmallFileSize)
		id := s.WaitForSuccess("a", s.NewCreate(keptFile)).EnvelopeID
		s.InjectFaults("kill b")
		s.ViewEnvelope("a", id)
		s.InjectFaults("cut a witness", "snapshot a")
		s.WaitForSuccess("a", s.NewAction(id, client.StepSign, forgottenFile))
		s.InjectFaults("restore a", "heal", "start a", "start b")
		s.WaitForRecovery()
		for _, site := range bothSites {
			s.RequireRefusals(site, s.NewDownload(forgottenFile))
			s.WaitForSuccess(site, s.NewDownload(keptFile))
		}
		require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "a", true))
		require.Equal(t, http.StatusNotFound, s.WaitForAnswer("b", s.NewDownload(forgottenFile)).Status)
	}, useOneShard)
}

// requireDoubt requires that neither site serves or lists doubtedIDs, and that the status asks for the recovery of site a.
func requireDoubt(t *testing.T, s *scenario.Scenario, doubtedIDs []string) {
	t.Helper()
	for _, site := range bothSites {
		s.RequireUnavailable(site, doubtedIDs...)
		page, err := s.NewSiteClient(site).ListEnvelopes(t.Context(), client.ListQuery{})
		require.NoError(t, err)
		require.False(t, page.IsComplete, "the list of site %s", site)
		require.Empty(t, page.Envelopes)
	}
	require.True(t, s.Recorder.IsRecoveryAdvised(t.Context(), "a"))
}

func TestDoubtOfRestoredMachinesOutlastsLaterFaults(t *testing.T) {
	const expiryDelay = 8 * time.Second
	// Each stage lasts scenario.RefusalDuration, in which both sites must refuse all requests for the doubted envelopes.
	for name, stages := range map[string][][]string{
		"takeover by a":         {{"kill b"}, {"start b"}},
		"takeover by b":         {{"kill a"}, {"start a"}},
		"rebuild of a":          {{"wipe a", "start a"}},
		"rebuild of b":          {{"wipe b", "start b"}},
		"power loss of both":    {{"power-off a", "power-off b", "start a", "start b"}},
		"power loss of b alone": {{"kill a"}, {"power-off b", "start a", "start b"}},
		"second restore of a":   {{"restore a", "start a"}},
		"restore of b":          {{"restore b", "start b"}},
		"rebuild of both":       {{"kill a", "kill b", "wipe a1", "wipe a2", "wipe b1", "wipe b2", "start a", "start b"}, {}},
		"lost witness disk":     {{"wipe witness", "start witness"}, {"kill a"}, {"start a"}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				var doubtedIDs []string
				createExpiringEnvelope := func(site string) {
					create := newKeyedCreate(fmt.Sprint("key", len(doubtedIDs)))
					create.ExpiresAt = time.Now().Add(expiryDelay)
					receipt, err := s.NewSiteClient(site).CreateEnvelope(t.Context(), create)
					require.NoError(t, err)
					doubtedIDs = append(doubtedIDs, receipt.EnvelopeID)
				}
				createExpiringEnvelope("a")
				createExpiringEnvelope("b")
				s.InjectFaults("snapshot b", "kill b")
				viewEnvelopes(s, "a", doubtedIDs)
				createExpiringEnvelope("a")
				keptFeed, err := s.NewSiteClient("a").ReadEvents(t.Context(), client.EventQuery{})
				require.NoError(t, err)
				s.InjectFaults("cut a witness", "snapshot a")
				createExpiringEnvelope("a")
				var attempts []scenario.AttemptFunc
				for _, id := range doubtedIDs {
					s.WaitForSuccess("a", s.NewAction(id, client.StepVoid))
					for _, attempt := range []scenario.AttemptFunc{s.NewRead(id), s.NewAction(id, client.StepView), s.NewPurge(id)} {
						attempts = append(attempts, attempt, func(history.Target) *history.Operation { return s.SendOnce("b", attempt) })
					}
				}
				forgottenFeed, err := s.NewSiteClient("a").ReadEvents(t.Context(), client.EventQuery{})
				require.NoError(t, err)

				s.InjectFaults("restore a", "heal", "start a", "start b")
				s.RequireRefusals("a", attempts...)
				s.WaitForRecovery()
				for _, faults := range stages {
					s.InjectFaults(faults...)
					s.RequireRefusals("a", attempts...)
				}
				// A site that has lost the disks of a quorum does not return to in_sync, but its shards serve.
				for _, site := range bothSites {
					s.WaitUntil("site "+site+" lists envelopes", func() error {
						_, err := s.NewSiteClient(site).ListEnvelopes(t.Context(), client.ListQuery{})
						return err
					})
				}
				if !slices.Contains([]string{"second restore of a", "restore of b", "rebuild of both"}, name) {
					s.WaitForRecovery()
				}
				require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeDraining))
				requireDoubt(t, s, doubtedIDs)
				for _, site := range bothSites {
					feed, err := s.NewSiteClient(site).ReadEvents(t.Context(), client.EventQuery{Cursor: keptFeed.Cursor})
					require.NoError(t, err)
					for _, event := range feed.Events {
						require.NotEqual(t, client.StatusExpired, event.Status)
					}
				}
				// These creates reuse the log positions of the forgotten steps.
				newIDs := createOpenEnvelopes(s, "a")
				for _, site := range bothSites {
					feed, err := s.NewSiteClient(site).ReadEvents(t.Context(), client.EventQuery{Cursor: forgottenFeed.Cursor})
					if err != nil {
						require.ErrorContains(t, err, "the cursor follows events that this cluster no longer has")
						continue
					}
					for _, id := range newIDs {
						require.True(t, slices.ContainsFunc(feed.Events, func(event client.Event) bool { return event.EnvelopeID == id }), "the feed skips envelope %s", id)
					}
				}
			}, useOneShard)
		})
	}
}
