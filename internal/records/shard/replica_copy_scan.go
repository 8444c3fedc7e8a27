package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
)

const (
	// sourcePageLength rows are read at a time, so that no iterator stays open while the caller works.
	sourcePageLength = 1024
	feedKeyLength    = 1 + len(ids.Tenant{}) + 1 + 8
	// maxRecentKeyCount bounds the memory that spares most envelopes a repeated visit.
	maxRecentKeyCount = 1 << 16
	// maxFilledSize bounds the memory of the live steps that replace destroyed rows.
	maxFilledSize = 256 << 20
)

// scanRows visits the rows under prefix whose keys have at least minKeyLength bytes. findNextKey may be nil. It returns
// nil to have a row visited, and otherwise a higher key at which the scan continues.
func (s *ReplicaCopy) scanRows(prefix byte, minKeyLength int, findNextKey func(key []byte) []byte) iter.Seq[*KeyValue] {
	return func(yield func(*KeyValue) bool) {
		for next, end := getPrefixRange(prefix); next != nil; {
			var page []*KeyValue
			start := next
			next = nil
			s.rows.Scan(start, end, func(key, value []byte) bool {
				switch {
				case len(key) < minKeyLength:
					s.base.recordDamage(fmt.Errorf("key %x has fewer than %d bytes", key, minKeyLength))
					return true
				case len(page) == sourcePageLength:
					next = bytes.Clone(key)
				case findNextKey != nil:
					next = findNextKey(key)
				}
				if next == nil {
					page = append(page, &KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)})
				}
				return next == nil
			})
			if slices.ContainsFunc(page, func(row *KeyValue) bool { return !yield(row) }) {
				return
			}
		}
	}
}

// StepReader returns the encoded steps of an envelope from version 1.
type StepReader func(ids.EnvelopeKey) [][]byte

// fillStepGaps takes the destroyed steps before a surviving one from the live shard. Their hashes then show whether they fit.
func (s *ReplicaCopy) fillStepGaps(readLiveSteps StepReader) {
	var previousKey ids.EnvelopeKey
	previousVersion, filledSize := 0, 0
	for row := range s.scanRows(prefixStep, len(makeStepKey(previousKey, 0)), nil) {
		key, version := ids.EnvelopeKey(row.Key[1:]), int(binary.BigEndian.Uint32(row.Key[1+ids.EnvelopeKeyLength:]))
		if key != previousKey {
			previousVersion = 0
		}
		if version > previousVersion+1 && filledSize < maxFilledSize {
			liveSteps := readLiveSteps(key)
			for index := previousVersion; index < min(version-1, len(liveSteps)); index++ {
				s.rows.Set(makeStepKey(key, uint32(index+1)), liveSteps[index])
				filledSize += len(liveSteps[index])
			}
		}
		previousKey, previousVersion = key, version
	}
}

func decodeFeedKey(key []byte) (tenant ids.Tenant, site ids.Site, position uint64) {
	return ids.Tenant(key[1:]), ids.Site(key[feedKeyLength-9]), binary.BigEndian.Uint64(key[feedKeyLength-8:])
}

// scanEvents visits the feed rows after positions, each with its envelope and its original position.
func (s *ReplicaCopy) scanEvents(positions [2]uint64) iter.Seq2[ids.EnvelopeKey, *FeedRow] {
	skipShared := func(key []byte) []byte {
		if tenant, site, position := decodeFeedKey(key); position <= positions[site%2] && positions[site%2] < math.MaxUint64 {
			return appendFeedKey(nil, tenant, site, positions[site%2]+1)
		}
		return nil
	}
	return func(yield func(ids.EnvelopeKey, *FeedRow) bool) {
		for row := range s.scanRows(prefixFeed, feedKeyLength, skipShared) {
			event := &FeedRow{}
			if err := event.UnmarshalVT(row.Value); err != nil {
				s.base.recordDamage(err)
				continue
			}
			tenant, site, position := decodeFeedKey(row.Key)
			if event.OriginalPosition == 0 {
				event.OriginalSite, event.OriginalPosition = uint32(site), position
			}
			if !yield(joinEnvelopeKey(tenant, event.EnvelopeSuffix), event) {
				return
			}
		}
	}
}

// ScanEnvelopeKeys visits, at least once, each envelope of which the live shard may lack something.
func (s *ReplicaCopy) ScanEnvelopeKeys(yield func(ids.EnvelopeKey) bool) {
	isRecent, prefixes := map[ids.EnvelopeKey]bool{}, []byte{prefixFork, prefixStep}
	yieldOnce := func(key ids.EnvelopeKey) bool {
		if isRecent[key] {
			return true
		}
		if len(isRecent) == maxRecentKeyCount {
			clear(isRecent)
		}
		isRecent[key] = true
		return yield(key)
	}
	if s.sharedPositions != [2]uint64{} {
		prefixes = prefixes[:1]
		for key := range s.scanEvents(s.sharedPositions) {
			if !yieldOnce(key) {
				return
			}
		}
	}
	for _, prefix := range prefixes {
		for row := range s.scanRows(prefix, 1+ids.EnvelopeKeyLength, nil) {
			if !yieldOnce(ids.EnvelopeKey(row.Key[1:])) {
				return
			}
		}
	}
}

// ReadEvents reads the whole feed, and returns the rows of each of keys in the order of their versions.
func (s *ReplicaCopy) ReadEvents(keys iter.Seq[ids.EnvelopeKey]) map[ids.EnvelopeKey][]*FeedRow {
	events := map[ids.EnvelopeKey][]*FeedRow{}
	for key := range keys {
		events[key] = nil
	}
	for key, event := range s.scanEvents([2]uint64{}) {
		if rows, isRequested := events[key]; isRequested {
			events[key] = append(rows, event)
		}
	}
	for _, rows := range events {
		slices.SortFunc(rows, func(a, b *FeedRow) int { return cmp.Compare(a.Version, b.Version) })
	}
	return events
}

// ScanUploads visits, in batches, the files of the single_site uploads that the peer has not confirmed.
func (s *ReplicaCopy) ScanUploads(yield func([]ids.FileInfo) bool) {
	var batch fileSet
	for row := range s.scanRows(prefixLog, 0, nil) {
		entry := &Entry{}
		err := entry.decodeRecord(row.Value)
		if s.base.recordDamage(err); err == nil && len(entry.EnvelopeKey) == 0 {
			batch.addReferences(entry.Files)
		}
		if len(batch.files) >= MaxPageLength {
			if !yield(batch.files) {
				return
			}
			batch = fileSet{}
		}
	}
	if len(batch.files) > 0 {
		yield(batch.files)
	}
}
