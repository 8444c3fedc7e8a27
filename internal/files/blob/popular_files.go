package blob

// A node keeps the chunks of the files that it serves most often, such as the document of a bulk send. The cache
// replaces only the read of their bytes, never the check that a file exists. See journal/popular-files.md.

import (
	"bytes"
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

const (
	// A file is popular from its popularDownloadCount-th download on this node without a pause of recentLifetime.
	popularDownloadCount = 16
	maxCachedChunkBytes  = 32 << 20
)

// downloadCounter is a direct-mapped table. A file keeps its slot until it has had no download for recentLifetime.
type downloadCounter [1024]struct {
	mutex sync.Mutex
	key   ids.FileKey
	count int
	// expiry is a result of clock.ReadClock.
	expiry time.Duration
}

func (c *downloadCounter) recordDownload(key ids.FileKey) (isPopular bool) {
	slot, now := &c[getSlotIndex(key)%uint32(len(c))], clock.ReadClock()
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if now >= slot.expiry {
		slot.key, slot.count = key, 0
	}
	if slot.key != key {
		return false
	}
	slot.count, slot.expiry = slot.count+1, now+recentLifetime
	return slot.count >= popularDownloadCount
}

type chunkAddress struct {
	key   ids.FileKey
	index int
}

// chunkCache holds each chunk for recentLifetime, so downloads still find a damaged copy, and an idle node holds none.
type chunkCache struct {
	mutex     sync.Mutex
	chunks    map[chunkAddress]chunkRead
	byteCount int
}

// findChunk sets the result of read if it returns true.
func (c *chunkCache) findChunk(read *chunkRead) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, isFound := c.chunks[chunkAddress{read.key, read.index}]
	if isFound {
		read.answer, read.data = cached.answer, cached.data
	}
	return isFound
}

// addChunk copies the result of read, unless that would exceed maxCachedChunkBytes.
func (c *chunkCache) addChunk(read *chunkRead) {
	address, length := chunkAddress{read.key, read.index}, len(read.data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isFound := c.chunks[address]; isFound || !read.answer.isHeld() || c.byteCount+length > maxCachedChunkBytes {
		return
	}
	if c.chunks == nil {
		c.chunks = map[chunkAddress]chunkRead{}
	}
	c.chunks[address], c.byteCount = chunkRead{answer: read.answer, data: bytes.Clone(read.data)}, c.byteCount+length
	time.AfterFunc(recentLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.chunks, address)
		c.byteCount -= length
	})
}

func (d *Downloader) readCachedChunk(ctx context.Context, read *chunkRead) error {
	if d.popularChunks.findChunk(read) {
		return nil
	}
	err := d.readLiveChunk(ctx, read)
	if err == nil {
		d.popularChunks.addChunk(read)
	}
	return err
}

// openCounted is openFile for a caller that checks whether the file exists. Before cluster version 5 only the read can tell.
func (d *Downloader) openCounted(ctx context.Context, key ids.FileKey, approveFetch func() error) (*fileReader, error) {
	if !d.downloads.recordDownload(key) || !d.hasOrigins() {
		return d.openFile(ctx, key, approveFetch)
	}
	if first := newChunkRead(key, 0); d.popularChunks.findChunk(first) {
		return d.newFileReader(ctx, first, d.readCachedChunk)
	}
	reader, err := d.openFile(ctx, key, approveFetch)
	if err == nil && reader.fetch == nil {
		d.popularChunks.addChunk(reader.current)
		reader.source = d.readCachedChunk
	}
	return reader, err
}
