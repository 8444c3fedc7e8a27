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
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func (f *backupFixture) flipBit(key string) {
	f.editObjects(f.store.CopyObjects(), func(objects map[string][]byte) { objects[key][len(objects[key])-5] ^= 1 })
}

func (f *backupFixture) deleteObjects(keys ...string) {
	f.editObjects(f.store.CopyObjects(), func(objects map[string][]byte) {
		maps.DeleteFunc(objects, func(key string, _ []byte) bool { return slices.Contains(keys, key) })
	})
}

func (f *backupFixture) findPolicyObjectKeys(envelopeID string) []string {
	return slices.DeleteFunc(f.findObjectKeys(envelopeID[1:]), func(key string) bool { return !strings.HasPrefix(key, "policies/") })
}

// verifyWithNotes returns what verify prints.
func (f *backupFixture) verifyWithNotes() (string, error) {
	var notes strings.Builder
	session := f.newSession(nil)
	session.Notes = io.MultiWriter(session.Notes, &notes)
	_, err := session.VerifyRepository(f.t.Context())
	return notes.String(), err
}

func TestSlowRunDropsNoRecordOfLaterRun(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		f.runBackup(s.Cluster)
		signed, purged := createLease(t, api), signLease(t, api, createLease(t, api))
		require.NoError(t, api.PlaceHold(ctx, signed.id, "case-1"))
		// The slow run pauses before it reads the checkpoint for its commit.
		var hasStored, hasPaused atomic.Bool
		var outdated map[string][]byte
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "put" && strings.HasPrefix(key, "envelopes/") {
				hasStored.Store(true)
			}
			if operation != "get" || key != "checkpoint" || !hasStored.Load() || hasPaused.Swap(true) {
				return nil
			}
			outdated = f.store.CopyObjects()
			_, err := api.ApplyAction(ctx, signed.id, signed.sign)
			err = errors.Join(err, api.PurgeEnvelope(ctx, purged.id), api.PlaceHold(ctx, signed.id, "case-2"))
			_, runErr := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
			return errors.Join(err, runErr)
		})
		f.runBackup(s.Cluster)
		require.True(t, hasPaused.Load())
		f.runBackup(s.Cluster)
		require.NoError(t, f.verifyRepository())

		intact := f.store.CopyObjects()
		for _, key := range slices.Concat(f.findObjectKeys("/tombstone"), f.findEnvelopeObjectKeys(signed.id)) {
			f.editObjects(outdated, func(objects map[string][]byte) {
				maps.Copy(objects, intact)
				delete(objects, key)
			})
			require.ErrorContains(t, f.verifyRepository(), key)
		}
	}, withOneShard)
}

func TestVerifyNamesObjectThatWasPutBack(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		open := createLease(t, api)
		f.runBackup(s.Cluster)
		key := f.findEnvelopeObjectKeys(open.id)[0]
		content := f.store.CopyObjects()[key]
		putBack := func() {
			f.editObjects(f.store.CopyObjects(), func(objects map[string][]byte) { objects[key] = content })
		}
		signLease(t, api, open)
		lock, err := f.repository.LockShared(ctx, 0)
		require.NoError(t, err)
		f.runBackup(s.Cluster)
		require.NoError(t, lock.Release(ctx))

		putBack()
		notes, err := f.verifyWithNotes()
		require.NoError(t, err, "a concurrent run may have written it")
		require.Contains(t, notes, key)
		f.runBackup(s.Cluster)
		require.Len(t, f.findEnvelopeObjectKeys(open.id), 1)

		putBack()
		require.ErrorContains(t, f.verifyRepository(), key)
		target := startNewCluster(t, s.Cluster)
		_, err = f.restoreInto(target, backup.RestoreOptions{})
		require.NoError(t, err)
		requireRestored(t, target.NewClient(), readAllRecords(t, api)...)
	}, withOneShard)
}

