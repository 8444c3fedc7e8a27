package virtual

import (
	"bytes"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestArchiverStoresEachFinalDocumentOnceWhenItIsDue(t *testing.T) {
	const archiveAfter = 20 * time.Second
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.CreateEnvelope("a")
		f.finishEnvelopes(40)
		time.Sleep(archiveAfter / 2)
		require.Empty(t, f.listBundles(f.Virtual.GetArchiveStore("a")))
		f.waitUntilArchived("a", "b")
		for _, site := range history.Sites {
			require.Len(t, f.listBundles(f.Virtual.GetArchiveStore(site)), 40)
			require.InEpsilon(t, 40*archivedFinalSize, f.auditArchive(site, true).ByteCount, 0.02)
		}
		f.FinishScenario()
	}, withArchiveAfter(archiveAfter), func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

func TestArchiverLeavesOutASharedDocument(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		document := history.NewFile(archivedOriginalSize)
		for _, create := range f.SendConcurrently("a", 5, func(int) scenario.AttemptFunc { return f.NewCreate(document) }) {
			f.envelopeIDs = append(f.envelopeIDs, f.WaitForSuccess("a", f.NewAction(create.EnvelopeID, client.StepVoid)).EnvelopeID)
		}
		f.waitUntilArchived("a")
		require.Less(t, int(f.auditArchive("a", true).ByteCount), archivedOriginalSize/4)
		f.FinishScenario()
	}, withArchiveAfter(0), withOneShard)
}

func TestAttachRefusesUnsuitableLocations(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("b")
		f.writeObject(f.Virtual.GetObjectStore("/foreign"), sitearchive.IdentityKey, []byte(`{"cluster_id":"other","site":"a","archive_id":"1"}`))
		f.writeObject(f.Virtual.GetObjectStore("/malformed"), sitearchive.IdentityKey, []byte("{"))
		f.writeObject(f.Virtual.GetObjectStore("/used"), "notes", []byte("text"))
		f.Virtual.GetObjectStore("/locked").LockPeriod = 365 * 24 * time.Hour
		for location, expected := range map[string]string{
			f.Virtual.GetArchiveLocation("b"): "each site needs its own archive", "/foreign": `names cluster "other"`, "/malformed": "is malformed",
			"/used": "is not empty", "/locked": "Object Lock", "relative": "absolute path", "": "absolute path",
		} {
			require.ErrorContains(t, f.attachArchive("a", archiveapi.AttachRequest{Location: location}), expected)
		}
		require.ErrorContains(t, f.attachArchive("a", archiveapi.AttachRequest{Location: "/empty", ArchiveAfter: "-1s"}), "archive_after")
		_, err := f.getArchiveOperator("a").AuditArchive(t.Context(), false)
		require.ErrorContains(t, err, "no archive")

		require.ErrorContains(t, f.attachArchive("b", archiveapi.AttachRequest{Location: "/empty"}), "--replace")
		expected := f.auditArchive("b", false).Attachment
		expected.IsEvictionEnabled = false
		require.NoError(t, f.attachArchive("b", archiveapi.AttachRequest{IsEvictionEnabled: new(false)}))
		require.Equal(t, expected, f.auditArchive("b", false).Attachment)
	})
}

// One shard has more envelopes than a page of the backfill, of the audit or of the scrub.
func TestBackfillAuditAndScrubCoverAllPages(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		const count = 600
		creates := f.SendConcurrently("a", count, func(int) scenario.AttemptFunc { return f.NewCreate(history.NewFile(64)) })
		for _, void := range f.SendConcurrently("a", count, func(index int) scenario.AttemptFunc { return f.NewAction(creates[index].EnvelopeID, client.StepVoid) }) {
			f.envelopeIDs = append(f.envelopeIDs, void.EnvelopeID)
		}
		f.attachOwnArchives("a")
		f.waitUntilArchived("a")
		store := f.Virtual.GetArchiveStore("a")
		keys := f.listBundles(store)
		for _, index := range []int{0, 511, 512, count - 1} {
			require.NoError(t, store.Erase(t.Context(), path.Dir(keys[index])+"/"))
		}
		f.auditArchive("a", false)
		f.waitUntilArchived("a")
		require.Equal(t, keys, f.listBundles(store))

		intact := f.readObject(store, keys[count-2])
		flipped := bytes.Clone(intact)
		flipped[len(flipped)-10] ^= 1
		f.writeObject(store, keys[count-2], flipped)
		f.auditArchive("a", true)
		f.waitUntilArchived("a")
		require.Equal(t, intact, f.readObject(store, keys[count-2]))
		require.Equal(t, 5, countLogLines(t, f.Scenario, "a bundle is missing or damaged"))
		f.WaitForRecovery()
	}, withOneShard, scenario.WithoutCleanup)
}

func TestErasureOutlastsAnOutageAndFindsALateWrite(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(1)
		f.waitUntilArchived("a", "b")
		store := f.Virtual.GetArchiveStore("a")
		key := f.listBundles(store)[0]
		content := f.readObject(store, key)
		waitForBundleCount := func(site string, expected int) {
			f.WaitUntil("the bundle is erased", func() error {
				if keys := f.listBundles(f.Virtual.GetArchiveStore(site)); len(keys) != expected {
					return fmt.Errorf("site %s has %v", site, keys)
				}
				return nil
			})
		}

		store.SetFault(failStoreOperation)
		f.WaitForSuccess("a", f.NewPurge(f.envelopeIDs[0]))
		status := f.waitForArchive("a", "fails", func(status *archiveapi.Status) bool { return status.Error != "" && !status.OldestErasureTime.IsZero() })
		require.WithinDuration(t, time.Now(), status.OldestErasureTime, 10*time.Second)
		waitForBundleCount("b", 0)
		f.InjectFaults("power-off a", "start a")
		store.SetFault(nil)
		waitForBundleCount("a", 0)
		f.WaitForRecovery()

		// The first digits of an envelope key are those of its tenant.
		shardName, rest, _ := strings.Cut(key, "/")
		unknownKey := shardName + "/00000000" + rest[8:]
		f.writeObject(store, key, content)
		f.writeObject(store, unknownKey, content)
		require.EqualValues(t, 1, f.auditArchive("a", false).UnknownCount)
		waitForBundleCount("a", 1)
		require.Equal(t, []string{unknownKey}, f.listBundles(store))
		f.waitForArchive("a", "has no queued erasure", func(status *archiveapi.Status) bool { return status.OldestErasureTime.IsZero() })
	}, withArchiveAfter(0))
}

func TestEmptiedArchiveGetsNoWriteUntilItIsReplaced(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(10)
		f.waitUntilArchived("a", "b")
		store := f.Virtual.GetArchiveStore("a")
		store.ReplaceObjects(nil)
		f.finishEnvelopes(10)
		status := f.waitForArchive("a", "fails", func(status *archiveapi.Status) bool { return status.LagSeconds > 5 })
		require.Contains(t, status.Error, "`identity` is missing")
		require.Empty(t, f.listBundles(store))

		require.NoError(t, f.attachArchive("a", archiveapi.AttachRequest{Replaces: true}))
		f.waitUntilArchived("a")
		require.Len(t, f.listBundles(store), 20)
		f.FinishScenario()
	}, withArchiveAfter(0))
}
