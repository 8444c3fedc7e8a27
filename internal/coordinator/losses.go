package coordinator

import (
	"context"
	"fmt"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
)

// SetLostFiles takes the result of blob.LossTracker.ListLostFiles.
func (s *Summary) SetLostFiles(keys []ids.FileKey, isReferenced bool) {
	s.LostFileKeys, s.IsLostFileReferenced = ids.JoinFileKeys(keys), isReferenced
}

// AcceptLostFiles implements service.Store. Every node stores the decision, since any may lead the shard
// that owes a file, or serve its record.
func (c *Coordinator) AcceptLostFiles(ctx context.Context) (hashes []ids.Hash, err error) {
	summary := c.sumNodeSummaries(false)
	if len(summary.LostFileKeys) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, nodeSummaryTimeout)
	defer cancel()
	if count := len(c.callSiteNodes(ctx, methodAcceptLostFiles, summary.LostFileKeys)); count < int(summary.NodeCount) {
		return nil, problem.Unavailablef(problem.ReasonNoQuorum, "%d of %d nodes accepted the lost files; repeat the request", count, summary.NodeCount)
	}
	for _, key := range ids.SplitFileKeySet(summary.LostFileKeys) {
		hashes = append(hashes, key.GetHash())
	}
	return hashes, nil
}

func (c *Coordinator) serveLossAcceptance(payload []byte) ([]byte, error) {
	if len(payload)%ids.FileKeyLength != 0 {
		return nil, fmt.Errorf("payload length %d is not a multiple of %d", len(payload), ids.FileKeyLength)
	}
	return nil, c.options.Files.Losses.AcceptLostFiles(ids.SplitFileKeySet(payload))
}
