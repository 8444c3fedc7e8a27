package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func readClusterReport(t *testing.T, cluster *testcluster.Cluster) *diagnostics.Report {
	return readSiteReport(t, cluster, "a")
}

func readSiteReport(t *testing.T, cluster *testcluster.Cluster, site string) *diagnostics.Report {
	adminClient, err := clusterclient.NewAdminClient(cluster.File, cluster.File.OperatorToken)
	require.NoError(t, err)
	report, err := clusterclient.GetFromAnyNode[diagnostics.Report](t.Context(), adminClient, cluster.File.GetURLs(site), diagnostics.StatusPath)
	require.NoError(t, err)
	return report
}

func TestIncrementalBackupTouchesOnlyChangedEnvelopes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api := newBackupFixture(t), s.NewClient()
		leases, open := completeLeases(t, s.Cluster, 10), createLease(t, api)
		require.Nil(t, readClusterReport(t, s.Cluster).Sites[0].BackupAgeSeconds)
		require.EqualValues(t, 11, f.runBackup(s.Cluster)[backup.OutcomeStored])
		for key, content := range f.store.CopyObjects() {
			require.False(t, bytes.Contains(content, []byte("tenant@example.com")), key)
			require.Less(t, len(content), 24<<10, "a document that is a prefix of the signed file must take no space")
		}
		signLease(t, api, open)
		completeLeases(t, s.Cluster, 2)
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "list" && strings.HasPrefix(key, "envelopes/") && strings.Count(key, "/") < 3 || strings.Contains(key, leases[0].id[1:]) {
				return errors.New("the run has listed a shard, or used an unchanged envelope")
			}
			return nil
		})
		require.EqualValues(t, 3, f.runBackup(s.Cluster)[backup.OutcomeStored])
		require.Len(t, f.findEnvelopeObjectKeys(open.id), 1)
		require.Empty(t, f.runBackup(s.Cluster))
		time.Sleep(3 * time.Second)
		for _, site := range readClusterReport(t, s.Cluster).Sites {
			require.InDelta(t, 4, *site.BackupAgeSeconds, 1)
		}
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

func TestBackupHasCreatesOfBothSitesDuringLinkCut(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		f.runBackup(s.Cluster)
		s.InjectFaults("cut a b")
		s.WaitForState("a", client.StateAlone)
		s.WaitForState("b", client.StateAlone)
		completeLeases(t, s.Cluster, 8)
		counts := f.runBackup(s.Cluster)
		require.EqualValues(t, 8, counts[backup.OutcomeStored])
		require.Zero(t, counts[backup.OutcomeScannedShards])
	})
}

func TestBackupScansAgainAfterSiteIsRebuilt(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		completeLeases(t, s.Cluster, 4)
		shardCount := f.runBackup(s.Cluster)[backup.OutcomeScannedShards]
		completeLeases(t, s.Cluster, 2)
		s.InjectFaults("wipe b", "start b")
		s.WaitForRecovery()
		completeLeases(t, s.Cluster, 2)
		require.Subset(t, f.runBackup(s.Cluster), map[backup.Outcome]int64{backup.OutcomeScannedShards: shardCount, backup.OutcomeStored: 4, backup.OutcomeUnchanged: 4})
		require.NoError(t, f.verifyRepository())
	})
}

func TestBackupKeepsWhatRolledBackClusterHasLost(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		shortened, diverged := createLease(t, api), createLease(t, api)
		restartCluster := func(fault string) {
			for _, action := range []string{"stop", fault, "start"} {
				s.ApplyFaults(action+" witness", action+" a", action+" b")
			}
			s.WaitForRecovery()
		}
		restartCluster("snapshot")
		signLease(t, api, shortened)
		signLease(t, api, diverged)
		vanished := completeLeases(t, s.Cluster, 6)
		// The run stores the records of its own reads, which the cluster then loses too.
		auditRecordCount := f.runBackup(s.Cluster)[backup.OutcomeAuditRecords]
		restartCluster("restore")

		// These steps reuse the log positions that the cursors have passed.
		added := completeLeases(t, s.Cluster, 12)
		_, err := api.ApplyAction(ctx, diverged.id, client.ActionRequest{Type: client.StepVoid})
		require.NoError(t, err)
		report, err := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
		require.ErrorContains(t, err, "vanished")
		require.Subset(t, report.Counts, map[backup.Outcome]int64{backup.OutcomeFailed: int64(len(vanished)+2) + auditRecordCount, backup.OutcomeStored: int64(len(added) + 2)})
		_, err = f.newSession(s.Cluster).PruneRepository(ctx, 0)
		require.NoError(t, err)

		counts, err := f.restoreInto(s.Cluster, backup.RestoreOptions{Selection: backup.Selection{TenantName: testcluster.Tenant}})
		require.NoError(t, err)
		require.EqualValues(t, len(vanished)+1, counts[backup.OutcomeRestored])
		for id, expectedStatus := range map[string]client.EnvelopeStatus{vanished[0].id: client.StatusCompleted, shortened.id: client.StatusCompleted, diverged.id: client.StatusVoided} {
			record, err := api.GetEnvelope(ctx, id)
			require.NoError(t, err)
			require.Equal(t, expectedStatus, record.Status)
		}
		f.runBackup(s.Cluster)
		require.Len(t, f.findEnvelopeObjectKeys(shortened.id), 1)
		require.Len(t, f.findEnvelopeObjectKeys(diverged.id), 3, "both branches, and the mark of the first")
		require.NoError(t, f.verifyRepository())
	})
}

