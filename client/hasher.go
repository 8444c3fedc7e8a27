package client

import (
	"crypto/sha256"
	"hash"
	"sync"
)

// hashBlockSize is large enough that starting a goroutine per block costs nothing measurable.
const hashBlockSize = 1 << 20

// pipelinedHasher computes a SHA-256. Past the first block it hashes in the background while the caller
// receives the next block, because both take about equally long on a fast network.
type pipelinedHasher struct {
	hasher hash.Hash
	// directSize counts the bytes that were hashed without buffering.
	directSize                 int
	fillingBlock, hashingBlock []byte
	background                 sync.WaitGroup
}

func newPipelinedHasher() *pipelinedHasher { return &pipelinedHasher{hasher: sha256.New()} }

func (h *pipelinedHasher) addBytes(data []byte) {
	if h.directSize < hashBlockSize {
		h.directSize += len(data)
		h.hasher.Write(data)
		return
	}
	if h.fillingBlock = append(h.fillingBlock, data...); len(h.fillingBlock) >= hashBlockSize {
		h.background.Wait()
		h.fillingBlock, h.hashingBlock = h.hashingBlock[:0], h.fillingBlock
		h.background.Go(func() { h.hasher.Write(h.hashingBlock) })
	}
}

// finishHash must be the last call.
func (h *pipelinedHasher) finishHash() Hash {
	h.background.Wait()
	h.hasher.Write(h.fillingBlock)
	return Hash(h.hasher.Sum(nil))
}
