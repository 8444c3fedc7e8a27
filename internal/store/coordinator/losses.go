package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

// SetLostFiles takes the result of blob.LossTracker.ListLostFiles.
func (s *Summary) SetLostFiles(keys []ids.FileKey, isReferenced bool) {
	s.LostFileKeys, s.IsLostFileReferenced = ids.JoinFileKeys(keys), isReferenced
}

// AcceptLostFiles implements storeapi.Store.
func (c *SiteController) AcceptLostFiles(ctx context.Context) ([]ids.Hash, error) {
	summary := c.status.sumNodeSummaries(false)
	if len(summary.LostFileKeys) > 0 {
		if err := checkPeerHasRecords(summary, c.status.fetchPeerSummary(), c.site.GetPeer()); err != nil {
			return nil, err
		}
	}
	return c.acceptReportedLosses(ctx, summary)
}

// checkPeerHasRecords fails if a shard owes files and the peer site may have lost that shard. Accepting the files
// would empty the owed list, from which a declaration finds the steps to remove. peer may be nil.
func checkPeerHasRecords(local, peer *Summary, peerSite ids.Site) error {
	for _, owing := range local.Shards {
		hasRecords := func(other *shard.Summary) bool { return other.Shard == owing.Shard && other.Header != nil }
		if owing.GetHeader().GetOwed().GetRecordCount() > 0 && !slices.ContainsFunc(peer.GetShards(), hasRecords) {
			return problem.Errorf(problem.InvalidTransition,
				"shard %d awaits files from site %s, where it is empty or does not answer; restore that site or, if its disks are lost, run 'serafin site declare-destroyed %s'",
				owing.Shard, peerSite, peerSite)
		}
	}
	return nil
}

// acceptUnlistedLosses follows a declaration, which has removed the steps of the files that only the destroyed site had.
// It leaves a lost file that an envelope still lists to AcceptLostFiles. After a failure the status still shows all of them.
func (c *SiteController) acceptUnlistedLosses(ctx context.Context) {
	summary := c.status.sumNodeSummaries(false)
	var unlisted []ids.FileKey
	for page := range slices.Chunk(ids.SplitFileKeySet(summary.LostFileKeys), shard.MaxCleanupKeys) {
		found, err := c.records.findSiteReferences(ctx, newFileRequest(page))
		if err != nil {
			return
		}
		for index, key := range page {
			if !found.IsReferenced[index] {
				unlisted = append(unlisted, key)
			}
		}
	}
	hashes, _ := c.acceptReportedLosses(ctx, &Summary{NodeCount: summary.NodeCount, LostFileKeys: ids.JoinFileKeys(unlisted)})
	for _, hash := range hashes {
		slog.Warn("gave up a lost file that no envelope lists", "sha256", hash.String())
	}
}

// acceptReportedLosses has every node store the decision, since any may lead the shard that owes a file, or serve its record.
func (c *SiteController) acceptReportedLosses(ctx context.Context, summary *Summary) (hashes []ids.Hash, err error) {
	if len(summary.LostFileKeys) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, nodeSummaryTimeout)
	defer cancel()
	if count := len(c.callReachableNodes(ctx, methodAcceptLostFiles, summary.LostFileKeys)); count < int(summary.NodeCount) {
		return nil, problem.Unavailablef(problem.ReasonOutcomeUnknown, "%d of %d nodes accepted the lost files; repeat the request", count, summary.NodeCount)
	}
	for _, key := range ids.SplitFileKeySet(summary.LostFileKeys) {
		hashes = append(hashes, key.GetHash())
	}
	return hashes, nil
}

func (c *SiteController) serveLossAcceptance(payload []byte) ([]byte, error) {
	if len(payload)%ids.FileKeyLength != 0 {
		return nil, fmt.Errorf("payload length %d is not a multiple of %d", len(payload), ids.FileKeyLength)
	}
	return nil, c.options.Files.Losses.AcceptLostFiles(ids.SplitFileKeySet(payload))
}
