package bundle

import (
	"iter"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// These limits only keep the offsets of a damaged table from overflowing.
const (
	maxFileSize = 1 << 40
	maxOffset   = 1 << 60
)

// Content identifies the bytes of a file.
type Content struct {
	Hash ids.Hash
	Size int64
}

// File locates a file as the first Size bytes of Root, which may be the file itself.
type File struct {
	Content
	Root Content
	// Offset is that of Root in the bundle, or 0 if the file is external.
	Offset int64
}

// IsExternal reports whether the bundle lacks the file's bytes.
func (f File) IsExternal() bool { return f.Offset == 0 }

// IsRoot reports whether the file is stored as no other file's prefix.
func (f File) IsRoot() bool { return f.Content == f.Root }

// FileTable lists each root, followed by its prefixes by descending size.
type FileTable []File

// Find returns the file with hash.
func (t FileTable) Find(hash ids.Hash) (File, bool) {
	if index := slices.IndexFunc(t, func(file File) bool { return file.Hash == hash }); index >= 0 {
		return t[index], true
	}
	return File{}, false
}

// GroupByRoot yields the part of the table of each root.
func (t FileTable) GroupByRoot() iter.Seq[FileTable] {
	return func(yield func(FileTable) bool) {
		for start, end := 0, 1; end <= len(t); end++ {
			if end == len(t) || t[end].IsRoot() {
				if !yield(t[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// Marshal encodes the table for ParseFileTable. It must be the whole table of a bundle.
func (t FileTable) Marshal() []byte {
	encoded, _ := t.encode().MarshalVT() // The generated encoder has no failing case.
	return encoded
}

func (t FileTable) encode() *StoredFileTable {
	stored := &StoredFileTable{}
	for group := range t.GroupByRoot() {
		if stored.DataOffset == 0 {
			stored.DataOffset = group[0].Offset
		}
		root := &StoredRoot{IsExternal: group[0].IsExternal()}
		for _, file := range group {
			root.Files = append(root.Files, &StoredContent{Hash: file.Hash[:], Size: file.Size})
		}
		stored.Roots = append(stored.Roots, root)
	}
	return stored
}

// ParseFileTable is the inverse of FileTable.Marshal.
func ParseFileTable(encoded []byte) (FileTable, error) {
	var stored StoredFileTable
	if err := stored.UnmarshalVT(encoded); err != nil {
		return nil, newDamageError("decode the file table: %v", err)
	}
	return decodeFileTable(stored.Roots, stored.DataOffset)
}

func decodeFileTable(roots []*StoredRoot, offset int64) (table FileTable, err error) {
	for rootIndex, root := range roots {
		var file File
		for index, stored := range root.Files {
			if len(stored.Hash) != len(ids.Hash{}) || stored.Size < 0 || stored.Size > maxFileSize || index > 0 && stored.Size >= file.Size {
				return nil, newDamageError("file %d of root %d has size %d and a hash of %d bytes", index, rootIndex, stored.Size, len(stored.Hash))
			}
			file.Content = Content{ids.Hash(stored.Hash), stored.Size}
			if index == 0 {
				file.Root = file.Content
			}
			if index == 0 && !root.IsExternal {
				if offset <= 0 || offset > maxOffset {
					return nil, newDamageError("root %d has offset %d", rootIndex, offset)
				}
				file.Offset, offset = offset, offset+getStoredSize(file.Size)
			}
			table = append(table, file)
		}
	}
	return table, nil
}
