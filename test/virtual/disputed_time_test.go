package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// restartAtDisputedTime leaves site b down, so that only the witness contradicts the clocks of site a.
func restartAtDisputedTime(t *testing.T, s *scenario.Scenario, offset time.Duration) {
	s.InjectFaults("stop b")
	s.CreateEnvelope("a")
	s.InjectFaults("stop a")
	require.NoError(t, s.Virtual.SetWallOffset("a", offset))
	s.InjectFaults("start a")
	s.WaitForSuccess("a", s.NewUpload(history.NewFile(scenario.SmallFileSize)))
}

func TestPruneKeepsARecentPurgeAtADisputedTime(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, purged := newBackupFixture(t), completeLeases(t, s.Cluster, 1)[0]
		f.runBackup(s.Cluster)
		require.NoError(t, s.NewClient().PurgeEnvelope(t.Context(), purged.id))
		f.runBackup(s.Cluster)
		restartAtDisputedTime(t, s, 2*time.Hour)
		report, err := f.newSession(s.Cluster).PruneRepository(t.Context(), time.Hour)
		require.NoError(t, err)
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomeRetained: 1}, report.Counts)
	}, withOneShard)
}

func TestErasureIsNotReportedByADisputedTime(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		restartAtDisputedTime(t, f.Scenario, 2*time.Hour)
		time.Sleep(4 * time.Second)
		f.InjectFaults("start b")
		f.WaitUntilHealthy()
		// A watermark in the future lasts for one pass.
		for range 12 {
			file := history.NewFile(scenario.SmallFileSize)
			envelopeID := f.WaitForSuccess("a", f.NewCreate(file)).EnvelopeID
			f.WaitForSuccess("a", f.NewAction(envelopeID, client.StepVoid))
			f.WaitForSuccess("a", f.NewPurge(envelopeID))
			time.Sleep(2 * time.Second)
			require.NotEmpty(t, f.findMarkerFiles("a", file.GetContent()[:32]), "the grace period has not ended")
			require.NotNil(t, fetchNodeReport(t, f.Scenario, "a1").Sites[0].Erasure, "the status shows no pending erasure")
		}
	})
}

// The cluster loses an envelope that the repository has, and gets its tombstone from a second repository, without a feed row.
func TestBackupGivesNoPurgeADisputedTime(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, f, second := t.Context(), newBackupFixture(t), newBackupFixture(t)
		s.InjectFaults("stop a", "stop b", "stop witness", "snapshot a", "snapshot b", "snapshot witness", "start witness", "start a", "start b")
		s.WaitUntilHealthy()
		purged := completeLeases(t, s.Cluster, 1)[0]
		f.runBackup(s.Cluster)
		require.NoError(t, s.NewClient().PurgeEnvelope(ctx, purged.id))
		second.runBackup(s.Cluster)
		s.InjectFaults("stop a", "stop b", "stop witness", "restore a", "restore b", "restore witness", "start witness", "start a", "start b")
		s.WaitUntilHealthy()
		_, err := second.restoreInto(s.Cluster, backup.RestoreOptions{Selection: backup.Selection{TenantName: testcluster.Tenant}})
		require.NoError(t, err)

		restartAtDisputedTime(t, s, -2*time.Hour)
		// Both runs also report the audit records that the cluster has lost.
		disputed, _ := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
		require.NoError(t, s.Virtual.SetWallOffset("a", 0))
		s.InjectFaults("start b")
		s.WaitUntilHealthy()
		undisputed, _ := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
		report, err := f.newSession(s.Cluster).PruneRepository(ctx, time.Hour)
		require.NoError(t, err)
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomeRetained: 1}, report.Counts)
		require.Equal(t, []int64{0, 1}, []int64{disputed.Counts[backup.OutcomePurged], undisputed.Counts[backup.OutcomePurged]})
	}, withOneShard)
}
