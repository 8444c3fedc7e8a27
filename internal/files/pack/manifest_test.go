package pack

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Pebble takes a damaged last record of its manifest for a torn write.
func TestDamagedManifestLosesNoLaterChange(t *testing.T) {
	const offsetStep = 5
	fs := vfs.NewMem()
	s := openTestStore(t, fs, testDirectory, defaultLimits)
	files := storeNewFiles(t, s, 1, 100, 100)
	kept, deleted := files[0], files[1]
	s = reopenStore(t, s)
	require.NoError(t, s.Close())
	path := slices.Max(slices.DeleteFunc(listPaths(t, s, indexDirectory), func(path string) bool { return !strings.Contains(path, "/MANIFEST-") }))
	info, err := fs.Stat(path)
	require.NoError(t, err)
	for offset := int64(0); offset < info.Size(); offset += offsetStep {
		damaged := vfs.NewMem()
		_, err := vfs.Clone(fs, damaged, testDirectory, testDirectory)
		require.NoError(t, err)
		flipBit(t, damaged, path, offset)
		s = openTestStore(t, damaged, testDirectory, defaultLimits)
		requireDelete(t, s, deleted, 1, afterAllUploads, true)
		added := storeNewFiles(t, s, 3, 100)[0]
		s = reopenStore(t, s)
		require.NoError(t, s.index.db.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		requireAbsent(t, s, deleted)
		requireFiles(t, s, kept, added)
		require.NoError(t, s.Close())
	}
}
