package pack

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestRebuildKeepsCopiesWithAWrongChecksum(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	files := storeNewFiles(t, s, 0, 3000, 3000, 3000)
	path, firstOffset := getRecordPosition(t, s, files[0])
	_, lastOffset := getRecordPosition(t, s, files[2])
	flipPayloads := func() {
		flipBit(t, vfs.Default, path, firstOffset+500)
		flipBit(t, vfs.Default, path, lastOffset+500)
	}
	flipPayloads()
	s = reopenWithoutIndex(t, s)
	requireDelete(t, s, files[1], 1, afterAllUploads, true) // makes compaction due
	require.NoError(t, s.Compact(t.Context()))
	requireAbsent(t, s, files...)

	flipPayloads()
	scrub, _ := newTestScrubber(s)
	runScrubPass(t, scrub)
	require.NoError(t, s.Compact(t.Context()))
	require.NoFileExists(t, path)
	requireFiles(t, s, files[0], files[2])
	requireLiveBytesMatchIndex(t, s)
}

func TestRebuildSavesThePayloadAfterADamagedHeader(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	files := storeNewFiles(t, s, 0, 3000, 3000)
	path, offset := getRecordPosition(t, s, files[0])
	flipBit(t, vfs.Default, path, offset+20)
	s = reopenWithoutIndex(t, s)
	paths := listPaths(t, s, damagedDirectory)
	require.Len(t, paths, 1)
	saved, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.True(t, bytes.Equal(files[0].data, saved[headerLength:]))
}

func TestPackCheckFindsDeletedAndShortLargeFiles(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	files := storeNewFiles(t, s, 0, ChunkSize+1, ChunkSize+1, ChunkSize+1)
	for index, damage := range []string{"deletion", "truncation"} {
		path, offset := getRecordPosition(t, s, files[index])
		packDamages[damage](t, path, offset)
	}
	scrub, findings := newTestScrubber(s)
	scrub.checkAllPacks(t.Context())
	require.ElementsMatch(t, []ids.FileKey{files[0].key, files[1].key}, *findings)
}
