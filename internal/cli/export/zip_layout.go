package export

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// The constants and records of the ZIP format, from PKWARE's APPNOTE.TXT, sections 4.3 to 4.6.
const (
	localHeaderSignature   = 0x04034b50
	descriptorSignature    = 0x08074b50
	centralHeaderSignature = 0x02014b50
	endRecord64Signature   = 0x06064b50
	endLocator64Signature  = 0x07064b50
	endRecordSignature     = 0x06054b50

	compressionLevelFlags = 0x0006
	descriptorFlag        = 0x0008
	utf8Flag              = 0x0800

	zip64Version = 45
	zip64FieldID = 0x0001

	// fileAttributes are the Unix type and permissions, and the DOS attributes read-only, archive, normal and "has a Unix mode".
	fileAttributes      = 0o100777<<16 | 0x80a1
	directoryAttributes = 0o042777<<16 | 0x80b1
)

// vmsHostSystem in the high byte of ReaderVersion makes unzip ask whether to skip the entry.
const vmsHostSystem = 2

// maxExtraFieldSizes lists the extra fields that hold only times and owners. Others can replace an entry's name, type or size.
var maxExtraFieldSizes = map[uint16]int{0x000a: 32, 0x5455: 13, 0x5855: 12, 0x7855: 4, 0x7875: 19}

type entrySizes struct{ CRC32, CompressedSize, UncompressedSize uint32 }

type localHeader struct {
	Signature                    uint32
	ReaderVersion, Flags, Method uint16
	_                            uint32 // The modification time.
	Sizes                        entrySizes
	NameLength, ExtraLength      uint16
}

type dataDescriptor struct {
	Signature uint32
	Sizes     entrySizes
}

// centralHeader has the fields that archive/zip does not expose unchanged.
type centralHeader struct {
	Signature  uint32
	_          [12]byte
	Sizes      entrySizes
	_          [6]byte
	DiskNumber uint16
	_          [6]byte
	Offset     uint32
}

type endRecord64 struct {
	Signature                                uint32
	RemainingSize                            uint64
	_                                        [4]byte // The versions.
	DiskNumbers                              [2]uint32
	DiskEntryCount, EntryCount, Size, Offset uint64
}

type endLocator64 struct {
	Signature, DiskNumber uint32
	Offset                uint64
	DiskCount             uint32
}

type endRecord struct {
	Signature                  uint32
	DiskNumbers                [2]uint16
	DiskEntryCount, EntryCount uint16
	Size, Offset               uint32
	CommentLength              uint16
}

// layoutReader reads a ZIP file from its first byte. After a failure it returns zero values and keeps the error.
type layoutReader struct {
	content io.ReaderAt
	offset  uint64
	err     error
}

func (r *layoutReader) readBytes(size int) []byte {
	data := make([]byte, size)
	if r.err == nil {
		_, r.err = io.ReadFull(io.NewSectionReader(r.content, int64(r.offset), int64(size)), data)
	}
	r.offset += uint64(size)
	return data
}

func readRecord[T any](reader *layoutReader) (record T) {
	_, _ = binary.Decode(reader.readBytes(binary.Size(record)), binary.LittleEndian, &record) // The buffer has the record's size.
	return record
}

// checkLayout requires that every ZIP reader finds exactly files, which archive/zip took from the central directory.
// Other readers follow the local headers, or locate the directory differently. So each byte must belong to one
// record, in the usual order, and all copies of a value must agree.
func checkLayout(content io.ReaderAt, size uint64, files []*zip.File) error {
	reader := &layoutReader{content: content}
	headerOffsets := make([]uint64, len(files))
	for index, file := range files {
		headerOffsets[index] = reader.offset
		if err := errors.Join(checkHeaderValues(file), reader.checkLocalEntry(file)); err != nil {
			return errors.Join(fmt.Errorf("entry %.200q: %w", file.Name, err), reader.err)
		}
	}
	directoryOffset := reader.offset
	for index, file := range files {
		if err := reader.checkCentralHeader(file, headerOffsets[index]); err != nil {
			return errors.Join(fmt.Errorf("entry %.200q: %w", file.Name, err), reader.err)
		}
	}
	err := reader.checkEndRecords(uint64(len(files)), directoryOffset, size)
	return errors.Join(err, reader.err)
}

func checkHeaderValues(file *zip.File) error {
	allowedAttributes, maxSize := uint32(fileAttributes), uint64(math.MaxUint32-1)
	if file.Name == filesDirectory {
		allowedAttributes, maxSize = directoryAttributes, 0
	}
	switch {
	case file.ExternalAttrs&^allowedAttributes != 0:
		return fmt.Errorf("it has the attributes %#x, so it is not a regular file", file.ExternalAttrs)
	case max(file.CompressedSize64, file.UncompressedSize64) > maxSize:
		return fmt.Errorf("its size exceeds %d bytes", maxSize)
	case file.Method != zip.Store && (file.Method != zip.Deflate || file.CompressedSize64 == 0):
		return fmt.Errorf("it has compression method %d and %d bytes", file.Method, file.CompressedSize64)
	case file.Flags&^(compressionLevelFlags|descriptorFlag|utf8Flag) != 0 || uint8(file.ReaderVersion) > zip64Version || file.ReaderVersion>>8 == vmsHostSystem:
		return fmt.Errorf("it has the flags %#x and needs ZIP version %d", file.Flags, file.ReaderVersion)
	case file.Comment != "":
		return errors.New("it has a comment")
	}
	return nil
}

