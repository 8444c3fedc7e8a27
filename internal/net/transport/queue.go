package transport

import (
	"bytes"
	"sync"
)

// maxCopiedBodySize is the length up to which a copy costs less than a TLS record for the header alone.
const maxCopiedBodySize = 16 << 10

// copyBuffers holds the buffers of write queues, so an idle connection has none and a long queue leaves no garbage.
var copyBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, maxWriteSize)) }}

// queueEntry is either copied bytes, or one frame of a header and a body.
type queueEntry struct {
	copied *bytes.Buffer
	header []byte
	body   Body
}

// byteQueue is a sequence of bytes.
type byteQueue struct {
	entries []queueEntry
	// nextIndex is the first entry that has not been consumed.
	nextIndex int
	length    int
}

func (q *byteQueue) addFrame(kind frameKind, method Method, callID uint32, parts [][]byte, body Body) {
	length := getTotalLength(parts)
	// A copy between two bodies would occupy a whole buffer.
	followsBody := len(q.entries) > 0 && q.entries[len(q.entries)-1].copied == nil && length <= maxCopiedBodySize
	if len(body.Data) <= maxCopiedBodySize && !followsBody {
		q.addBytes(appendFrameHeader(make([]byte, 0, frameHeaderSize), kind, method, callID, length+len(body.Data)))
		for _, part := range parts {
			q.addBytes(part)
		}
		q.addBytes(body.Data)
		return
	}
	header := appendFrameHeader(make([]byte, 0, frameHeaderSize+length), kind, method, callID, length+len(body.Data))
	for _, part := range parts {
		header = append(header, part...)
	}
	body.Retain()
	q.entries, q.length = append(q.entries, queueEntry{header: header, body: body}), q.length+len(header)+len(body.Data)
}

func (q *byteQueue) addBytes(data []byte) {
	q.length += len(data)
	for len(data) > 0 {
		var last *bytes.Buffer
		if len(q.entries) > 0 {
			last = q.entries[len(q.entries)-1].copied
		}
		if last == nil || last.Available() == 0 {
			last = copyBuffers.Get().(*bytes.Buffer)
			q.entries = append(q.entries, queueEntry{copied: last})
		}
		count, _ := last.Write(data[:min(len(data), last.Available())])
		data = data[count:]
	}
}

// consumePrefix passes about maxWriteSize bytes to write, which must not retain them.
func (q *byteQueue) consumePrefix(write func([]byte) (int, error)) (err error) {
	writtenLength := 0
	consume := func(data []byte) {
		if writtenLength, q.length = writtenLength+len(data), q.length-len(data); err == nil && len(data) > 0 {
			_, err = write(data)
		}
	}
	for q.length > 0 && writtenLength < maxWriteSize {
		switch first := &q.entries[q.nextIndex]; {
		case first.copied != nil:
			consume(first.copied.Bytes())
			first.copied.Reset()
			copyBuffers.Put(first.copied)
		case first.header != nil && first.body.IsCanceled != nil && first.body.IsCanceled.Load():
			q.length -= len(first.header) + len(first.body.Data)
			first.body.Release()
		default:
			length := min(len(first.body.Data), maxWriteSize)
			consume(first.header)
			consume(first.body.Data[:length])
			if first.header, first.body.Data = nil, first.body.Data[length:]; len(first.body.Data) > 0 {
				return err
			}
			first.body.Release()
		}
		q.entries[q.nextIndex] = queueEntry{}
		q.nextIndex++
	}
	if q.length == 0 {
		q.entries, q.nextIndex = q.entries[:0], 0
	}
	return err
}
