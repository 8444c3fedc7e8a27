package virtual

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/export"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func requireErrorCode(t *testing.T, err error, code client.Code) {
	t.Helper()
	require.True(t, client.HasCode(err, code), "expected code %s, got %v", code, err)
}

func readEventIDs(t *testing.T, api *client.Client) (eventIDs []string) {
	for cursor := ""; ; {
		page, err := api.ReadEvents(t.Context(), client.EventQuery{Cursor: cursor})
		require.NoError(t, err)
		if cursor = page.Cursor; len(page.Events) == 0 {
			return eventIDs
		}
		for _, event := range page.Events {
			eventIDs = append(eventIDs, event.ID)
		}
	}
}

func TestRestoreKeepsIDsKeysSealsAndHolds(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		leases := completeLeases(t, s.Cluster, 4)
		administrator, err := openKeyAdministrator(s.Cluster)
		require.NoError(t, err)
		require.NoError(t, administrator.RotateSealKey(ctx))
		leases = append(leases, completeLeases(t, s.Cluster, 2)...)
		open, purged, held := createLease(t, api), leases[0], leases[1]
		otherAPI := api.WithToken(s.File.Tokens["other"])
		signLease(t, otherAPI, createLease(t, otherAPI))
		sendNotices(t, api, newRandomContent(100<<10), 5)
		require.NoError(t, errors.Join(api.PlaceHold(ctx, held.id, "case-1"), api.PlaceHold(ctx, held.id, "case-2")))
		f.runBackup(s.Cluster)
		require.NoError(t, errors.Join(api.ReleaseHold(ctx, held.id, "case-1"), api.PurgeEnvelope(ctx, purged.id)))
		_, err = s.GetOperator().UpdateTenant(ctx, "other", client.TenantUpdate{RetainSeconds: new(int64(86400)), Holds: []string{"inquiry"}, QuotaBytes: new(int64(1))})
		require.NoError(t, err)
		require.EqualValues(t, 2, f.runBackup(s.Cluster)[backup.OutcomePolicies])
		records, otherRecords, eventIDs := readAllRecords(t, api), readAllRecords(t, otherAPI), readEventIDs(t, otherAPI)
		s.ApplyFaults("wipe a", "wipe b", "wipe witness")

		restored := startNewCluster(t, s.Cluster)
		api = restored.NewClient()
		_, err = f.restoreInto(restored, backup.RestoreOptions{})
		require.ErrorContains(t, err, "--confirm-data-loss")
		_, err = api.GetEnvelope(ctx, held.id)
		requireErrorCode(t, err, client.CodeNotFound)
		counts, err := f.restoreInto(restored, backup.RestoreOptions{IsDataLossConfirmed: true})
		require.NoError(t, err)
		require.Subset(t, counts, map[backup.Outcome]int64{backup.OutcomeRestored: 11, backup.OutcomeRestoredOpen: 1, backup.OutcomePurged: 1})
		require.GreaterOrEqual(t, counts[backup.OutcomeAuditRecords], int64(5))

		otherAPI = api.WithToken(restored.File.Tokens["other"])
		requireRestored(t, restored.NewSiteClient("a"), records...)
		requireRestored(t, restored.NewSiteClient("b"), records...)
		requireRestored(t, otherAPI, otherRecords...)
		require.Len(t, readAllRecords(t, api), len(records))
		require.Equal(t, eventIDs, readEventIDs(t, otherAPI))
		for _, repeated := range leases[1:] {
			receipt, err := api.CreateEnvelope(ctx, repeated.create)
			require.NoError(t, err)
			require.Equal(t, repeated.id, receipt.EnvelopeID)
			signLease(t, api, repeated)
		}
		_, err = api.CreateEnvelope(ctx, purged.create)
		requireErrorCode(t, err, client.CodePurged)
		holds, err := api.ListHolds(ctx, held.id)
		require.NoError(t, err)
		require.Equal(t, []string{"case-2"}, holds)
		requireErrorCode(t, api.PurgeEnvelope(ctx, held.id), client.CodeRetained)
		requireErrorCode(t, otherAPI.PurgeEnvelope(ctx, otherRecords[0].ID), client.CodeRetained)
		tenant, err := restored.GetOperator().GetTenant(ctx, "other")
		require.NoError(t, err)
		require.Equal(t, []any{int64(86400), []string{"inquiry"}, int64(1), int64(1)}, []any{tenant.RetainSeconds, tenant.Holds, tenant.QuotaBytes, tenant.EnvelopeCount})

		restored.WaitUntilHealthy()
		restored.ApplyFaults("kill " + open.id[:1])
		signLease(t, api, open)
		_, err = f.newSession(restored).RunBackup(ctx, backup.RunOptions{})
		require.ErrorIs(t, err, backup.ErrForeignRepository)
	})
}

