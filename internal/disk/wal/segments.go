package wal

// maxSegmentCount bounds the file. Appends wait while all segments await a checkpoint.
const maxSegmentCount = 64

// segmentTable decides where the next write goes. It reuses segments, because a sync is cheapest if
// the file's metadata does not change.
type segmentTable struct {
	count int
	// current is the segment being filled, which has remainingLength bytes left.
	current, remainingLength int
	// A full segment is closed, then covered by a running checkpoint, then free.
	closed, covered, free []int
	// staleSet has a bit for each segment that must be overwritten whole when it is next started.
	staleSet uint64
}

// reserveSpace returns the offset for length bytes, and whether that starts a new segment at the end of
// the file. hasSpace is false if a checkpoint must finish first.
func (t *segmentTable) reserveSpace(length int) (offset int64, isExtension, hasSpace bool) {
	if length > t.remainingLength {
		previous, hasPrevious := t.current, t.count > 0
		switch {
		case len(t.free) > 0:
			t.current, t.free = t.free[0], t.free[1:]
		case t.count < maxSegmentCount:
			t.current, isExtension = t.count, true
			t.count++
		default:
			return 0, false, false
		}
		if t.remainingLength = segmentSize; hasPrevious {
			t.closed = append(t.closed, previous)
		}
	}
	offset = getSegmentOffset(t.current+1) - int64(t.remainingLength)
	t.remainingLength -= length
	return offset, isExtension, true
}

func (t *segmentTable) markStale() { t.staleSet = 1<<t.count - 1 }

// takeStale reports whether the last reserveSpace, of length bytes, has started a stale segment. That then counts as overwritten.
func (t *segmentTable) takeStale(length int) bool {
	if t.remainingLength != segmentSize-length || t.staleSet&(1<<t.current) == 0 {
		return false
	}
	t.staleSet &^= 1 << t.current
	return true
}

// abandonCurrent reports whether it has given up the rest of the current segment. It extends only a file of one segment.
func (t *segmentTable) abandonCurrent() bool {
	if len(t.free) == 0 && t.count > 1 {
		return false
	}
	t.remainingLength = 0
	return true
}

func (t *segmentTable) beginCheckpoint() { t.covered, t.closed = t.closed, nil }

func (t *segmentTable) endCheckpoint() { t.free, t.covered = append(t.free, t.covered...), nil }
