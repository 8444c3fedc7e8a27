package inventory

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/disk/wal"
)

// Package datadir tests the inventory together with Pebble and the write-ahead log.

var testProgress = wal.Progress{IsInUse: true, Salt: 1, Length: 2, CheckpointedSequence: 3, AcknowledgedSequence: 4}

func createInventory(tb testing.TB, fileSystem vfs.FS, directory string) *Inventory {
	require.NoError(tb, atomicfile.ReplaceFile(fileSystem, directory+"/000002.log", []byte("content")))
	created, err := Create(Options{FS: fileSystem, Path: directory + "/inventory", DBDirectory: directory, Owner: 7}, nil, testProgress)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, created.Close()) })
	return created
}

func encodeInventory(tb testing.TB) []byte {
	memory := vfs.NewMem()
	data, err := atomicfile.ReadFile(memory, createInventory(tb, memory, "").options.Path)
	require.NoError(tb, err)
	return data
}

func TestTornSlotsAreToleratedButNoLargerDamage(t *testing.T) {
	data := encodeInventory(t)
	clear(data[len(data)-maxTornSlotCount*slotSize:])
	content, err := decodeContent(append(data, make([]byte, 10*slotSize)...))
	require.NoError(t, err)
	require.Equal(t, testProgress, *content.Log)
	require.EqualValues(t, len("content"), content.files["000002.log"].length)

	_, err = decodeContent(data[:len(data)-1])
	require.ErrorContains(t, err, "slots, expected")
	data[logSlotIndex*slotSize] ^= 1
	_, err = decodeContent(data)
	require.ErrorContains(t, err, "3 slots are damaged")
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	data := encodeInventory(t)
	slot{kind: kindHeader, values: [5]uint64{formatVersion + 1}}.encode((*[slotSize]byte)(data))
	_, err := decodeContent(data)
	require.ErrorIs(t, err, ErrUnsupportedVersion)
}

// The fuzzer cannot guess a checksum, so it also chooses the fields of one valid slot.
func FuzzDecodeContent(f *testing.F) {
	f.Add(encodeInventory(f), uint8(4), uint8(kindDurableFile), "000003.sst", uint64(5))
	f.Fuzz(func(t *testing.T, data []byte, index, kind uint8, name string, value uint64) {
		if offset := int(index) * slotSize; offset+slotSize <= len(data) {
			slot{slotKind(kind), name, [5]uint64{value, value, value}}.encode((*[slotSize]byte)(data[offset:]))
		}
		if content, err := decodeContent(data); err == nil {
			require.LessOrEqual(t, len(content.files), len(data)/slotSize)
			_, err = content.VerifyFiles(vfs.NewMem(), "/records")
			require.NoError(t, err)
		}
	})
}

// BenchmarkSetProgress measures what the inventory adds to a group commit.
func BenchmarkSetProgress(b *testing.B) {
	created := createInventory(b, vfs.Default, b.TempDir())
	for b.Loop() {
		if err := created.SetProgress(testProgress); err != nil {
			b.Fatal(err)
		}
	}
}