func TestMassPurgeIsRecoveredByExportAndIntoNewCluster(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		leases := completeLeases(t, s.Cluster, 13)
		otherAPI := api.WithToken(s.File.Tokens["other"])
		otherLease := signLease(t, otherAPI, createLease(t, otherAPI))
		f.runBackup(s.Cluster)
		mailerToken, err := provision.IssueToken(admin.FindOperatorDirectory(s.Directory), auth.Claims{TenantName: testcluster.Tenant, Scopes: auth.ScopeRead | auth.ScopeWrite}, time.Hour)
		require.NoError(t, err)
		for _, refused := range leases {
			requireErrorCode(t, api.WithToken(mailerToken).PurgeEnvelope(ctx, refused.id), client.CodeForbidden)
		}
		require.NoError(t, api.PurgeEnvelope(ctx, leases[0].id))
		records := readAllRecords(t, api)
		require.Len(t, records, len(leases)-1)
		time.Sleep(time.Second)
		selection := backup.Selection{TenantName: testcluster.Tenant, PurgedSince: time.Now()}
		time.Sleep(time.Second)
		for _, record := range records {
			require.NoError(t, api.PurgeEnvelope(ctx, record.ID))
		}
		report, err := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsFull: true})
		require.NoError(t, err)
		require.EqualValues(t, 13, report.Counts[backup.OutcomePurged])
		report, err = f.newSession(s.Cluster).PruneRepository(ctx, backup.DefaultPurgeRetention)
		require.NoError(t, err)
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomeRetained: 13}, report.Counts)

		outputDirectory := filepath.Join(s.Directory, "exports")
		_, err = f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{Selection: selection, OutputPath: outputDirectory})
		require.NoError(t, err)
		exports, err := os.ReadDir(outputDirectory)
		require.NoError(t, err)
		require.Len(t, exports, len(records))
		keys, err := api.GetKeys(ctx)
		require.NoError(t, err)
		for _, record := range records {
			exported, err := export.VerifyExport(ctx, filepath.Join(outputDirectory, record.ID+".zip"), keys)
			require.NoError(t, err)
			require.Equal(t, export.KeysTrusted, exported.KeySource)
			require.Equal(t, record.Seal, exported.Record.Seal)
		}

		_, err = f.restoreInto(s.Cluster, backup.RestoreOptions{Selection: selection})
		require.ErrorContains(t, err, "no restore undoes that")
		_, err = api.GetEnvelope(ctx, records[0].ID)
		requireErrorCode(t, err, client.CodePurged)

		s.ApplyFaults("kill a", "kill b")
		restored := startNewCluster(t, s.Cluster)
		api = restored.NewClient()
		_, err = f.restoreInto(restored, backup.RestoreOptions{Selection: selectEnvelopes(t, records[0].ID)})
		require.ErrorContains(t, err, "--purged-since")
		_, err = f.restoreInto(restored, backup.RestoreOptions{Selection: selection})
		require.NoError(t, err)
		requireRestored(t, api, records...)
		_, err = api.GetEnvelope(ctx, leases[0].id)
		requireErrorCode(t, err, client.CodePurged)
		otherAPI = api.WithToken(restored.File.Tokens["other"])
		_, err = otherAPI.GetEnvelope(ctx, otherLease.id)
		require.Error(t, err)
		_, err = f.restoreInto(restored, backup.RestoreOptions{Selection: selectEnvelopes(t, otherLease.id)})
		require.NoError(t, err)
		require.Len(t, readAllRecords(t, otherAPI), 1)
	})
}

