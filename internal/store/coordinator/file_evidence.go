package coordinator

import "sync"

// IsPeerComplete queries both sites, and reports whether the peer site has every step of this one and is known to lack no file.
func (a *StatusAggregator) IsPeerComplete() bool {
	local, peer := a.collectBothSummaries()
	return isSiteCopied(local, peer, a.options.ShardCount)
}

// AreSitesComplete is IsPeerComplete in both directions.
func (a *StatusAggregator) AreSitesComplete() bool {
	local, peer := a.collectBothSummaries()
	return isSiteCopied(local, peer, a.options.ShardCount) && isSiteCopied(peer, local, a.options.ShardCount)
}

func (a *StatusAggregator) collectBothSummaries() (local, peer *Summary) {
	var queries sync.WaitGroup
	queries.Go(func() { local = a.collectStatusSummary(false) })
	queries.Go(func() { peer = a.fetchPeerSummary() })
	queries.Wait()
	return local, peer
}

// isSiteCopied takes a nil target if that site cannot be reached.
func isSiteCopied(source, target *Summary, shardCount int) bool {
	// A failed node may have the only copy of a lost file, or of a file that a quarantined step lists.
	isCopied := target.lacksNoFile(shardCount) && len(source.LostFileKeys) == 0 && !source.HasUnmergedReplicas
	sourceShards, targetShards := source.indexShards(), target.indexShards()
	for index := range uint32(shardCount) {
		isCopied = isCopied && isMirroredLive(sourceShards[index].GetHeader(), targetShards[index].GetHeader())
	}
	return isCopied
}

// lacksNoFile reports whether a site holds every file that its shards and its comparisons know of. s may be nil.
func (s *Summary) lacksNoFile(shardCount int) bool {
	shards := s.indexShards()
	for _, summary := range shards {
		if summary.Header == nil || summary.Header.GetOwed().GetRecordCount() > 0 {
			return false
		}
	}
	return len(shards) == shardCount && s.UncoveredFileGroups == 0 && len(s.LostFileKeys) == 0 && s.findArchiveObstacle() == ""
}
