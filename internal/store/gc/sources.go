package gc

import (
	"fmt"
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// sources pages through the nodes' queues of written files and the shards' lists of released files.
// The request for a source's next page also settles its previous one.
type sources struct {
	site site
	// The next request of each source that is not finished.
	nodeRequests  map[ids.NodeID]*Request
	shardRequests map[ids.Shard]*shard.CleanupRequest
	// startIDs holds the nodes that answered for the first batch, which precedes the round's epoch.
	startIDs map[ids.NodeID]uint64
	// unconfirmedKeys holds the candidates of the current batch of which a node has an unconfirmed copy.
	unconfirmedKeys map[ids.NodeID][]ids.FileKey
	// damagedHolders holds the nodes that have listed a damaged copy of a candidate of the current batch.
	damagedHolders map[ids.FileKey][]ids.NodeID
}

func newSources(site site, nodes []ids.NodeID, shardCount int) *sources {
	s := &sources{
		site: site, nodeRequests: map[ids.NodeID]*Request{}, shardRequests: map[ids.Shard]*shard.CleanupRequest{}, startIDs: map[ids.NodeID]uint64{},
	}
	for _, node := range nodes {
		s.nodeRequests[node] = &Request{Action: Action_ACTION_LIST}
	}
	for id := range ids.Shard(shardCount) {
		s.shardRequests[id] = &shard.CleanupRequest{ReleasedAfter: new(uint64)}
	}
	return s
}

func (s *sources) hasMore() bool { return len(s.nodeRequests)+len(s.shardRequests) > 0 }

// readBatch settles the previous batch, and returns the distinct keys in one page of each source.
func (s *sources) readBatch() ([]ids.FileKey, error) {
	released, err := s.readReleasedFiles()
	if err != nil {
		return nil, err
	}
	written, err := s.readWrittenFiles()
	keys := slices.Concat(released, written)
	slices.SortFunc(keys, ids.CompareFileKeys)
	return slices.Compact(keys), err
}

func (s *sources) readReleasedFiles() (keys []ids.FileKey, err error) {
	requests := s.shardRequests
	s.shardRequests = map[ids.Shard]*shard.CleanupRequest{}
	replies := s.site.callShards(requests)
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		if replies[id] == nil {
			return nil, newShardError(id)
		}
		next, previousCount := &shard.CleanupRequest{}, len(keys)
		for _, released := range replies[id].Released {
			next.SettledReleasedSequences = append(next.SettledReleasedSequences, released.Sequence)
			for _, key := range released.FileKeys {
				if len(key) != ids.FileKeyLength {
					return nil, fmt.Errorf("shard %d released a key of %d bytes, expected %d", id, len(key), ids.FileKeyLength)
				}
				keys = append(keys, ids.FileKey(key))
			}
			// A page that is not full ends the list, so a steady stream of purges does not prolong the round.
			if len(keys)-previousCount >= shard.MaxCleanupKeys {
				next.ReleasedAfter = new(released.Sequence)
			}
		}
		if len(next.SettledReleasedSequences) > 0 {
			s.shardRequests[id] = next
		}
	}
	return keys, nil
}

// readWrittenFiles drops a node that does not answer. Its queue waits for a later round.
func (s *sources) readWrittenFiles() (keys []ids.FileKey, err error) {
	requests := s.nodeRequests
	s.nodeRequests, s.unconfirmedKeys = map[ids.NodeID]*Request{}, map[ids.NodeID][]ids.FileKey{}
	s.damagedHolders = map[ids.FileKey][]ids.NodeID{}
	for node, reply := range s.site.callNodes(requests) {
		page, err := decodeKeys(reply.CandidateKeys)
		if err != nil {
			return nil, fmt.Errorf("candidates of node %s: %w", node, err)
		}
		keys, s.startIDs[node] = append(keys, page...), reply.StartId
		s.unconfirmedKeys[node] = ids.SplitFileKeySet(reply.UnconfirmedKeys)
		for _, key := range ids.SplitFileKeySet(reply.DamagedKeys) {
			s.damagedHolders[key] = append(s.damagedHolders[key], node)
		}
		if len(page) > 0 || reply.HasMore {
			s.nodeRequests[node] = &Request{
				Action: Action_ACTION_LIST, StartId: reply.StartId, SettledCursor: reply.Cursor, QueuedBeforeUnixMicro: new(reply.QueuedBeforeUnixMicro),
			}
		}
	}
	return keys, nil
}
