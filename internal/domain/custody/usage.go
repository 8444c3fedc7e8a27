package custody

import (
	"math"

	"github.com/zeebo/xxh3"
)

// The envelopes that list a file are spread over all shards, so no shard can count it once. Each orders its files by a rank
// that depends only on the file. The lowest ranks of all shards together are a priority sample of the distinct files (journal/usage.md).

// ComputeFileRank orders like a uniform random number in (0, 1] divided by size, which must be positive.
func ComputeFileRank(seed uint64, hash []byte, size int64) uint64 {
	const mantissaBits = 53
	uniform := float64(xxh3.HashSeed(hash, seed)>>(64-mantissaBits)+1) / (1 << mantissaBits)
	return math.Float64bits(uniform / float64(size))
}

// Total is the usage of a tenant in all shards.
type Total struct {
	EnvelopeCount, FileBytes, RecordBytes int64
	// StandardError bounds the relative standard error of FileBytes. It is 0 if FileBytes is exact.
	StandardError float64
}

// SumUsage takes the usage of one tenant in each shard that has any.
func SumUsage(shards []*Usage) (total Total) {
	rankLimit := math.Float64bits(math.Inf(1))
	for _, usage := range shards {
		total.RecordBytes += usage.RecordBytes
		if total.EnvelopeCount += usage.EnvelopeCount; usage.RankLimit != nil {
			rankLimit = min(rankLimit, *usage.RankLimit)
		}
	}
	// A smaller file is in the sample with a probability of its size divided by minWeight.
	minWeight := int64(math.Round(1 / math.Float64frombits(rankLimit)))
	isSampled := map[uint64]bool{}
	for _, usage := range shards {
		for index, rank := range usage.FileRanks[:min(len(usage.FileRanks), len(usage.FileSizes))] {
			if rank < rankLimit && !isSampled[rank] {
				isSampled[rank] = true
				total.FileBytes += max(usage.FileSizes[index], minWeight)
			}
		}
	}
	if minWeight > 0 {
		total.StandardError = 1 / math.Sqrt(float64(max(len(isSampled)-1, 1)))
	}
	return total
}