func TestPolicyOfPurgedEnvelopeIsNeverDamage(t *testing.T) {
	for _, name := range []string{"interrupted run", "changed bit"} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
				held := completeLeases(t, s.Cluster, 1)[0]
				f.runBackup(s.Cluster)
				require.NoError(t, api.PlaceHold(ctx, held.id, "case-1"))
				f.store.SetFault(func(_ context.Context, operation, key string) error {
					if name == "interrupted run" && operation == "put" && key == "checkpoint" {
						return syscall.EIO
					}
					return nil
				})
				_, err := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
				require.Equal(t, name == "interrupted run", err != nil, err)
				f.store.SetFault(nil)
				require.NoError(t, errors.Join(api.ReleaseHold(ctx, held.id, "case-1"), api.PurgeEnvelope(ctx, held.id)))
				f.runBackup(s.Cluster)
				policyKeys := f.findPolicyObjectKeys(held.id)
				if require.Len(t, policyKeys, 1); name == "changed bit" {
					f.flipBit(policyKeys[0])
				}
				require.NoError(t, f.verifyRepository())
				_, err = f.newSession(s.Cluster).PruneRepository(ctx, 0)
				require.NoError(t, err)
				require.Empty(t, f.findPolicyObjectKeys(held.id))
			}, withOneShard)
		})
	}
}

func TestPruneCorrectsTombstoneWithTimeOfLastStep(t *testing.T) {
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

		report, err := f.newSession(s.Cluster).PruneRepository(ctx, 5*time.Second)
		require.NoError(t, err)
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomeRetained: 1}, report.Counts)
	}, withOneShard)
}

func TestRepairReportsDamagedBundleOfPurgedEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		purged := completeLeases(t, s.Cluster, 1)[0]
		f.runBackup(s.Cluster)
		key := f.findEnvelopeObjectKeys(purged.id)[0]
		require.NoError(t, s.NewClient().PurgeEnvelope(t.Context(), purged.id))
		f.runBackup(s.Cluster)
		f.flipBit(key)
		for _, expected := range []string{"delete it and repeat --repair", "not reported again"} {
			_, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{IsRepair: true})
			require.ErrorContains(t, err, key)
			require.ErrorContains(t, err, expected)
			f.deleteObjects(key)
		}
		require.NoError(t, f.verifyRepository())
	}, withOneShard)
}

func TestDamagedSourceOrDescriptorCostsNoEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx, target := newBackupFixture(t), t.Context(), startNewCluster(t, s.Cluster)
		completeLeases(t, s.Cluster, 3)
		f.runBackup(s.Cluster)
		repositoryID := f.repository.GetID()
		for _, key := range []string{"source", "repository.json"} {
			for _, damage := range []func(string){f.flipBit, func(key string) { f.deleteObjects(key) }} {
				damage(key)
				var err error
				f.repository, err = repository.Open(ctx, f.store, f.key)
				require.NoError(t, err, key)
				require.Equal(t, repositoryID, f.repository.GetID())
				require.ErrorIs(t, f.verifyRepository(), repository.ErrDamaged, key)
				counts, err := f.restoreInto(target, backup.RestoreOptions{SkipsDamage: true})
				require.ErrorContains(t, err, key)
				require.EqualValues(t, 3, counts[backup.OutcomeRestored]+counts[backup.OutcomeUnchanged], key)
				_, err = f.newSession(target).RunBackup(ctx, backup.RunOptions{IsRepair: true})
				require.ErrorIs(t, err, backup.ErrForeignRepository, key)
				_, err = f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsRepair: true})
				require.NoError(t, errors.Join(err, f.verifyRepository()), key)
			}
		}
		otherKey, err := repository.GenerateKey()
		require.NoError(t, err)
		_, err = repository.Open(ctx, f.store, otherKey)
		require.ErrorContains(t, err, "wrong key")
	})
}