func TestWipedSitesAreRestoredFromBackupThatFollowedFailovers(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		var completeRunCount, scannedShardCount atomic.Int64
		session := f.newSession(s.Cluster)
		session.Concurrency = 32
		stopFollowing := s.RunInBackground(func(ctx context.Context) {
			if err := session.FollowCluster(ctx, backup.RunOptions{}, time.Second, func(report backup.Report, err error) {
				if scannedShardCount.Add(report.Counts[backup.OutcomeScannedShards]); err == nil {
					completeRunCount.Add(1)
				}
			}); err != nil {
				t.Error(err)
			}
		})
		waitForNewRun := func() {
			expectedCount := completeRunCount.Load() + 2
			s.ReportTiming("a new complete run", s.WaitUntil("a new run is complete", func() error {
				if count := completeRunCount.Load(); count < expectedCount {
					return fmt.Errorf("%d runs are complete", count)
				}
				return nil
			}), time.Minute)
		}
		s.StartLoad()
		s.WaitForActions(client.TwoSite, "a", "b")
		waitForNewRun()
		shardCount := scannedShardCount.Load()
		for _, sites := range [][2]string{{"a", "b"}, {"b", "a"}} {
			s.InjectFaults("kill " + sites[0])
			s.WaitForActions(client.SingleSite, sites[1])
			waitForNewRun()
			s.InjectFaults("start " + sites[0])
			s.WaitForRecovery()
			waitForNewRun()
		}
		s.StopLoad()
		records := readAllRecords(t, s.NewClient())
		waitForNewRun()
		stopFollowing()
		s.CheckHistory()
		require.Equal(t, shardCount, scannedShardCount.Load(), "a failover must need no full scan")
		require.Empty(t, f.findObjectKeys("locks/"))
		s.ApplyFaults("wipe a", "wipe b", "wipe witness")

		restored := startNewCluster(t, s.Cluster)
		_, err := f.restoreInto(restored, backup.RestoreOptions{IsDataLossConfirmed: true})
		require.NoError(t, err)
		requireRestored(t, restored.NewClient(), records...)
		require.Len(t, readAllRecords(t, restored.NewClient()), len(records))
		restored.WaitUntilHealthy()
	})
}

func newClientWithoutRetries(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	options, err := clusterclient.NewOptions(cluster.File)
	require.NoError(t, err)
	options.Token, options.DisableRetries = cluster.File.Tokens[testcluster.Tenant], true
	api, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(api.CloseIdleConnections)
	return api
}

func TestInterruptedRestoreAnswers503UntilItIsResumed(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx := newBackupFixture(t), t.Context()
		missing, open := completeLeases(t, s.Cluster, 6)[0], createLease(t, s.NewClient())
		f.runBackup(s.Cluster)
		s.ApplyFaults("kill a", "kill b")
		restored := startNewCluster(t, s.Cluster)
		var readCount atomic.Int64
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			// The first read belongs to the verification.
			if operation == "get" && strings.Contains(key, missing.id[1:]) && readCount.Add(1) > 1 {
				return errors.New("connection reset")
			}
			return nil
		})
		_, err := f.restoreInto(restored, backup.RestoreOptions{IsDataLossConfirmed: true})
		require.ErrorContains(t, err, "the restore is unfinished")
		restored.ApplyFaults("stop a", "stop b", "start a", "start b")
		restored.WaitUntilHealthy()

		signLease(t, restored.NewClient(), open)
		for _, site := range []string{"a", "b"} {
			api, err := newClientWithoutRetries(t, restored).RestrictToSite(site)
			require.NoError(t, err)
			_, createErr := api.CreateEnvelope(ctx, missing.create)
			_, readErr := api.GetEnvelope(ctx, missing.id)
			_, actionErr := api.ApplyAction(ctx, missing.id, client.ActionRequest{Type: client.StepVoid})
			_, downloadErr := api.DownloadFile(ctx, missing.sign.Files[0].SHA256, io.Discard)
			_, holdsErr := api.ListHolds(ctx, missing.id)
			for _, err := range []error{createErr, readErr, actionErr, downloadErr, holdsErr, api.PlaceHold(ctx, missing.id, "case-1"), api.PurgeEnvelope(ctx, open.id)} {
				requireErrorCode(t, err, client.CodeUnavailable)
			}
		}
		require.Contains(t, readClusterReport(t, restored).Findings[0].Code, "restore_unfinished")
		_, err = newBackupFixture(t).newSession(restored).RunBackup(ctx, backup.RunOptions{})
		require.ErrorContains(t, err, "is being restored")

		f.store.SetFault(nil)
		counts, err := f.restoreInto(restored, backup.RestoreOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 7, counts[backup.OutcomeRestored]+counts[backup.OutcomeUnchanged])
		require.Positive(t, counts[backup.OutcomeUnchanged])
		createLease(t, restored.NewClient())
		require.Len(t, readAllRecords(t, restored.NewClient()), 8)
	})
}

