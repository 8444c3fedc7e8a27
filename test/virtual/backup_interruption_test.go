package virtual

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

type noteHandler func(line string) error

func (handle noteHandler) Write(line []byte) (int, error) { return len(line), handle(string(line)) }

func (f *backupFixture) restoreWithNotes(ctx context.Context, target *testcluster.Cluster, selection backup.Selection, handle noteHandler) error {
	session := f.newSession(target)
	session.Notes, session.Concurrency = io.MultiWriter(session.Notes, handle), 1
	_, err := session.RestoreEnvelopes(ctx, backup.RestoreOptions{
		Selection: selection, IsDataLossConfirmed: true, OpenAuthority: func() (backup.Authority, error) { return openKeyAdministrator(target) },
	})
	return err
}

func TestInterruptedRestoreNamesEveryOpenEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, target := newBackupFixture(t), startNewCluster(t, s.Cluster)
		var envelopeIDs []string
		for range 24 {
			envelopeIDs = append(envelopeIDs, createLease(t, s.NewClient()).id)
		}
		f.runBackup(s.Cluster)
		tenant, notes := backup.Selection{TenantName: testcluster.Tenant}, ""
		require.ErrorIs(t, f.restoreWithNotes(t.Context(), target, tenant, func(string) error { return syscall.EPIPE }), syscall.EPIPE)
		page, err := target.NewClient().ListEnvelopes(t.Context(), client.ListQuery{})
		require.NoError(t, err)
		require.Empty(t, page.Envelopes, "no open envelope is restored without its name")

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		collectNote := func(line string) error {
			if notes += line; strings.Count(notes, "is open") == 20 {
				cancel()
			}
			return nil
		}
		require.Error(t, f.restoreWithNotes(ctx, target, tenant, collectNote))
		time.Sleep(time.Second) // The cluster applies the imports in flight.
		require.NoError(t, f.restoreWithNotes(t.Context(), target, tenant, collectNote))
		for _, id := range envelopeIDs {
			require.Contains(t, notes, id)
		}

		// The repeat of a full restore also names those whose earlier output may be lost.
		authority, err := openKeyAdministrator(target)
		require.NoError(t, err)
		require.NoError(t, authority.SetRestore(t.Context(), f.repository.GetID()))
		notes = ""
		require.NoError(t, f.restoreWithNotes(t.Context(), target, backup.Selection{}, collectNote))
		for _, id := range envelopeIDs {
			require.Contains(t, notes, id)
		}
	}, withOneShard)
}

func TestRestoreWaitsWhileOneSiteIsFull(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, target := newBackupFixture(t), startNewCluster(t, s.Cluster, withOneShard)
		completeLeases(t, s.Cluster, 4)
		f.runBackup(s.Cluster)
		isStarted, isFenced := make(chan struct{}), make(chan struct{})
		reportStart := sync.OnceFunc(func() { close(isStarted) })
		var isRestoring atomic.Bool
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if isRestoring.Load() && operation == "list" && strings.HasPrefix(key, "envelopes/") {
				reportStart()
				<-isFenced
			}
			return nil
		})
		restoreErrors := make(chan error, 1)
		go func() {
			restoreErrors <- f.restoreWithNotes(t.Context(), target, backup.Selection{}, func(line string) error {
				isRestoring.CompareAndSwap(false, strings.HasPrefix(line, "Restoring."))
				return nil
			})
		}()
		<-isStarted
		target.ApplyFaults("free-space b 95%")
		target.WaitForStatus("b", "site b is fenced", func(status client.SiteStatus) bool { return status.Mode == client.ModeFenced })
		close(isFenced)
		time.Sleep(25 * time.Second)
		select {
		case err := <-restoreErrors:
			t.Fatalf("the restore has ended while site b is full, with error %v", err)
		default:
		}
		_, err := f.repository.LockExclusive(t.Context(), 15*time.Second)
		require.NoError(t, err, "a restore that waits for space must yield to a prune")
		_, err = f.repository.DeleteLocks(t.Context())
		require.NoError(t, err)
		target.ApplyFaults("free-space b 300%")
		require.NoError(t, <-restoreErrors)
		requireRestored(t, target.NewClient(), readAllRecords(t, s.NewClient())...)
	}, withOneShard)
}

func TestRestoreYieldsToPruneWhileItImportsHolds(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, ctx, target := newBackupFixture(t), t.Context(), startNewCluster(t, s.Cluster, withOneShard)
		for _, held := range completeLeases(t, s.Cluster, 8) {
			require.NoError(t, s.NewClient().PlaceHold(ctx, held.id, "case-1"))
		}
		f.runBackup(s.Cluster)
		isImporting := make(chan struct{})
		reportImport := sync.OnceFunc(func() { close(isImporting) })
		f.injectAfterCheck(func(key string) error {
			if !strings.HasPrefix(key, "policies/") {
				return nil
			}
			reportImport()
			return clock.Sleep(ctx, 500*time.Millisecond)
		})
		restoreErrors := make(chan error, 1)
		go func() {
			restoreErrors <- f.restoreWithNotes(ctx, target, backup.Selection{}, func(string) error { return nil })
		}()
		<-isImporting
		lock, err := f.repository.LockExclusive(ctx, 3*time.Second)
		if err == nil {
			err = lock.Release(ctx)
		}
		require.NoError(t, errors.Join(err, <-restoreErrors))
		require.Empty(t, f.findObjectKeys("locks/"))
	}, withOneShard)
}

