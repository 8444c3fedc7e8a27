package shard

// This file reads the rows of the archive. Its functions also work on a snapshot, outside the group's goroutine.

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"serafin.example/store/internal/base/ids"
)

func makeLocatorKey(key ids.EnvelopeKey) []byte { return append([]byte{prefixLocator}, key[:]...) }

func makeQueueKey(prefix byte, timeUnixMicro int64, envelopeKey []byte) []byte {
	return append(makeNumberedKey(prefix, uint64(max(timeUnixMicro, 0))), envelopeKey...)
}

// GetLocatorRange returns the key range of all locators.
func GetLocatorRange() (start, end []byte) { return getPrefixRange(prefixLocator) }

// readRow returns a copy of the value, or nil.
func readRow(storage Reader, key []byte) (found []byte) {
	storage.Scan(key, slices.Concat(key, []byte{0}), func(_, value []byte) bool {
		found = bytes.Clone(value)
		return false
	})
	return found
}

// ReadHeader returns nil for a group that has applied no command.
func ReadHeader(storage Reader) *Header {
	if encoded := readRow(storage, headerKey); encoded != nil {
		return mustDecodeRow[Header](encoded)
	}
	return nil
}

// readAnyLocator also returns a void locator.
func readAnyLocator(storage Reader, key ids.EnvelopeKey) *Locator {
	if encoded := readRow(storage, makeLocatorKey(key)); encoded != nil {
		return mustDecodeRow[Locator](encoded)
	}
	return nil
}

// ReadLocator returns nil unless the envelope has a locator for archiveID, which is 0 without an archive.
func ReadLocator(storage Reader, key ids.EnvelopeKey, archiveID uint64) *Locator {
	if archiveID == 0 {
		return nil
	}
	if locator := readAnyLocator(storage, key); locator.GetArchiveId() == archiveID {
		return locator
	}
	return nil
}

// LocatorRow is a locator, which may be void, and its envelope.
type LocatorRow struct {
	Key     ids.EnvelopeKey
	Locator *Locator
}

// ListLocators returns the first limit locators whose envelope keys are not below cursor.
func ListLocators(storage Reader, cursor []byte, limit int) (rows []LocatorRow) {
	start, end := GetLocatorRange()
	storage.Scan(append(start, cursor...), end, func(key, value []byte) bool {
		rows = append(rows, LocatorRow{ids.EnvelopeKey(key[1:]), mustDecodeRow[Locator](value)})
		return len(rows) < limit
	})
	return rows
}

// ReadExistence reports whether the shard has steps or a tombstone of the envelope, and whether it is the tombstone.
func ReadExistence(storage Reader, key ids.EnvelopeKey) (isKnown, isPurged bool) {
	encoded := readRow(storage, makeStepKey(key, 1))
	return encoded != nil, encoded != nil && new(decodedStep).mustDecodeStep(encoded).IsPurge
}

// EndsWithPurge reports whether the last step of the envelope is a purge, final or not.
func EndsWithPurge(storage Reader, key ids.EnvelopeKey) bool {
	return readLastStep(storage, key[:]).IsPurge
}

// ListDueRows returns the first limit due rows that follow after, which may be nil. A row has the time at which its envelope ended.
func ListDueRows(storage Reader, after *QueueRow, limit int) []*QueueRow {
	return listQueueRows(storage, prefixDue, after, limit)
}

// ListErasureRows is ListDueRows for the erasure queue. A row has the time at which it was added.
func ListErasureRows(storage Reader, after *QueueRow, limit int) []*QueueRow {
	return listQueueRows(storage, prefixErasure, after, limit)
}

