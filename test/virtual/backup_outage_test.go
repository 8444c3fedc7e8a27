package virtual

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestFullNodeDoesNotSuspendTheTimeoutOfARestoreInAnOutage(t *testing.T) {
	for _, fault := range []string{"kill b", "cut a b"} {
		t.Run(fault, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				f, target := newBackupFixture(t), startNewCluster(t, s.Cluster, withOneShard)
				completeLeases(t, s.Cluster, 2)
				f.runBackup(s.Cluster)
				target.ApplyFaults("free-space a1 95%")
				isStarted, isCut, restoreErrors := make(chan struct{}), make(chan struct{}), make(chan error, 1)
				go func() {
					restoreErrors <- f.restoreWithNotes(t.Context(), target, backup.Selection{}, func(line string) error {
						if strings.HasPrefix(line, "Restoring. Creates") {
							close(isStarted)
							<-isCut
						}
						return nil
					})
				}()
				<-isStarted
				target.ApplyFaults(fault)
				close(isCut)
				select {
				case err := <-restoreErrors:
					require.ErrorContains(t, err, "the restore is unfinished")
				case <-time.After(2 * time.Minute):
					t.Fatal("the restore still waits after 2 minutes; its retry timeout is 10 s")
				}
			}, withOneShard)
		})
	}
}

func TestFullRunCorrectsTombstoneWithTimeOfLastStep(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx := newBackupFixture(t), t.Context()
		purged := completeLeases(t, s.Cluster, 1)[0]
		lastStepTime := readAllRecords(t, s.NewClient())[0].Steps[1].Time
		f.runBackup(s.Cluster)
		time.Sleep(10 * time.Second)
		require.NoError(t, s.NewClient().PurgeEnvelope(ctx, purged.id))
		f.runBackup(s.Cluster)
		entry := repository.Entry{Key: ids.NewEnvelopeKey(ids.NewTenant(testcluster.Tenant), selectEnvelopes(t, purged.id).EnvelopeIDs[0])}
		tombstone, err := f.repository.ReadTombstone(ctx, entry)
		require.NoError(t, err)
		tombstone.Tombstone.PurgeTimeUnixMicro = lastStepTime.UnixMicro()
		require.NoError(t, f.repository.PutTombstone(ctx, &entry, tombstone))

		f.requireNothingMissed(s.Cluster)
		report, err := f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{Selection: backup.Selection{PurgedSince: lastStepTime.Add(5 * time.Second)}, OutputPath: t.TempDir()})
		require.NoError(t, err)
		require.EqualValues(t, 1, report.Counts[backup.OutcomeExported])
	}, withOneShard)
}

func TestFullRunReadsOnlyTombstonesOfRetainedPurgesConcurrently(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const purgeCount, readDuration = 8, 10 * time.Second
		f, leases := newBackupFixture(t), completeLeases(t, s.Cluster, purgeCount)
		f.runBackup(s.Cluster)
		for _, purged := range leases {
			require.NoError(t, s.NewClient().PurgeEnvelope(t.Context(), purged.id))
		}
		f.runBackup(s.Cluster)
		var readCount atomic.Int64
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "get" && strings.HasPrefix(key, "envelopes/") {
				readCount.Add(1)
				time.Sleep(readDuration)
			}
			return nil
		})
		startTime := time.Now()
		_, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{IsFull: true})
		require.NoError(t, err)
		require.EqualValues(t, purgeCount, readCount.Load())
		require.Less(t, time.Since(startTime), 2*readDuration)
	}, withOneShard)
}

func TestExportOfSeveralEnvelopesCanBeRepeated(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, outputDirectory := newBackupFixture(t), t.TempDir()
		leases := completeLeases(t, s.Cluster, 2)
		f.runBackup(s.Cluster)
		_, err := f.newSession(nil).ExportEnvelopes(t.Context(), backup.ExportOptions{Selection: selectEnvelopes(t, leases[0].id), OutputPath: outputDirectory})
		require.NoError(t, err)
		report, err := f.newSession(nil).ExportEnvelopes(t.Context(), backup.ExportOptions{Selection: selectEnvelopes(t, leases[0].id, leases[1].id), OutputPath: outputDirectory})
		require.NoError(t, err)
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomeExported: 1, backup.OutcomeUnchanged: 1}, report.Counts)
	}, withOneShard)
}
