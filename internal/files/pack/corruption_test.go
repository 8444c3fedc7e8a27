package pack

import (
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

// packDamages destroy the record at offset on the real file system.
var packDamages = map[string]func(t *testing.T, path string, offset int64){
	"header bit":  func(t *testing.T, path string, offset int64) { flipBit(t, vfs.Default, path, offset+70) },
	"payload bit": func(t *testing.T, path string, offset int64) { flipBit(t, vfs.Default, path, offset+headerLength+9) },
	"truncation":  func(t *testing.T, path string, offset int64) { require.NoError(t, os.Truncate(path, offset+200)) },
	"deletion":    func(t *testing.T, path string, _ int64) { require.NoError(t, os.Remove(path)) },
	"replacement": func(t *testing.T, path string, _ int64) {
		require.NoError(t, os.WriteFile(path+".new", newTestFile(99, 3*ChunkSize).data, 0o600))
		require.NoError(t, os.Rename(path+".new", path))
	},
	"overwrite": func(t *testing.T, path string, _ int64) {
		require.NoError(t, os.WriteFile(path, newTestFile(99, 3*ChunkSize).data, 0o600))
	},
}

func TestDamageUnderRunningStore(t *testing.T) {
	for name, applyDamage := range packDamages {
		t.Run(name, func(t *testing.T) {
			s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
			files := storeNewFiles(t, s, 0, 5000, ChunkSize+5000)
			s = reopenStore(t, s)        // seals the pack; the active one would be restored
			requireFiles(t, s, files...) // fills the caches of open files and of recent checks
			for _, file := range files {
				path, offset := getRecordPosition(t, s, file)
				applyDamage(t, path, offset)
				// The clock of the file system may be too coarse to show the damage.
				_ = os.Chtimes(path, time.Time{}, baseTime)
				_, err := s.Verify(file.key)
				require.ErrorIs(t, err, ErrCorrupt)
				requireAbsent(t, s, file)
				require.Equal(t, Summary{}, s.GetGroupSummary(file.key.GetGroup()))
			}
			storeNewFiles(t, s, 0, 5000, ChunkSize+5000)
			requireFiles(t, s, files...)
			requireFiles(t, reopenWithoutIndex(t, s), files...)
		})
	}
}

func TestPutReplacesUndetectedCorruptCopy(t *testing.T) {
	for name, applyDamage := range packDamages {
		t.Run(name, func(t *testing.T) {
			s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
			files := storeNewFiles(t, s, 0, 5000, ChunkSize+5000)
			for _, file := range files {
				path, offset := getRecordPosition(t, s, file)
				applyDamage(t, path, offset)
				_, err := storeFile(s, file, baseTime)
				require.NoError(t, err)
			}
			requireFiles(t, reopenWithoutIndex(t, s), files...)
		})
	}
}

func TestWriterDetectsLossOfItsPack(t *testing.T) {
	for _, name := range []string{"truncation", "deletion", "replacement"} {
		s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
		file := newTestFile(0, ChunkSize)
		writers := []*Writer{s.NewWriter(file.key), s.NewWriter(file.key)}
		for _, writer := range writers {
			require.NoError(t, writer.Write(file.data))
			packDamages[name](t, writer.file.path, 0)
		}
		require.ErrorIs(t, writers[0].Write(file.data), errDetached, name)
		_, err := writers[1].Commit(baseTime, OriginUpload)
		require.ErrorIs(t, err, errDetached, name)
		requireAbsent(t, s, file)
	}
}

func TestReadChunkRejectsChunkAtAnotherOffset(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	file := storeNewFiles(t, s, 0, 2*ChunkSize)[0]
	path, _ := getRecordPosition(t, s, file)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	copy(content[getChunkOffset(1):], content[getChunkOffset(0):])
	require.NoError(t, os.WriteFile(path, content, 0o600))
	chunk, _, err := s.ReadChunk(file.key, 1)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Nil(t, chunk.Data)
}

func TestRebuildSkipsOnlyDamagedRecords(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits)
	files := storeNewFiles(t, s, 0, slices.Repeat([]int{3000}, 5)...)
	path, headerOffset := getRecordPosition(t, s, files[1])
	_, payloadOffset := getRecordPosition(t, s, files[3])
	requireDelete(t, s, files[0], 1, afterAllUploads, true)
	for _, offset := range []int64{9, headerOffset + 60, payloadOffset + 500} {
		flipBit(t, s.disk.fs, path, offset)
	}
	s = reopenWithoutIndex(t, s)
	requireFiles(t, s, files[2], files[4])
	requireAbsent(t, s, files[0], files[1], files[3])
	requireSummariesMatchList(t, s)
}

