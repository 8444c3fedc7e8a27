package salvage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/multiraft"
)

const keyCount = 200

func encodeKey(index int) []byte { return fmt.Appendf(nil, "k%03d", index) }

func openDB(tb testing.TB) (*pebble.DB, *vfs.MemFS) {
	memory := vfs.NewMem()
	db, err := multiraft.OpenDB(memory, "db", multiraft.DefaultCacheBytes)
	require.NoError(tb, err)
	return db, memory
}

func readLayout(tb testing.TB, memory vfs.FS, directory string) Layout {
	layout, err := ReadLayout(memory, directory, nil, multiraft.OpenReadOnlyDB)
	require.NoError(tb, err)
	return layout
}

func listRows(scan multiraft.KeyScanner, span Span) (rows []string, err error) {
	err = scan(span.Start, span.End, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%s=%x", key, value))
		return true
	})
	return rows, err
}

func salvageRows(t *testing.T, memory vfs.FS, directory string, layout Layout, span Span) ([]string, error) {
	reader, err := Open(memory, directory, layout)
	require.NoError(t, err)
	defer reader.Close()
	return listRows(reader.Scan, span)
}

func chooseSpan(random *rand.Rand) Span {
	start := random.IntN(keyCount)
	return Span{encodeKey(start), encodeKey(start + 1 + random.IntN(30))}
}

// installSnapshot replaces the keys of span by its first one.
func installSnapshot(t *testing.T, db *pebble.DB, memory vfs.FS, span Span) {
	file, err := memory.Create("snapshot", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: db.TableFormat()})
	require.NoError(t, writer.Set(span.Start, []byte("ingested")))
	require.NoError(t, writer.Close())
	_, err = db.IngestAndExcise(t.Context(), []string{"snapshot"}, nil, nil, pebble.KeyRange(span))
	require.NoError(t, err)
}

func TestIntactDBIsReadAsPebbleReadsIt(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		db, memory := openDB(t)
		for step := range 1000 {
			span := chooseSpan(random)
			switch choice := random.IntN(200); {
			case choice == 0:
				require.NoError(t, db.Compact(t.Context(), span.Start, span.End, false))
			case choice < 4:
				require.NoError(t, db.Flush())
			case choice < 6:
				installSnapshot(t, db, memory, span)
			case choice < 10:
				require.NoError(t, db.DeleteRange(span.Start, span.End, pebble.NoSync))
			case choice < 40:
				require.NoError(t, db.Delete(span.Start, pebble.NoSync))
			default:
				require.NoError(t, db.Set(span.Start, fmt.Append(nil, step), pebble.NoSync))
			}
		}
		require.NoError(t, db.Flush())
		require.NoError(t, db.Set(chooseSpan(random).Start, []byte("logged"), pebble.Sync))
		require.NoError(t, db.DeleteRange(encodeKey(90), encodeKey(110), pebble.Sync))
		require.NoError(t, db.Checkpoint("copy"))
		layout := readLayout(t, memory, "copy")
		for _, span := range []Span{unknownSpan, chooseSpan(random), chooseSpan(random)} {
			expected, err := listRows(multiraft.NewKeyScanner(db), span)
			require.NoError(t, err)
			actual, err := salvageRows(t, memory, "copy", layout, span)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "seed %d", seed)
		}
		require.NoError(t, db.Close())
	}
}

// writeKeys returns the layout of a closed DB, and the content of the one table or log that holds its keys.
func writeKeys(tb testing.TB, count int, isFlushed bool) (layout Layout, content []byte) {
	db, memory := openDB(tb)
	for index := range count {
		require.NoError(tb, db.Set(encodeKey(index), bytes.Repeat(encodeKey(index), 100), pebble.Sync))
	}
	if isFlushed {
		require.NoError(tb, db.Flush())
	}
	require.NoError(tb, db.Close())
	if layout = readLayout(tb, memory, "db"); isFlushed {
		layout.Logs, layout.Tables[0].Length = nil, 0
	}
	content, err := atomicfile.ReadFile(memory, "db/"+layout.getOnlyFile())
	require.NoError(tb, err)
	return layout, content
}

func (l Layout) getOnlyFile() string {
	if len(l.Tables) > 0 {
		return l.Tables[0].File
	}
	return l.Logs[0]
}

func salvageContent(t *testing.T, layout Layout, content []byte) ([]string, error) {
	memory := vfs.NewMem()
	require.NoError(t, atomicfile.ReplaceFile(memory, "/"+layout.getOnlyFile(), slices.Clone(content)))
	return salvageRows(t, memory, "/", layout, unknownSpan)
}

func TestKeysAfterDamageAreRead(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		layout, content := writeKeys(t, keyCount, isFlushed)
		expected, err := salvageContent(t, layout, content)
		require.NoError(t, err)
		require.Len(t, expected, keyCount)
		content[len(content)/3] ^= 0xff
		actual, err := salvageContent(t, layout, content)
		require.Equal(t, isFlushed, err != nil, "error: %v", err)
		require.Subset(t, expected, actual)
		require.InDelta(t, keyCount-6, len(actual), 5, "one record or one block of 4 KiB should be lost")
	}
}

func TestAnyFlippedBitIsCorrected(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		for count, stride := range map[int]int{2: 1, keyCount: 997} {
			layout, content := writeKeys(t, count, isFlushed)
			expected, err := salvageContent(t, layout, content)
			require.NoError(t, err)
			require.Len(t, expected, count)
			for index := 0; index < 8*len(content); index += stride {
				flipBit(content, index)
				actual, err := salvageContent(t, layout, content)
				require.NoError(t, err, "bit %d of %s", index, layout.getOnlyFile())
				require.Equal(t, expected, actual, "bit %d of %s", index, layout.getOnlyFile())
				flipBit(content, index)
			}
		}
	}
}

func FuzzSalvageFile(f *testing.F) {
	layouts := map[bool]Layout{}
	for _, isFlushed := range []bool{false, true} {
		var content []byte
		layouts[isFlushed], content = writeKeys(f, 3, isFlushed)
		f.Add(isFlushed, content)
	}
	f.Fuzz(func(t *testing.T, isFlushed bool, content []byte) {
		rows, _ := salvageContent(t, layouts[isFlushed], content)
		require.IsIncreasing(t, rows)
		for _, found := range rows {
			require.Equal(t, fmt.Sprintf("%s=%x", found[:4], bytes.Repeat([]byte(found[:4]), 100)), found)
		}
	})
}
