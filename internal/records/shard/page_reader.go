package shard

import "serafin.example/store/internal/base/ids"

// These limits keep a page of a list or of the feed from delaying the shard's requests by more than a few milliseconds.
const (
	// MaxPageLength is the highest limit of a ListQuery or a FeedRequest.
	MaxPageLength = 128
	// maxPageLoadSize bounds the size of the stored histories, and of the cached creates, that one page reads.
	maxPageLoadSize = 512 << 10
)

// pageReader reads the histories for one page. It adds none to the active cache, so that a scan of old
// envelopes does not evict those that are being signed.
type pageReader struct {
	histories  *historyCache
	loaded     map[ids.EnvelopeKey]*history
	loadedSize int
}

func (r *pageReader) isExhausted() bool { return r.loadedSize > maxPageLoadSize }

func (r *pageReader) getCompactHistory(key ids.EnvelopeKey) *history {
	found := r.loaded[key]
	if found != nil {
		return found
	}
	if found = r.histories.findCached(key); found == nil {
		found = r.histories.loadForPage(key)
		r.loadedSize += max(found.size, found.encodedSize)
	} else if found.exists() {
		r.loadedSize += found.steps[0].estimateSize() + len(found.steps)
	}
	if r.loaded == nil {
		r.loaded = map[ids.EnvelopeKey]*history{}
	}
	r.loaded[key] = found
	return found
}
