package blob

import (
	"hash/maphash"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/iobuffer"
)

const (
	// cacheDivisor is the ratio of the node's memory budget to the capacity of the cache.
	cacheDivisor = 8
	// minCachedFileCount files of the largest cached size fit in the cache.
	minCachedFileCount = 4
	cacheEntryOverhead = 512
	// requestHistorySize is the number of chunks whose first request is remembered.
	requestHistorySize = 4096
)

type chunkKey struct {
	file  ids.FileKey
	index int
}

// chunkCache holds verified chunks that were requested more than once, and merges their concurrent transfers.
// An entry does not prove that the site still has the file. See journal/read-path.md.
type chunkCache struct {
	capacity int64
	seed     maphash.Seed

	mutex     sync.Mutex
	chunks    *simplelru.LRU[chunkKey, cachedChunk]
	usedBytes int64
	// transfers has a channel for each chunk that is being read, which finishTransfer closes.
	transfers map[chunkKey]chan struct{}
	// requestHistory is a direct-mapped set of key hashes, by which files that are read once displace nothing.
	requestHistory [requestHistorySize]uint64
}

type cachedChunk struct {
	iobuffer.Shared
	fileSize int64
}

func (c cachedChunk) getCost() int64 { return int64(c.GetCapacity()) + cacheEntryOverhead }

// cacheResult is the zero value if the caller must read the chunk without the cache.
type cacheResult struct {
	// With isHit, the caller must release chunk.
	isHit bool
	chunk cachedChunk
	// transferEnded is set if another caller is reading the chunk.
	transferEnded <-chan struct{}
	// With ownsTransfer, the caller must read the chunk and call finishTransfer.
	ownsTransfer bool
}

func newChunkCache(capacity int64) *chunkCache {
	c := &chunkCache{capacity: capacity, seed: maphash.MakeSeed(), transfers: map[chunkKey]chan struct{}{}}
	// NewLRU fails only for a size below 1.
	c.chunks, _ = simplelru.NewLRU(math.MaxInt, func(_ chunkKey, chunk cachedChunk) {
		c.usedBytes -= chunk.getCost()
		chunk.Release()
	})
	return c
}

func (c *chunkCache) requestChunk(key chunkKey) cacheResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if chunk, isHit := c.chunks.Get(key); isHit {
		chunk.Retain()
		return cacheResult{isHit: true, chunk: chunk}
	}
	if ended := c.transfers[key]; ended != nil {
		return cacheResult{transferEnded: ended}
	}
	hash := maphash.Comparable(c.seed, key)
	if slot := &c.requestHistory[hash%requestHistorySize]; *slot != hash {
		*slot = hash
		return cacheResult{}
	}
	c.transfers[key] = make(chan struct{})
	return cacheResult{ownsTransfer: true}
}

// getChunk is requestChunk for a caller that has waited for one transfer, and must not wait for another.
func (c *chunkCache) getChunk(key chunkKey) cacheResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk, isHit := c.chunks.Get(key)
	chunk.Retain()
	return cacheResult{isHit: isHit, chunk: chunk}
}

func (c *chunkCache) finishTransfer(read *chunkRead) {
	key := chunkKey{read.key, read.index}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.transfers[key])
	delete(c.transfers, key)
	if !read.answer.isHeld() || int64(read.answer) > c.capacity/minCachedFileCount {
		return
	}
	chunk := cachedChunk{read.getShared().Retain(), int64(read.answer)}
	c.chunks.Add(key, chunk)
	for c.usedBytes += chunk.getCost(); c.usedBytes > c.capacity; {
		c.chunks.RemoveOldest()
	}
}
