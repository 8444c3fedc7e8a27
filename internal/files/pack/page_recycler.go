package pack

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// journal/page-recycling.md has the measurements behind these values.
const (
	// minRecycledFileSize is the length from which the allocation of pages dominates the duration of a write.
	minRecycledFileSize = 64 << 10
	// slowWriteTimePerByte is about five times the cost of a write to pages that are ready for use.
	slowWriteTimePerByte = 2 * time.Nanosecond
	// Each byte of a slow write permits the eviction of evictionCreditFactor bytes, up to maxEvictionCredit.
	evictionCreditFactor = 64
	maxEvictionCredit    = 256 << 20
	// The newest files stay cached. Their total length grows by missGrowthFactor times the size of each evicted
	// file that a request reads, up to 9/8 of the length written after that file. It shrinks by
	// one byte per retentionDecayDivisor written bytes.
	minRetainedBytes      = 256 << 20
	maxRetainedBytes      = 4 << 30
	missGrowthFactor      = 32
	retentionDecayDivisor = 64
	evictionBatchBytes    = 4 << 20
	evictedLocationCount  = 16 << 10
)

// pageRecycler selects written files for eviction from the page cache while new pages are expensive, as when
// a hypervisor must first supply them. The next writes then reuse the freed pages. It does no I/O.
type pageRecycler struct {
	mutex sync.Mutex
	// cached holds the written files in order, and cachedBytes their total size.
	cached      []indexedFile
	cachedBytes int64
	// retainedBytes is the length that stays cached.
	retainedBytes int64
	creditBytes   int64
	// evicted holds the latest evicted copies that no request has read since, each with writtenBytes before its write.
	evicted      *simplelru.LRU[location, int64]
	writtenBytes int64
}

func newPageRecycler() (*pageRecycler, error) {
	evicted, err := simplelru.NewLRU[location, int64](evictedLocationCount, nil)
	return &pageRecycler{evicted: evicted}, err
}

// recordWrite takes the duration of a write of byteCount bytes to the page cache, without its sync.
func (p *pageRecycler) recordWrite(byteCount int, duration time.Duration) {
	if byteCount < minRecycledFileSize || duration < time.Duration(byteCount)*slowWriteTimePerByte {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.creditBytes = min(p.creditBytes+evictionCreditFactor*int64(byteCount), maxEvictionCredit)
}

// recordRead takes a copy that a request has read.
func (p *pageRecycler) recordRead(e entry) {
	if e.size < minRecycledFileSize {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position, isEvicted := p.evicted.Peek(e.location); isEvicted {
		p.evicted.Remove(e.location)
		sufficientBytes := min((p.writtenBytes-position)*9/8, maxRetainedBytes)
		p.retainedBytes = max(p.retainedBytes, min(p.retainedBytes+missGrowthFactor*e.size, sufficientBytes))
	}
}

// addFile takes a copy that has become durable, and returns the copies whose pages the caller must evict.
func (p *pageRecycler) addFile(file indexedFile) (victims []indexedFile) {
	if file.size < minRecycledFileSize {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cached, p.cachedBytes = append(p.cached, file), p.cachedBytes+file.size
	p.writtenBytes += file.size
	p.retainedBytes = max(p.retainedBytes-file.size/retentionDecayDivisor, minRetainedBytes)
	if p.cachedBytes < p.retainedBytes+evictionBatchBytes {
		return nil
	}
	for p.cachedBytes-p.cached[0].size >= p.retainedBytes {
		oldest := p.cached[0]
		p.cached, p.cachedBytes = p.cached[1:], p.cachedBytes-oldest.size
		if p.creditBytes > 0 {
			p.creditBytes -= oldest.size
			p.evicted.Add(oldest.location, p.writtenBytes-p.cachedBytes-oldest.size)
			victims = append(victims, oldest)
		}
	}
	return victims
}
