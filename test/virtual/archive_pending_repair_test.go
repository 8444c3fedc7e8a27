package virtual

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/testcluster"
)

func (f *archiverFixture) deleteBundles(site string) {
	store := f.Virtual.GetArchiveStore(site)
	for _, key := range f.listBundles(store) {
		require.NoError(f.t, store.Erase(f.t.Context(), key))
	}
	f.auditArchive(site, false)
}

func (f *archiverFixture) acceptLostFiles(site string) {
	f.WaitForStatus(site, "reports each file as lost", func(status client.SiteStatus) bool { return status.FilesLost == len(f.files) })
	f.WaitUntil("the losses are accepted", func() error {
		_, err := f.GetOperator().AcceptLostFiles(f.t.Context(), site)
		return err
	})
}

func TestDamagedBundlesPreventInSyncAfterADeclaration(t *testing.T) {
	for name, isReplaced := range map[string]bool{"missing": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
				f.attachOwnArchives("a", "b")
				f.finishEnvelopes(4)
				f.waitForEviction()
				f.InjectFaults("wipe a")
				f.WaitForState("b", client.StateAlone)
				store := f.Virtual.GetArchiveStore("b")
				if isReplaced {
					store = f.Virtual.GetObjectStore(movedLocation)
					f.waitForAttachment("b", archiveapi.AttachRequest{Location: movedLocation, Replaces: true})
				} else {
					f.deleteBundles("b")
				}
				f.waitForArchive("b", "has only damaged bundles", func(status *archiveapi.Status) bool {
					return int(status.DamagedCount) == len(f.envelopeIDs) && status.BackfillingShardCount == 0
				})
				require.Empty(t, f.declareDestroyed())
				f.acceptLostFiles("b")
				store.SetFault(func(_ context.Context, operation, key string) error {
					if operation == "put" && strings.Contains(key, "/") {
						return errors.New("the store is full")
					}
					return nil
				})

				f.InjectFaults("start a")
				f.waitForArchive("a", "is awaited", func(status *archiveapi.Status) bool { return status.AwaitedArchiveID != "" })
				time.Sleep(40 * time.Second) // Site b attempts its repairs while site a lacks its archive.
				f.attachOwnArchives("a")
				for range 200 {
					for _, site := range history.Sites {
						require.NotEqual(t, client.StateInSync, f.getSiteStatus(site).State, site)
					}
					time.Sleep(200 * time.Millisecond)
				}
				operator := admin.SiteOperator{Client: f.GetOperator(), Output: io.Discard}
				require.ErrorContains(t, operator.DrainSite(t.Context(), "a"), "has damaged bundles")

				store.SetFault(nil)
				f.WaitForRecovery()
				f.InjectFaults("kill a")
				f.requireAllFiles("b")
			}, withFourShards)
		})
	}
}

func (f *archiverFixture) acceptLossOfAllBundles(envelopeCount int) {
	f.finishEnvelopes(envelopeCount)
	f.waitForEviction()
	f.Virtual.GetArchiveStore("b").SetFault(failStoreOperation)
	f.deleteBundles("a")
	store := f.Virtual.GetArchiveStore("b")
	objects := store.CopyObjects()
	for key := range f.copyBundles(store) {
		delete(objects, key)
	}
	store.ReplaceObjects(objects)
	store.SetFault(nil)
	time.Sleep(5 * time.Second)
	f.auditArchive("b", false)
	for _, site := range history.Sites {
		f.acceptLostFiles(site)
	}
}

func TestBundlesWithAcceptedLossesAllowInSync(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.acceptLossOfAllBundles(4)
		for _, faults := range [][]string{nil, {"kill a", "start a"}} {
			f.InjectFaults(faults...)
			for _, site := range history.Sites {
				f.WaitForState(site, client.StateInSync)
			}
		}
		f.waitForArchive("a", "has only damaged bundles", func(status *archiveapi.Status) bool { return int(status.DamagedCount) == len(f.envelopeIDs) })
	}, withArchiveAfter(0), withFourShards)
}

func (f *archiverFixture) waitUntilSitesAreInSync() {
	for _, site := range history.Sites {
		f.WaitForState(site, client.StateInSync)
	}
}

func TestAcceptedLossesAllowInSyncBesideTwoDeadNodes(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.acceptLossOfAllBundles(16)
		f.waitUntilSitesAreInSync()
		f.InjectFaults("kill b6", "kill b7")
		time.Sleep(20 * time.Second) // Each shard makes another pass over its damaged bundles.
		f.waitUntilSitesAreInSync()
	}, withArchiveAfter(0), withFourShards, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 7, 5*time.Second })
}

func TestAcceptedLossesAllowInSyncAfterArchiveAfterIsRaised(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.acceptLossOfAllBundles(4)
		f.waitForAttachment("a", archiveapi.AttachRequest{ArchiveAfter: "87600h"})
		f.InjectFaults("kill a", "start a")
		f.waitUntilSitesAreInSync()
		f.waitForArchive("a", "reports the age of its repairs", func(status *archiveapi.Status) bool {
			return status.LagSeconds > 0 && status.LagSeconds < time.Hour.Seconds()
		})
	}, withArchiveAfter(0), withFourShards)
}
