package virtual

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/test/scenario"
)

// failReads makes each read of an object fail until the object is written again.
func (f *backupFixture) failReads(failingKey string) {
	var isReplaced atomic.Bool
	f.store.SetFault(func(_ context.Context, operation, key string) error {
		if key == failingKey && operation == "put" {
			isReplaced.Store(true)
		} else if key == failingKey && operation == "get" && !isReplaced.Load() {
			return syscall.EIO
		}
		return nil
	})
}

func TestUnreadableObjectCostsOnlyWhatItHoldsAndIsNotGivenUp(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx := newBackupFixture(t), t.Context()
		leases := completeLeases(t, s.Cluster, 3)
		require.NoError(t, s.NewClient().PlaceHold(ctx, leases[0].id, "case-1"))
		f.runBackup(s.Cluster)
		intact := f.store.CopyObjects()
		for _, key := range slices.Sorted(maps.Keys(intact)) {
			f.store.ReplaceObjects(intact)
			f.failReads(key)
			report, err := f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{OutputPath: t.TempDir(), SkipsDamage: true})
			require.NotErrorIs(t, err, repository.ErrStore, key)
			require.ErrorContains(t, f.verifyRepository(), "unreadable", key)
			switch exportedCount := report.Counts[backup.OutcomeExported]; {
			case slices.ContainsFunc(leases, func(stored lease) bool { return slices.Contains(f.findEnvelopeObjectKeys(stored.id), key) }):
				require.EqualValues(t, 2, exportedCount, key)
			default:
				require.EqualValues(t, 3, exportedCount, key)
			}

			_, err = f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsRepair: true})
			if key == "checkpoint" || strings.HasPrefix(key, "inventory/") || strings.HasPrefix(key, "policies/") {
				require.ErrorContains(t, err, "unreadable", key)
				require.Equal(t, intact[key], f.store.CopyObjects()[key], key)
				f.store.SetFault(nil)
			} else {
				require.NoError(t, err, key)
			}
			require.NoError(t, f.verifyRepository(), key)
		}

		f.store.SetFault(func(context.Context, string, string) error { return syscall.EMFILE })
		err := f.verifyRepository()
		require.ErrorIs(t, err, repository.ErrStore)
		require.NotErrorIs(t, err, repository.ErrDamaged)
	}, withOneShard)
}

// interruptingStore ends each download after 1,000 bytes.
type interruptingStore struct{ objectstore.Store }

func (s interruptingStore) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	content, err := objectstore.ReadAll(ctx, s.Store, key, 1<<20)
	if err != nil || int64(len(content))-offset <= 1000 {
		return s.Store.Get(ctx, key, offset, length)
	}
	return io.NopCloser(io.MultiReader(strings.NewReader(string(content[offset:offset+1000])), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
}

func TestInterruptedDownloadsAreContinued(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		completeLeases(t, s.Cluster, 2)
		f.runBackup(s.Cluster)
		var err error
		f.repository, err = repository.Open(t.Context(), interruptingStore{f.store}, f.key)
		require.NoError(t, errors.Join(err, f.verifyRepository()))
	}, withOneShard)
}

func TestListedPolicyThatIsNotFoundIsRepaired(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		held := completeLeases(t, s.Cluster, 1)[0]
		require.NoError(t, s.NewClient().PlaceHold(t.Context(), held.id, "case-1"))
		f.runBackup(s.Cluster)
		var readCount atomic.Int64
		missingKey := f.findPolicyObjectKeys(held.id)[0]
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "get" && key == missingKey && readCount.Add(1) < 100 {
				return objectstore.ErrNotFound
			}
			return nil
		})
		require.ErrorContains(t, f.verifyRepository(), missingKey)
		_, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{IsRepair: true})
		require.NoError(t, errors.Join(err, f.verifyRepository()))
	}, withOneShard)
}

func TestForeignFilesStopOnlyVerify(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		completeLeases(t, s.Cluster, 1)
		f.runBackup(s.Cluster)
		foreignKeys := []string{"seal-keys/.DS_Store", "locks/.DS_Store", "inventory/0"}
		f.editObjects(f.store.CopyObjects(), func(objects map[string][]byte) {
			for _, key := range foreignKeys {
				objects[key] = []byte("text")
			}
		})
		completeLeases(t, s.Cluster, 1)
		f.runBackup(s.Cluster)
		require.Empty(t, f.findObjectKeys("unfinished-run"))
		report, err := f.newSession(nil).ExportEnvelopes(t.Context(), backup.ExportOptions{OutputPath: t.TempDir()})
		require.NoError(t, err)
		require.EqualValues(t, 2, report.Counts[backup.OutcomeExported])
		report, err = f.newSession(nil).VerifyRepository(t.Context())
		require.ErrorContains(t, err, "does not belong to a backup")
		require.EqualValues(t, len(foreignKeys), report.Counts[backup.OutcomeFailed])
	}, withOneShard)
}
