package repository

import (
	"context"
	"strconv"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/backupapi"
)

// maxShardSampleCount bounds the ids that InferShardCount reads of each shard. A wrong count misplaces an id with a probability of at least 1/2, or none.
const maxShardSampleCount = 64

// InferShardCount returns the shard count that maps the most stored ids to their directories, and preferredCount if none is better.
// A repository with few envelopes fits several counts, each of which finds all of them.
func (r *Repository) InferShardCount(ctx context.Context, preferredCount int) (int, error) {
	matchCounts := map[int]int{}
	shards, err := r.listStoredShards(ctx)
	if err != nil {
		return 0, err
	}
	for _, shard := range shards {
		sampleCount := 0
		for listed, err := range r.listEnvelopeDirectories(ctx, shard, nil) {
			var key ids.EnvelopeKey
			if err == nil {
				key, err = backupapi.ParseKey(listed.key)
			}
			if err != nil {
				return 0, err
			}
			for shardCount := int(shard) + 1; shardCount <= config.MaxShardCount; shardCount++ {
				if key.GetID().GetShard(shardCount) == shard {
					matchCounts[shardCount]++
				}
			}
			if sampleCount++; sampleCount == maxShardSampleCount {
				break
			}
		}
	}
	bestCount := preferredCount
	for shardCount := 1; shardCount <= config.MaxShardCount; shardCount++ {
		if matchCounts[shardCount] > matchCounts[bestCount] {
			bestCount = shardCount
		}
	}
	return bestCount, nil
}

// listStoredShards returns the shards that have a directory.
func (r *Repository) listStoredShards(ctx context.Context) (shards []ids.Shard, _ error) {
	for startAfter := ""; ; {
		objectKey, err := r.findFirstKey(ctx, envelopesPrefix, startAfter)
		if objectKey == "" || err != nil {
			return shards, err
		}
		startAfter = objectKey
		shardText, _, _ := strings.Cut(objectKey[len(envelopesPrefix):], "/")
		if shard, err := strconv.ParseUint(shardText, 10, 16); err == nil && validObjectKey.MatchString(objectKey) {
			shards, startAfter = append(shards, ids.Shard(shard)), envelopesPrefix+shardText+"/g" // "g" follows every hexadecimal digit.
		}
	}
}
