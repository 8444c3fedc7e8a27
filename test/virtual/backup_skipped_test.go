package virtual

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// injectAfterCheck calls fault for each read that follows the first check of a restore, which ends with its lock.
func (f *backupFixture) injectAfterCheck(fault func(key string) error) {
	var isChecked atomic.Bool
	f.store.SetFault(func(_ context.Context, operation, key string) error {
		if operation == "put" && strings.HasPrefix(key, "locks/") {
			isChecked.Store(true)
		} else if (operation == "get" || operation == "list") && isChecked.Load() {
			return fault(key)
		}
		return nil
	})
}

func TestRestoreReportsDamageThatFollowsItsCheck(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		held, signed := completeLeases(t, s.Cluster, 1)[0], createLease(t, api)
		require.NoError(t, api.PlaceHold(ctx, held.id, "case-1"))
		f.runBackup(s.Cluster)
		// The inventory keeps the name of the bundle that this run replaces.
		signLease(t, api, signed)
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "put" && key == "checkpoint" {
				return syscall.EIO
			}
			return nil
		})
		_, err := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
		require.ErrorIs(t, err, syscall.EIO)
		f.store.SetFault(nil)
		f.runBackup(s.Cluster)
		require.NoError(t, f.verifyRepository())

		intact, target := f.store.CopyObjects(), startNewCluster(t, s.Cluster)
		policyKey := f.findPolicyObjectKeys(held.id)[0]
		restoreWithFault := func(fault func(key string) error) error {
			f.store.ReplaceObjects(intact)
			f.injectAfterCheck(fault)
			counts, err := f.restoreInto(target, backup.RestoreOptions{SkipsDamage: true})
			if err != nil {
				require.EqualValues(t, 1, counts[backup.OutcomeFailed], err)
			}
			return err
		}
		failReads := func(failingKey string) func(string) error {
			return func(key string) error {
				if key == failingKey {
					return syscall.EIO
				}
				return nil
			}
		}
		deleteBeforeRead := func(deletedKey, prefix string) func(string) error {
			return func(key string) error {
				if strings.HasPrefix(key, prefix) {
					return f.store.Erase(ctx, deletedKey)
				}
				return nil
			}
		}
		signedKey, heldKey := f.findEnvelopeObjectKeys(signed.id)[0], f.findEnvelopeObjectKeys(held.id)[0]
		for _, fault := range []struct {
			name, expectedText string
			apply              func(string) error
		}{
			{"unreadable replacement", signedKey, failReads(signedKey)},
			{"deleted bundle", heldKey, deleteBeforeRead(heldKey, "")},
			{"unreadable hold", policyKey, failReads(policyKey)},
			{"deleted hold", policyKey, deleteBeforeRead(policyKey, "")},
			{"hold deleted after its listing", policyKey, deleteBeforeRead(policyKey, filepath.Dir(policyKey))},
		} {
			assert.ErrorContains(t, restoreWithFault(fault.apply), fault.expectedText, fault.name)
		}
	}, withOneShard)
}

func TestExportReportsBundleThatIsDeletedAfterItsCheck(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		deleted := completeLeases(t, s.Cluster, 1)[0]
		f.runBackup(s.Cluster)
		deletedKey := f.findEnvelopeObjectKeys(deleted.id)[0]
		f.store.SetFault(func(ctx context.Context, operation, key string) error {
			if operation == "list" && key == "policies/" { // The check ends with the policies.
				return f.store.Erase(ctx, deletedKey)
			}
			return nil
		})
		_, err := f.newSession(nil).ExportEnvelopes(t.Context(), backup.ExportOptions{OutputPath: t.TempDir(), SkipsDamage: true})
		require.ErrorContains(t, err, deletedKey)
	}, withOneShard)
}

