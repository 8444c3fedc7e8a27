package coordinator

import (
	"context"
	"sync"

	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/records/crosssite"
)

// CollectFileEvidence queries both sites for sitemap.Options.
func (c *StatusAggregator) CollectFileEvidence() placement.FileEvidence {
	// Only a token that is equal before and after the summaries describes the state that they show.
	earlierTokens, err := c.options.Files.Coverage.FetchPeerTokens(context.Background())
	if err != nil {
		return placement.FileEvidence{}
	}
	evidence := c.collectSummaryEvidence()
	laterTokens, err := c.options.Files.Coverage.FetchPeerTokens(context.Background())
	if evidence.PeerTokens = earlierTokens.CombineTokens(laterTokens); err != nil || evidence.PeerTokens.MayHaveLostFiles() {
		return placement.FileEvidence{}
	}
	return evidence
}

func (c *StatusAggregator) collectSummaryEvidence() placement.FileEvidence {
	var local, peer *Summary
	// A comparison puts files on an owed list before it certifies their group, so the lists are read second.
	uncomparedCount := c.options.Files.Coverage.CountUncompared(context.Background())
	var queries sync.WaitGroup
	queries.Go(func() { local = c.collectSiteSummary(false) })
	queries.Go(func() { peer = c.fetchPeerSummary() })
	queries.Wait()
	local.UncoveredFileGroups = int32(uncomparedCount)
	return computeFileEvidence(local, peer, c.options.ShardCount)
}

// computeFileEvidence takes a nil peer if that site cannot be reached.
func computeFileEvidence(local, peer *Summary, shardCount int) placement.FileEvidence {
	// A failed node may have the only copy of a lost file, or of a file that a quarantined step lists.
	isPeerComplete := peer.lacksNoFile(shardCount) && len(local.LostFileKeys) == 0 && !local.HasUnmergedReplicas
	localShards, peerShards := local.indexShards(), peer.indexShards()
	var peerGeneration uint64
	for index := range uint32(shardCount) {
		peerGeneration += crosssite.GetGroupNumber(localShards[index].GetHeader().GetProtocol().GetMirrorPosition())
		isPeerComplete = isPeerComplete && isMirroredLive(localShards[index].GetHeader(), peerShards[index].GetHeader())
	}
	return placement.FileEvidence{IsPeerComplete: isPeerComplete, IsSiteComplete: local.lacksNoFile(shardCount), PeerGeneration: peerGeneration}
}

// lacksNoFile reports whether a site holds every file that its shards and its comparisons know of. s may be nil.
func (s *Summary) lacksNoFile(shardCount int) bool {
	shards := s.indexShards()
	for _, summary := range shards {
		if summary.Header == nil || summary.Header.GetOwed().GetRecordCount() > 0 {
			return false
		}
	}
	return len(shards) == shardCount && s.UncoveredFileGroups == 0 && len(s.LostFileKeys) == 0
}