func (r *layoutReader) checkLocalEntry(file *zip.File) error {
	header := readRecord[localHeader](r)
	name, extra := r.readBytes(int(header.NameLength)), r.readBytes(int(header.ExtraLength))
	sizes, hasDescriptor := entrySizes{file.CRC32, uint32(file.CompressedSize64), uint32(file.UncompressedSize64)}, file.Flags&descriptorFlag != 0
	isConsistent := func(local, central uint32) bool { return local == central || hasDescriptor && local == 0 }
	if header.Signature != localHeaderSignature || string(name) != file.Name ||
		header.Flags != file.Flags || header.Method != file.Method || uint8(header.ReaderVersion) > zip64Version ||
		!isConsistent(header.Sizes.CRC32, sizes.CRC32) || !isConsistent(header.Sizes.CompressedSize, sizes.CompressedSize) ||
		!isConsistent(header.Sizes.UncompressedSize, sizes.UncompressedSize) {
		return errors.New("the next local header differs from the central directory")
	}
	r.offset += file.CompressedSize64
	if hasDescriptor && readRecord[dataDescriptor](r) != (dataDescriptor{descriptorSignature, sizes}) {
		return errors.New("its data descriptor differs from the central directory")
	}
	return checkExtraFields(extra, nil)
}

func (r *layoutReader) checkCentralHeader(file *zip.File, headerOffset uint64) error {
	header := readRecord[centralHeader](r)
	if header.Signature != centralHeaderSignature || header.DiskNumber != 0 || !isEqualOrSaturated(header.Offset, headerOffset, true) {
		return fmt.Errorf("the next record is not a central header for offset %d", headerOffset)
	}
	r.offset += uint64(len(file.Name) + len(file.Extra))
	var zip64Field []byte
	values := []uint64{file.UncompressedSize64, file.CompressedSize64, headerOffset}
	for index, field := range []uint32{header.Sizes.UncompressedSize, header.Sizes.CompressedSize, header.Offset} {
		if field == math.MaxUint32 {
			zip64Field = binary.LittleEndian.AppendUint64(zip64Field, values[index])
		}
	}
	return checkExtraFields(file.Extra, zip64Field)
}

// checkExtraFields accepts the fields of maxExtraFieldSizes. It requires one ZIP64 field equal to zip64Field, or none if that is nil.
func checkExtraFields(extra, zip64Field []byte) error {
	reader := &layoutReader{content: bytes.NewReader(extra)}
	for reader.offset < uint64(len(extra)) {
		header := readRecord[struct{ ID, Size uint16 }](reader)
		data := reader.readBytes(int(header.Size))
		switch maxSize, isKnown := maxExtraFieldSizes[header.ID]; {
		case reader.err != nil:
			return errors.New("its extra fields are truncated")
		case header.ID == zip64FieldID && zip64Field != nil && bytes.Equal(data, zip64Field):
			zip64Field = nil
		case !isKnown || len(data) > maxSize:
			return fmt.Errorf("it has the extra field %#04x with %d bytes", header.ID, len(data))
		}
	}
	if zip64Field != nil {
		return errors.New("its ZIP64 extra field is missing")
	}
	return nil
}

// checkEndRecords requires that they describe the central directory that was just read, and end the file.
func (r *layoutReader) checkEndRecords(entryCount, directoryOffset, fileSize uint64) error {
	const remainingSize = 44
	directoryEnd, directorySize := r.offset, r.offset-directoryOffset
	// Some readers follow a locator wherever they find its signature, even inside the last central header.
	r.offset = fileSize - uint64(binary.Size(endLocator64{})+binary.Size(endRecord{}))
	isZIP64 := readRecord[uint32](r) == endLocator64Signature
	if r.offset = directoryEnd; isZIP64 {
		expected := endRecord64{
			Signature: endRecord64Signature, RemainingSize: remainingSize,
			DiskEntryCount: entryCount, EntryCount: entryCount, Size: directorySize, Offset: directoryOffset,
		}
		if readRecord[endRecord64](r) != expected || readRecord[endLocator64](r) != (endLocator64{endLocator64Signature, 0, directoryEnd, 1}) {
			return errors.New("the ZIP64 end records do not describe the central directory")
		}
	}
	end := readRecord[endRecord](r)
	// archive/zip looks for the ZIP64 records only with one of these values. Otherwise it would count them as part of the directory.
	if isZIP64 && end.EntryCount != math.MaxUint16 && end.Offset != math.MaxUint32 {
		return errors.New("the end record does not refer to the ZIP64 end records")
	}
	if end.Signature != endRecordSignature || end.DiskNumbers != [2]uint16{} || end.DiskEntryCount != end.EntryCount ||
		!isEqualOrSaturated(end.EntryCount, entryCount, isZIP64) || !isEqualOrSaturated(end.Size, directorySize, isZIP64) ||
		!isEqualOrSaturated(end.Offset, directoryOffset, isZIP64) {
		return errors.New("the central directory is not followed by an end record that describes it")
	}
	if end.CommentLength != 0 || r.offset != fileSize {
		return errors.New("a comment or other data follows the end record")
	}
	return nil
}

// isEqualOrSaturated accepts the maximum of field's type in place of expected if isZIP64.
func isEqualOrSaturated[T uint16 | uint32](field T, expected uint64, isZIP64 bool) bool {
	return uint64(field) == expected || isZIP64 && field == ^T(0)
}
