package virtual

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/cli/export"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// twoRunFixture has a repository after one run, and a cluster in which each kind of object has changed since.
type twoRunFixture struct {
	*backupFixture
	earlierObjects       map[string][]byte
	signed, purged, held lease
}

func newTwoRunFixture(t *testing.T, cluster *testcluster.Cluster) *twoRunFixture {
	f, api, ctx := &twoRunFixture{backupFixture: newBackupFixture(t)}, cluster.NewClient(), t.Context()
	leases := completeLeases(t, cluster, 2)
	f.signed, f.purged, f.held = createLease(t, api), leases[0], leases[1]
	require.NoError(t, api.PlaceHold(ctx, f.held.id, "case-1"))
	f.runBackup(cluster)
	f.earlierObjects = f.store.CopyObjects()
	signLease(t, api, f.signed)
	sendNotices(t, api, newRandomContent(100<<10), 2)
	require.NoError(t, errors.Join(api.PurgeEnvelope(ctx, f.purged.id), api.PlaceHold(ctx, f.held.id, "case-2")))
	_, err := cluster.GetOperator().UpdateTenant(ctx, testcluster.Tenant, client.TenantUpdate{QuotaBytes: new(int64(1 << 40))})
	require.NoError(t, err)
	return f
}

// editObjects replaces the store's objects by an edited copy of objects.
func (f *backupFixture) editObjects(objects map[string][]byte, edit func(map[string][]byte)) {
	edited := maps.Clone(objects)
	edit(edited)
	f.store.ReplaceObjects(edited)
}

func (f *backupFixture) newQuietSession(cluster *testcluster.Cluster) backup.Session {
	session := f.newSession(cluster)
	session.Notes = io.Discard
	return session
}

func (f *backupFixture) requireRefusedRestoreAndExport(target *testcluster.Cluster, selection backup.Selection, description string) {
	f.t.Helper()
	_, err := f.restoreInto(target, backup.RestoreOptions{Selection: selection, IsDataLossConfirmed: true})
	require.ErrorIs(f.t, err, repository.ErrDamaged, description)
	outputDirectory := filepath.Join(target.Directory, "refused")
	_, err = f.newQuietSession(nil).ExportEnvelopes(f.t.Context(), backup.ExportOptions{Selection: selection, OutputPath: outputDirectory})
	require.ErrorIs(f.t, err, repository.ErrDamaged, description)
	require.NoFileExists(f.t, outputDirectory, description)
	require.NoDirExists(f.t, outputDirectory, description)
}

// requireNewestRestored restores into an empty cluster, which must then have the steps, the purge and the holds of source.
func (f *twoRunFixture) requireNewestRestored(source *testcluster.Cluster, description string) {
	t, ctx := f.t, f.t.Context()
	target := startNewCluster(t, source, func(options *testcluster.Options) {
		options.Directory, options.NodesPerSite, options.ShardCount = filepath.Join(source.Directory, rand.Text()), 3, 1
	})
	counts, err := f.restoreInto(target, backup.RestoreOptions{})
	require.NoError(t, err, description)
	require.Subset(t, counts, map[backup.Outcome]int64{backup.OutcomeRestored: 4, backup.OutcomePurged: 1}, description)
	requireRestored(t, target.NewClient(), readAllRecords(t, source.NewClient())...)
	_, err = target.NewClient().GetEnvelope(ctx, f.purged.id)
	requireErrorCode(t, err, client.CodePurged)
	expectedHolds, sourceErr := source.NewClient().ListHolds(ctx, f.held.id)
	holds, err := target.NewClient().ListHolds(ctx, f.held.id)
	require.NoError(t, errors.Join(sourceErr, err), description)
	require.Equal(t, expectedHolds, holds, description)
	target.ApplyFaults("stop witness", "stop a", "stop b")
}

