package virtual

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/export"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestBackupIsIncompleteWhileOnlyExpressCopiesHaveSteps(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		document := history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("b", s.NewAction(s.WaitForSuccess("b", s.NewCreate(document)).EnvelopeID, client.StepVoid))
		// Site b cannot ingest the log past a step whose file is held back.
		s.InjectFaults("hold bulk")
		s.RequireRefusals("a", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		s.InjectFaults("cut b witness", "cut a b")
		s.WaitForState("a", client.StateAlone)
		s.InjectFaults("heal", "hold bulk")
		s.WaitForState("a", client.StateCatchingUp)
		time.Sleep(time.Second)
		created := s.WaitForSuccess("a", s.NewCreate(document))
		require.Equal(t, client.TwoSite, created.Durability)
		s.InjectFaults("kill a")
		s.WaitForState("b", client.StateAlone)
		s.WaitForSuccess("b", s.NewCreate(document))

		report, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{})
		require.ErrorContains(t, err, "two_site steps")
		require.EqualValues(t, 2, report.Counts[backup.OutcomeStored])
		require.Nil(t, readSiteReport(t, s.Cluster, "b").Sites[1].BackupAgeSeconds)
		s.InjectFaults("heal", "start a")
		s.WaitForRecovery()
		f.runBackup(s.Cluster)
		require.Len(t, f.findEnvelopeObjectKeys(created.EnvelopeID), 1)
	}, scenario.WithoutCleanup, withOneShard)
}

func TestBackupIsIncompleteWhileShardMayLackEnvelopes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		completeLeases(t, s.Cluster, 2)
		s.InjectFaults("stop a1", "snapshot a1", "start a1")
		s.WaitForRecovery()
		s.InjectFaults("kill a2")
		time.Sleep(3 * time.Second)
		s.InjectFaults("cut a b", "cut a witness")
		time.Sleep(5 * time.Second)
		isolated := signLease(t, s.NewSiteClient("a"), createLease(t, s.NewSiteClient("a")))
		s.InjectFaults("kill a3", "kill a1", "restore a1", "heal", "start a1", "start a2")
		time.Sleep(30 * time.Second)

		report, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{})
		require.ErrorContains(t, err, "may lack envelopes")
		require.EqualValues(t, 2, report.Counts[backup.OutcomeStored])
		s.InjectFaults("start a3")
		s.ReportTiming("a complete run", s.WaitUntil("a run is complete", func() error {
			_, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{})
			return err
		}), 30*time.Second)
		require.Len(t, f.findEnvelopeObjectKeys(isolated.id), 1)
	}, withOneShard)
}

func TestIncrementalBackupStoresRestoredTombstones(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		first, second, target := newBackupFixture(t), newBackupFixture(t), startNewCluster(t, s.Cluster)
		for _, purged := range completeLeases(t, s.Cluster, 4) {
			require.NoError(t, s.NewClient().PurgeEnvelope(t.Context(), purged.id))
		}
		first.runBackup(s.Cluster)
		second.runBackup(target)
		_, err := first.restoreInto(target, backup.RestoreOptions{Selection: backup.Selection{TenantName: testcluster.Tenant}})
		require.NoError(t, err)
		require.EqualValues(t, 4, second.runBackup(target)[backup.OutcomePurged])
		require.Zero(t, second.runBackup(target)[backup.OutcomeScannedShards])
	})
}

// followUntil runs a follower with options until isDone returns true for the result of a run.
func followUntil(t *testing.T, session backup.Session, options backup.RunOptions, isDone func(runCount int, err error) bool) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	runCount := 0
	require.NoError(t, session.FollowCluster(ctx, options, time.Second, func(_ backup.Report, err error) {
		if runCount++; isDone(runCount, err) {
			cancel()
		}
	}))
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestFollowerFailsWhileRepositoryIsEmptied(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		completeLeases(t, s.Cluster, 2)
		created := f.store.CopyObjects()
		f.runBackup(s.Cluster)
		intact := f.store.CopyObjects()
		for _, objects := range []map[string][]byte{{}, created} {
			f.store.ReplaceObjects(objects)
			followUntil(t, f.newSession(s.Cluster), backup.RunOptions{IsRepair: true}, func(runCount int, err error) bool {
				if runCount > 2 {
					return assert.NoError(t, err)
				}
				assert.Error(t, err)
				assert.Equal(t, objects, f.store.CopyObjects())
				if runCount == 2 {
					f.store.ReplaceObjects(intact)
				}
				return false
			})
		}
	}, withOneShard)
}

func TestDirectoryRepositoryRefusesWritesWhileUnmounted(t *testing.T) {
	directory := t.TempDir()
	location := backup.Location{URL: filepath.Join(directory, "repository"), KeyPath: filepath.Join(directory, "backup.key")}
	require.NoError(t, location.CreateRepository(t.Context()))
	opened, err := location.OpenRepository(t.Context())
	require.NoError(t, errors.Join(err, os.Rename(location.URL, location.URL+".volume"), os.Mkdir(location.URL, 0o700)))
	_, err = opened.LockShared(t.Context(), 0)
	require.ErrorContains(t, err, "must be mounted")
	written, err := os.ReadDir(location.URL)
	require.NoError(t, err)
	require.Empty(t, written)
}

