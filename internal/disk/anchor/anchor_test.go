package anchor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func readFromPath(path, owner string, index int) Record {
	file := Open(path, owner)
	defer file.Close()
	return file.ReadRecord(index)
}

func FuzzDamagedRecordReadsAsZeros(f *testing.F) {
	f.Add(uint8(slotSize), byte(1))
	f.Add(uint8(2*slotSize-1), byte(0x80))
	f.Add(uint8(3), byte(1))
	f.Fuzz(func(t *testing.T, offset uint8, mask byte) {
		path, expected := filepath.Join(t.TempDir(), "anchor"), Record{1, 2, 3}
		file := Open(path, "a1")
		file.WriteRecord(1, expected)
		file.Close()
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		offset %= 2 * slotSize
		if content[offset] ^= mask; offset >= slotSize && mask != 0 {
			expected = Record{}
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.Equal(t, expected, readFromPath(path, "a1", 1))
		require.Zero(t, readFromPath(path, "a2", 1))
		require.Zero(t, readFromPath(path, "a1", 0))
		require.Zero(t, readFromPath(path, "a1", 2))
	})
}

func TestUnwritableFileIsEmpty(t *testing.T) {
	file := Open(filepath.Join(t.TempDir(), "missing", "anchor"), "a1")
	defer file.Close()
	file.WriteRecord(0, Record{1})
	require.Zero(t, file.ReadRecord(0))
}

func BenchmarkWriteRecord(b *testing.B) {
	file := Open(filepath.Join(b.TempDir(), "anchor"), "a1")
	defer file.Close()
	for b.Loop() {
		file.WriteRecord(0, Record{1, 2, 3})
	}
}
