package pack

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// After a failed sync the page cache can hold a record that the disk lacks, so a replay must not read it from there.
func TestReplayFromAnUnalignedOffsetReadsTheDisk(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	files := storeNewFiles(t, s, 1, 100, 100)
	path, offset := getRecordPosition(t, s, files[1])
	opened, err := s.disk.openFile(path)
	require.NoError(t, err)
	require.NoError(t, opened.evictCachedPages(0, 0))
	require.NoError(t, opened.Close())
	if countBlocksRead(t, func() { _, err = os.ReadFile(path) }) == 0 {
		t.Skip("the temporary directory is not on a disk")
	}
	require.NoError(t, err)

	// The pack then ends inside the page in which the replay starts.
	require.NoError(t, os.Truncate(path, offset+headerLength+100))
	last, err := s.index.getEntry(files[1].key)
	require.NoError(t, err)
	require.Positive(t, countBlocksRead(t, func() {
		require.NoError(t, s.replayPack(&checkpointer{index: s.index, limits: s.limits}, path, last.pack, offset, false))
	}))
}
