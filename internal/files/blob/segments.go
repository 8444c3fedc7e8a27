package blob

// This file cuts a client's body into the segments of a stream.

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/watchdog"
)

// The first segment grows to extendedSegmentSize if that takes at most extensionTimeout. On so fast a network, short
// segments overlap little of a hop, and each costs a wake-up on every node. See journal/bytes-per-file.md.
const (
	extendedSegmentSize = 512 << 10
	extensionTimeout    = time.Millisecond
)

// writeLeadingSegments passes all segments of source but the last to write. The caller releases the last.
// The calls of write do not overlap each other, but the first may overlap a read of source.
func (e *environment) writeLeadingSegments(ctx context.Context, source io.Reader, write func(iobuffer.Shared) error) (last iobuffer.Shared, _ error) {
	var offset int64
	writeSegment := func(segment iobuffer.Shared) error {
		offset += int64(len(segment.Data))
		watchdog.ReportFile(ctx, offset)
		return write(segment)
	}
	for startTime := time.Now(); ; {
		size := e.links.GetSegmentSize(offset)
		segment := iobuffer.NewShared(iobuffer.Allocate(size))
		var err error
		segment.Data, err = iobuffer.AppendToCapacity(segment.Data[:0:size], source)
		isLast := len(segment.Data) < size
		if err == nil && !isLast && offset == 0 && time.Since(startTime) < extensionTimeout*time.Duration(size)/extendedSegmentSize {
			segment, isLast, err = extendSegment(segment, source, writeSegment)
		}
		if err = cmp.Or(err, ctx.Err()); err == nil && isLast {
			return segment, nil
		}
		if err == nil {
			err = writeSegment(segment)
		}
		if segment.Release(); err != nil {
			return iobuffer.Shared{}, err
		}
	}
}

// extendSegment releases first, and returns it with the next bytes of source. After extensionTimeout, it passes
// a multiple of first's length to write and returns only the rest. The caller releases rest, also after an error.
func extendSegment(first iobuffer.Shared, source io.Reader, write func(iobuffer.Shared) error) (rest iobuffer.Shared, isLast bool, err error) {
	buffer := iobuffer.NewShared(iobuffer.Allocate(extendedSegmentSize))
	stepLength := copy(buffer.Data, first.Data)
	first.Release()

	var readyLength, writtenLength atomic.Int64
	readyLength.Store(int64(stepLength))
	writeResult := make(chan error, 1)
	timer := time.AfterFunc(extensionTimeout, func() {
		writtenLength.Store(readyLength.Load())
		writeResult <- write(buffer.GetRange(0, int(writtenLength.Load())))
	})
	data := buffer.Data[:stepLength]
	for err == nil && !isLast && len(data) < extendedSegmentSize && writtenLength.Load() == 0 {
		readyLength.Store(int64(len(data)))
		data, err = iobuffer.AppendToCapacity(buffer.Data[:len(data):len(data)+stepLength], source)
		isLast = len(data) < cap(data)
	}
	if !timer.Stop() {
		err = cmp.Or(err, <-writeResult)
	}
	return buffer.GetRange(int(writtenLength.Load()), len(data)), isLast, err
}
