// Package audit checks that the live nodes of a site hold each file that its envelopes reference, and repairs what they
// lack. docs/files.md has the rules.
//
// page.go merges one page of the reference indexes and the pack indexes, which indexes.go lists, and repair.go acts on
// the result. pass.go spreads the pages over the nodes. schedule.go decides when a pass is due and what it proves.
// service.go and calls.go connect them to a node.
package audit

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/records/shard"
)

// minCopyCount is the number of live copies below which a file is repaired.
const minCopyCount = placement.FileWriteQuorum

// keyRange holds the files from first through last.
type keyRange struct{ first, last shard.ShortFileKey }

func compareKeys(left, right shard.ShortFileKey) int { return bytes.Compare(left[:], right[:]) }

// skipThrough removes key, which is in the range, and all lower keys. It reports whether any remain.
func (r *keyRange) skipThrough(key shard.ShortFileKey) (hasMore bool) {
	if key == r.last {
		return false
	}
	r.first = key
	for index := len(key) - 1; ; index-- {
		if r.first[index]++; r.first[index] != 0 {
			return true
		}
	}
}

// decodeKey fails unless encoded is a key of the range.
func (r *keyRange) decodeKey(encoded []byte) (key shard.ShortFileKey, err error) {
	if len(encoded) != len(key) || bytes.Compare(encoded, r.first[:]) < 0 || bytes.Compare(encoded, r.last[:]) > 0 {
		return key, fmt.Errorf("key %x is not in the range from %x through %x", encoded, r.first, r.last)
	}
	return shard.ShortFileKey(encoded), nil
}

// site gives a page the listings of all live nodes. A call fails if one of those does not answer.
type site interface {
	listReferences(context.Context, keyRange) ([]*Listing, error)
	listCopies(context.Context, keyRange) ([]*Listing, error)
	resolveReferences(context.Context, *ResolveRequest) ([]*ResolveReply, error)
}

// page is the result of the merge of a first part of a keyRange.
type page struct {
	site               site
	shardCount         int
	last               shard.ShortFileKey
	referencedCount    int64
	hasIncompleteIndex bool
	deficits           []deficit
	// unevictedKeys holds the files that have hot copies, although no shard needs any.
	unevictedKeys []ids.FileKey
}

// deficit is a referenced file with fewer than minCopyCount copies.
type deficit struct {
	reference shard.Reference
	copyCount int
	// ordinal counts the referenced files of the page through this one.
	ordinal int64
}

// mergePage lists the references first. A file is durable before it is referenced, so no write in flight shows as missing.
func mergePage(ctx context.Context, site site, shardCount int, keys keyRange) (*page, error) {
	referenceListings, err := site.listReferences(ctx, keys)
	if err != nil {
		return nil, err
	}
	if err := checkShards(referenceListings, shardCount); err != nil {
		return nil, err
	}
	references, err := mergeListings(referenceListings, shard.ReferenceLength, &keys)
	if err != nil {
		return nil, err
	}
	copyListings, err := site.listCopies(ctx, keys)
	if err != nil {
		return nil, err
	}
	copies, err := mergeListings(copyListings, shard.ShortFileKeyLength, &keys)
	if err != nil {
		return nil, err
	}
	result := &page{site: site, shardCount: shardCount, last: keys.last, hasIncompleteIndex: slices.ContainsFunc(referenceListings, (*Listing).GetHasIncompleteIndex)}
	result.findDeficits(references, copies)
	result.addEvictableFiles(referenceListings, references, copies)
	return result, nil
}

// addEvictableFiles counts the files whose locators replace their copies. It takes the arguments of findDeficits.
func (p *page) addEvictableFiles(listings []*Listing, references, copies [][]byte) {
	var encoded []byte
	for _, listing := range listings {
		encoded = append(encoded, listing.EvictableKeys...)
	}
	for _, key := range ids.SplitFileKeySet(encoded) {
		if file := shard.ShortenFileKey(key); compareKeys(file, p.last) <= 0 && !hasEntry(references, file) {
			if p.referencedCount++; hasEntry(copies, file) {
				p.unevictedKeys = append(p.unevictedKeys, key)
			}
		}
	}
}

// hasEntry takes a result of mergeListings.
func hasEntry(entries [][]byte, file shard.ShortFileKey) bool {
	_, isFound := slices.BinarySearchFunc(entries, file, func(entry []byte, file shard.ShortFileKey) int { return compareKeys(shard.ShortFileKey(entry), file) })
	return isFound
}

// checkShards fails unless each shard has contributed to one of replies.
func checkShards[Reply interface{ GetShards() []uint32 }](replies []Reply, shardCount int) error {
	hasAnswered := make(map[uint32]bool, shardCount)
	for _, reply := range replies {
		for _, id := range reply.GetShards() {
			hasAnswered[id] = true
		}
	}
	for id := range uint32(shardCount) {
		if !hasAnswered[id] {
			return fmt.Errorf("shard %d has no leader, does not serve, or is catching up", id)
		}
	}
	return nil
}

// mergeListings lowers keys.last to the key through which all listings are complete, and returns their entries up to
// that key in ascending order. Each entry starts with its key.
func mergeListings(listings []*Listing, entryLength int, keys *keyRange) (entries [][]byte, err error) {
	requested, byteCount := *keys, 0
	for _, listing := range listings {
		last, err := requested.decodeKey(listing.LastKey)
		if err != nil {
			return nil, err
		}
		if len(listing.Entries)%entryLength != 0 {
			return nil, fmt.Errorf("listing of %d bytes is not a multiple of the entry length %d", len(listing.Entries), entryLength)
		}
		keys.last, byteCount = slices.MinFunc([]shard.ShortFileKey{keys.last, last}, compareKeys), byteCount+len(listing.Entries)
	}
	entries = make([][]byte, 0, byteCount/entryLength)
	for _, listing := range listings {
		for entry := range slices.Chunk(listing.Entries, entryLength) {
			if compareKeys(shard.ShortFileKey(entry), keys.last) <= 0 {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortFunc(entries, bytes.Compare)
	return entries, nil
}

// findDeficits takes results of mergeListings, and compares them through p.last.
func (p *page) findDeficits(references, copies [][]byte) {
	for index, entry := range references {
		file := shard.ShortFileKey(entry)
		if compareKeys(file, p.last) > 0 {
			break
		}
		if index > 0 && shard.ShortFileKey(references[index-1]) == file {
			continue
		}
		copyCount := 0
		for ; len(copies) > 0 && bytes.Compare(copies[0], file[:]) <= 0; copies = copies[1:] {
			if shard.ShortFileKey(copies[0]) == file {
				copyCount++
			}
		}
		if p.referencedCount++; copyCount < minCopyCount {
			p.deficits = append(p.deficits, deficit{shard.Reference(entry), copyCount, p.referencedCount})
		}
	}
}

func (c *Counts) addCounts(other *Counts) {
	c.ReferencedCount += other.GetReferencedCount()
	c.RepairedCount += other.GetRepairedCount()
	c.UnrepairedCount += other.GetUnrepairedCount()
	c.MissingCount += other.GetMissingCount()
	c.LostCount += other.GetLostCount()
	c.HasIncompleteIndex = c.HasIncompleteIndex || other.GetHasIncompleteIndex()
}

func (c *Counts) hasDeficit() bool {
	return c.GetUnrepairedCount()+c.GetMissingCount()+c.GetLostCount() > 0
}
