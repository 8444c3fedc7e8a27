package pack

import (
	"fmt"
	"math"
)

// The reserve is the space that uploads leave free for the index and the node's other databases:
// a twentieth of the file system, up to maxReserveBytes. Compaction may use its first half.
const (
	maxReserveBytes = 1 << 30
	reserveDivisor  = 20
	// packsPerReserve lets the live files of any pack fit into that half, with a margin.
	packsPerReserve = 4
)

type diskSpace struct{ availableBytes, reserveBytes int64 }

// readSpace makes one system call. A file system that cannot report its usage counts as unlimited.
func (d *disk) readSpace() diskSpace {
	usage, err := d.fs.GetDiskUsage(d.directory)
	if err != nil {
		return diskSpace{math.MaxInt64, maxReserveBytes}
	}
	return diskSpace{int64(min(usage.AvailBytes, math.MaxInt64)), int64(min(maxReserveBytes, usage.TotalBytes/reserveDivisor))}
}

// checkFreeSpace returns ErrDiskFull if the free space is within the reserve after a write of byteCount bytes.
func (d *disk) checkFreeSpace(byteCount int64) error {
	byteCount += max(d.compactionBytes.Load(), 0)
	if space := d.readSpace(); space.availableBytes-byteCount < space.reserveBytes {
		return fmt.Errorf("%w: %d bytes are available, %d are being written, and the reserve is %d", ErrDiskFull, space.availableBytes, byteCount, space.reserveBytes)
	}
	return nil
}

// getMaxPackBytes returns the length at which a log pack must be sealed, so that it can be compacted on a full disk.
func (s diskSpace) getMaxPackBytes() int64 { return max(s.reserveBytes/packsPerReserve, ChunkSize) }

// getCompactionBudget returns the number of bytes that compaction may copy before it removes a pack.
func (s diskSpace) getCompactionBudget() int64 { return max(s.availableBytes-s.reserveBytes/2, 0) }

// CheckFreeSpace returns ErrDiskFull while the free space is within the reserve. It makes one system call.
func (s *Store) CheckFreeSpace() error { return s.disk.checkFreeSpace(0) }

// RunChargedWrite runs write, which adds byteCount bytes to the store's file system. It returns ErrDiskFull
// instead if the free space, less the other running writes, is within the reserve.
func (s *Store) RunChargedWrite(byteCount int, write func() error) error {
	defer s.disk.chargedBytes.Add(-int64(byteCount))
	if err := s.disk.checkFreeSpace(s.disk.chargedBytes.Add(int64(byteCount)) - int64(byteCount)); err != nil {
		return err
	}
	return write()
}
