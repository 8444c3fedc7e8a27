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
	fs, base := vfs.NewMem(), newTestFile(0, MinBaseSize)
	kept, deleted, added := newDerivedFile(base, 1, 100), newDerivedFile(base, 2, 100), newDerivedFile(base, 3, 100)
	s := openTestStore(t, fs, testDirectory, defaultLimits)
	require.NoError(t, storeDerived(s, kept))
	require.NoError(t, storeDerived(s, deleted))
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
		requireDelete(t, s, deleted.testFile, 1, afterAllUploads, true)
		require.NoError(t, storeDerived(s, added))
		s = reopenStore(t, s)
		require.NoError(t, s.index.db.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		requireAbsent(t, s, deleted.testFile)
		requireDependents(t, s, base, kept.key, added.key)
		require.NoError(t, s.Close())
	}
}