func TestEveryDeletedSwappedOrRolledBackObjectIsDetected(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx := newTwoRunFixture(t, s.Cluster), t.Context()
		f.runBackup(s.Cluster)
		require.NoError(t, f.verifyRepository())
		intact, target := f.store.CopyObjects(), startNewCluster(t, s.Cluster)
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(intact)), func(key string) bool { return key == "repository.json" })
		edits := map[string]func(map[string][]byte){}
		for index, key := range keys {
			edits["delete "+key] = func(objects map[string][]byte) { delete(objects, key) }
			edits["swap "+key] = func(objects map[string][]byte) { objects[key] = intact[keys[(index+1)%len(keys)]] }
		}
		for key, content := range f.earlierObjects {
			if !bytes.Equal(content, intact[key]) && !strings.HasPrefix(key, "inventory/") {
				edits["put back "+key] = func(objects map[string][]byte) { objects[key] = content }
			}
		}
		rollBack := func(part string) func(map[string][]byte) {
			return func(objects map[string][]byte) {
				maps.DeleteFunc(objects, func(key string, _ []byte) bool { return strings.Contains(key, part) })
				for key, content := range f.earlierObjects {
					if strings.Contains(key, part) {
						objects[key] = content
					}
				}
			}
		}
		for _, part := range []string{"envelopes/", "policies/", "inventory/", f.signed.id[1:], f.purged.id[1:], f.held.id[1:]} {
			edits["roll back "+part] = rollBack(part)
		}
		edits["roll back the checkpoint with its inventory"] = func(objects map[string][]byte) {
			rollBack("inventory/")(objects)
			rollBack("checkpoint")(objects)
		}
		for description, edit := range edits {
			f.editObjects(intact, edit)
			_, err := f.newQuietSession(nil).VerifyRepository(ctx)
			// A restore reads neither the references nor the bundle of a purged envelope.
			isUnread := strings.Contains(description, "references/") ||
				strings.HasPrefix(description, "swap envelopes/") && strings.Contains(description, f.purged.id[1:]) && !strings.HasSuffix(description, "tombstone")
			require.ErrorIs(t, err, repository.ErrDamaged, description)
			// It takes the newest objects if the additional ones are intact.
			hasOnlyExtraObjects := strings.HasPrefix(description, "put back") && description != "put back checkpoint" || strings.HasSuffix(description, "with its inventory")
			if hasOnlyExtraObjects {
				outputDirectory := t.TempDir()
				report, err := f.newQuietSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{OutputPath: outputDirectory})
				require.NoError(t, err, description)
				require.Equal(t, map[backup.Outcome]int64{backup.OutcomeExported: 4, backup.OutcomePurged: 1}, report.Counts, description)
				exported, err := export.VerifyExport(ctx, filepath.Join(outputDirectory, f.signed.id+".zip"), nil)
				require.NoError(t, err, description)
				require.Equal(t, client.StatusCompleted, exported.Record.Status, description)
				f.requireNewestRestored(s.Cluster, description)
			} else if !isUnread {
				f.requireRefusedRestoreAndExport(target, backup.Selection{}, description)
			}
		}
		for _, id := range []string{f.signed.id, f.purged.id, f.held.id} {
			f.editObjects(intact, rollBack(id[1:]))
			f.requireRefusedRestoreAndExport(target, selectEnvelopes(t, id), id)
			f.requireRefusedRestoreAndExport(target, backup.Selection{TenantName: testcluster.Tenant}, id)
			_, err := f.newSession(s.Cluster).PruneRepository(ctx, 0)
			require.ErrorContains(t, err, "nothing was pruned")
			_, err = f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsFull: true})
			require.NoError(t, errors.Join(err, f.verifyRepository()), id)
		}
		page, err := target.NewClient().ListEnvelopes(ctx, client.ListQuery{})
		require.NoError(t, err)
		require.Empty(t, page.Envelopes)

		f.editObjects(intact, func(objects map[string][]byte) { objects["envelopes/notes.txt"] = nil })
		require.ErrorContains(t, f.verifyRepository(), "does not belong to a backup")

		f.editObjects(intact, rollBack(f.purged.id[1:]))
		counts, err := f.restoreInto(target, backup.RestoreOptions{SkipsDamage: true})
		require.ErrorContains(t, err, "/tombstone")
		require.Subset(t, counts, map[backup.Outcome]int64{backup.OutcomeRestored: 4, backup.OutcomeFailed: 1})
		_, err = target.NewClient().GetEnvelope(ctx, f.purged.id)
		requireErrorCode(t, err, client.CodeNotFound)
	})
}

func TestRunThatStopsAtAnyWriteLeavesIntactRepository(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx := newTwoRunFixture(t, s.Cluster), t.Context()
		for allowedCount := int64(0); ; allowedCount++ {
			f.store.ReplaceObjects(f.earlierObjects)
			var writeCount atomic.Int64
			f.store.SetFault(func(_ context.Context, operation, _ string) error {
				if (operation == "put" || operation == "erase") && writeCount.Add(1) > allowedCount {
					return syscall.ENOSPC
				}
				return nil
			})
			_, err := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
			if f.store.SetFault(nil); err == nil {
				require.Greater(t, allowedCount, int64(20))
				return
			}
			require.ErrorIs(t, err, syscall.ENOSPC)
			if allowedCount == 0 {
				require.Equal(t, f.earlierObjects, f.store.CopyObjects(), "a full repository must not change")
			}
			_, err = f.repository.DeleteLocks(ctx)
			require.NoError(t, errors.Join(err, f.verifyRepository()), "after %d writes", allowedCount)

			// The marker of the unfinished run must not excuse a missing object.
			interrupted := f.store.CopyObjects()
			for _, id := range []string{f.signed.id, f.held.id} {
				f.editObjects(interrupted, func(objects map[string][]byte) {
					maps.DeleteFunc(objects, func(key string, _ []byte) bool { return strings.Contains(key, id[1:]) })
				})
				_, err := f.newQuietSession(nil).VerifyRepository(ctx)
				require.ErrorIs(t, err, repository.ErrDamaged)
			}
			f.store.ReplaceObjects(interrupted)
			f.runBackup(s.Cluster)
			require.Empty(t, f.findObjectKeys("unfinished-run"))
			require.NoError(t, f.verifyRepository(), "resumed after %d writes", allowedCount)
		}
	})
}

