package wal

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
)

// maxWriteRecordCount is the number of streams, each of which has one append pending.
const maxWriteRecordCount = 2

// File is the content of a log file that is not open.
type File struct {
	Header Header
	data   []byte
}

// ReadFile returns what is readable at path, which is nothing if the file is missing.
func ReadFile(fileSystem vfs.FS, path string) (file File, err error) {
	if file.data, err = atomicfile.ReadFile(fileSystem, path); err == nil || atomicfile.IsDamage(err) {
		file.Header, err = decodeHeader(file.data)
	}
	if err != nil {
		return File{}, fmt.Errorf("read the write-ahead log %s: %w", path, err)
	}
	return file, nil
}

// IsEmpty reports whether the file is missing or has no bytes.
func (f File) IsEmpty() bool { return len(f.data) == 0 }

// ListPayloads returns the intact records of a stream in order.
func (f File) ListPayloads(salt uint64, stream StreamID) [][]byte {
	return selectPayloads(decodeRecords(f.data, salt), stream)
}

// FindSalt returns the header's salt, with one bit corrected if the first record requires that.
func (f File) FindSalt() uint64 {
	for bit := range 64 {
		salt := f.Header.Salt ^ 1<<bit
		if _, isIntact := decodeRecord(f.getBody(), salt); isIntact {
			return salt
		}
	}
	return f.Header.Salt
}

// hasSalt tolerates one damaged byte.
func (f File) hasSalt(salt uint64) bool { return bits.OnesCount64(f.Header.Salt^salt) <= 8 }

func (f File) getBody() []byte { return f.data[min(len(f.data), blockSize):] }

func getLastSequence(records []record) uint64 {
	if len(records) == 0 {
		return 0
	}
	return records[len(records)-1].sequence
}

// CheckProgress returns an error if the file may lack a record that was acknowledged and that no
// checkpoint covers. A damaged header is no error if it or a record still identifies the file.
func (f File) CheckProgress(expected Progress) error {
	records := decodeRecords(f.data, expected.Salt)
	switch lastSequence := getLastSequence(records); {
	case int64(len(f.data)) < expected.Length:
		return fmt.Errorf("the file has %d bytes, expected %d", len(f.data), expected.Length)
	case len(records) == 0 && !f.hasSalt(expected.Salt):
		return errors.New("the header is damaged, or belongs to another run or node")
	case lastSequence < expected.AcknowledgedSequence:
		return fmt.Errorf("the last intact record is %d, but %d was acknowledged", lastSequence, expected.AcknowledgedSequence)
	}
	nextSequence := expected.CheckpointedSequence + 1
	for _, found := range records {
		if found.sequence > nextSequence {
			return fmt.Errorf("record %d is damaged", nextSequence)
		}
		nextSequence = max(nextSequence, found.sequence+1)
	}
	return nil
}

// CheckWithoutProgress returns an error for the damage that the file shows by itself.
func (f File) CheckWithoutProgress() error {
	switch {
	case f.Header.Kind == HeaderDamaged:
		return errors.New("the header is missing or damaged")
	case len(f.data)%segmentSize != blockSize:
		return fmt.Errorf("the length of %d bytes is not that of whole segments", len(f.data))
	case len(decodeRecords(f.data, f.Header.Salt)) == 0 && slices.ContainsFunc(f.getBody(), func(value byte) bool { return value != 0 }):
		return errors.New("no record matches the header")
	}
	return nil
}

// MayBeAheadOf reports whether progress is of another run, or lags by more than a crash of the process explains.
func (f File) MayBeAheadOf(progress Progress) bool {
	return !f.hasSalt(progress.Salt) || getLastSequence(decodeRecords(f.data, progress.Salt)) > progress.AcknowledgedSequence+maxWriteRecordCount
}