func TestBackupResumesAfterRepositoryWasFull(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		completeLeases(t, s.Cluster, 12)
		var bundleCount atomic.Int64
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "put" && strings.HasPrefix(key, "envelopes/") && bundleCount.Add(1) > 5 {
				return syscall.ENOSPC
			}
			return nil
		})
		report, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{})
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Empty(t, f.findObjectKeys("locks/"))
		require.EqualError(t, f.verifyRepository(), "the backup is incomplete: no run has been complete, so the repository may lack envelopes")
		require.Nil(t, readClusterReport(t, s.Cluster).Sites[0].BackupAgeSeconds)
		_, err = f.restoreInto(s.Cluster, backup.RestoreOptions{})
		require.ErrorContains(t, err, "the backup is incomplete")
		f.store.SetFault(nil)
		require.Equal(t, 12-report.Counts[backup.OutcomeStored], f.runBackup(s.Cluster)[backup.OutcomeStored])
	})
}

func TestBackupRemembersUnreadableEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		f.runBackup(s.Cluster)
		f.runBackup(s.Cluster)
		open := createLease(t, s.NewSiteClient("a"))
		s.InjectFaults("kill witness", "kill a")
		s.WaitForState("b", client.StateAlone)
		signLease(t, s.NewSiteClient("b"), createLease(t, s.NewSiteClient("b")))
		for _, expectedCount := range []int64{1, 0} {
			report, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{})
			require.ErrorContains(t, err, open.id+": unreadable")
			require.Equal(t, expectedCount, report.Counts[backup.OutcomeStored])
		}
		s.InjectFaults("start witness", "start a")
		s.WaitForRecovery()
		counts := f.runBackup(s.Cluster)
		require.EqualValues(t, 1, counts[backup.OutcomeStored])
		require.Zero(t, counts[backup.OutcomeScannedShards])
	})
}

func TestPruneDeletesSharedFileWithItsLastEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		envelopeIDs := sendNotices(t, api, newRandomContent(100<<10), 6)
		require.NoError(t, errors.Join(api.PlaceHold(ctx, envelopeIDs[0], "case-1"), api.ReleaseHold(ctx, envelopeIDs[0], "case-1")))
		require.EqualValues(t, 1, f.runBackup(s.Cluster)[backup.OutcomeSharedFiles])
		require.Less(t, f.repository.CountTransferredBytes(), int64(200<<10))
		purgeAndPrune := func(envelopeIDs []string) map[backup.Outcome]int64 {
			for _, id := range envelopeIDs {
				require.NoError(t, api.PurgeEnvelope(ctx, id))
			}
			f.runBackup(s.Cluster)
			time.Sleep(2 * time.Second)
			report, err := f.newSession(s.Cluster).PruneRepository(ctx, time.Second)
			require.NoError(t, errors.Join(err, f.verifyRepository()))
			return report.Counts
		}
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomePruned: 5}, purgeAndPrune(envelopeIDs[:5]))
		require.Len(t, f.findObjectKeys("/content"), 1)
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomePruned: 1, backup.OutcomeSharedFiles: 1}, purgeAndPrune(envelopeIDs[5:]))
		require.Empty(t, f.findObjectKeys("roots/"))
		require.Regexp(t, `^\[\S+/pruned \S+/tombstone\]$`, fmt.Sprint(f.findObjectKeys(envelopeIDs[0][1:])), "no bundle or hold must remain")
		_, err := f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{Selection: selectEnvelopes(t, envelopeIDs[0]), OutputPath: s.Directory})
		require.ErrorContains(t, err, "only its tombstone")
	})
}

func TestPruneWaitsForRunThatHasStoredOnlySharedFile(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx := newBackupFixture(t), t.Context()
		envelopeID := sendNotices(t, s.NewClient(), newRandomContent(100<<10), 1)[0]
		paused, resumed := make(chan struct{}), make(chan struct{})
		reportPause := sync.OnceFunc(func() { close(paused) })
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "put" && strings.HasPrefix(key, "envelopes/") && strings.Contains(key, envelopeID[1:]) {
				reportPause()
				<-resumed
			}
			return nil
		})
		session, runErrors := f.newSession(s.Cluster), make(chan error, 1)
		go func() {
			_, err := session.RunBackup(ctx, backup.RunOptions{})
			runErrors <- err
		}()
		<-paused
		_, err := session.PruneRepository(ctx, 0)
		time.AfterFunc(time.Second, func() { close(resumed) })
		require.ErrorContains(t, err, "serafin backup unlock")
		_, err = session.PruneRepository(ctx, 0)
		require.NoError(t, errors.Join(err, <-runErrors, f.verifyRepository()))
		require.Len(t, f.findObjectKeys("/content"), 1)
		require.Empty(t, f.findObjectKeys("locks/"))
	})
}

func TestBackupHasChangesBetweenScansOfBothSites(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		f.runBackup(s.Cluster)
		signed, purged := createLease(t, api), signLease(t, api, createLease(t, api))
		require.NoError(t, api.PlaceHold(ctx, signed.id, "case-1"))
		// A run reads policies after the changes of one site, and before those of the other.
		var isChanged atomic.Bool
		f.store.SetFault(func(_ context.Context, _, key string) error {
			if !strings.HasPrefix(key, "policies/") || isChanged.Swap(true) {
				return nil
			}
			time.Sleep(time.Second)
			_, err := api.ApplyAction(ctx, signed.id, signed.sign)
			return errors.Join(err, api.PurgeEnvelope(ctx, purged.id))
		})
		f.runBackup(s.Cluster)
		require.True(t, isChanged.Load())
		f.runBackup(s.Cluster)
		f.requireNothingMissed(s.Cluster)
	}, withOneShard)
}
