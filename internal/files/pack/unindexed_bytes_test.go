package pack

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func findPacksWithContent(t *testing.T, s *Store, file testFile) (paths []string) {
	for _, path := range slices.Concat(listPaths(t, s, logDirectory), listPaths(t, s, streamedDirectory)) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if bytes.Contains(content, file.data[:32]) {
			paths = append(paths, path)
		}
	}
	return paths
}

func allowRemoval() error { return nil }

func TestErasureRewritesAPackWithAnIncompleteBatch(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	kept, torn := storeNewFiles(t, s, 0, 1000)[0], newTestFile(1, 100_000)
	id := getPackOfFile(t, s, kept)
	require.NoError(t, s.EraseDeletedFiles(t.Context()))
	require.Equal(t, id, getPackOfFile(t, s, kept), "a pack without dead bytes was rewritten")
	require.NoError(t, s.Close())

	path := s.disk.getPackPath(id, ids.FileKey{})
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content = appendHeader(content, id.marker, int64(len(content)), &header{kind: kindFile, key: torn.key, size: int64(len(torn.data))}, torn.data)
	require.NoError(t, os.WriteFile(path, append(content, torn.data[:50_000]...), 0o600))
	s = reopenStore(t, s)
	// The second start no longer replays that pack.
	later := storeNewFiles(t, s, 2, 1000)[0]
	s = reopenStore(t, s)
	require.NotEmpty(t, findPacksWithContent(t, s, torn))

	require.NoError(t, s.EraseDeletedFiles(t.Context()))
	require.Empty(t, findPacksWithContent(t, s, torn))
	requireFiles(t, s, kept, later)
	requireLiveBytesMatchIndex(t, s)
}

func TestErasureRemovesAFileWhoseHeaderARebuildHasSkipped(t *testing.T) {
	for name, size := range map[string]int{"shared pack": 100_000, "streamed pack": 2 * ChunkSize} {
		t.Run(name, func(t *testing.T) {
			s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
			files := storeNewFiles(t, s, 0, 1000, size, 1000, 2*ChunkSize)
			path, offset := getRecordPosition(t, s, files[0])
			flipBit(t, s.disk.fs, path, offset+headerLength+1000+20)
			s = reopenWithoutIndex(t, s)
			requireAbsent(t, s, files[1])
			require.NotEmpty(t, findPacksWithContent(t, s, files[1]))

			require.NoError(t, s.EraseDeletedFiles(t.Context()))
			if size > ChunkSize {
				require.ErrorContains(t, s.RemoveOrphanedPacks(t.Context(), func() error { return errors.New("no audit") }), "no audit")
				require.NotEmpty(t, findPacksWithContent(t, s, files[1]))
			}
			require.NoError(t, s.RemoveOrphanedPacks(t.Context(), allowRemoval))
			require.Empty(t, findPacksWithContent(t, s, files[1]))
			requireFiles(t, s, files[0], files[2], files[3])
		})
	}
}

func TestErasureRemovesUnknownLogPacksButNoWriteInProgress(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	kept, streamed := storeNewFiles(t, s, 0, 1000)[0], newTestFile(1, ChunkSize)
	writer := s.NewWriter(streamed.key)
	require.NoError(t, writer.Write(streamed.data))
	orphanPaths := []string{s.disk.getPath(restoreFile), s.disk.getPackPath(packID{number: 1, marker: 1}, ids.FileKey{})}
	for _, path := range orphanPaths {
		require.NoError(t, os.WriteFile(filepath.Clean(path), kept.data, 0o600))
	}

	require.NoError(t, s.RemoveOrphanedPacks(t.Context(), allowRemoval))
	for _, path := range orphanPaths {
		require.NoFileExists(t, path)
	}
	_, err := writer.Commit(baseTime, OriginUpload)
	require.NoError(t, err)
	requireFiles(t, s, kept, streamed)
}
