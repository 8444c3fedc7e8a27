package pack

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/disk/space"
)

func TestOnlyAnAllowedFileUsesTheFirstHalfOfTheReserve(t *testing.T) {
	for _, size := range []int{100, ChunkSize + 1} {
		disk := &usageFS{FS: vfs.NewMem()}
		s := openTestStore(t, disk, testDirectory, defaultLimits)
		allowed, other := newTestFile(0, size), newTestFile(1, size)
		s.AllowReserve(allowed.key)
		tryStore := func(file testFile, availableBytes uint64) error {
			disk.availableBytes.Store(availableBytes)
			time.Sleep(spaceLevelLifetime)
			_, err := storeFile(s, file, baseTime)
			return err
		}
		require.ErrorIs(t, tryStore(allowed, space.MaxReserveBytes/2-1), ErrDiskFull)
		require.ErrorIs(t, tryStore(other, space.MaxReserveBytes/2), ErrDiskFull)
		require.NoError(t, tryStore(allowed, space.MaxReserveBytes/2))
	}
}
