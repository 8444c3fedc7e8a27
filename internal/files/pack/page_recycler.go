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
	// file that a request reads, and shrinks by one byte per retentionDecayDivisor written bytes.
	minRetainedBytes      = 256 << 20
	maxRetainedBytes      = 4 << 30
	missGrowthFactor      = 32
	retentionDecayDivisor = 16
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
	// extraRetainedBytes is the length that stays cached beyond minRetainedBytes.
	extraRetainedBytes int64
	creditBytes        int64
	// evicted holds the latest evicted copies that no request has read since.
	evicted *simplelru.LRU[location, struct{}]
}

func newPageRecycler() (*pageRecycler, error) {
	evicted, err := simplelru.NewLRU[location, struct{}](evictedLocationCount, nil)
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
	if p.evicted.Remove(e.location) {
		p.extraRetainedBytes = min(p.extraRetainedBytes+missGrowthFactor*e.size, maxRetainedBytes-minRetainedBytes)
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
	p.extraRetainedBytes = max(p.extraRetainedBytes-file.size/retentionDecayDivisor, 0)
	retainedBytes := minRetainedBytes + p.extraRetainedBytes
	if p.cachedBytes < retainedBytes+evictionBatchBytes {
		return nil
	}
	for p.cachedBytes-p.cached[0].size >= retainedBytes {
		oldest := p.cached[0]
		p.cached, p.cachedBytes = p.cached[1:], p.cachedBytes-oldest.size
		if p.creditBytes > 0 {
			p.creditBytes -= oldest.size
			p.evicted.Add(oldest.location, struct{}{})
			victims = append(victims, oldest)
		}
	}
	return victims
}
