package shard

import (
	"bytes"
	"encoding/binary"

	"serafin.example/store/internal/base/ids"
)

const (
	// After every lookupsPerScan lookups of keys that the filter does not cover yet, it loads maxScanSize bytes
	// of steps. That about doubles the cost of those lookups.
	lookupsPerScan = 16
	maxScanSize    = 128 << 10
	// With more than maxEnvelopesPerWord, most answers are false positives, so loading stops.
	maxEnvelopesPerWord = 32
)

// envelopeFilter is a blocked Bloom filter of the stored envelopes, which spares a create its storage lookups
// (journal/shard-cpu.md). It has no false negatives, so replicas decide alike however much each has loaded.
type envelopeFilter struct {
	storage   Reader
	wordCount int
	// words is allocated at the first use, so that an idle shard needs no memory.
	words []uint64
	// The filter covers the keys below cursor, or all if isComplete is set.
	cursor      ids.EnvelopeKey
	isComplete  bool
	lookupCount int
	loadedCount int
}

func newEnvelopeFilter(storage Reader, size int) envelopeFilter {
	return envelopeFilter{storage: storage, wordCount: max(size/8, 1)}
}

// locateKey ignores the first 4 bytes of the digest, which select the shard. The others are uniform.
func (f *envelopeFilter) locateKey(key ids.CreateKey) (word *uint64, mask uint64) {
	if f.words == nil {
		f.words = make([]uint64, f.wordCount)
	}
	digest := key[len(ids.Tenant{}):]
	for _, value := range digest[4:8] {
		mask |= 1 << (value % 64)
	}
	return &f.words[binary.LittleEndian.Uint32(digest[8:])%uint32(f.wordCount)], mask
}

func (f *envelopeFilter) addKey(key ids.EnvelopeKey) {
	word, mask := f.locateKey(key.GetCreateKey())
	*word |= mask
}

// mayContainKey returns false only if no envelope with the key is stored or was passed to addKey.
func (f *envelopeFilter) mayContainKey(key ids.CreateKey) bool {
	if !f.coversKey(key) {
		if f.lookupCount%lookupsPerScan == 0 && f.loadedCount < maxEnvelopesPerWord*f.wordCount {
			f.loadKeys()
		}
		f.lookupCount++
	}
	word, mask := f.locateKey(key)
	return !f.coversKey(key) || *word&mask == mask
}

func (f *envelopeFilter) coversKey(key ids.CreateKey) bool {
	return f.isComplete || bytes.Compare(key[:], f.cursor[:len(key)]) < 0
}

// loadKeys advances cursor by at least one envelope.
func (f *envelopeFilter) loadKeys() {
	_, end := getPrefixRange(prefixStep)
	size, isComplete := 0, true
	f.storage.Scan(makeStepKey(f.cursor, 0), end, func(row, value []byte) bool {
		if key := ids.EnvelopeKey(row[1:]); size == 0 || key != f.cursor {
			if f.cursor = key; size >= maxScanSize {
				isComplete = false
				return false
			}
			f.addKey(key)
			f.loadedCount++
		}
		size += len(row) + len(value)
		return true
	})
	f.isComplete = isComplete
}
