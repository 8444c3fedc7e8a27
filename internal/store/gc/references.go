package gc

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

const (
	// shardsPerBatch shards are asked about a file at once. Later batches are not asked about a file found referenced.
	shardsPerBatch = 16
	// nodesPerLane gives each node about eight concurrent requests.
	nodesPerLane = 2
)

// lane takes a part of the candidates through all batches of shards. At any time, all lanes are at different batches.
type lane struct {
	// batch has not been asked about pending, and has no reference to unreferenced.
	pending, unreferenced []ids.FileKey
	batch                 []ids.Shard
}

func (l *lane) getPage() []ids.FileKey { return l.pending[:min(len(l.pending), shard.MaxCleanupKeys)] }

func (l *lane) hasPending() bool { return len(l.pending) > 0 }

// applyReplies consumes the page.
func (l *lane) applyReplies(replies map[ids.Shard]*shard.CleanupReply) error {
	page := l.getPage()
	for _, id := range l.batch {
		if len(replies[id].GetIsReferenced()) != len(page) {
			return newShardError(id)
		}
	}
	for index, key := range page {
		if !slices.ContainsFunc(l.batch, func(id ids.Shard) bool { return replies[id].IsReferenced[index] }) {
			l.unreferenced = append(l.unreferenced, key)
		}
	}
	l.pending = l.pending[len(page):]
	return nil
}

// findUnreferenced returns the files for which every shard, after committing the epoch, has no reference.
// Any later reference to one of them needs a pin at the epoch or above.
func (r *round) findUnreferenced(keys []ids.FileKey) (unreferenced []ids.FileKey, err error) {
	var shards []ids.Shard
	for id := range ids.Shard(r.shardCount) {
		shards = append(shards, id)
	}
	batches := slices.Collect(slices.Chunk(shards, shardsPerBatch))
	laneCount := max(min(len(r.site.getNodes())/nodesPerLane, len(batches)), 1)
	var lanes []*lane
	for part := range slices.Chunk(keys, max((len(keys)+laneCount-1)/laneCount, shard.MaxCleanupKeys)) {
		lanes = append(lanes, &lane{unreferenced: part})
	}
	for step := range batches {
		for index, l := range lanes {
			*l = lane{pending: l.unreferenced, batch: batches[(step+index)%len(batches)]}
		}
		for slices.ContainsFunc(lanes, (*lane).hasPending) {
			if err := r.askShards(lanes); err != nil {
				return nil, err
			}
		}
	}
	for _, l := range lanes {
		unreferenced = append(unreferenced, l.unreferenced...)
	}
	return unreferenced, nil
}

// askShards sends one page of each lane.
func (r *round) askShards(lanes []*lane) error {
	requests := map[ids.Shard]*shard.CleanupRequest{}
	for _, l := range lanes {
		if !l.hasPending() {
			continue
		}
		request := &shard.CleanupRequest{Epoch: r.epoch, FileKeys: slices.Collect(slices.Chunk(ids.JoinFileKeys(l.getPage()), ids.FileKeyLength))}
		for _, id := range l.batch {
			requests[id] = request
		}
	}
	replies := r.site.callShards(requests)
	for _, l := range lanes {
		if err := l.applyReplies(replies); err != nil {
			return err
		}
	}
	return nil
}
