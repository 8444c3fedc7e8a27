package gc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// referenceSite has 256 shards. A key's first byte is its shard, and the key is referenced if its second byte is odd.
type referenceSite struct {
	site
	nodeCount, callCount int
}

func (s *referenceSite) getNodes() []ids.NodeID { return make([]ids.NodeID, s.nodeCount) }

func (s *referenceSite) callShards(requests map[ids.Shard]*shard.CleanupRequest) map[ids.Shard]*shard.CleanupReply {
	s.callCount++
	replies := map[ids.Shard]*shard.CleanupReply{}
	for id, request := range requests {
		replies[id] = new(shard.CleanupReply)
		for _, key := range request.FileKeys {
			replies[id].IsReferenced = append(replies[id].IsReferenced, ids.Shard(key[0]) == id && key[1]%2 == 1)
		}
	}
	return replies
}

func TestSequentialShardCallsFallWithTheNodeCount(t *testing.T) {
	var keys, expected []ids.FileKey
	for index := range 1 << 15 {
		key := ids.FileKey{byte(index), byte(index >> 8)}
		if keys = append(keys, key); key[1]%2 == 0 {
			expected = append(expected, key)
		}
	}
	callCounts := map[int]int{}
	for _, nodeCount := range []int{1, 4, 7, 32, 100} {
		s := &referenceSite{nodeCount: nodeCount}
		actual, err := (&round{site: s, shardCount: 256}).findUnreferenced(keys)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		callCounts[nodeCount] = s.callCount
	}
	t.Log(callCounts)
	require.Less(t, 7*callCounts[32], callCounts[4])
}
