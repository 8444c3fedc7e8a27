package pack

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Commit 05315de wrote testdata/version1: four files, a renewal of the second and a delete of the last.
func TestStoreOfTheFirstReleaseOpensUnchanged(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	s := openTestStore(t, vfs.Default, directory, defaultLimits)
	require.Zero(t, s.index.changeCount.Load(), "the index was rebuilt")
	files := []testFile{newTestFile(0, 0), newTestFile(1, 100), newTestFile(2, 200)}
	requireFiles(t, s, files...)
	requireAbsent(t, s, newTestFile(3, 300))
	requireSummariesMatchList(t, s)

	files = append(files, storeNewFiles(t, s, 4, 100)...)
	s = reopenStore(t, s)
	requireFiles(t, s, files...)
	requireFiles(t, reopenWithoutIndex(t, s), files...)
}
