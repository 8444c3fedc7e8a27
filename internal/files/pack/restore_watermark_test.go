package pack

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
)

// openWithUploads returns a store that has held fileCount uploads since before it was opened.
func openWithUploads(t *testing.T, fs vfs.FS, fileCount int) (s *Store, files []testFile) {
	s = openTestStore(t, fs, "store", defaultLimits)
	files = storeNewFiles(t, s, 0, slices.Repeat([]int{100}, fileCount)...)
	return reopenWithoutIndex(t, s), files // The replay raises the clock to the upload time.
}

func requireOrigin(t *testing.T, s *Store, expected Origin, files ...testFile) {
	t.Helper()
	for _, file := range files {
		info, err := s.Stat(file.key)
		require.NoError(t, err)
		require.Equal(t, expected, info.Origin)
	}
}

func storeCurrentCopy(t *testing.T, s *Store, file testFile, origin Origin) {
	_, err := storeCopy(s, file, s.GetTime(), origin)
	require.NoError(t, err)
}

func TestRestoredCopiesStayUnconfirmedUntilAnUploadOrConfirmation(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, files := openWithUploads(t, fs, 4)
	require.NoError(t, s.MarkRestored())
	s = openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), "store", defaultLimits)
	requireOrigin(t, s, OriginUncertain, files...)

	storeCurrentCopy(t, s, files[0], OriginUpload)
	require.NoError(t, s.ConfirmFiles([]ids.FileKey{files[1].key}))
	storeCurrentCopy(t, s, files[2], OriginDeleted)
	s = reopenStore(t, s)
	require.NoError(t, s.index.packs.loadStates())
	for _, id := range slices.Backward(s.index.packs.listPacks(packID{})) {
		require.NoError(t, s.compactPack(t.Context(), id))
	}
	s = reopenWithoutIndex(t, s)
	requireOrigin(t, s, OriginUpload, files[0])
	requireOrigin(t, s, OriginConfirmed, files[1])
	requireOrigin(t, s, OriginUncertain, files[2:]...)
}

func TestSuspectedRestoreChangesNoStoredOrigin(t *testing.T) {
	s, files := openWithUploads(t, vfs.NewMem(), 1)
	s.SetRestoreSuspected(true)
	requireOrigin(t, s, OriginUncertain, files...)
	s.SetRestoreSuspected(false)
	requireOrigin(t, s, OriginUpload, files...)
}

func TestDamagedWatermarkCoversAllCopies(t *testing.T) {
	s, files := openWithUploads(t, vfs.NewMem(), 1)
	require.NoError(t, atomicfile.WriteTo(s.disk.fs, s.disk.getPath(watermarkFile), make([]byte, watermarkLength), atomicfile.Sync))
	requireOrigin(t, reopenStore(t, s), OriginUncertain, files...)
}

func TestEachRestoredCopyIsACandidateOnceAcrossRestarts(t *testing.T) {
	s, files := openWithUploads(t, vfs.NewMem(), 7)
	require.NoError(t, s.MarkRestored())
	storeCurrentCopy(t, s, files[0], OriginUpload)
	var expected, listed []ids.FileKey
	for _, file := range files[1:] {
		expected = append(expected, file.key)
	}
	for pageIndex := range 5 {
		page := CandidatePage{Cursor: make([]byte, locationLength)}
		require.NoError(t, s.AddRestoredCandidates(&page, baseTime, 2))
		require.Empty(t, page.Keys, "the grace period of the restore is running")
		require.NoError(t, s.AddRestoredCandidates(&page, s.GetTime(), 2))
		require.Equal(t, pageIndex < 3, page.HasMore)
		require.Equal(t, page.Keys, page.UnconfirmedKeys)
		require.NoError(t, s.AdvanceCandidates(page.Cursor))
		listed, s = append(listed, page.Keys...), reopenStore(t, s)
	}
	require.ElementsMatch(t, expected, listed)
}

func FuzzParseWatermark(f *testing.F) {
	f.Add(encodeWatermark(watermark{1, maxFileKey}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseWatermark(data); err == nil {
			require.Equal(t, data, encodeWatermark(parsed))
		}
	})
}