func TestDeletedFormerBranchIsReportedAfterItsEnvelopeChanges(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		diverged := createLease(t, api)
		restartCluster := func(fault string) {
			for _, action := range []string{"stop", fault, "start"} {
				s.ApplyFaults(action+" witness", action+" a", action+" b")
			}
			s.WaitForRecovery()
		}
		var notes strings.Builder
		session := f.newSession(s.Cluster)
		session.Notes = io.MultiWriter(session.Notes, &notes)
		viewAndBackUp := func(options backup.RunOptions) error {
			_, err := api.ApplyAction(ctx, diverged.id, client.ActionRequest{Type: client.StepView, PartyID: "p1"})
			require.NoError(t, err)
			_, err = session.RunBackup(ctx, options)
			return err
		}
		restartCluster("snapshot")
		signLease(t, api, diverged)
		f.runBackup(s.Cluster)
		formerKey := f.findEnvelopeObjectKeys(diverged.id)[0]
		restartCluster("restore")
		require.ErrorContains(t, viewAndBackUp(backup.RunOptions{}), "vanished")
		require.Contains(t, f.findEnvelopeObjectKeys(diverged.id), formerKey+".superseded")
		f.deleteObjects(formerKey)
		require.NoError(t, viewAndBackUp(backup.RunOptions{}))
		require.ErrorContains(t, f.verifyRepository(), formerKey)
		report, err := f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{OutputPath: t.TempDir(), SkipsDamage: true})
		require.ErrorContains(t, err, formerKey)
		require.EqualValues(t, 1, report.Counts[backup.OutcomeExported], "the current branch is intact")
		require.Error(t, viewAndBackUp(backup.RunOptions{IsFull: true}))
		require.Contains(t, notes.String(), "it is missing; the cluster cannot replace it")
		require.ErrorContains(t, f.verifyRepository(), formerKey)
		require.Error(t, viewAndBackUp(backup.RunOptions{IsRepair: true}))
		require.Contains(t, notes.String(), "not reported again")
		require.NoError(t, f.verifyRepository())
	}, withOneShard)
}

func TestMissingSealKeyOrPurgedBundleCostsNothingElse(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx, target := newBackupFixture(t), t.Context(), startNewCluster(t, s.Cluster)
		purged := completeLeases(t, s.Cluster, 2)[0]
		f.runBackup(s.Cluster)
		f.deleteObjects(f.findEnvelopeObjectKeys(purged.id)...)
		purgeTime := time.Now()
		require.NoError(t, s.NewClient().PurgeEnvelope(ctx, purged.id))
		f.runBackup(s.Cluster)
		f.deleteObjects(f.findObjectKeys("seal-keys/")...)

		// A tombstone would refuse the bundle for good, should that be found again.
		for index, selection := range []backup.Selection{{PurgedSince: purgeTime}, {}} {
			_, err := f.restoreInto(target, backup.RestoreOptions{Selection: selection, SkipsDamage: true})
			require.ErrorIs(t, err, repository.ErrDamaged)
			requireRestored(t, target.NewClient(), readAllRecords(t, s.NewClient())...)
			_, err = target.NewClient().GetEnvelope(ctx, purged.id)
			requireErrorCode(t, err, []client.Code{client.CodeNotFound, client.CodePurged}[index])
		}
	}, withOneShard)
}

func TestFullRunReplacesDeletedSharedFile(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newBackupFixture(t)
		envelopeIDs := sendNotices(t, s.NewClient(), newRandomContent(100<<10), 3)
		f.runBackup(s.Cluster)
		require.NoError(t, s.NewClient().PurgeEnvelope(t.Context(), envelopeIDs[0]))
		for _, part := range []string{"/content", "/references/", "roots/"} {
			f.deleteObjects(slices.DeleteFunc(f.findObjectKeys(part), func(key string) bool { return !strings.HasPrefix(key, "roots/") })...)
			require.ErrorIs(t, f.verifyRepository(), repository.ErrDamaged, part)
			_, err := f.newSession(s.Cluster).RunBackup(t.Context(), backup.RunOptions{IsFull: true})
			require.NoError(t, errors.Join(err, f.verifyRepository()), part)
		}
	})
}
