package coordinator

import (
	"context"
	"fmt"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
)

// SetLostFiles takes the result of blob.Service.ListLostFiles.
func (s *Summary) SetLostFiles(keys []ids.FileKey, isReferenced bool) {
	s.LostFileKeys, s.IsLostFileReferenced = nil, isReferenced
	for _, key := range keys {
		s.LostFileKeys = append(s.LostFileKeys, key[:]...)
	}
}

// decodeFileKeys returns the distinct keys of a concatenation, in ascending order.
func decodeFileKeys(encoded []byte) (keys []ids.FileKey) {
	for ; len(encoded) >= ids.FileKeyLength; encoded = encoded[ids.FileKeyLength:] {
		keys = append(keys, ids.FileKey(encoded))
	}
	slices.SortFunc(keys, ids.CompareFileKeys)
	return slices.Compact(keys)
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
	for _, key := range decodeFileKeys(summary.LostFileKeys) {
		hashes = append(hashes, key.GetHash())
	}
	return hashes, nil
}

func (c *Coordinator) serveLossAcceptance(payload []byte) ([]byte, error) {
	if len(payload)%ids.FileKeyLength != 0 {
		return nil, fmt.Errorf("payload length %d is not a multiple of %d", len(payload), ids.FileKeyLength)
	}
	return nil, c.options.Files.AcceptLostFiles(decodeFileKeys(payload))
}
