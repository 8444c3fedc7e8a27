package pack

import (
	"fmt"
	"math"
	"time"
)

// The reserve is the space that uploads leave free for the index and the node's other databases:
// a twentieth of the file system, up to maxReserveBytes. Compaction may use its first half. See also SpaceLevel.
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

// RunChargedWrite runs write, which adds byteCount bytes to the store's file system. It returns ErrDiskFull
// instead if the free space, less the other running writes, is within the reserve.
func (s *Store) RunChargedWrite(byteCount int, write func() error) error {
	defer s.disk.chargedBytes.Add(-int64(byteCount))
	if err := s.disk.checkFreeSpace(s.disk.chargedBytes.Add(int64(byteCount)) - int64(byteCount)); err != nil {
		return err
	}
	return write()
}

// SpaceLevel says how much of the reserve is used. Each level includes the restrictions of the lower ones.
type SpaceLevel int32

const (
	// SpaceSufficient means that the whole reserve is free.
	SpaceSufficient SpaceLevel = iota
	// SpaceInReserve means that the node takes no file, and no step from its own clients.
	SpaceInReserve
	// SpaceLow means that under half of the reserve is free. The shards that the node leads take no step from either site.
	SpaceLow
	// SpaceExhausted means that under a quarter is free. The node's shard replicas take nothing from their leaders.
	SpaceExhausted
)

// spaceLevelLifetime saves a system call per request and per Raft message.
const spaceLevelLifetime = time.Millisecond

func (s diskSpace) getLevel() SpaceLevel {
	switch {
	case s.availableBytes < s.reserveBytes/4:
		return SpaceExhausted
	case s.availableBytes < s.reserveBytes/2:
		return SpaceLow
	case s.availableBytes < s.reserveBytes:
		return SpaceInReserve
	default:
		return SpaceSufficient
	}
}

// GetSpaceLevel returns a result that is at most spaceLevelLifetime old.
func (s *Store) GetSpaceLevel() SpaceLevel {
	s.spaceLevelRefresh.Do(func() { s.spaceLevel.Store(int32(s.disk.readSpace().getLevel())) })
	return SpaceLevel(s.spaceLevel.Load())
}
