package pack

import (
	"errors"
	"log/slog"
	"os"
	"syscall"
	"unsafe"
)

const (
	// minDirectBatchLength is reached only while files arrive faster than the disk takes them. Smaller
	// batches stay in the page cache for the reads that follow an upload. See journal/pack-direct-writes.md.
	minDirectBatchLength = 2 << 20
	directBufferLength   = 2 << 20
	// directAlignment is a multiple of the logical block size of common disks.
	directAlignment = 4096
)

// directWriter appends to a pack past the page cache. It writes whole blocks, so it repeats the bytes
// before an unaligned start and pads the end with zeros.
type directWriter struct {
	isUnsupported bool
	// file is a second descriptor of pack, or nil.
	file *os.File
	pack *diskFile
	// buffer holds the bytes of pack from bufferOffset on. Its address and bufferOffset are aligned.
	buffer       []byte
	bufferOffset int64
}

// seekToOffset prepares an append to pack at offset, and reports whether direct writes are possible.
func (d *directWriter) seekToOffset(pack *diskFile, offset int64) bool {
	if d.pack == pack && d.getOffset() == offset {
		return true
	}
	if d.pack != pack {
		if d.closeFile(); d.isUnsupported {
			return false
		}
		if d.file = pack.openDirect(); d.file == nil {
			return false
		}
		d.pack = pack
	}
	if d.buffer == nil {
		memory := make([]byte, directBufferLength+directAlignment)
		start := int(-uintptr(unsafe.Pointer(&memory[0])) % directAlignment) //nolint:gosec // Only the alignment is read.
		d.buffer = memory[start : start : start+directBufferLength]
	}
	d.bufferOffset, d.buffer = offset-offset%directAlignment, d.buffer[:offset%directAlignment]
	if _, err := pack.ReadAt(d.buffer, d.bufferOffset); err != nil {
		d.closeFile()
	}
	return d.file != nil
}

func (d *directWriter) getOffset() int64 { return d.bufferOffset + int64(len(d.buffer)) }

func (d *directWriter) appendBytes(data []byte) error {
	for len(data) > 0 {
		count := min(len(data), cap(d.buffer)-len(d.buffer))
		if d.buffer, data = append(d.buffer, data[:count]...), data[count:]; len(d.buffer) == cap(d.buffer) {
			if err := d.flushBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

// flushBuffer writes the buffer and retains its incomplete last block.
func (d *directWriter) flushBuffer() error {
	completeLength := len(d.buffer) - len(d.buffer)%directAlignment
	blocks := d.buffer[:(len(d.buffer)+directAlignment-1)/directAlignment*directAlignment]
	clear(blocks[len(d.buffer):])
	if _, err := d.file.WriteAt(blocks, d.bufferOffset); err != nil {
		if errors.Is(err, syscall.EINVAL) {
			slog.Warn("the file system refuses direct writes; using the page cache from now on", "error", err)
			d.isUnsupported = true
		}
		return describeWriteError(d.pack.path, err)
	}
	d.buffer = d.buffer[:copy(d.buffer, d.buffer[completeLength:])]
	d.bufferOffset += int64(completeLength)
	return nil
}

func (d *directWriter) closeFile() {
	if d.file != nil {
		_ = d.file.Close() // the data is either synced or belongs to a failed batch
	}
	d.file, d.pack = nil, nil
}

// writeDirect is writeRecords through w.direct.
func (w *logWriter) writeDirect(records []*logRecord) (endOffset int64, err error) {
	for _, record := range records {
		payload := w.encodeHeader(record, w.direct.getOffset()+int64(len(w.buffer)))
		if err := w.direct.appendBytes(w.buffer); err != nil {
			return 0, err
		}
		if err := w.direct.appendBytes(payload); err != nil {
			return 0, err
		}
		w.buffer = w.buffer[:0]
	}
	return w.direct.getOffset(), w.direct.flushBuffer()
}

func getBatchLength(records []*logRecord) (length int64) {
	for _, record := range records {
		length += record.getRecordLength()
	}
	return length
}
