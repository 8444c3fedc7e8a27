package export

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// entryReader reads an entry, and fails if a reader that streams the ZIP file would end the entry earlier. Such a
// reader would take the remaining bytes for further entries.
type entryReader struct {
	file *zip.File
	raw  *bufio.Reader
	// readContent returns the uncompressed bytes, of which size and checksum describe those that were read.
	readContent func([]byte) (int, error)
	size        uint64
	checksum    uint32
}

func openZIPEntry(file *zip.File) (io.ReadCloser, error) {
	const bufferSize = 64 << 10
	raw, err := file.OpenRaw()
	if err != nil {
		return nil, err
	}
	reader := &entryReader{file: file, raw: bufio.NewReaderSize(raw, bufferSize)}
	switch {
	case file.Method == zip.Deflate:
		reader.readContent = flate.NewReader(reader.raw).Read // From an io.ByteReader, flate reads no byte past its stream.
	case file.Flags&descriptorFlag != 0:
		reader.readContent = reader.readUndelimited
	default:
		reader.readContent = reader.raw.Read
	}
	return io.NopCloser(reader), nil
}

func (r *entryReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.readContent(buffer)
	r.size, r.checksum = r.size+uint64(byteCount), crc32.Update(r.checksum, crc32.IEEETable, buffer[:byteCount])
	if !errors.Is(err, io.EOF) {
		return byteCount, err
	}
	if r.size != r.file.UncompressedSize64 || r.checksum != r.file.CRC32 {
		return byteCount, zip.ErrChecksum
	}
	if _, err = r.raw.Peek(1); err == nil {
		err = errors.New("data follows the end of the compressed stream")
	}
	return byteCount, err
}

// readUndelimited reads stored content whose end a streaming reader finds by searching for a data descriptor that fits
// the preceding bytes. The signature alone is no error: documents that are ZIP files, such as DOCX, contain it.
func (r *entryReader) readUndelimited(buffer []byte) (int, error) {
	var descriptor dataDescriptor
	window, err := r.raw.Peek(max(r.raw.Buffered(), binary.Size(descriptor)))
	if errors.Is(err, io.EOF) {
		return r.raw.Read(buffer)
	}
	if err != nil {
		return 0, err
	}
	_, _ = binary.Decode(window, binary.LittleEndian, &descriptor) // Peek has returned enough bytes.
	if descriptor.Signature == descriptorSignature && (descriptor.Sizes.CRC32 == r.checksum || uint64(descriptor.Sizes.CompressedSize) == r.size) {
		return 0, fmt.Errorf("a data descriptor at offset %d of the content ends the entry for streaming ZIP readers; export the envelope again", r.size)
	}
	signature := binary.LittleEndian.AppendUint32(nil, descriptorSignature)
	index := bytes.Index(window[1:], signature)
	if index < 0 {
		index = len(window) - len(signature)
	}
	return r.raw.Read(buffer[:min(len(buffer), index+1)]) // The next call starts at the next possible signature.
}
