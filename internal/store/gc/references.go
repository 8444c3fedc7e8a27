package gc

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

const (
	// maxSearchAttempts covers a shard whose leader moves between two nodes during a search.
	maxSearchAttempts = 2
	// shardsPerBatch shards are asked about a page of files at once, before cluster version 5.
	shardsPerBatch = 16
)

// searchSite sends one ACTION_FIND to each node, which answers for the shards that it leads. So the work of a node falls
// with the number of nodes. The result has the highest need of any shard for each file.
func searchSite(site site, shardCount int, request *Request) (*Reply, error) {
	requests := map[ids.NodeID]*Request{}
	for _, node := range site.getNodes() {
		requests[node] = request
	}
	total, hasAnswered := &Reply{Needs: make([]FileNeed, len(request.FileKeys)/ids.FileKeyLength)}, map[uint32]bool{}
	for _, reply := range site.callNodes(requests) {
		if len(reply.Needs) != len(total.Needs) {
			continue
		}
		for index, need := range reply.Needs {
			total.Needs[index] = max(total.Needs[index], need)
		}
		for _, id := range reply.Shards {
			hasAnswered[id] = true
		}
		total.IsEvictionEnabled = total.IsEvictionEnabled || reply.IsEvictionEnabled
		total.HasArchiveFailed = total.HasArchiveFailed || reply.HasArchiveFailed
	}
	for id := range ids.Shard(shardCount) {
		if !hasAnswered[uint32(id)] {
			return nil, newShardError(id)
		}
	}
	return total, nil
}

// findNeeds has the answer of every shard after it has committed the epoch. Any later reference to one of keys needs a pin
// at the epoch or above.
func (r *round) findNeeds(keys []ids.FileKey, verifiesBundles bool) (total *Reply, err error) {
	if !r.site.hasExtendedRules() {
		return r.askEachShard(keys)
	}
	request := &Request{Action: Action_ACTION_FIND, FileKeys: ids.JoinFileKeys(keys), Epoch: r.epoch, VerifiesBundles: verifiesBundles}
	for range maxSearchAttempts {
		if !r.isEpochAtShards {
			if _, err := r.askShards(r.listShards(), nil); err != nil {
				return nil, err
			}
		}
		total, err = searchSite(r.site, r.shardCount, request)
		if r.isEpochAtShards = err == nil; err == nil {
			break
		}
	}
	return total, err
}

func (r *round) listShards() (shards []ids.Shard) {
	for id := range ids.Shard(r.shardCount) {
		shards = append(shards, id)
	}
	return shards
}

// askShards makes shards commit the epoch, and reports for each key whether one of them references it.
func (r *round) askShards(shards []ids.Shard, keys []ids.FileKey) (isReferenced []bool, err error) {
	request := &shard.CleanupRequest{Epoch: r.epoch, FileKeys: slices.Collect(slices.Chunk(ids.JoinFileKeys(keys), ids.FileKeyLength))}
	requests := map[ids.Shard]*shard.CleanupRequest{}
	for _, id := range shards {
		requests[id] = request
	}
	replies := r.site.callShards(requests)
	isReferenced = make([]bool, len(keys))
	for _, id := range shards {
		if replies[id] == nil || len(replies[id].IsReferenced) != len(keys) {
			return nil, newShardError(id)
		}
		for index, isFound := range replies[id].IsReferenced {
			isReferenced[index] = isReferenced[index] || isFound
		}
	}
	return isReferenced, nil
}

// askEachShard is findNeeds for a site in which a node may not know ACTION_FIND.
func (r *round) askEachShard(keys []ids.FileKey) (*Reply, error) {
	total := &Reply{Needs: make([]FileNeed, len(keys))}
	for start := 0; start < len(keys); start += shard.MaxCleanupKeys {
		for shards := range slices.Chunk(r.listShards(), shardsPerBatch) {
			isReferenced, err := r.askShards(shards, keys[start:min(start+shard.MaxCleanupKeys, len(keys))])
			if err != nil {
				return nil, err
			}
			for index, isFound := range isReferenced {
				if isFound {
					total.Needs[start+index] = FileNeed_FILE_NEED_HOT
				}
			}
		}
	}
	return total, nil
}

// selectKeys returns the keys whose element of needs is one of selected.
func selectKeys(keys []ids.FileKey, needs []FileNeed, selected ...FileNeed) (matches []ids.FileKey) {
	for index, key := range keys {
		if slices.Contains(selected, needs[index]) {
			matches = append(matches, key)
		}
	}
	return matches
}