func TestRunBesideKilledPruneStoresSelfContainedBundles(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		document := newRandomContent(100 << 10)
		purgedID := sendNotices(t, api, document, 1)[0]
		f.runBackup(s.Cluster)
		require.NoError(t, api.PurgeEnvelope(ctx, purgedID))
		f.runBackup(s.Cluster)

		// The prune pauses after its decision to delete the shared file, so other commands cannot tell it from a killed one.
		isPaused, isResumed := make(chan struct{}), make(chan struct{})
		f.store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "erase" && strings.HasPrefix(key, "roots/") && strings.HasSuffix(key, "/") {
				close(isPaused)
				<-isResumed
			}
			return nil
		})
		pruneSession, pruneErrors := f.newSession(s.Cluster), make(chan error, 1)
		go func() {
			_, err := pruneSession.PruneRepository(ctx, 0)
			pruneErrors <- err
		}()
		<-isPaused
		resumePrune := sync.OnceFunc(func() { close(isResumed) })
		defer resumePrune()
		for runIndex := range 2 {
			sendNotices(t, api, document, 2)
			startTime := time.Now()
			require.EqualValues(t, 2, f.runBackup(s.Cluster)[backup.OutcomeStored])
			require.Equal(t, runIndex == 0, time.Since(startTime) >= pruneSession.RetryTimeout, "a process waits once for each lock")
		}
		resumePrune()
		require.NoError(t, <-pruneErrors)
		require.Empty(t, f.findObjectKeys("/content"))
		require.NoError(t, f.verifyRepository())

		sendNotices(t, api, document, 2)
		require.EqualValues(t, 1, f.runBackup(s.Cluster)[backup.OutcomeSharedFiles])
		_, err := f.repository.LockExclusive(ctx, 0)
		require.NoError(t, err)
		target := startNewCluster(t, s.Cluster, withOneShard)
		_, err = f.restoreInto(target, backup.RestoreOptions{})
		require.NoError(t, err)
		requireRestored(t, target.NewClient(), readAllRecords(t, api)...)
	}, withOneShard)
}

func TestPruneCorrectsTombstoneWhoseBundleLacksLastStep(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		purged := createLease(t, api)
		f.runBackup(s.Cluster)
		signLease(t, api, purged)
		lastStepTime := readAllRecords(t, api)[0].Steps[1].Time
		time.Sleep(10 * time.Second)
		require.NoError(t, api.PurgeEnvelope(ctx, purged.id))
		f.runBackup(s.Cluster)
		entry := repository.Entry{Key: getEnvelopeKey(t, purged.id)}
		tombstone, err := f.repository.ReadTombstone(ctx, entry)
		require.NoError(t, err)
		tombstone.Tombstone.PurgeTimeUnixMicro = lastStepTime.UnixMicro()
		require.NoError(t, f.repository.PutTombstone(ctx, &entry, tombstone))

		report, err := f.newSession(s.Cluster).PruneRepository(ctx, 5*time.Second)
		require.NoError(t, err)
		require.Equal(t, map[backup.Outcome]int64{backup.OutcomeRetained: 1}, report.Counts)
	}, withOneShard)
}

func TestOperatorTokenAloneCopiesNoSealedEnvelopeToOtherTenant(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, operator := t.Context(), newBackupFixture(t).newSession(s.Cluster).Cluster
		key := getEnvelopeKey(t, completeLeases(t, s.Cluster, 1)[0].id)
		sealed, err := operator.ReadRecord(ctx, ids.SiteA, key)
		require.NoError(t, err)
		require.NotEmpty(t, sealed.GetLastStep().Seal)
		_, err = operator.RestoreRecord(ctx, sealed, "")
		require.NoError(t, err)

		otherKey, copied := ids.NewEnvelopeKey(ids.NewTenant("other"), key.GetID()), proto.CloneOf(sealed)
		copied.EnvelopeKey = otherKey[:]
		for _, file := range sealed.ListFiles() {
			var content bytes.Buffer
			_, err := s.NewClient().DownloadFile(ctx, client.Hash(file.Key.GetHash()), &content)
			require.NoError(t, err)
			require.NoError(t, operator.UploadFile(ctx, otherKey, file.Key.GetHash(), io.NewSectionReader(bytes.NewReader(content.Bytes()), 0, file.Size)))
		}
		_, err = operator.RestoreRecord(ctx, copied, "")
		require.True(t, problem.HasCode(err, "forbidden"), "the error is %v", err)
	}, withOneShard)
}
