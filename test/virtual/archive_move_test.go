package virtual

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const movedLocation = "/moved"

func withFourShards(options *testcluster.Options) { options.ShardCount = 4 }

func (f *archiverFixture) waitForAttachment(site string, request archiveapi.AttachRequest) {
	f.t.Helper()
	f.WaitUntil("the archive is attached", func() error { return f.attachArchive(site, request) })
}

// moveArchiveOfB copies the objects to movedLocation and attaches that.
func (f *archiverFixture) moveArchiveOfB() {
	f.waitUntilArchived("a", "b")
	f.Virtual.GetObjectStore(movedLocation).ReplaceObjects(f.Virtual.GetArchiveStore("b").CopyObjects())
	f.waitForAttachment("b", archiveapi.AttachRequest{Location: movedLocation})
}

func (f *archiverFixture) requireAwaitedArchiveAtB() *archiveapi.Status {
	f.t.Helper()
	isAwaited := func(status *archiveapi.Status) bool { return status.AwaitedArchiveID != "" }
	f.waitForArchive("b", "is awaited", isAwaited)
	time.Sleep(15 * time.Second)
	status, err := f.getArchiveOperator("b").GetStatus(f.t.Context())
	require.NoError(f.t, err)
	require.True(f.t, isAwaited(status), "the status is %+v", status)
	return status
}

func TestDeclarationNeedsTheLocationToWhichTheArchiveWasMoved(t *testing.T) {
	for name, attachesBeforeSeeding := range map[string]bool{"configured": false, "attached before the seeding": true} {
		t.Run(name, func(t *testing.T) {
			runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
				abandoned := archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation("b")}
				f.moveArchiveOfB()
				f.evictEnvelopes()
				f.InjectFaults("wipe b")
				f.Virtual.GetArchiveStore("a").SetFault(failStoreOperation)
				f.InjectFaults("start b")
				if attachesBeforeSeeding {
					f.WaitUntil("the abandoned location is attached or refused", func() error {
						if err := f.attachArchive("b", abandoned); err != nil && !isOutdatedCopyError(err) {
							return err
						}
						return nil
					})
				}
				f.requireAwaitedArchiveAtB()
				f.InjectFaults("wipe a")
				f.requireRefusedDeclaration("serafin archive attach b")
				require.True(t, isOutdatedCopyError(f.attachArchive("b", abandoned)))

				f.waitForAttachment("b", archiveapi.AttachRequest{Location: movedLocation})
				require.Empty(t, f.declareDestroyed())
				f.requireAllFiles("b")
			}, withArchiveAfter(0), withFourShards)
		})
	}
}

func isOutdatedCopyError(err error) bool {
	return err != nil && strings.Contains(err.Error(), "from before its last move")
}

func TestRebuiltSiteLeavesAnAbandonedConfiguredLocationEmpty(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(8)
		f.moveArchiveOfB()
		f.WaitForRecovery()
		abandoned := f.Virtual.GetArchiveStore("b")
		abandoned.ReplaceObjects(nil)
		f.InjectFaults("wipe b", "start b")
		require.Nil(t, f.requireAwaitedArchiveAtB().Attachment)
		require.Empty(t, abandoned.CopyObjects())
		require.NoError(t, f.attachArchive("b", archiveapi.AttachRequest{Location: movedLocation, ArchiveAfter: "0s"}))
		f.waitUntilArchived("b")
		f.requireAllFilesAtEachSiteAlone()
	}, withArchiveAfter(0), withFourShards)
}

func TestSiteOnDisksFromBeforeAMoveAwaitsTheNewLocation(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.waitUntilArchived("a", "b")
		f.InjectFaults("stop b", "snapshot b", "start b")
		f.WaitForRecovery()
		f.moveArchiveOfB()
		f.evictEnvelopes()
		f.InjectFaults("stop b", "restore b", "start b")
		f.requireAwaitedArchiveAtB()
		require.NoError(t, admin.SiteOperator{Client: f.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "b", true))
		f.waitForAttachment("b", archiveapi.AttachRequest{Location: movedLocation})
		f.WaitForRecovery()
		f.waitForArchive("b", "is not awaited", func(status *archiveapi.Status) bool { return status.AwaitedArchiveID == "" })
		f.InjectFaults("kill a")
		f.requireAllFiles("b")
	}, withArchiveAfter(0), withFourShards)
}

