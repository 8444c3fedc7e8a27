package pack

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func requireProvenance(t *testing.T, s *Store, file testFile, uploadTime time.Time, origin Origin) {
	t.Helper()
	stored, err := s.index.getEntry(file.key)
	require.NoError(t, err)
	require.Equal(t, provenance{uploadTime.UnixMicro(), origin}, stored.getProvenance())
}

func TestOriginSurvivesRestartRebuildAndCompaction(t *testing.T) {
	for _, size := range []int{100, ChunkSize + 1} {
		s, file := openTestStore(t, vfs.NewMem(), "store", defaultLimits), newTestFile(1, size)
		requireDurableOrigin := func(origin Origin) {
			s = reopenStore(t, s)
			requireProvenance(t, s, file, baseTime, origin)
			// The newest pack goes first, so that the oldest record ends up last in the log.
			require.NoError(t, s.index.packs.loadStates())
			for _, id := range slices.Backward(s.index.packs.listPacks(packID{})) {
				require.NoError(t, s.compactPack(t.Context(), id))
			}
			s = reopenWithoutIndex(t, s)
			requireProvenance(t, s, file, baseTime, origin)
		}
		_, err := storeCopy(s, file, baseTime, OriginDeleted)
		require.NoError(t, err)
		requireDurableOrigin(OriginDeleted)
		require.NoError(t, s.RenewFiles([]Copy{{file.key, Info{UploadTime: baseTime, Origin: OriginUncertain}}}))
		requireDurableOrigin(OriginUncertain)
		require.NoError(t, s.ConfirmFiles([]ids.FileKey{file.key}))
		requireDurableOrigin(OriginConfirmed)
	}
}

func TestLaterCopyUpdatesTheOrigin(t *testing.T) {
	s, laterTime := openTestStore(t, vfs.NewMem(), "store", defaultLimits), baseTime.Add(time.Second)
	for seed, test := range []struct{ held, added, expected Origin }{
		{OriginDeleted, OriginUpload, OriginUpload},
		{OriginUpload, OriginConfirmed, OriginUpload},
		{OriginUpload, OriginDeleted, OriginConfirmed},
		{OriginUncertain, OriginDeleted, OriginUncertain},
	} {
		file := newTestFile(seed, 100)
		_, err := storeCopy(s, file, baseTime, test.held)
		require.NoError(t, err)
		_, err = storeCopy(s, file, laterTime, test.added)
		require.NoError(t, err)
		requireProvenance(t, s, file, laterTime, test.expected)
	}
}
