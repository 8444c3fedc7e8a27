package virtual

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/test/scenario"
)

func TestPruneKeepsBundleThatIsUploadedDuringIt(t *testing.T) {
	for name, retention := range map[string]time.Duration{"retained": backup.DefaultPurgeRetention, "due": 0} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				f, ctx := newBackupFixture(t), t.Context()
				f.runBackup(s.Cluster)
				envelopeID := completeLeases(t, s.Cluster, 1)[0].id
				paused, resumed, runErrors := make(chan struct{}), make(chan struct{}), make(chan error, 1)
				var isPaused atomic.Bool
				f.store.SetFault(func(_ context.Context, operation, key string) error {
					if operation == "put" && strings.Contains(key, envelopeID[1:]) && !isPaused.Swap(true) {
						close(paused)
						<-resumed
					}
					return nil
				})
				session := f.newSession(s.Cluster)
				go func() {
					_, err := session.RunBackup(ctx, backup.RunOptions{})
					runErrors <- err
				}()
				<-paused
				require.NoError(t, s.NewClient().PurgeEnvelope(ctx, envelopeID))
				f.runBackup(s.Cluster)
				time.Sleep(time.Second)
				time.AfterFunc(3*time.Second, func() { close(resumed) })
				_, err := session.PruneRepository(ctx, retention)
				require.NoError(t, errors.Join(err, <-runErrors, f.verifyRepository()))
				_, err = session.PruneRepository(ctx, backup.DefaultPurgeRetention)
				require.NoError(t, err)
				_, err = session.ExportEnvelopes(ctx, backup.ExportOptions{Selection: selectEnvelopes(t, envelopeID), OutputPath: t.TempDir()})
				require.NoError(t, err)
			}, withOneShard)
		})
	}
}

func TestReadersFollowASealKeyRotation(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx, api, target := newBackupFixture(t), t.Context(), s.NewClient(), startNewCluster(t, s.Cluster)
		administrator, err := openKeyAdministrator(s.Cluster)
		require.NoError(t, err)
		readers := []func() error{
			f.verifyRepository,
			func() error {
				_, err := f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{OutputPath: t.TempDir()})
				return err
			},
			func() error {
				_, err := f.restoreInto(target, backup.RestoreOptions{})
				return err
			},
		}
		for _, read := range readers {
			open := createLease(t, api)
			f.runBackup(s.Cluster)
			paused, resumed, readErrors := make(chan struct{}), make(chan struct{}), make(chan error, 1)
			var isPaused atomic.Bool
			f.store.SetFault(func(_ context.Context, operation, key string) error {
				if operation == "list" && key == "envelopes/0/" && !isPaused.Swap(true) {
					close(paused)
					<-resumed
				}
				return nil
			})
			go func() { readErrors <- read() }()
			<-paused
			require.NoError(t, administrator.RotateSealKey(ctx))
			signLease(t, api, open)
			f.runBackup(s.Cluster)
			close(resumed)
			require.NoError(t, <-readErrors)
		}
		requireRestored(t, target.NewClient(), readAllRecords(t, api)...)
	}, withOneShard)
}

func TestRunIsCompleteWithoutEnvelopeOfDestroyedSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		f.runBackup(s.Cluster)
		s.InjectFaults("cut a b")
		s.WaitForState("a", client.StateAlone)
		envelopeID := s.CreateEnvelope("b")
		f.runBackup(s.Cluster)
		s.InjectFaults("wipe b", "heal")
		s.WaitUntil("site b is declared destroyed", func() error {
			_, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "a")
			return err
		})
		_, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{IsFull: true})
		require.ErrorContains(t, err, "vanished")
		f.runBackup(s.Cluster)
		require.Len(t, f.findEnvelopeObjectKeys(envelopeID), 1)
	}, withOneShard)
}
