package pack

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOlderFileLeavesThePageCacheAfterASlowWrite(t *testing.T) {
	for _, size := range []int{400_000, 2 * ChunkSize} {
		s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
		oldest := storeNewFiles(t, s, 1, size)[0]
		s.disk.pages.recordWrite(ChunkSize, time.Second)
		require.Empty(t, s.disk.pages.addFile(indexedFile{entry: entry{size: minRetainedBytes}}))
		storeNewFiles(t, s, 2, slices.Repeat([]int{ChunkSize}, evictionBatchBytes/ChunkSize)...)
		s = reopenStore(t, s) // Close waits for the eviction.
		_, err := s.Stat(oldest.key)
		require.NoError(t, err)

		blockCount := countBlocksRead(t, func() { requireFiles(t, s, oldest) })
		if countBlocksRead(t, func() { require.NoError(t, s.VerifyHash(oldest.key)) }) == 0 {
			t.Skip("the temporary directory is not on a disk")
		}
		require.Positive(t, blockCount)
	}
}
