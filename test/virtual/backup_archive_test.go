package virtual

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/testcluster"
)

func requireEmptyHotTiers(cluster *testcluster.Cluster) {
	for _, site := range history.Sites {
		cluster.WaitForStatus(site, "has evicted all files", func(status client.SiteStatus) bool { return status.FilesStored == 0 })
	}
}

func TestEvictedEnvelopesAreBackedUpAndRestored(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, archiver *archiverFixture) {
		archiver.evictEnvelopes()
		f, ctx, envelopeCount := newBackupFixture(t), t.Context(), int64(len(archiver.envelopeIDs))
		records := readAllRecords(t, archiver.NewClient())
		for _, site := range history.Sites {
			archiver.Virtual.GetArchiveStore(site).SetFault(failStoreOperation)
		}
		report, err := f.newQuietSession(archiver.Cluster).RunBackup(ctx, backup.RunOptions{})
		require.ErrorContains(t, err, "unreadable")
		require.Zero(t, report.Counts[backup.OutcomeStored])
		archiver.Virtual.GetArchiveStore("b").SetFault(nil)
		require.Equal(t, envelopeCount, f.runBackup(archiver.Cluster)[backup.OutcomeStored], "one archive must suffice")
		require.NoError(t, f.verifyRepository())
		for _, site := range history.Sites {
			archiver.WaitForStatus(site, "answers", func(status client.SiteStatus) bool {
				require.Zero(t, status.FilesStored, "a backup must promote no file")
				return true
			})
		}
		archiver.Virtual.GetArchiveStore("a").SetFault(nil)
		counts, err := f.restoreInto(archiver.Cluster, backup.RestoreOptions{Selection: backup.Selection{TenantName: testcluster.Tenant}})
		require.NoError(t, err)
		require.Equal(t, envelopeCount, counts[backup.OutcomeUnchanged])

		archiver.ApplyFaults("wipe a", "wipe b", "wipe witness")
		restored := startNewCluster(t, archiver.Cluster, withArchiveAfter(0), func(options *testcluster.Options) {
			options.FileGracePeriod, options.GCInterval = erasureGracePeriod, erasureGracePeriod/3
		})
		counts, err = f.restoreInto(restored, backup.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, envelopeCount, counts[backup.OutcomeRestored])
		restored.WaitUntilHealthy()
		requireEmptyHotTiers(restored)
		for _, site := range history.Sites {
			requireRestored(t, restored.NewSiteClient(site), records...)
		}
	}, withArchiveAfter(0), func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestRestoreReplacesFilesThatBothArchivesHaveLost(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, archiver *archiverFixture) {
		archiver.evictEnvelopes()
		f, api, envelopeID := newBackupFixture(t), archiver.NewClient(), archiver.envelopeIDs[0]
		record, err := api.GetEnvelope(t.Context(), envelopeID)
		require.NoError(t, err)
		f.runBackup(archiver.Cluster)
		for _, site := range history.Sites {
			store := archiver.Virtual.GetArchiveStore(site)
			for _, key := range archiver.listBundles(store) {
				if strings.Contains(key, envelopeID[1:]) {
					require.NoError(t, store.Erase(t.Context(), key))
				}
			}
		}
		for _, site := range history.Sites {
			archiver.auditArchive(site, false)
		}
		_, err = newClientWithoutRetries(t, archiver.Cluster).GetEnvelope(t.Context(), envelopeID)
		requireErrorCode(t, err, client.CodeUnavailable)
		f.runBackup(archiver.Cluster)
		_, err = f.restoreInto(archiver.Cluster, backup.RestoreOptions{Selection: selectEnvelopes(t, envelopeID)})
		require.NoError(t, err)
		archiver.waitUntilArchived(history.Sites...)
		requireEmptyHotTiers(archiver.Cluster)
		for _, site := range history.Sites {
			requireRestored(t, archiver.NewSiteClient(site), record)
		}
	}, withArchiveAfter(0))
}
