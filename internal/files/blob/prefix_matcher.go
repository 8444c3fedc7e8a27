package blob

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// hashCheckpointInterval bounds the bytes that are hashed again for each candidate.
const hashCheckpointInterval = 32 << 10

// prefixMatcher is the running SHA-256 of a file. It keeps copies of its state, and so can tell afterwards whether
// the file starts with another one of which only the hash and size are known.
type prefixMatcher struct {
	hash.Cloner
	size        int64
	checkpoints []hashCheckpoint
}

type hashCheckpoint struct {
	// state precedes data, which ends at endOffset.
	state     hash.Cloner
	data      []byte
	endOffset int64
}

func newPrefixMatcher() prefixMatcher { return prefixMatcher{Cloner: sha256.New().(hash.Cloner)} }

// Write refers to data until the next call of findLongestPrefix.
func (m *prefixMatcher) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, hashCheckpointInterval) {
		state, _ := m.Clone() // SHA-256 can always be cloned.
		m.size += int64(len(piece))
		m.checkpoints = append(m.checkpoints, hashCheckpoint{state, piece, m.size})
		m.Cloner.Write(piece)
	}
	return len(data), nil
}

// findLongestPrefix considers the candidates that end within the bytes since its last call. Without a match it returns the zero value.
func (m *prefixMatcher) findLongestPrefix(candidates []ids.FileInfo) (prefix ids.FileInfo) {
	for _, candidate := range candidates {
		if candidate.Size > prefix.Size && m.hasPrefix(candidate) {
			prefix = candidate
		}
	}
	m.checkpoints = nil
	return prefix
}

func (m *prefixMatcher) hasPrefix(candidate ids.FileInfo) bool {
	index, _ := slices.BinarySearchFunc(m.checkpoints, candidate.Size, func(checkpoint hashCheckpoint, size int64) int {
		return cmp.Compare(checkpoint.endOffset, size)
	})
	if index == len(m.checkpoints) {
		return false
	}
	checkpoint := m.checkpoints[index]
	length := int64(len(checkpoint.data)) - (checkpoint.endOffset - candidate.Size)
	if length <= 0 {
		return false
	}
	state, _ := checkpoint.state.Clone()
	state.Write(checkpoint.data[:length])
	return ids.Hash(state.Sum(nil)) == candidate.Key.GetHash()
}
