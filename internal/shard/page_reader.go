package shard

import "serafin.example/store/internal/ids"

// These limits keep a page of a list or of the feed from delaying the shard's requests by more than a few milliseconds.
const (
	// MaxPageLength is the highest limit of a ListQuery or a FeedRequest.
	MaxPageLength = 128
	// maxPageLoadSize bounds the size of the histories that one page reads.
	maxPageLoadSize = 512 << 10
)

// pageReader reads the histories for one page. It adds none to the cache, so that a scan of old
// envelopes does not evict those that are being signed.
type pageReader struct {
	histories  *historyCache
	loaded     map[ids.EnvelopeKey]*history
	loadedSize int
}

func (r *pageReader) isExhausted() bool { return r.loadedSize > maxPageLoadSize }

func (r *pageReader) getHistory(key ids.EnvelopeKey) *history {
	found := r.loaded[key]
	if found != nil {
		return found
	}
	if found = r.histories.findCached(key); found == nil {
		found = readHistory(r.histories.storage, key)
	}
	if r.loaded == nil {
		r.loaded = map[ids.EnvelopeKey]*history{}
	}
	r.loaded[key], r.loadedSize = found, r.loadedSize+found.size
	return found
}
