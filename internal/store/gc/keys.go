package gc

import (
	"fmt"
	"slices"

	"serafin.example/store/internal/base/ids"
)

const (
	// maxRequestKeys bounds the tombstones in one group commit.
	maxRequestKeys = 512
	// keysPerNode is a node's page of candidates, and its share of a batch of deletes.
	keysPerNode = 2 * maxRequestKeys
	// maxBatchKeys bounds the files of one Request.
	maxBatchKeys = 64 * maxRequestKeys
)

// getDeleteBatchSize gives each node the same work per batch in a site of any size.
func getDeleteBatchSize(nodeCount int) int {
	return min(max(nodeCount, 1)*keysPerNode, maxBatchKeys)
}

func decodeKeys(encoded []byte) ([]ids.FileKey, error) {
	if len(encoded)%ids.FileKeyLength != 0 || len(encoded) > maxBatchKeys*ids.FileKeyLength {
		return nil, fmt.Errorf("key list has %d bytes, expected at most %d keys of %d bytes", len(encoded), maxBatchKeys, ids.FileKeyLength)
	}
	var keys []ids.FileKey
	for key := range slices.Chunk(encoded, ids.FileKeyLength) {
		keys = append(keys, ids.FileKey(key))
	}
	return keys, nil
}