func TestEnvelopesAreReadWithoutSourceDescriptorAndCheckpoint(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx, target := newBackupFixture(t), t.Context(), startNewCluster(t, s.Cluster)
		leases := completeLeases(t, s.Cluster, 3)
		f.runBackup(s.Cluster)
		for _, keys := range [][]string{{"source", "checkpoint"}, {"repository.json", "checkpoint"}, {"source", "repository.json", "checkpoint"}} {
			for _, damage := range []func(string){f.flipBit, func(key string) { f.deleteObjects(key) }} {
				for _, key := range keys {
					damage(key)
				}
				var err error
				f.repository, err = repository.Open(ctx, f.store, f.key)
				require.NoError(t, err, keys)
				counts, err := f.restoreInto(target, backup.RestoreOptions{SkipsDamage: true})
				require.ErrorIs(t, err, repository.ErrDamaged, keys)
				require.EqualValues(t, 3, counts[backup.OutcomeRestored]+counts[backup.OutcomeUnchanged], keys)
				report, err := f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{Selection: selectEnvelopes(t, leases[0].id, leases[1].id), OutputPath: t.TempDir(), SkipsDamage: true})
				require.ErrorIs(t, err, repository.ErrDamaged, keys)
				require.EqualValues(t, 2, report.Counts[backup.OutcomeExported], keys)
				_, err = f.newSession(target).RunBackup(ctx, backup.RunOptions{IsRepair: true})
				require.ErrorIs(t, err, backup.ErrForeignRepository, keys)
				_, err = f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsRepair: true})
				require.NoError(t, errors.Join(err, f.verifyRepository()), keys)
			}
		}
		requireRestored(t, target.NewClient(), readAllRecords(t, s.NewClient())...)
	})
}

func TestRepositoryOfRestoredClusterWithoutSourceRefusesOriginalCluster(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		original, restored := newBackupFixture(t), newBackupFixture(t)
		target := startNewCluster(t, s.Cluster, func(options *testcluster.Options) { options.ShardCount = 1 })
		completeLeases(t, s.Cluster, 1)
		original.runBackup(s.Cluster)
		_, err := original.restoreInto(target, backup.RestoreOptions{})
		require.NoError(t, err)
		restored.runBackup(target)
		restored.deleteObjects("source", "checkpoint")
		_, err = restored.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{IsRepair: true})
		require.ErrorIs(t, err, backup.ErrForeignRepository)
	}, withOneShard)
}

func TestLockIsDeletedAfterRemount(t *testing.T) {
	directory, ctx := t.TempDir(), t.Context()
	location := backup.Location{URL: filepath.Join(directory, "repository"), KeyPath: filepath.Join(directory, "backup.key")}
	require.NoError(t, location.CreateRepository(ctx))
	opened, err := location.OpenRepository(ctx)
	require.NoError(t, err)
	lock, err := opened.LockShared(ctx, 0)
	require.NoError(t, errors.Join(err, os.Rename(location.URL, location.URL+".volume"), os.Mkdir(location.URL, 0o700)))
	require.ErrorContains(t, lock.Release(ctx), "must be mounted")
	require.NoError(t, errors.Join(os.Remove(location.URL), os.Rename(location.URL+".volume", location.URL)))
	_, err = opened.LockExclusive(ctx, 0)
	require.NoError(t, err)
}

func TestFirstCompleteRunAfterUnlockMakesVerifyStrict(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		open := createLease(t, api)
		f.runBackup(s.Cluster)
		key := f.findEnvelopeObjectKeys(open.id)[0]
		content := f.store.CopyObjects()[key]
		signLease(t, api, open)
		_, err := f.repository.LockShared(ctx, 0)
		require.NoError(t, err)
		f.runBackup(s.Cluster)
		require.Zero(t, f.runBackup(s.Cluster)[backup.OutcomeScannedShards], "a comparison beside a lock clears nothing")
		_, err = f.repository.DeleteLocks(ctx)
		require.NoError(t, err)
		require.EqualValues(t, 1, f.runBackup(s.Cluster)[backup.OutcomeScannedShards])
		require.Zero(t, f.runBackup(s.Cluster)[backup.OutcomeScannedShards])
		f.store.SetObject(key, content)
		require.ErrorContains(t, f.verifyRepository(), key)
	}, withOneShard)
}

func TestIncompleteFullRunReplacesDeletedSharedFile(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api := newBackupFixture(t), s.NewClient()
		sendNotices(t, api, newRandomContent(100<<10), 3)
		uncopied := completeLeases(t, s.Cluster, 1)[0]
		f.runBackup(s.Cluster)
		// No run copies an envelope that the cluster serves although the repository has its tombstone.
		f.store.SetObject(filepath.Dir(f.findEnvelopeObjectKeys(uncopied.id)[0])+"/tombstone", nil)
		contentKeys := f.findObjectKeys("/content")
		require.NotEmpty(t, contentKeys)
		f.deleteObjects(contentKeys...)
		_, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{IsFull: true})
		require.ErrorContains(t, err, uncopied.id)
		require.Equal(t, contentKeys, f.findObjectKeys("/content"))
	}, withOneShard)
}
