package virtual

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/test/testcluster"
)

func TestBackupReadsEvictedEnvelopesFromArchive(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, archiver *archiverFixture) {
		archiver.evictEnvelopes()
		f := newBackupFixture(t)
		require.EqualValues(t, len(archiver.envelopeIDs), f.runBackup(archiver.Cluster)[backup.OutcomeStored])
		require.NoError(t, f.verifyRepository())
	}, withArchiveAfter(0), func(options *testcluster.Options) { options.NodesPerSite = 4 })
}
