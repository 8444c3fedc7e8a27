package multiraft

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// writeRandomRow adds a write to batch and to expected, and returns the keys that it may affect.
func writeRandomRow(t *testing.T, random *rand.Rand, batch *pebble.Batch, expected map[byte]byte) (start, end byte) {
	start, value := byte(random.IntN(12)), byte(random.IntN(256))
	end = start + 1
	_, exists := expected[start]
	switch choice := random.IntN(20); {
	case choice == 0:
		end += byte(random.IntN(4))
		maps.DeleteFunc(expected, func(key, _ byte) bool { return start <= key && key < end })
		require.NoError(t, batch.DeleteRange([]byte{start}, []byte{end}, nil))
	case choice < 9:
		delete(expected, start)
		require.NoError(t, batch.Delete([]byte{start}, nil))
	case choice < 16 && !exists:
		expected[start] = value
		require.NoError(t, InsertKey(batch, []byte{start}, []byte{value}))
	default:
		expected[start] = value
		require.NoError(t, batch.Set([]byte{start}, []byte{value}, nil))
	}
	return start, end
}

func TestWriteSetHasTheEffectOfItsWritesInOrder(t *testing.T) {
	db, err := OpenDB(vfs.NewMem(), "records", DefaultCacheBytes)
	require.NoError(t, err)
	defer db.Close()
	random, expected := rand.New(rand.NewPCG(1, 2)), map[byte]byte{}
	for range 500 {
		set, isWritten := &writeSet{}, map[byte]bool{}
		for range random.IntN(25) {
			batch := db.NewBatch()
			for key, end := writeRandomRow(t, random, batch, expected); key < end; key++ {
				isWritten[key] = true
			}
			require.NoError(t, set.addBatch(batch.Repr()))
			require.NoError(t, batch.Close())
		}
		for key := range byte(16) {
			require.Equal(t, isWritten[key], set.overlaps([]byte{key}, []byte{key, 0}))
		}
		require.NoError(t, commitBatch(db, pebble.NoSync, set.addToBatch))
		actual := map[byte]byte{}
		require.NoError(t, scanRange(db, pebble.KeyRange{Start: []byte{0}, End: []byte{255}}, func(key, value []byte) (bool, error) {
			actual[key[0]] = value[0]
			return true, nil
		}))
		require.Equal(t, expected, actual)
	}
}

func TestPrepareReadShowsAppliedWrites(t *testing.T) {
	c := newRunningCluster(t, 0)
	group := c.getGroup(node1, 0)
	for expectedCount := 2; expectedCount < 20; expectedCount++ {
		c.commitCommands(0, 1)
		keyCount, err := callGroup(t.Context(), group, func() (int, error) {
			group.PrepareRead(group.keys.state.Start, group.keys.state.End)
			return c.countKeys(node1, group.keys.state), nil
		})
		require.NoError(t, err)
		require.Equal(t, expectedCount, keyCount)
	}
}
