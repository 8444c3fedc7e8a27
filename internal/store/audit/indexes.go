package audit

import (
	"errors"
	"fmt"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

// These limits bound the memory of a page, whatever the number of stored files.
const (
	// referencesPerPage is divided among the shards, each of which lists at least minReferencesPerShard. A page ends with
	// the densest shard's listing, so shorter listings would mostly be read again.
	referencesPerPage     = 4096
	minReferencesPerShard = 64
	copiesPerNode         = 16384
	maxResolvedReferences = 256
)

// copyIndex is the index of a pack.Store.
type copyIndex interface {
	List(start, end ids.FileKey, limit int) ([]ids.FileInfo, error)
	ArePacksChecked() bool
}

// listReferences returns the first references of keys in each of snapshots.
func listReferences(snapshots []shardhost.IndexSnapshot, shardCount int, keys keyRange) *Listing {
	listing, limit := &Listing{}, max(referencesPerPage/shardCount, minReferencesPerShard)
	for _, snapshot := range snapshots {
		references := shard.ListReferences(snapshot, keys.first, keys.last, limit)
		if len(references) == limit {
			keys.last = references[limit-1].GetFile()
		}
		locators := shardhost.NewLocatorIndex(snapshot)
		for index := range references {
			if location := locators.FindEvictable(references[index]); location != nil {
				listing.EvictableKeys = append(listing.EvictableKeys, location.FileKey...)
			} else {
				listing.Entries = append(listing.Entries, references[index][:]...)
			}
		}
		listing.Shards = append(listing.Shards, uint32(snapshot.Shard))
		listing.HasIncompleteIndex = listing.HasIncompleteIndex || snapshot.State != shard.IndexComplete
	}
	listing.LastKey = keys.last[:]
	return listing
}

// listCopies returns the first intact copies of keys.
func listCopies(index copyIndex, keys keyRange) (*Listing, error) {
	start, end := keys.first.ExpandHash(0), keys.last.ExpandHash(0xff)
	// Without the whole hash, the list would start with the copies of all lower tenants, which can fill it.
	files, err := index.List(start, end, 1)
	if err == nil && len(files) > 0 {
		if exactStart := ids.NewFileKey(start.GetTenant(), files[0].Key.GetHash()); shard.ShortenFileKey(exactStart) == keys.first {
			start = exactStart
		}
		files, err = index.List(start, end, copiesPerNode)
	}
	if err != nil {
		return nil, err
	}
	if !index.ArePacksChecked() {
		return nil, errors.New("the index may list the files of a missing pack")
	}
	listing := &Listing{Entries: make([]byte, 0, len(files)*shard.ShortFileKeyLength)}
	highest := keys.first
	for _, file := range files {
		key := shard.ShortenFileKey(file.Key)
		listing.Entries = append(listing.Entries, key[:]...)
		if compareKeys(key, highest) > 0 {
			highest = key
		}
	}
	if len(files) == copiesPerNode && compareKeys(highest, keys.last) < 0 {
		keys.last = highest
	}
	listing.LastKey = keys.last[:]
	return listing, nil
}

// resolveReferences answers for those of the concatenated references that belong to one of snapshots.
func resolveReferences(snapshots []shardhost.IndexSnapshot, shardCount int, references []byte) (*ResolveReply, error) {
	if len(references)%shard.ReferenceLength != 0 || len(references) > maxResolvedReferences*shard.ReferenceLength {
		return nil, fmt.Errorf("%d bytes are not at most %d references of %d bytes", len(references), maxResolvedReferences, shard.ReferenceLength)
	}
	reply := &ResolveReply{}
	for _, snapshot := range snapshots {
		reply.Shards = append(reply.Shards, uint32(snapshot.Shard))
		locators := shardhost.NewLocatorIndex(snapshot)
		for encoded := range slices.Chunk(references, shard.ReferenceLength) {
			reference := shard.Reference(encoded)
			if reference.GetEnvelope().GetID().GetShard(shardCount) != snapshot.Shard || locators.FindEvictable(reference) != nil {
				continue
			}
			file, err := shard.ResolveReference(snapshot, reference)
			if err != nil {
				return nil, fmt.Errorf("read an envelope of shard %d: %w", snapshot.Shard, err)
			}
			if file != nil {
				reply.FileKeys, reply.Sizes = append(reply.FileKeys, file.Key[:]...), append(reply.Sizes, file.Size)
			}
		}
	}
	return reply, nil
}