func TestDamagedRepositoryChangesNothingAndIsRepaired(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		leases := completeLeases(t, s.Cluster, 4)
		sendNotices(t, api, newRandomContent(100<<10), 2)
		require.NoError(t, errors.Join(api.PurgeEnvelope(ctx, leases[3].id), api.PlaceHold(ctx, leases[2].id, "case-1")))
		f.runBackup(s.Cluster)
		restored := startNewCluster(t, s.Cluster)
		intact, bundleKey := f.store.CopyObjects(), f.findEnvelopeObjectKeys(leases[0].id)[0]
		flipBit := func(part string) func(map[string][]byte) {
			key := f.findObjectKeys(part)[0]
			return func(objects map[string][]byte) { objects[key][len(objects[key])-20] ^= 1 }
		}
		deleteObject := func(part string) func(map[string][]byte) {
			key := f.findObjectKeys(part)[0]
			return func(objects map[string][]byte) { delete(objects, key) }
		}
		otherBundleKey := f.findEnvelopeObjectKeys(leases[1].id)[0]
		applyDamage := func(damage func(map[string][]byte)) {
			f.store.ReplaceObjects(intact)
			objects := f.store.CopyObjects()
			damage(objects)
			f.store.ReplaceObjects(objects)
		}
		for name, damage := range map[string]func(map[string][]byte){
			"flipped bundle": flipBit(bundleKey), "deleted bundle": deleteObject(bundleKey),
			"truncated bundle": func(objects map[string][]byte) { objects[bundleKey] = objects[bundleKey][:5000] },
			"swapped bundle":   func(objects map[string][]byte) { objects[bundleKey] = objects[otherBundleKey] },
			"flipped root":     flipBit("/content"), "deleted root": deleteObject("/content"),
			"flipped tombstone": flipBit("/tombstone"), "deleted tombstone": deleteObject("/tombstone"),
			"flipped seal key": flipBit("seal-keys/"), "deleted seal key": deleteObject("seal-keys/"),
			"flipped checkpoint": flipBit("checkpoint"), "deleted checkpoint": deleteObject("checkpoint"),
			"flipped inventory": flipBit("inventory/"), "deleted inventory": deleteObject("inventory/"),
			"flipped policy": flipBit("policies/"), "deleted policy": deleteObject("policies/"),
		} {
			applyDamage(damage)
			require.ErrorIs(t, f.verifyRepository(), repository.ErrDamaged, name)
			_, err := f.restoreInto(restored, backup.RestoreOptions{})
			require.ErrorIs(t, err, repository.ErrDamaged, name)
			require.ErrorContains(t, err, "nothing was restored", name)
			_, err = f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsRepair: true})
			require.NoError(t, err, name)
			require.NoError(t, f.verifyRepository(), name)
		}
		page, err := restored.NewClient().ListEnvelopes(ctx, client.ListQuery{})
		require.NoError(t, err)
		require.Empty(t, page.Envelopes)

		applyDamage(func(objects map[string][]byte) { objects[bundleKey][1000] ^= 1 })
		counts, err := f.restoreInto(restored, backup.RestoreOptions{SkipsDamage: true})
		require.ErrorContains(t, err, leases[0].id)
		require.Subset(t, counts, map[backup.Outcome]int64{backup.OutcomeRestored: 4, backup.OutcomeFailed: 1})
		createLease(t, restored.NewClient())
	})
}

func TestRestoreOfLongEnvelopeDoesNotLetItExpire(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewSiteClient("a"), t.Context()
		long := createLease(t, api)
		long.create.IdempotencyKey, long.create.ExpiresAt = "expiring", time.Now().Add(5*time.Second)
		long.create.Documents = append(long.create.Documents, client.NewFile("plan.pdf", newRandomContent(5<<20)))
		long.sign.Files = append(long.sign.Files, client.NewFile("empty.txt", nil))
		receipt, err := api.CreateEnvelope(ctx, long.create)
		require.NoError(t, err)
		view := client.ActionRequest{Type: client.StepView, PartyID: "p1", Metadata: map[string]string{}}
		for index := range 50 {
			view.Metadata[fmt.Sprint("key", index)] = strings.Repeat("v", 1000)
		}
		for range 40 {
			_, err := api.ApplyAction(ctx, receipt.EnvelopeID, view)
			require.NoError(t, err)
		}
		long.id = receipt.EnvelopeID
		signLease(t, api, long)
		record, err := api.GetEnvelope(ctx, long.id)
		require.NoError(t, err)
		f.runBackup(s.Cluster)
		s.ApplyFaults("kill a", "kill b")
		time.Sleep(5 * time.Second)

		restored := startNewCluster(t, s.Cluster)
		_, err = f.restoreInto(restored, backup.RestoreOptions{Selection: selectEnvelopes(t, long.id)})
		require.NoError(t, err)
		requireRestored(t, restored.NewSiteClient("b"), record)
	})
}
