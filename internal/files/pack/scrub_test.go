package pack

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func newTestScrubber(s *Store) (_ *scrubber, findings *[]ids.FileKey) {
	findings = new([]ids.FileKey)
	return newScrubber(s, func(key ids.FileKey, verify func() error) error {
		err := verify()
		if errors.Is(err, ErrCorrupt) {
			*findings = append(*findings, key)
		}
		return err
	}), findings
}

// runScrubPass omits the pauses.
func runScrubPass(t testing.TB, scrub *scrubber) {
	for {
		_, err := scrub.verifyNextFiles()
		require.NoError(t, err)
		if scrub.index.progress.getScrubCursor() == (ids.FileKey{}) {
			return
		}
	}
}

func TestScrubFindsBitRotAndWrongContent(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	files := storeNewFiles(t, s, 0, 1000, 2*ChunkSize, 0, 3*ChunkSize)
	for _, file := range files[:2] {
		path, offset := getRecordPosition(t, s, file)
		flipBit(t, s.disk.fs, path, offset+headerLength+500)
	}
	mislabeled := testFile{key: newTestFile(10, 100).key, data: []byte("other content")}
	_, err := storeFile(s, mislabeled, baseTime)
	require.NoError(t, err)

	scrub, findings := newTestScrubber(s)
	runScrubPass(t, scrub)
	require.ElementsMatch(t, []ids.FileKey{files[0].key, files[1].key, mislabeled.key}, *findings)
	requireAbsent(t, s, files[0], files[1], mislabeled)
	require.Len(t, listPaths(t, s, streamedDirectory), 2)
	for _, file := range []testFile{files[0], files[1], mislabeled} {
		requireDelete(t, s, file, 1, afterAllUploads, true)
	}
	require.Len(t, listPaths(t, s, streamedDirectory), 1)
	require.NoError(t, s.Compact(t.Context()))
	s = reopenWithoutIndex(t, s)
	requireAbsent(t, s, files[0], files[1], mislabeled)
	requireFiles(t, s, files[2:]...)
}

func TestScrubFindsMissingAndTruncatedPacks(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), smallLimits)
	files := storeNewFiles(t, s, 0, 40<<10, 40<<10, 40<<10, 40<<10, 100)
	s = reopenStore(t, s)
	missingPath, _ := getRecordPosition(t, s, files[0])
	require.NoError(t, os.Remove(missingPath))
	truncatedPath, offset := getRecordPosition(t, s, files[3])
	require.NoError(t, os.Truncate(truncatedPath, offset+200))

	scrub, findings := newTestScrubber(s)
	require.NoError(t, scrub.checkPacks(t.Context()))
	require.ElementsMatch(t, []ids.FileKey{files[0].key, files[1].key, files[3].key}, *findings)
	require.NoError(t, s.Compact(t.Context()))
	require.FileExists(t, truncatedPath)
	for _, index := range []int{0, 1, 3} {
		storeNewFiles(t, s, index, len(files[index].data))
	}
	require.NoError(t, s.Compact(t.Context()))
	require.NoFileExists(t, truncatedPath)
	requireFiles(t, s, files...)
	requireLiveBytesMatchIndex(t, s)
}

func TestScrubResumesAfterRestart(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	storeNewFiles(t, s, 0, ChunkSize, ChunkSize, ChunkSize, ChunkSize, ChunkSize)
	verifyCounts := map[ids.FileKey]int{}
	guard := func(key ids.FileKey, verify func() error) error {
		verifyCounts[key]++
		return verify()
	}
	_, err := (&scrubber{Store: s, guard: guard}).verifyNextFiles()
	require.NoError(t, err)
	require.Len(t, verifyCounts, 2)
	runScrubPass(t, &scrubber{Store: reopenStore(t, s), guard: guard})
	require.Len(t, verifyCounts, 5)
	for _, count := range verifyCounts {
		require.Equal(t, 1, count)
	}
}

func TestScrubRate(t *testing.T) {
	getPassDuration := func(fileCount, fileSize int64) time.Duration {
		rate := getScrubRate(Summary{FileCount: fileCount, ByteCount: fileCount * fileSize})
		return time.Duration(float64(fileCount*(fileSize+scrubBytesPerFile))/rate) * time.Second
	}
	require.Equal(t, 23*time.Second, getPassDuration(1000, 4<<10))
	require.InDelta(t, 30*24, getPassDuration(50_000_000, 400<<10).Hours(), 1)
}

func TestScrubRateIsUpdatedDuringAPass(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits)
	scrub := newScrubber(s, nil)
	scrub.bytesPerSecond = 1
	s.index.progress.setScrubCursor(getLastKey())
	_, err := scrub.verifyNextFiles()
	require.NoError(t, err)
	require.EqualValues(t, minScrubBytesPerSecond, scrub.bytesPerSecond)
}
