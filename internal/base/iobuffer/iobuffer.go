// Package iobuffer provides pooled and reference-counted buffers, and fills them from streams.
package iobuffer

import "io"

// AppendToCapacity appends from source until buffer is full or source ends, so a result below its capacity
// marks the end. Unlike io.ReadFull it keeps that end apart from the io.ErrUnexpectedEOF of a truncated request.
func AppendToCapacity(buffer []byte, source io.Reader) ([]byte, error) {
	for len(buffer) < cap(buffer) {
		count, err := source.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+count]
		if err == io.EOF {
			break
		}
		if err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}