func TestRebuiltSiteAwaitsItsArchiveAlthoughNothingWasEvicted(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("b")
		f.finishEnvelopes(8)
		f.waitUntilArchived("b")
		f.InjectFaults("wipe b", "start b")
		f.WaitForRecovery()
		f.requireAwaitedArchiveAtB()
		f.attachOwnArchives("b")
		f.waitForArchive("b", "is not awaited", func(status *archiveapi.Status) bool { return status.AwaitedArchiveID == "" })
		f.waitUntilArchived("b")
	}, withFourShards)
}

// The copy lacks one bundle and has a flipped bit in another. Only the endpoint in the credentials file changes.
func TestMoveToAnotherServerIsReadBackBeforeTheSiteIsInSync(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		request := archiveapi.AttachRequest{Location: "s3://bucket/b", CredentialsFile: filepath.Join(t.TempDir(), "s3.json"), ArchiveAfter: "0s"}
		attachServer := func(endpoint string) {
			require.NoError(t, os.WriteFile(request.CredentialsFile, fmt.Appendf(nil, `{"endpoint":%q,"access_key_id":"id","secret_access_key":"secret"}`, endpoint), 0o600))
			f.waitForAttachment("b", request)
		}
		oldStore, newStore := f.Virtual.GetObjectStore("http://old"+request.Location), f.Virtual.GetObjectStore("http://new"+request.Location)
		f.attachOwnArchives("a")
		attachServer("http://old")
		f.evictEnvelopes()
		keys, objects := f.listBundles(oldStore), oldStore.CopyObjects()
		delete(objects, keys[0])
		objects[keys[1]][len(objects[keys[1]])/2] ^= 1
		newStore.ReplaceObjects(objects)

		attachServer("http://new")
		f.WaitForState("b", client.StateInSync)
		require.True(t, maps.EqualFunc(f.copyBundles(oldStore), f.copyBundles(newStore), slices.Equal), "the new server lacks an intact bundle")
		oldStore.ReplaceObjects(nil)
		f.InjectFaults("kill a")
		f.requireAllFiles("b")
	}, withFourShards)
}

func TestSlowAttachKeepsAConcurrentMove(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.waitUntilArchived("b")
		store := f.Virtual.GetArchiveStore("b")
		f.Virtual.GetObjectStore(movedLocation).ReplaceObjects(store.CopyObjects())
		store.SetFault(func(ctx context.Context, _, _ string) error { return clock.Sleep(ctx, time.Second) })
		results := make(chan error)
		go func() { results <- f.attachArchive("b", archiveapi.AttachRequest{ArchiveAfter: "24h"}) }()
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, f.attachArchive("b", archiveapi.AttachRequest{Location: movedLocation}))
		require.NoError(t, <-results)
		attachment := f.auditArchive("b", false).Attachment
		require.Equal(t, []string{movedLocation, "24h0m0s"}, []string{attachment.Location, attachment.ArchiveAfter})
	}, withArchiveAfter(0), withOneShard)
}

func TestAttachRefusesAReadOnlyCopy(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.waitUntilArchived("b")
		objects, copied := f.Virtual.GetArchiveStore("b").CopyObjects(), f.Virtual.GetObjectStore(movedLocation)
		copied.ReplaceObjects(objects)
		copied.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "put" && strings.HasSuffix(key, "b2") {
				return errors.New("read-only file system")
			}
			return nil
		})
		require.ErrorContains(t, f.attachArchive("b", archiveapi.AttachRequest{Location: movedLocation}), "node b2 fails: the archive must be writable")
		require.Equal(t, objects, copied.CopyObjects())
	}, withArchiveAfter(0), withOneShard)
}

// With over 64 shards, an idle one exchanges no report with its peer.
func TestPeerKnowsOfAMoveOnceAnIdleSiteIsInSync(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(1)
		f.waitUntilArchived("a", "b")
		time.Sleep(20 * time.Second)
		f.moveArchiveOfB()
		f.WaitForState("b", client.StateInSync)
		f.InjectFaults("wipe b", "start b")
		require.Nil(t, f.requireAwaitedArchiveAtB().Attachment)
	}, withArchiveAfter(0), scenario.WithoutCleanup, func(options *testcluster.Options) { options.ShardCount = 65 })
}
