package pack

import (
	"bytes"
	"io"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const testMarker = 0x8f3a61c5d7e9b24b

// buildPack returns records in batches of two, followed by padding, and the offset of each record
// and of the padding.
func buildPack(payloads ...[]byte) (content []byte, offsets []int) {
	for index, payload := range payloads {
		offsets = append(offsets, len(content))
		h := header{kind: kindFile, key: ids.FileKey{byte(index)}, size: int64(len(payload)), syncedLength: uint32(offsets[index/2*2])}
		content = append(appendHeader(content, testMarker, int64(len(content)), &h, payload), payload...)
	}
	return append(content, make([]byte, 300)...), append(offsets, len(content))
}

func scanIndexes(t *testing.T, file io.ReaderAt) (indexes []int, result scanResult) {
	t.Helper()
	result, err := scanRecords(file, testMarker, 0, func(h *header, _ int64, _ []byte) error {
		indexes = append(indexes, int(h.key[0]))
		return nil
	})
	require.NoError(t, err)
	return indexes, result
}

func TestScanTellsTornTailFromCorruption(t *testing.T) {
	payload := newTestFile(0, 50).data
	content, offsets := buildPack(payload, payload, payload, payload)
	_, result := scanIndexes(t, bytes.NewReader(content))
	require.Equal(t, scanResult{endOffset: int64(len(content))}, result)
	for recordIndex := range 4 {
		for _, offset := range []int{0, 60, headerLength} {
			damaged := slices.Clone(content)
			damaged[offsets[recordIndex]+offset] ^= 1
			indexes, result := scanIndexes(t, bytes.NewReader(damaged))
			require.Equal(t, slices.Delete([]int{0, 1, 2, 3}, recordIndex, recordIndex+1), indexes)
			require.Equal(t, recordIndex >= 2, result.hasTornTail)
			require.Equal(t, 1-recordIndex/2, result.corruptRangeCount)
		}
	}
}

func TestScanFindsMarkerAcrossBufferBoundary(t *testing.T) {
	for shift := range 10 {
		content := make([]byte, 2*(headerLength+ChunkSize)-shift)
		content = appendHeader(content, testMarker, int64(len(content)), &header{kind: kindDelete}, nil)
		indexes, _ := scanIndexes(t, bytes.NewReader(content))
		require.Len(t, indexes, 1)
	}
}

type badSectorReader struct {
	io.ReaderAt
	badOffset int64
}

func (r badSectorReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= r.badOffset && r.badOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestScanContinuesAfterUnreadableSector(t *testing.T) {
	payload := newTestFile(0, 20_000).data
	content, _ := buildPack(payload, payload, payload)
	indexes, _ := scanIndexes(t, badSectorReader{bytes.NewReader(content), 30_000})
	require.Equal(t, []int{0, 2}, indexes)
}

// FuzzScanRecords overwrites a range of a pack. The scan must return exactly the unchanged records.
func FuzzScanRecords(f *testing.F) {
	embedded, _ := buildPack([]byte("embedded"), nil)
	f.Add([]byte("payload"), []byte{1}, uint16(0))
	f.Add(embedded, []byte{0xff, 0xff}, uint16(58))
	f.Add([]byte{}, embedded[:20], uint16(7))
	f.Fuzz(func(t *testing.T, payload, damage []byte, damageOffset uint16) {
		original, offsets := buildPack(payload, nil, payload, payload)
		content := slices.Clone(original)
		copy(content[int(damageOffset)%len(content):], damage)
		var expected []int
		for index := range 4 {
			if bytes.Equal(content[offsets[index]:offsets[index+1]], original[offsets[index]:offsets[index+1]]) {
				expected = append(expected, index)
			}
		}
		indexes, result := scanIndexes(t, bytes.NewReader(content))
		require.Equal(t, expected, indexes)
		require.EqualValues(t, len(content), result.endOffset)
	})
}
