package shardhost

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

func TestSeekFindsExactlyTheReferencesOfTheGivenShards(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	random, references := rand.New(rand.NewPCG(1, 2)), new(referenceIndexState)
	var keys []ids.FileKey
	var expected []bool
	for index, hashByte := range random.Perm(200) {
		key, shardIndex, isDeleted := ids.NewFileKey(ids.Tenant{1}, ids.Hash{byte(hashByte)}), byte(random.IntN(4)), random.IntN(3) == 0
		start, _ := shard.GetReferenceRange(key)
		row := slices.Concat(start, []byte("envelope"))
		batch, token := prefixedBatch{batch: db.NewBatch(), prefix: []byte{shardIndex}, references: references}, references.issueToken()
		batch.Set(row, nil)
		require.NotEqual(t, token, references.issueToken(), "the token outlasted a reference that the DB lacks")
		require.NoError(t, batch.batch.Commit(pebble.NoSync))
		if index%64 == 0 {
			require.NoError(t, db.Flush())
		}
		if isDeleted {
			require.NoError(t, db.Delete(batch.addPrefix(row), pebble.NoSync))
		}
		isReferenced := !isDeleted && shardIndex != 1
		keys, expected = append(keys, key, key, ids.NewFileKey(ids.Tenant{}, key.GetHash())), append(expected, isReferenced, isReferenced, false)
	}
	iterator, err := db.NewIter(nil)
	require.NoError(t, err)
	actual := make([]bool, len(keys))
	err = NewReferenceSearch(keys).seekReferences(iterator, [][]byte{{3}, {0}, {2}}, func(_ []byte, index int) { actual[index] = true })
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, iterator.Close())
	require.NoError(t, db.Close())
}
