package pack

import (
	"encoding/binary"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

const progressLength = 8 + locationLength + ids.FileKeyLength

// progress holds the values that checkpoints save but the log does not. A crash or a rebuild sets them
// back, which repeats work and keeps files longer.
type progress struct {
	startTime time.Time
	mutex     sync.Mutex
	// startUnixMicro is the store's clock at startTime.
	startUnixMicro int64
	// cleanupCursor is the first record that cleanup has not examined.
	cleanupCursor location
	// scrubCursor is the first key that the current pass of the scrub has not verified.
	scrubCursor ids.FileKey
}

// GetTime reads the store's clock, which callers use for upload times. It starts at the wall clock when
// the store is created, and then advances only with the monotonic clock while the store is open. The
// age of an upload is therefore never overestimated, however the wall clock is set.
func (s *Store) GetTime() time.Time {
	p := s.index.progress
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.UnixMicro(p.readClockLocked())
}

// GetOpenTime returns the time of the store's clock at Open, which a crash may have set back.
func (s *Store) GetOpenTime() time.Time { return time.UnixMicro(s.restore.openUnixMicro) }

func newProgress() *progress { return &progress{startTime: time.Now()} }

func (p *progress) readClockLocked() int64 {
	return p.startUnixMicro + time.Since(p.startTime).Microseconds()
}

// raiseClock is for the replay, which has no concurrent reader.
func (p *progress) raiseClock(unixMicro int64) { p.startUnixMicro = max(p.startUnixMicro, unixMicro) }

// startClock ends the replay.
func (p *progress) startClock() {
	if p.startTime = time.Now(); p.startUnixMicro == 0 {
		p.startUnixMicro = p.startTime.UnixMicro()
	}
}

func (p *progress) getCleanupCursor() location {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.cleanupCursor
}

func (p *progress) advanceCleanupCursor(cursor location) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cleanupCursor.isBefore(cursor) {
		p.cleanupCursor = cursor
	}
}

func (p *progress) getScrubCursor() ids.FileKey {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.scrubCursor
}

func (p *progress) setScrubCursor(cursor ids.FileKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scrubCursor = cursor
}

func (p *progress) encodeState() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	buffer := binary.LittleEndian.AppendUint64(make([]byte, 0, progressLength), uint64(p.readClockLocked()))
	return append(appendLocation(buffer, p.cleanupCursor), p.scrubCursor[:]...)
}

func (p *progress) restoreState(data []byte) {
	p.startUnixMicro = int64(binary.LittleEndian.Uint64(data))
	p.cleanupCursor, p.scrubCursor = parseLocation(data[8:]), ids.FileKey(data[8+locationLength:])
}
