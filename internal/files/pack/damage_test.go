package pack

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestTransientReadErrorLosesNothing(t *testing.T) {
	var faults faultInjector
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, defaultLimits)
	files := storeNewFiles(t, s, 0, 100, ChunkSize+1, 200)
	requireDelete(t, s, files[2], 1, afterAllUploads, true) // makes compaction due
	for index, directory := range []string{logDirectory, streamedDirectory} {
		faults.setFault(directory, syscall.EIO, errorfs.OpFileReadAt)
		for _, expected := range []error{ErrCorrupt, ErrStillCorrupt} {
			_, err := readFile(s, files[index].key)
			require.ErrorIs(t, err, expected)
		}
	}
	faults.clearFault()
	for range 2 {
		require.NoError(t, s.Compact(t.Context()))
		requireAbsent(t, s, files...)
		require.Empty(t, listAllFiles(t, s))
		s = reopenStore(t, s)
	}

	scrub, _ := newTestScrubber(s)
	runScrubPass(t, scrub)
	require.Len(t, listAllFiles(t, s), 2)
	require.NoError(t, s.Compact(t.Context()))
	requireFiles(t, s, files[:2]...)
	requireSummariesMatchList(t, s)
	requireLiveBytesMatchIndex(t, s)
}

func TestReadErrorDuringRebuildLosesNothing(t *testing.T) {
	var faults faultInjector
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, defaultLimits)
	files := storeNewFiles(t, s, 0, 100, ChunkSize+1, 20_000)
	faults.setFault(logDirectory, syscall.EIO, errorfs.OpFileReadAt)
	s = reopenWithoutIndex(t, s)
	scrub, _ := newTestScrubber(s)
	require.NoError(t, scrub.checkPacks(t.Context()))
	requireAbsent(t, s, files...)

	faults.clearFault()
	require.NoError(t, scrub.checkPacks(t.Context()))
	require.NoError(t, s.Compact(t.Context()))
	requireFiles(t, s, files...)
}

func TestUnlinkedActivePackIsRestored(t *testing.T) {
	triggers := map[string]func(*Store, testFile){
		"read":  func(s *Store, file testFile) { requireFiles(t, s, file) },
		"write": func(s *Store, _ testFile) { storeNewFiles(t, s, 1, 100) },
		"poll":  func(s *Store, _ testFile) { s.RestoreActivePack() },
		"close": func(s *Store, _ testFile) { require.NoError(t, s.Close()) },
	}
	for _, damage := range []string{"deletion", "replacement"} {
		for name, runTrigger := range triggers {
			s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
			file := storeNewFiles(t, s, 0, 5000)[0]
			path, offset := getRecordPosition(t, s, file)
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			packDamages[damage](t, path, offset)
			runTrigger(s, file)
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, slices.Equal(expected, actual), "%s after %s", name, damage)
			requireFiles(t, reopenStore(t, s), file)
		}
	}
}

// writeTwoCheckpoints returns a closed store's directory, and a copy from after its first checkpoint.
func writeTwoCheckpoints(t *testing.T) (directory, oldDirectory string, files []testFile) {
	directory, oldDirectory = t.TempDir(), t.TempDir()
	for index := range 2 {
		s := openTestStore(t, vfs.Default, directory, defaultLimits)
		files = append(files, storeNewFiles(t, s, 2*index, 100, 200)...)
		require.NoError(t, s.Close())
		if index == 0 {
			require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(directory)))
		}
	}
	return directory, oldDirectory, files
}

func TestEveryIndexFileMayBeDamagedOldOrForeign(t *testing.T) {
	directory, oldDirectory, files := writeTwoCheckpoints(t)
	foreignDirectory, _, _ := writeTwoCheckpoints(t)
	names, err := vfs.Default.List(filepath.Join(directory, indexDirectory))
	require.NoError(t, err)
	for _, name := range names {
		readContent := func(source string) []byte {
			content, _ := os.ReadFile(filepath.Join(source, indexDirectory, name)) // nil deletes the file
			return content
		}
		intact := readContent(directory)
		variants := map[string][]byte{"deleted": nil, "old": readContent(oldDirectory), "foreign": readContent(foreignDirectory)}
		for offset := 0; offset < len(intact); offset += len(intact)/8 + 1 {
			flipped := slices.Clone(intact)
			flipped[offset] ^= 1
			variants[fmt.Sprint("flipped_", offset)], variants[fmt.Sprint("truncated_", offset)] = flipped, intact[:offset]
		}
		for variant, content := range variants {
			t.Run(name+"/"+variant, func(t *testing.T) {
				fs := vfs.NewMem()
				_, err := vfs.Clone(vfs.Default, fs, directory, testDirectory)
				require.NoError(t, err)
				replaceContent(t, fs, filepath.Join(testDirectory, indexDirectory, name), content)
				requireFilesAfterOneRestart(t, fs, files)
			})
		}
	}
}

func replaceContent(t *testing.T, fs vfs.FS, path string, content []byte) {
	require.NoError(t, fs.Remove(path))
	if content != nil {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

// requireFilesAfterOneRestart allows the first run to stop, but not to report a file as absent.
func requireFilesAfterOneRestart(t *testing.T, fs vfs.FS, files []testFile) {
	s, err := Open(Options{FS: fs, Directory: testDirectory})
	require.NoError(t, err)
	for _, file := range files {
		_, err := s.Verify(file.key)
		require.NotErrorIs(t, err, ErrNotFound)
		require.NotErrorIs(t, err, ErrCorrupt)
	}
	if err := s.Close(); err != nil {
		require.ErrorIs(t, err, errIndexDamaged)
	}
	s = openTestStore(t, fs, testDirectory, defaultLimits)
	requireFiles(t, s, files...)
	requireSummariesMatchList(t, s)
}
