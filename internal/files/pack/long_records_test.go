package pack

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamageOfLongRecordsIsFound(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	files := storeNewFiles(t, s, 0, 400<<10, 400<<10, 400<<10)
	path, offset := getRecordPosition(t, s, files[0])
	flipBit(t, vfs.Default, path, offset+300<<10)
	_, offset = getRecordPosition(t, s, files[2])
	require.NoError(t, os.Truncate(path, offset+400<<10))
	later := storeNewFiles(t, s, 3, 400<<10)[0]
	laterPath, _ := getRecordPosition(t, s, later)
	require.NotEqual(t, path, laterPath, "a write has hidden the truncation")
	for _, damaged := range []testFile{files[0], files[2]} {
		_, err := s.Verify(damaged.key)
		require.ErrorIs(t, err, ErrCorrupt)
	}
	require.NoError(t, os.Remove(laterPath))
	requireFiles(t, s, storeNewFiles(t, s, 4, 400<<10)[0], later, files[1])
}
