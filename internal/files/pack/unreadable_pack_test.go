package pack

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// failPack makes each of kinds fail with err on the pack that holds file, and returns the pack's path.
func failPack(t *testing.T, s *Store, faults *faultInjector, file testFile, err error, kinds ...errorfs.OpKind) string {
	path, _ := getRecordPosition(t, s, file)
	s.files.evictFile(getPackOfFile(t, s, file))
	faults.setFault(strings.TrimPrefix(path, testDirectory+"/"), err, kinds...)
	return path
}

func TestWriteReplacesAnUnreadableCopy(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EBADMSG, syscall.EUCLEAN, syscall.EACCES, syscall.ESTALE, syscall.EISDIR} {
		t.Run(errno.Error(), func(t *testing.T) {
			var faults faultInjector
			s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, smallLimits)
			files := storeNewFiles(t, s, 0, 100, 70<<10)
			storeNewFiles(t, s, 10, 100)
			failPack(t, s, &faults, files[0], errno, errorfs.OpOpen)
			_, err := storeFile(s, files[0], baseTime)
			require.NoError(t, err)
			requireFiles(t, s, files[0])
			_, err = s.Verify(files[1].key)
			require.ErrorIs(t, err, ErrCorrupt)
			requireAbsent(t, s, files[1])

			require.NoError(t, s.Compact(t.Context()))
			faults.clearFault()
			requireFiles(t, s, files...)
		})
	}
}

func TestExhaustedResourceMarksNoCopy(t *testing.T) {
	var faults faultInjector
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, smallLimits)
	file := storeNewFiles(t, s, 0, 100)[0]
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		failPack(t, s, &faults, file, errno, errorfs.OpOpen)
		_, err := s.Verify(file.key)
		require.ErrorIs(t, err, errno)
		require.False(t, s.HasDamagedCopy(file.key))
	}
	faults.clearFault()
}

func TestCompactionContinuesAfterAPackThatFails(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"open": errorfs.OpOpen, "remove": errorfs.OpRemove} {
		t.Run(name, func(t *testing.T) {
			var faults faultInjector
			s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, smallLimits)
			first, second := storeNewFiles(t, s, 0, 100, 70<<10), storeNewFiles(t, s, 10, 100)
			secondPath, _ := getRecordPosition(t, s, second[0])
			failedPath := failPack(t, s, &faults, first[0], syscall.EBADMSG, kind)
			for _, file := range []testFile{first[1], second[0]} {
				requireDelete(t, s, file, 1, afterAllUploads, true)
			}
			require.ErrorContains(t, s.Compact(t.Context()), failedPath)
			require.NotContains(t, listPaths(t, s, logDirectory), secondPath)

			// After a failed removal, the failed pack has a second copy of this file.
			requireDelete(t, s, first[0], 1, afterAllUploads, true)
			compactThreeGenerations(t, s)
			require.ErrorContains(t, s.EraseDeletedFiles(t.Context()), failedPath)
			faults.clearFault()
			s = reopenWithoutIndex(t, s)
			require.Empty(t, listAllFiles(t, s))
			require.NoError(t, s.EraseDeletedFiles(t.Context()))
			require.NotContains(t, listPaths(t, s, logDirectory), failedPath)
		})
	}
}

// compactThreeGenerations makes the active pack due three times, so its tombstones are copied or dropped that often.
func compactThreeGenerations(t *testing.T, s *Store) {
	for index := range 3 {
		file := storeNewFiles(t, s, 20+index, 100)[0]
		path, _ := getRecordPosition(t, s, file)
		requireDelete(t, s, file, 1, afterAllUploads, true)
		_ = s.Compact(t.Context()) // The caller's pack may fail.
		require.NotContains(t, listPaths(t, s, logDirectory), path)
	}
}

func TestTombstonesOutliveAPackWithADamagedCopy(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	files := storeNewFiles(t, s, 0, 100, 100, 100, 100)
	path, offset := getRecordPosition(t, s, files[1])
	flipBit(t, s.disk.fs, path, offset+headerLength+5)
	requireDelete(t, s, files[2], 1, afterAllUploads, true)
	require.Error(t, s.Compact(t.Context()), "the intact files are copied, and the pack stays")
	_, err := readFile(s, files[1].key)
	require.ErrorIs(t, err, ErrCorrupt)

	requireDelete(t, s, files[0], 1, afterAllUploads, true)
	requireDelete(t, s, files[3], 1, afterAllUploads, true)
	storeNewFiles(t, s, 3, 100)
	compactThreeGenerations(t, s)
	s = reopenWithoutIndex(t, s)
	requireAbsent(t, s, files[0], files[2])
	requireFiles(t, s, files[3])
}

func TestStoreStartsWithAPackThatCannotBeOpened(t *testing.T) {
	var faults faultInjector
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, smallLimits)
	first, second := storeNewFiles(t, s, 0, 100, 70<<10), storeNewFiles(t, s, 10, 100)
	failPack(t, s, &faults, second[0], syscall.EBADMSG, errorfs.OpOpen)
	s = reopenWithoutIndex(t, s)
	requireFiles(t, s, first...)
	third := storeNewFiles(t, s, 20, 100)

	faults.clearFault()
	scrub, _ := newTestScrubber(s)
	require.NoError(t, scrub.checkPacks(t.Context()))
	requireFiles(t, reopenStore(t, s), first[0], second[0], third[0])
}
