package client

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPipelinedHasherEqualsSHA256(t *testing.T) {
	data := make([]byte, 5*hashBlockSize+1)
	rand.Read(data)
	for _, size := range []int{0, 1, hashBlockSize, hashBlockSize + 1, 2 * hashBlockSize, len(data)} {
		for _, writeSize := range []int{1000, copyBufferSize, 3 * hashBlockSize} {
			hasher := newPipelinedHasher()
			for part := range slices.Chunk(data[:size], writeSize) {
				hasher.addBytes(part)
			}
			require.Equal(t, Hash(sha256.Sum256(data[:size])), hasher.finishHash(), "size %d in writes of %d", size, writeSize)
		}
	}
}
