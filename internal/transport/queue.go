package transport

import (
	"bytes"
	"sync"
)

// segments holds the buffers of write queues, so an idle connection has none and a long queue leaves no garbage.
var segments = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, maxWriteSize)) }}

// byteQueue is a sequence of bytes in segments of at most maxWriteSize.
type byteQueue struct {
	segments []*bytes.Buffer
	// nextIndex is the first segment that has not been consumed.
	nextIndex int
	length    int
}

func (q *byteQueue) addBytes(data []byte) {
	q.length += len(data)
	for len(data) > 0 {
		if len(q.segments) == 0 || q.segments[len(q.segments)-1].Available() == 0 {
			q.segments = append(q.segments, segments.Get().(*bytes.Buffer))
		}
		last := q.segments[len(q.segments)-1]
		count, _ := last.Write(data[:min(len(data), last.Available())])
		data = data[count:]
	}
}

// consumeSegment passes the first segment to write, which must not retain it. The queue must not be empty.
func (q *byteQueue) consumeSegment(write func([]byte) (int, error)) error {
	first := q.segments[q.nextIndex]
	q.segments[q.nextIndex] = nil
	if q.nextIndex, q.length = q.nextIndex+1, q.length-first.Len(); q.length == 0 {
		q.segments, q.nextIndex = q.segments[:0], 0
	}
	_, err := write(first.Bytes())
	first.Reset()
	segments.Put(first)
	return err
}