func TestFileContentIsNeverParsedAsRecords(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	file := storeNewFiles(t, s, 0, 100)[0]
	requireDelete(t, s, file, 1, afterAllUploads, true)
	content, err := os.ReadFile(listPaths(t, s, logDirectory)[0])
	require.NoError(t, err)
	// A backup of the active pack holds records with the correct marker, at other offsets.
	backup := newFileFromData(content[:preambleLength+headerLength+len(file.data)])
	_, err = storeFile(s, backup, baseTime)
	require.NoError(t, err)
	lastFile := storeNewFiles(t, s, 1, 100)[0]
	path, offset := getRecordPosition(t, s, backup)
	flipBit(t, vfs.Default, path, offset)

	s = reopenWithoutIndex(t, s)
	requireAbsent(t, s, file, backup)
	requireFiles(t, s, lastFile)
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	for _, nameFragment := range []string{"MANIFEST", ".sst", "marker."} {
		for _, content := range [][]byte{nil, {}, newTestFile(0, 5000).data} {
			s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
			files := storeNewFiles(t, s, 0, 100, 200)
			requireDelete(t, s, files[0], 1, afterAllUploads, true)
			require.NoError(t, s.Close())
			for _, path := range listPaths(t, s, indexDirectory) {
				if strings.Contains(path, nameFragment) {
					require.NoError(t, os.Remove(path))
					if content != nil {
						require.NoError(t, os.WriteFile(path, content, 0o600))
					}
				}
			}
			s = reopenStore(t, s)
			requireAbsent(t, s, files[0])
			requireFiles(t, s, files[1])
			requireSummariesMatchList(t, s)
		}
	}
}

func TestIndexDamageFoundWhileRunningIsRebuiltAtNextStart(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits)
	files := storeNewFiles(t, s, 0, slices.Repeat([]int{20}, 500)...)
	require.NoError(t, s.Close())
	for _, path := range listPaths(t, s, indexDirectory) {
		if strings.HasSuffix(path, ".sst") {
			flipBit(t, s.disk.fs, path, 15_000) // among the entries, which a start does not read
		}
	}
	var fatalErr error
	s, err := Open(Options{FS: s.disk.fs, Directory: testDirectory, OnFatal: func(err error) { fatalErr = err }})
	require.NoError(t, err)
	for _, file := range files {
		_, err := s.Stat(file.key)
		require.NotErrorIs(t, err, ErrNotFound)
	}
	require.ErrorIs(t, fatalErr, errIndexDamaged)
	require.ErrorIs(t, s.Close(), errIndexDamaged)
	requireFiles(t, openTestStore(t, s.disk.fs, testDirectory, defaultLimits), files...)
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	path, _ := getRecordPosition(t, s, storeNewFiles(t, s, 0, 100)[0])
	require.NoError(t, s.Close())
	preamble := appendPreamble(nil, packID{})[:preambleLength-checksumLength]
	preamble[len(preambleMagic)]++
	require.NoError(t, os.WriteFile(path, binary.LittleEndian.AppendUint64(preamble, xxh3.Hash(preamble)), 0o600))
	_, err := Open(Options{Directory: s.disk.directory})
	require.ErrorIs(t, err, errUnsupportedVersion)
}