func TestFollowerKeepsRepairingUntilRunIsComplete(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		damaged := completeLeases(t, s.Cluster, 1)[0]
		f.runBackup(s.Cluster)
		f.flipBit(f.findEnvelopeObjectKeys(damaged.id)[0])
		f.store.SetFault(func(context.Context, string, string) error { return syscall.EIO })
		followUntil(t, f.newSession(s.Cluster), backup.RunOptions{IsRepair: true}, func(_ int, err error) bool {
			f.store.SetFault(nil)
			return err == nil
		})
		require.NoError(t, f.verifyRepository())
	}, withOneShard)
}

func TestEveryReaderRefusesRepositoryWithoutCompleteRun(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx, target := newBackupFixture(t), t.Context(), startNewCluster(t, s.Cluster)
		createLease(t, s.NewSiteClient("a"))
		s.InjectFaults("kill witness", "kill a")
		s.WaitForState("b", client.StateAlone)
		stored := signLease(t, s.NewSiteClient("b"), createLease(t, s.NewSiteClient("b")))
		_, err := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
		require.ErrorContains(t, err, "unreadable")

		outputDirectory := filepath.Join(s.Directory, "exports")
		_, restoreErr := f.restoreInto(target, backup.RestoreOptions{})
		_, exportErr := f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{OutputPath: outputDirectory})
		for _, err := range []error{restoreErr, exportErr, f.verifyRepository()} {
			assert.ErrorContains(t, err, "the backup is incomplete")
		}
		require.NoDirExists(t, outputDirectory)
		_, err = f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{Selection: selectEnvelopes(t, stored.id), OutputPath: s.Directory})
		require.NoError(t, err)
		counts, err := f.restoreInto(target, backup.RestoreOptions{SkipsDamage: true})
		require.ErrorContains(t, err, "the backup is incomplete")
		require.EqualValues(t, 1, counts[backup.OutcomeRestored])
	}, withOneShard)
}

func TestRepeatedExportReplacesOnlyEarlierVersions(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, outputDirectory := newBackupFixture(t), s.NewClient(), filepath.Join(s.Directory, "exports")
		open := createLease(t, api)
		path := filepath.Join(outputDirectory, open.id+".zip")
		requireExport := func(expected backup.Outcome, expectedVersion int) {
			t.Helper()
			report, err := f.newSession(nil).ExportEnvelopes(t.Context(), backup.ExportOptions{OutputPath: outputDirectory})
			require.Equal(t, map[backup.Outcome]int64{expected: 1}, report.Counts, err)
			if verified, err := export.VerifyExport(t.Context(), path, nil); expectedVersion > 0 {
				require.NoError(t, err)
				require.Len(t, verified.Record.Steps, expectedVersion)
			}
		}
		f.runBackup(s.Cluster)
		earlierObjects := f.store.CopyObjects()
		requireExport(backup.OutcomeExported, 1)
		signLease(t, api, open)
		f.runBackup(s.Cluster)
		requireExport(backup.OutcomeExported, 2)
		requireExport(backup.OutcomeUnchanged, 2)
		f.store.ReplaceObjects(earlierObjects)
		requireExport(backup.OutcomeFailed, 2)
		require.NoError(t, os.Truncate(path, 100))
		requireExport(backup.OutcomeFailed, 0)
		files, err := os.ReadDir(outputDirectory)
		require.NoError(t, err)
		require.Len(t, files, 1)
	}, withOneShard)
}

func TestBackupIsCompleteAfterOutageInterruptsPurge(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api := newBackupFixture(t), s.NewSiteClient("a")
		ctx, cancel := context.WithCancel(t.Context())
		var purges sync.WaitGroup
		// The purges start over more than two round trips, so one awaits its confirmation when site b fails.
		leases := completeLeases(t, s.Cluster, 12)
		for _, purged := range leases {
			purges.Go(func() { _ = api.PurgeEnvelope(ctx, purged.id) })
			time.Sleep(10 * time.Millisecond)
		}
		s.InjectFaults("kill b")
		s.WaitForState("a", client.StateAlone)
		cancel()
		purges.Wait()
		countTombstones := func() int {
			return len(slices.DeleteFunc(f.findObjectKeys("envelopes/"), func(key string) bool { return !strings.HasSuffix(key, "/tombstone") }))
		}
		f.runBackup(s.Cluster)
		f.runBackup(s.Cluster)
		require.NoError(t, f.verifyRepository())
		earlierCount := countTombstones()

		s.InjectFaults("start b")
		s.WaitUntilHealthy()
		f.runBackup(s.Cluster)
		purgedCount := 0
		for _, purged := range leases {
			if _, err := api.GetEnvelope(t.Context(), purged.id); client.HasCode(err, client.CodePurged) {
				purgedCount++
			}
		}
		require.Equal(t, purgedCount, countTombstones())
		require.Less(t, earlierCount, purgedCount, "no purge was undecided")
	}, withOneShard)
}
