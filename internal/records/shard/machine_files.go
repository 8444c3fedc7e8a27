package shard

import (
	"encoding/binary"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// maxMissingFiles bounds the size of the header and of each report.
const maxMissingFiles = 64

// missingFileSet holds the first 8 bytes of file keys. A full set stands for all files.
type missingFileSet []uint64

func (s missingFileSet) mayContain(key ids.FileKey) bool {
	return len(s) >= maxMissingFiles || slices.Contains(s, binary.BigEndian.Uint64(key[:]))
}

// addMissingFiles takes the files without which the gate has let records pass.
func (m *machine) addMissingFiles(files []*FileReference) {
	for _, file := range files {
		if !missingFileSet(m.header.MissingFiles).mayContain(ids.FileKey(file.Key)) {
			m.header.MissingFiles = append(m.header.MissingFiles, binary.BigEndian.Uint64(file.Key))
		}
		m.addOwedRecord(&OwedRecord{Files: []*FileReference{file}})
	}
}

func makeDifferenceKey(file *FileReference) []byte {
	return append([]byte{prefixDifference}, file.Key...)
}

// addDifferences owes each of the distinct files once, however many replicas have found it missing.
func (m *machine) addDifferences(files []*FileReference) {
	var added []*FileReference
	for _, file := range files {
		if key := makeDifferenceKey(file); m.storage.Get(key) == nil {
			m.batch.Set(key, []byte{1})
			added = append(added, file)
		}
	}
	for chunk := range slices.Chunk(added, filesPerOwedRecord) {
		m.addOwedRecord(&OwedRecord{Files: chunk, IsDifference: true})
	}
}

// releaseOwedFiles follows the removal of record from the owed list.
func (m *machine) releaseOwedFiles(record *OwedRecord) {
	if record.IsDifference {
		for _, file := range record.Files {
			m.batch.Delete(makeDifferenceKey(file))
		}
	}
	if !m.owesFiles() {
		m.header.MissingFiles = nil
		m.header.releaseFormerArchive()
	}
}
