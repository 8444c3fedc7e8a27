package virtual

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

func TestComparisonIsCompleteWithoutEnvelopeOfUnreachableSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		f.runBackup(s.Cluster)
		s.InjectFaults("cut b witness", "cut a b")
		s.WaitForState("a", client.StateAlone)
		envelopeID := s.CreateEnvelope("b")
		f.runBackup(s.Cluster)
		s.ViewEnvelope("b", envelopeID)
		s.InjectFaults("kill b")
		f.requireNothingMissed(s.Cluster)
		f.runBackup(s.Cluster)

		s.InjectFaults("heal", "start b")
		s.WaitForRecovery()
		require.EqualValues(t, 1, f.runBackup(s.Cluster)[backup.OutcomeStored], "the step that only site b had")
		f.requireNothingMissed(s.Cluster)
	}, withOneShard)
}

func TestRunIsCompleteBesideTentativeCreateOfIsolatedSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, document := newBackupFixture(t), history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("a", s.NewCreate(document))
		f.runBackup(s.Cluster)
		attempt := startAttempt(s, "a", s.NewCreate(document))
		injectFaultsAfterAppends(s, "cut a witness", "cut a b")
		create := <-attempt
		require.True(t, create.IsSuccess(), "%s", create)
		time.Sleep(6 * time.Second)
		_, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{})
		require.NoError(t, err, "the run is not complete")
		require.Len(t, f.findEnvelopeObjectKeys(create.EnvelopeID), 1, "a complete run lacks an acknowledged create")
		f.requireNothingMissed(s.Cluster)

		s.InjectFaults("heal")
		s.ViewEnvelope("b", create.EnvelopeID)
		require.EqualValues(t, 1, f.runBackup(s.Cluster)[backup.OutcomeStored], "the step after the create")
		f.requireNothingMissed(s.Cluster)
	}, withOneShard)
}

// In an odd shard a comparison scans site b first, so site a then lists the create as a change.
func TestComparisonIsCompleteBesideStoredCreateOfIsolatedSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, document := newBackupFixture(t), history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("a", s.NewCreate(document))
		f.runBackup(s.Cluster)
		var creates sync.WaitGroup
		for range 12 {
			creates.Go(func() { s.SendOnce("a", s.NewCreate(document)) })
		}
		injectFaultsAfterAppends(s, "cut a witness", "cut a b")
		creates.Wait()
		time.Sleep(6 * time.Second)
		require.Positive(t, f.runBackup(s.Cluster)[backup.OutcomeStored])
		f.requireNothingMissed(s.Cluster)
		f.runBackup(s.Cluster)
		s.InjectFaults("heal")
	}, withFourShards)
}

func TestRunScansSiteThatTimedOutInPreviousRun(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		var isSiteReachable atomic.Bool
		f, clusterFile := newBackupFixture(t), *s.File
		clusterFile.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if !isSiteReachable.Load() && slices.Contains(s.File.GetURLs("b"), "http://"+address) {
				time.Sleep(5 * time.Second)
				return nil, os.ErrDeadlineExceeded
			}
			return s.File.DialContext(ctx, network, address)
		}
		session := f.newSession(nil)
		var err error
		session.Cluster, err = clusterapi.NewClient(&clusterFile, session.RetryTimeout)
		require.NoError(t, err)
		defer session.Cluster.Close()
		s.InjectFaults("cut b witness", "cut a b")
		s.WaitForState("a", client.StateAlone)
		envelopeID := s.CreateEnvelope("b")
		_, err = session.RunBackup(t.Context(), backup.RunOptions{})
		require.NoError(t, err)
		require.Empty(t, f.findEnvelopeObjectKeys(envelopeID), "the first run has reached site b")

		isSiteReachable.Store(true)
		_, err = session.RunBackup(t.Context(), backup.RunOptions{})
		require.NoError(t, err)
		require.Len(t, f.findEnvelopeObjectKeys(envelopeID), 1, "a complete run lacks a create of the reachable site b")
		s.InjectFaults("heal")
	}, withOneShard)
}
