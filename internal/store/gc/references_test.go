package gc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

const referenceShardCount = 256

// referenceSite spreads its shards evenly. A key's first byte is its shard, and the key is referenced if its second byte is odd.
type referenceSite struct {
	site
	nodeCount, callCount int
	isUpgrading          bool
	// silentNode is 0 if all nodes answer.
	silentNode ids.NodeID
}

func (s *referenceSite) hasExtendedRules() bool { return !s.isUpgrading }

func (s *referenceSite) getNodes() (nodes []ids.NodeID) {
	for index := range s.nodeCount {
		nodes = append(nodes, ids.NodeID(index+1))
	}
	return nodes
}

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

func (s *referenceSite) callNodes(requests map[ids.NodeID]*Request) map[ids.NodeID]*Reply {
	s.callCount++
	replies := map[ids.NodeID]*Reply{}
	getLeader := func(id int) ids.NodeID { return ids.NodeID(id%s.nodeCount + 1) }
	for node, request := range requests {
		keys, _ := decodeKeys(request.FileKeys)
		replies[node] = &Reply{Needs: make([]FileNeed, len(keys))}
		for index, key := range keys {
			if getLeader(int(key[0])) == node && key[1]%2 == 1 {
				replies[node].Needs[index] = FileNeed_FILE_NEED_HOT
			}
		}
	}
	for id := range referenceShardCount {
		replies[getLeader(id)].Shards = append(replies[getLeader(id)].Shards, uint32(id))
	}
	delete(replies, s.silentNode)
	return replies
}

func TestSearchForReferencesNeedsOneCallPerNode(t *testing.T) {
	var keys, expected []ids.FileKey
	for index := range 1 << 12 {
		key := ids.FileKey{byte(index), byte(index >> 8)}
		if keys = append(keys, key); key[1]%2 == 0 {
			expected = append(expected, key)
		}
	}
	for _, s := range []*referenceSite{{nodeCount: 1}, {nodeCount: 7}, {nodeCount: 100}, {nodeCount: 4, isUpgrading: true}} {
		r := &round{site: s, shardCount: referenceShardCount}
		for range 2 {
			actual, err := r.findNeeds(keys, false)
			require.NoError(t, err)
			require.Equal(t, expected, selectKeys(keys, actual.Needs, FileNeed_FILE_NEED_NONE))
		}
		if !s.isUpgrading {
			require.Equal(t, 3, s.callCount, "expected one call for the epoch, and one per batch")
		}
	}
}

func TestSearchForReferencesFailsWithoutOneShard(t *testing.T) {
	r := &round{site: &referenceSite{nodeCount: 7, silentNode: 3}, shardCount: referenceShardCount}
	_, err := r.findNeeds([]ids.FileKey{{}}, false)
	require.EqualError(t, err, newShardError(2).Error())
}
