package shard

// This file finds files in the locators. Its functions also work on a snapshot, outside the group's goroutine.

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// maxSearchedReferences bounds the search for a file's locator. A file with a second reference in a shard stays hot.
const maxSearchedReferences = 256

// StoredFile is a file whose bytes are the start of a root in a bundle.
type StoredFile struct {
	Hash, RootHash             ids.Hash
	Size, RootSize, RootOffset int64
}

// FileTableParser returns the stored files of Locator.FileTable, or none if that is invalid.
type FileTableParser func(fileTable []byte) []StoredFile

// LocatorIndex reads the locators of one state of a shard. It is not safe for concurrent use.
type LocatorIndex struct {
	storage    Reader
	archiveID  uint64
	parseTable FileTableParser
	// These three cache the locator of the last envelope that was read.
	envelope ids.EnvelopeKey
	locator  *Locator
	table    []StoredFile
}

// NewLocatorIndex omits the locators of any archive but the one that the shard has adopted.
func NewLocatorIndex(storage Reader, parseTable FileTableParser) *LocatorIndex {
	return &LocatorIndex{storage: storage, parseTable: parseTable, archiveID: ReadHeader(storage).GetArchive().GetArchiveId()}
}

func (m *machine) newLocatorIndex() *LocatorIndex {
	return &LocatorIndex{storage: m.storage, parseTable: m.options.ParseFileTable, archiveID: m.header.Archive.GetArchiveId()}
}

func (m *machine) isNeededHot(file ids.FileKey) bool {
	isNeeded, _ := m.newLocatorIndex().CheckHotNeed(file)
	return isNeeded
}

// omitBundledFiles removes the files that the envelope's undamaged bundle contains.
func (m *machine) omitBundledFiles(key ids.EnvelopeKey, files []ids.FileInfo) []ids.FileInfo {
	locators := m.newLocatorIndex()
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool {
		location := locators.findInBundle(key, file.Key)
		return location != nil && !location.IsDamaged
	})
}

func (x *LocatorIndex) loadLocator(key ids.EnvelopeKey) {
	if key != x.envelope {
		if x.envelope, x.locator, x.table = key, ReadLocator(x.storage, key, x.archiveID), nil; x.locator != nil {
			x.table = x.parseTable(x.locator.FileTable)
		}
	}
}

func (x *LocatorIndex) listEnvelopes(file ids.FileKey, limit int) (keys []ids.EnvelopeKey) {
	start, end := GetReferenceRange(file)
	x.storage.Scan(start, end, func(row, _ []byte) bool {
		keys = append(keys, Reference(row[1:]).GetEnvelope())
		return len(keys) < limit
	})
	return keys
}

// findInBundle returns nil unless the envelope has a locator whose bundle contains the bytes of file.
func (x *LocatorIndex) findInBundle(key ids.EnvelopeKey, file ids.FileKey) *FileLocation {
	x.loadLocator(key)
	index := slices.IndexFunc(x.table, func(stored StoredFile) bool { return stored.Hash == file.GetHash() })
	if index < 0 {
		return nil
	}
	found := x.table[index]
	return &FileLocation{
		FileKey: file[:], Size: found.Size, RootHash: found.RootHash[:], RootSize: found.RootSize, RootOffset: found.RootOffset,
		EnvelopeKey: key[:], ArchiveId: x.archiveID, BundleName: x.locator.BundleName, IsDamaged: x.locator.IsDamaged,
	}
}

// findLocation returns nil unless the bundle of an envelope that lists file contains it. It prefers an undamaged bundle.
// Unless envelopeKey is empty, it considers only that envelope.
func (x *LocatorIndex) findLocation(file ids.FileKey, envelopeKey []byte) (location *FileLocation) {
	if x.archiveID == 0 {
		return nil
	}
	if len(envelopeKey) == ids.EnvelopeKeyLength {
		key := ids.EnvelopeKey(envelopeKey)
		if key.GetTenant() != file.GetTenant() || !hasRow(x.storage, new(writeBuffers).makeReferenceKey(file[:], key)) {
			return nil
		}
		return x.findInBundle(key, file)
	}
	for _, key := range x.listEnvelopes(file, maxSearchedReferences) {
		if found := x.findInBundle(key, file); found != nil {
			if location = found; !found.IsDamaged {
				break
			}
		}
	}
	return location
}

// CheckHotNeed reports whether the shard needs file in the hot tier. It does unless no envelope lists the file, or only one
// terminal, unforked envelope, whose undamaged bundle contains it. In that last case location is not nil.
func (x *LocatorIndex) CheckHotNeed(file ids.FileKey) (isNeeded bool, location *FileLocation) {
	keys := x.listEnvelopes(file, 2)
	if len(keys) != 1 {
		return len(keys) > 1, nil
	}
	if location = x.findInBundle(keys[0], file); location == nil || location.IsDamaged || hasRow(x.storage, makeForkKey(keys[0])) {
		return true, nil
	}
	// A takeover, a merge or a declaration may have removed the step that ended the envelope.
	last := new(decodedStep).mustDecodeStep(readRow(x.storage, makeStepKey(keys[0], x.locator.Version))).Step
	if !last.Status.IsTerminal() || !bytes.Equal(last.Hash, x.locator.StepHash) {
		return true, nil
	}
	return false, location
}

// FindEvictable returns the file of reference if it is in its envelope's bundle and not needed in the hot tier, or else nil.
func (x *LocatorIndex) FindEvictable(reference Reference) *FileLocation {
	key := reference.GetEnvelope()
	x.loadLocator(key)
	for _, listed := range x.table {
		if file := ids.NewFileKey(key.GetTenant(), listed.Hash); ShortenFileKey(file) == reference.GetFile() {
			_, location := x.CheckHotNeed(file)
			return location
		}
	}
	return nil
}

// ApplyFilter reports whether file passes the filter of request, which is not FILE_FILTER_UNSPECIFIED. It adds a location to reply.
func (x *LocatorIndex) ApplyFilter(request *FileRequest, file ids.FileKey, reply *FileReply) bool {
	if request.Filter == FileFilter_FILE_FILTER_HOT_ONLY {
		isNeeded, _ := x.CheckHotNeed(file)
		return isNeeded
	}
	location := x.findLocation(file, request.EnvelopeKey)
	if location != nil {
		reply.Locations = append(reply.Locations, location)
	}
	return location != nil
}

func hasRow(storage Reader, key []byte) (isFound bool) {
	storage.Scan(key, append(bytes.Clone(key), 0), func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}

// IsValid reports whether the keys and the hash have their lengths.
func (l *FileLocation) IsValid() bool {
	return len(l.FileKey) == ids.FileKeyLength && len(l.EnvelopeKey) == ids.EnvelopeKeyLength && len(l.RootHash) == len(ids.Hash{})
}
