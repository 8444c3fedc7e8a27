package sitemap

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/multiraft"
)

func openTestDB(t *testing.T) *pebble.DB {
	db, err := multiraft.OpenDB(vfs.NewMem(), "records", multiraft.DefaultCacheBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func TestForeignDataDirectoryIsRefused(t *testing.T) {
	db, identity := openTestDB(t), &Identity{ClusterId: "one", Node: 1, ShardCount: 4}
	_, err := openCache(db, identity, func() {})
	require.NoError(t, err)
	for expected, other := range map[string]*Identity{
		`belongs to cluster "one", expected "two"`: {ClusterId: "two", Node: 1, ShardCount: 4},
		"belongs to node a1, expected a2":          {ClusterId: "one", Node: 2, ShardCount: 4},
		"has shard count 4, expected 8":            {ClusterId: "one", Node: 1, ShardCount: 8},
	} {
		_, err = openCache(db, other, func() {})
		require.ErrorContains(t, err, expected)
	}
	require.NoError(t, db.Set(cacheKey, encodeMessage(&CacheRecord{FormatVersion: 2, Identity: identity}), nil))
	_, err = openCache(db, identity, func() {})
	require.ErrorContains(t, err, "format version 2, expected 1")
}

func TestPromiseFencesOlderBallots(t *testing.T) {
	db, identity := openTestDB(t), &Identity{Node: 1, ShardCount: testShardCount}
	opened, err := openCache(db, identity, func() {})
	require.NoError(t, err)
	first := newTestMap()
	second := first.newSuccessor()
	require.NoError(t, opened.installMap(second))
	require.NoError(t, opened.installMap(first))
	require.NoError(t, opened.promiseBallot(2))

	opened, err = openCache(db, identity, func() {})
	require.NoError(t, err)
	require.Equal(t, second.Version, opened.getRecord().Version)
	require.ErrorContains(t, opened.promiseBallot(2), "not above the promised ballot 2")
	require.ErrorContains(t, opened.installMap(second.newSuccessor()), "below the promised ballot 2")
	recovered := newRecoveredMap(second, nil, 2, time.Now())
	foreign := recovered.newSuccessor()
	foreign.BootstrapId++
	require.ErrorContains(t, opened.installMap(foreign), "bootstrap id")
	require.NoError(t, opened.installMap(recovered))
}

func FuzzParseMapRecord(f *testing.F) {
	f.Add(encodeMessage(newTestMap()))
	f.Add(encodeMessage(&MapRecord{FormatVersion: formatVersion, Shards: make([]*GroupRecord, testShardCount)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := parseMapRecord(data, testShardCount); err == nil {
			require.NotEmpty(t, newMap(record).GetShardNodes(testShardCount-1))
		}
	})
}
