package pack

import (
	"fmt"
	"math"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/space"
)

// Compaction may use the first half of the reserve. packsPerReserve lets the live files of any pack fit into that half, with a margin.
const packsPerReserve = 4

type diskSpace struct{ availableBytes, reserveBytes int64 }

// readSpace makes one system call. A file system that cannot report its usage counts as unlimited.
func (d *disk) readSpace() diskSpace {
	usage, err := d.fs.GetDiskUsage(d.directory)
	if err != nil {
		return diskSpace{math.MaxInt64, space.MaxReserveBytes}
	}
	return diskSpace{int64(min(usage.AvailBytes, math.MaxInt64)), int64(space.GetReserveBytes(usage.TotalBytes))}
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
	return s.runChargedWrite(ids.FileKey{}, byteCount, write)
}

// runChargedWrite is RunChargedWrite for the bytes of key, which may be allowed to use the reserve.
func (s *Store) runChargedWrite(key ids.FileKey, byteCount int, write func() error) error {
	defer s.disk.chargedBytes.Add(-int64(byteCount))
	if err := s.waiveReserve(key, s.disk.checkFreeSpace(s.disk.chargedBytes.Add(int64(byteCount))-int64(byteCount))); err != nil {
		return err
	}
	return write()
}

// HasSpaceMargin reports whether twice the reserve is free.
func (s *Store) HasSpaceMargin() bool {
	space := s.disk.readSpace()
	return space.availableBytes >= 2*space.reserveBytes
}

// SpaceLevel says how much of the reserve is used. Each level includes the restrictions of the lower ones.
type SpaceLevel int32

const (
	// SpaceSufficient means that the reserve and a further eighth of it are free.
	SpaceSufficient SpaceLevel = iota
	// SpaceNearReserve means that the node reports its disk as full. It stores files until only the reserve is free,
	// so those that are in flight during the report still fit.
	SpaceNearReserve
	// SpaceScarce means that under three quarters of the reserve are free. The node takes no step from its own clients,
	// which leaves compaction the space for one pack.
	SpaceScarce
	// SpaceLow means that under half of the reserve is free. The shards that the node leads take no step from either site.
	SpaceLow
	// SpaceExhausted means that under a quarter is free. The node's shard replicas take nothing from their leaders.
	SpaceExhausted
)

const (
	// spaceLevelLifetime saves a system call per request and per Raft message.
	spaceLevelLifetime = time.Millisecond
	// A command reaches the disk up to commandWriteFactor times, in logs and tables, and most of that after it was
	// admitted. Its charge halves every chargeHalfLife.
	commandWriteFactor = 6
	chargeHalfLife     = 500 * time.Millisecond
)

// spaceMonitor derives the SpaceLevel from the free space and the recent commands.
type spaceMonitor struct {
	mutex        sync.Mutex
	space        diskSpace
	readTime     time.Time
	chargedBytes float64
}

// ChargeCommand counts a Raft command of byteCount bytes as used space, until the file system shows its writes.
func (s *Store) ChargeCommand(byteCount int) {
	m := s.lockSpaceMonitor()
	defer m.mutex.Unlock()
	m.chargedBytes += float64(commandWriteFactor * byteCount)
}

// GetSpaceLevel uses a reading of the free space that is at most spaceLevelLifetime old.
func (s *Store) GetSpaceLevel() SpaceLevel {
	m := s.lockSpaceMonitor()
	defer m.mutex.Unlock()
	switch unchargedBytes := m.space.availableBytes - int64(m.chargedBytes); {
	case unchargedBytes < m.space.reserveBytes/4:
		return SpaceExhausted
	case unchargedBytes < m.space.reserveBytes/2:
		return SpaceLow
	case m.space.availableBytes < m.space.reserveBytes*3/4:
		return SpaceScarce
	case m.space.availableBytes < m.space.reserveBytes*9/8:
		return SpaceNearReserve
	default:
		return SpaceSufficient
	}
}

func (s *Store) lockSpaceMonitor() *spaceMonitor {
	m := &s.spaceMonitor
	m.mutex.Lock()
	if age := time.Since(m.readTime); age >= spaceLevelLifetime {
		m.chargedBytes *= math.Exp2(-float64(age) / float64(chargeHalfLife))
		m.space, m.readTime = s.disk.readSpace(), time.Now()
	}
	return m
}
