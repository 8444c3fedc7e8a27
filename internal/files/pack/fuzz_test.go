package pack

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// FuzzParseIndexValues checks that whatever a parser of the index or of a file name accepts is encoded to the same value.
func FuzzParseIndexValues(f *testing.F) {
	f.Add(appendEntry(nil, entry{size: 1}))
	f.Add(appendBucketSummaries(nil, new(bucketSummaries)))
	f.Add([]byte(getStreamedName(ids.FileKey{1}, 3)))
	f.Add([]byte(getLogPackName(packID{number: 1, marker: 3})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseEntry(data); err == nil {
			require.Equal(t, data, appendEntry(nil, parsed))
		}
		if buckets, err := parseBucketSummaries(data); err == nil {
			require.Equal(t, data, appendBucketSummaries(nil, buckets))
		}
		if id, isValid := parseLogPackName(string(data)); isValid {
			require.Equal(t, string(data), getLogPackName(id))
		}
		if key, marker, isValid := parseStreamedName(string(data)); isValid {
			require.True(t, bytes.EqualFold(data, []byte(getStreamedName(key, marker))))
		}
	})
}

// FuzzReplayRecord checks that a record of the write-ahead log changes only the bytes that it names.
func FuzzReplayRecord(f *testing.F) {
	id := packID{number: 1, marker: 2}
	f.Add(append(appendRedoHeader(nil, id, 3), "data"...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		store := &redoStore{disk: &disk{fs: vfs.NewMem(), directory: testDirectory}}
		emptyPack, err := store.disk.createFile(store.disk.getPackPath(id, ids.FileKey{}))
		require.NoError(t, err)
		file := &recordingFile{File: emptyPack}
		if store.replayRecord(map[packID]vfs.File{id: file}, payload) == nil && file.isWritten {
			require.Equal(t, payload, append(appendRedoHeader(nil, id, file.offset), file.data...))
		}
	})
}

type recordingFile struct {
	vfs.File
	isWritten bool
	offset    int64
	data      []byte
}

func (f *recordingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.isWritten, f.offset, f.data = true, offset, data
	return len(data), nil
}