func TestConcurrentCommandsFindNoDamage(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api := newBackupFixture(t), s.NewClient()
		f.runBackup(s.Cluster)
		var requestCount atomic.Int64
		f.store.SetFault(func(context.Context, string, string) error {
			time.Sleep(time.Duration(requestCount.Add(1)*7%23) * time.Millisecond)
			return nil
		})
		var stops []func()
		repeatCommand := func(pause time.Duration, run func(context.Context, backup.Session) (backup.Report, error)) {
			session := f.newQuietSession(s.Cluster)
			stops = append(stops, s.RunInBackground(func(ctx context.Context) {
				for ; ctx.Err() == nil; time.Sleep(pause) {
					if _, err := run(t.Context(), session); err != nil {
						t.Error(err)
					}
				}
			}))
		}
		for _, options := range []backup.RunOptions{{}, {}, {IsFull: true}} {
			repeatCommand(time.Duration(1+len(stops))*300*time.Millisecond, func(ctx context.Context, session backup.Session) (backup.Report, error) {
				return session.RunBackup(ctx, options)
			})
		}
		repeatCommand(time.Second, func(ctx context.Context, session backup.Session) (backup.Report, error) {
			return session.PruneRepository(ctx, 0)
		})
		repeatCommand(0, func(ctx context.Context, session backup.Session) (backup.Report, error) {
			return session.VerifyRepository(ctx)
		})
		for index := range 12 {
			open := createLease(t, api)
			require.NoError(t, api.PlaceHold(t.Context(), open.id, "case-1"))
			time.Sleep(700 * time.Millisecond)
			signLease(t, api, open)
			require.NoError(t, api.ReleaseHold(t.Context(), open.id, "case-1"))
			if index%2 == 0 {
				require.NoError(t, api.PurgeEnvelope(t.Context(), open.id))
			}
		}
		for _, stop := range stops {
			stop()
		}
		require.NoError(t, f.verifyRepository())
		f.runBackup(s.Cluster)
		require.Empty(t, f.findObjectKeys("unfinished-run"))
		require.LessOrEqual(t, len(f.findObjectKeys("inventory/")), readClusterReport(t, s.Cluster).ShardCount+1)
		require.NoError(t, f.verifyRepository())
	})
}

func TestPruneKeepsSharedFileWhoseReferencesWereDeleted(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx := newBackupFixture(t), t.Context()
		sendNotices(t, s.NewClient(), newRandomContent(100<<10), 2)
		f.runBackup(s.Cluster)
		f.editObjects(f.store.CopyObjects(), func(objects map[string][]byte) {
			maps.DeleteFunc(objects, func(key string, _ []byte) bool {
				return strings.HasPrefix(key, "roots/") && strings.Contains(key, "/references/")
			})
		})
		_, err := f.newSession(s.Cluster).PruneRepository(ctx, 0)
		require.NoError(t, err)
		require.Len(t, f.findObjectKeys("/content"), 1)
		_, err = f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsRepair: true})
		require.NoError(t, errors.Join(err, f.verifyRepository()))
	})
}

func TestOnlyRepairAcceptsLossThatClusterCannotReplace(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx := newTwoRunFixture(t, s.Cluster), t.Context()
		f.runBackup(s.Cluster)
		bundleKey := f.findEnvelopeObjectKeys(f.purged.id)[0]
		f.editObjects(f.store.CopyObjects(), func(objects map[string][]byte) { delete(objects, bundleKey) })
		_, err := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsFull: true})
		require.ErrorContains(t, err, "the cluster cannot replace it")
		require.ErrorContains(t, f.verifyRepository(), bundleKey)
		_, err = f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{IsRepair: true})
		require.ErrorContains(t, err, "not reported again")
		require.NoError(t, f.verifyRepository())
	})
}