func listQueueRows(storage Reader, prefix byte, after *QueueRow, limit int) (rows []*QueueRow) {
	start, end := getPrefixRange(prefix)
	if after != nil {
		start = append(makeQueueKey(prefix, after.TimeUnixMicro, after.EnvelopeKey), 0)
	}
	storage.Scan(start, end, func(key, _ []byte) bool {
		rows = append(rows, &QueueRow{TimeUnixMicro: int64(binary.BigEndian.Uint64(key[1:])), EnvelopeKey: bytes.Clone(key[len(key)-ids.EnvelopeKeyLength:])})
		return len(rows) < limit
	})
	return rows
}

// ArchiveEnvelope is what the archiver needs of an envelope.
type ArchiveEnvelope struct {
	Key ids.EnvelopeKey
	// Locator may be nil or void.
	Locator *Locator
	// IsTerminal is false for an open, unknown or purged envelope.
	IsTerminal bool
	// IsCreateTentative means that the envelope may still be voided as a whole. No purge would then erase its bundle.
	IsCreateTentative bool
	// These three describe the last step.
	Version       uint32
	StepHash      ids.Hash
	TimeUnixMicro int64
	// StepsSize is the stored size of the chain.
	StepsSize int
	// Files holds the distinct files of the chain and of the branches.
	Files []ids.FileInfo
}

// ReadArchiveEnvelope never returns nil.
func ReadArchiveEnvelope(storage Reader, key ids.EnvelopeKey) *ArchiveEnvelope {
	source := readCompactHistory(storage, key)
	result := &ArchiveEnvelope{Key: key, Locator: readAnyLocator(storage, key), IsTerminal: source.isArchivable()}
	if !source.exists() || source.isPurged {
		return result
	}
	result.IsCreateTentative = !ReadHeader(storage).Protocol.WasFinal(source.getBirth(), source.steps[0].location)
	result.Version, result.StepHash, result.TimeUnixMicro = source.getVersion(), source.getLastStep().hash, source.state.GetLastTime()
	files := getStepFiles(key, source.steps)
	storage.Scan(makeBranchKey(key, 0, nil), makeBranchKey(key, math.MaxUint32, nil), func(_, value []byte) bool {
		files = append(files, mustDecodeRow[StoredStep](value).GetStep().GetRequest().GetFileInfos(key.GetTenant())...)
		return true
	})
	result.StepsSize, result.Files = source.encodedSize, getDistinctFiles(newFileReferences(files, false))
	return result
}

// EncodeBundleRecord returns the chain as a BundleRecord, in one allocation. storage must be the snapshot from which e was read.
func (e *ArchiveEnvelope) EncodeBundleRecord(storage Reader) []byte {
	const stepsFieldNumber, maxFieldHeaderSize = 1, 1 + binary.MaxVarintLen32
	record := make([]byte, 0, e.StepsSize+int(e.Version)*maxFieldHeaderSize)
	storage.Scan(makeStepKey(e.Key, 1), makeStepKey(e.Key, e.Version+1), func(_, step []byte) bool {
		record = protowire.AppendBytes(protowire.AppendTag(record, stepsFieldNumber, protowire.BytesType), step)
		return true
	})
	return record
}

// FindNextEnvelope returns the first envelope or tombstone whose key is not below cursor.
func FindNextEnvelope(storage Reader, cursor []byte) (key ids.EnvelopeKey, isFound bool) {
	start, end := getPrefixRange(prefixStep)
	storage.Scan(append(start, cursor...), end, func(row, _ []byte) bool {
		key, isFound = ids.EnvelopeKey(row[1:]), true
		return false
	})
	return key, isFound
}

// GetCursorAfter returns the cursor of ListLocators and FindNextEnvelope that follows key.
func GetCursorAfter(key ids.EnvelopeKey) []byte { return append(key[:], 0xff) }

// IsSharedFile reports whether an envelope of the shard other than key lists file.
func IsSharedFile(storage Reader, file ids.FileKey, key ids.EnvelopeKey) (isShared bool) {
	start, end := GetReferenceRange(file)
	storage.Scan(start, end, func(row, _ []byte) bool {
		isShared = Reference(row[1:]).GetEnvelope() != key
		return !isShared
	})
	return isShared
}
