package pack

import (
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/disk/space"
)

const smallReserveBytes = 4 << 20

// smallFS reports a file system of totalBytes in which the store's log packs may take capacityBytes.
type smallFS struct {
	vfs.FS
	totalBytes, capacityBytes atomic.Int64
}

func (f *smallFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	availableBytes := f.capacityBytes.Load()
	err := filepath.Walk(filepath.Join(path, logDirectory), func(_ string, info fs.FileInfo, _ error) error {
		if info != nil && !info.IsDir() {
			availableBytes -= info.Size()
		}
		return nil
	})
	return vfs.DiskUsage{AvailBytes: uint64(max(availableBytes, 0)), TotalBytes: uint64(f.totalBytes.Load())}, err
}

// openFullStore writes 12 MiB to a file system of initialTotalBytes and deletes a third. Only smallReserveBytes are free afterwards.
func openFullStore(t *testing.T, initialTotalBytes int64) (s *Store, disk *smallFS, liveFiles []testFile) {
	disk = &smallFS{FS: vfs.Default}
	disk.totalBytes.Store(initialTotalBytes)
	disk.capacityBytes.Store(initialTotalBytes)
	s = openTestStore(t, disk, t.TempDir(), defaultLimits)
	for index, file := range storeNewFiles(t, s, 0, slices.Repeat([]int{256 << 10}, 48)...) {
		if index%3 == 0 {
			requireDelete(t, s, file, 1, afterAllUploads, true)
		} else {
			liveFiles = append(liveFiles, file)
		}
	}
	disk.totalBytes.Store(smallReserveBytes * space.ReserveDivisor)
	disk.capacityBytes.Store(getLogBytes(t, s) + smallReserveBytes)
	return s, disk, liveFiles
}

func TestCompactionFreesSpaceOnASmallFullDisk(t *testing.T) {
	s, _, liveFiles := openFullStore(t, smallReserveBytes*space.ReserveDivisor)
	previousBytes := getLogBytes(t, s)
	require.NoError(t, s.Compact(t.Context()))
	require.Less(t, getLogBytes(t, s), previousBytes*3/4)
	requireFiles(t, s, liveFiles...)
}

func TestCompactionWaitsUntilTheLiveFilesOfAPackFit(t *testing.T) {
	s, disk, liveFiles := openFullStore(t, space.MaxReserveBytes*space.ReserveDivisor)
	previousBytes := getLogBytes(t, s)
	require.ErrorIs(t, s.Compact(t.Context()), ErrDiskFull)
	require.Equal(t, previousBytes, getLogBytes(t, s))

	disk.capacityBytes.Add(previousBytes)
	require.NoError(t, s.Compact(t.Context()))
	require.Less(t, getLogBytes(t, s), previousBytes*3/4)
	requireFiles(t, s, liveFiles...)
}

func TestRunningWritesCountAsUsedSpace(t *testing.T) {
	disk := &usageFS{FS: vfs.NewMem()}
	disk.availableBytes.Store(space.MaxReserveBytes + ChunkSize - 1)
	s := openTestStore(t, disk, testDirectory, defaultLimits)
	storeLargeFile := func() error {
		_, err := storeFile(s, newTestFile(0, ChunkSize+1), baseTime)
		return err
	}
	require.ErrorIs(t, s.RunChargedWrite(ChunkSize, storeLargeFile), ErrDiskFull)
	require.NoError(t, storeLargeFile())
}

func TestSpaceLevelFollowsTheFreeSpace(t *testing.T) {
	disk := &usageFS{FS: vfs.NewMem()}
	s := openTestStore(t, disk, testDirectory, defaultLimits)
	for index, availableBytes := range []uint64{space.MaxReserveBytes/4 - 1, space.MaxReserveBytes/2 - 1, space.MaxReserveBytes*3/4 - 1, space.MaxReserveBytes*9/8 - 1, space.MaxReserveBytes * 9 / 8} {
		disk.availableBytes.Store(availableBytes)
		time.Sleep(spaceLevelLifetime)
		require.Equal(t, SpaceExhausted-SpaceLevel(index), s.GetSpaceLevel())
	}
}

func TestRecentCommandsCountAsUsedSpace(t *testing.T) {
	disk := &usageFS{FS: vfs.NewMem()}
	disk.availableBytes.Store(space.MaxReserveBytes * 9 / 8)
	s := openTestStore(t, disk, testDirectory, defaultLimits)
	synctest.Test(t, func(t *testing.T) {
		s.ChargeCommand(space.MaxReserveBytes / commandWriteFactor)
		require.Equal(t, SpaceExhausted, s.GetSpaceLevel())
		time.Sleep(2 * chargeHalfLife)
		require.Equal(t, SpaceSufficient, s.GetSpaceLevel())
	})
}
