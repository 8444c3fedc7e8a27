package pack

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// countBlocksRead returns the number of blocks that read fetches from a disk.
func countBlocksRead(t *testing.T, read func()) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	read()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return after.Inblock - before.Inblock
}

func TestScrubBypassesThePageCache(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	for _, file := range storeNewFiles(t, s, 1, 300_000, 100, 2*ChunkSize) {
		path, _ := getRecordPosition(t, s, file)
		opened, err := s.disk.openFile(path)
		require.NoError(t, err)
		require.NoError(t, opened.evictCachedPages(0, 0))
		require.NoError(t, opened.Close())
		if countBlocksRead(t, func() { requireFiles(t, s, file) }) == 0 {
			t.Skip("the temporary directory is not on a disk")
		}
		require.Positive(t, countBlocksRead(t, func() { require.NoError(t, s.VerifyHash(file.key)) }))
	}
}
