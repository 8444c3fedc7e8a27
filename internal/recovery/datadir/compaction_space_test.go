package datadir

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// limitedFS reports availableBytes of a disk whose reserve is 1 GiB.
type limitedFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (f *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load(), TotalBytes: 1 << 40}, nil
}

func TestCompactionFailsBeforeTheDiskIsFullAndResumesWithSpace(t *testing.T) {
	t.Parallel()
	fileSystem := &limitedFS{FS: vfs.NewMem()}
	fileSystem.availableBytes.Store(1 << 27)
	p := openProcess(t, newOptions(fileSystem, "data"), true)
	key, value := []byte("key"), make([]byte, 2*spaceCheckBytes)
	endPause := p.compactions.pauseGrants()
	for range 2 {
		_, _ = rand.Read(value)
		require.NoError(t, p.DB.Set(key, value, pebble.Sync))
		require.NoError(t, p.DB.Flush())
	}
	endPause()
	require.Eventually(t, func() bool { return p.DB.Metrics().Compact.FailedCount > 0 }, testTimeout, time.Millisecond)

	fileSystem.availableBytes.Store(1 << 28)
	require.NoError(t, p.DB.Compact(t.Context(), []byte("a"), []byte("z"), false))
	require.Less(t, p.DB.Metrics().Compact.FailedCount, int64(5), "failed compactions must not repeat at once")
	p.stop()
	require.Empty(t, p.failures)
	p = openProcess(t, newOptions(fileSystem, "data"), true)
	stored, closer, err := p.DB.Get(key)
	require.NoError(t, err)
	require.Equal(t, value, stored)
	require.NoError(t, closer.Close())
}
