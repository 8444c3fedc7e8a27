package blob

// A file can cease to exist while its bytes are read from an archive or from the peer site. So the copies of a fetch prove
// nothing until the file has been found to exist after they were stored.

import (
	"context"
	"math/rand/v2"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

// proofSearch returns those of keys that it has not found to exist, also because of an error.
type proofSearch func(ctx context.Context, keys []ids.FileKey) []ids.FileKey

func (p *PeerReplicator) omitProvenAtPeer(ctx context.Context, keys []ids.FileKey) (remainingKeys []ids.FileKey) {
	existences, _ := p.fetchExistences(ctx, keys) // An error leaves existenceUnknown.
	for index, key := range keys {
		if existences[index] != existenceProven {
			remainingKeys = append(remainingKeys, key)
		}
	}
	return remainingKeys
}

func (p *PeerReplicator) omitReferenced(ctx context.Context, keys []ids.FileKey) (remainingKeys []ids.FileKey) {
	records := p.SuspectFiles.records.Load()
	if records == nil {
		return keys
	}
	isReferenced, err := (*records).FindReferenced(ctx, keys)
	for index, key := range keys {
		if err != nil || !isReferenced[index] {
			remainingKeys = append(remainingKeys, key)
		}
	}
	return remainingKeys
}

// findFetchOrigins omits the files that this site proves, which are stored as uploads. Below cluster version 6 it omits all.
func (p *PeerReplicator) findFetchOrigins(ctx context.Context, keys []ids.FileKey) (originTable, error) {
	if !p.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return nil, nil
	}
	locations, err := p.quorum.collectEvidence(ctx, keys)
	origins := newOriginTable(keys, locations)
	for key, origin := range origins {
		if origin.IsConfirmed() {
			delete(origins, key)
		}
	}
	return origins, err
}

// confirmFetchedFiles pins files that were stored with an unconfirmed origin, and renews as uploads those that exist. Cleanup
// confirms or deletes the others. It returns the files that are not pinned. With isFromPeer, the peer site is asked before the shards.
func (p *PeerReplicator) confirmFetchedFiles(ctx context.Context, keys []ids.FileKey, isFromPeer bool) (unpinnedKeys []ids.FileKey) {
	searches := []proofSearch{p.omitReferenced, p.omitProvenAtPeer}
	if isFromPeer {
		slices.Reverse(searches)
	}
	proof := proofStep{id: rand.Uint64() | 1}
	unannouncedKeys := p.pinFetchedFiles(ctx, queryOptions{keys: keys, proof: proof})
	searchCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	unprovenKeys := keys
	for _, search := range searches {
		if len(unprovenKeys) > 0 {
			unprovenKeys = search(searchCtx, unprovenKeys)
		}
	}
	isProven := func(key ids.FileKey) bool {
		return !slices.Contains(unprovenKeys, key) && !slices.Contains(unannouncedKeys, key)
	}
	provenKeys := slices.DeleteFunc(slices.Clone(keys), func(key ids.FileKey) bool { return !isProven(key) })
	proof.isFinal = true
	// A renewal waits for a sync. If it fails, the stored copies are still durable, and only need the pin.
	unrenewedKeys := p.pinFetchedFiles(ctx, queryOptions{keys: provenKeys, renewsUpload: true, proof: proof})
	// The leases of a failed renewal stay, because it may still apply.
	unpinnedKeys = p.pinFetchedFiles(ctx, queryOptions{keys: unrenewedKeys})
	return append(unpinnedKeys, p.pinFetchedFiles(ctx, queryOptions{keys: slices.DeleteFunc(slices.Clone(keys), isProven), proof: proof})...)
}

// pinFetchedFiles returns those of options.keys that no write quorum has pinned.
func (p *PeerReplicator) pinFetchedFiles(ctx context.Context, options queryOptions) (unpinnedKeys []ids.FileKey) {
	options.mode, options.trustsIndex, options.extraAskCount = modePin, true, replicaCount-writeQuorum
	locations, err := p.quorum.runQuery(ctx, options)
	for index, key := range options.keys {
		if err != nil || !locations[index].isDurable() {
			unpinnedKeys = append(unpinnedKeys, key)
		}
	}
	return unpinnedKeys
}

// storeFetchedFile calls writeFile, which makes the file durable at this site with the given origin.
func (p *PeerReplicator) storeFetchedFile(ctx context.Context, key ids.FileKey, isFromPeer bool, writeFile func(pack.Origin) error) error {
	keys := []ids.FileKey{key}
	origins, err := p.findFetchOrigins(ctx, keys)
	if err == nil {
		err = writeFile(origins[key])
	}
	if err == nil && len(origins) > 0 && len(p.confirmFetchedFiles(ctx, keys, isFromPeer)) > 0 {
		return newNoAnswerError(key)
	}
	return err
}

// promoteBatch is storeFetchedFile for a batch of splitBatches. It returns the failed files.
func (f *BacklogFetcher) promoteBatch(ctx context.Context, batch []ids.FileInfo, source batchSource) []ids.FileInfo {
	peer := f.resolver.peer
	origins, err := peer.findFetchOrigins(ctx, getKeys(batch))
	if err != nil {
		return batch
	}
	failedKeys := getKeys(f.copyBatchWithOrigins(ctx, batch, source, origins))
	storedKeys := slices.DeleteFunc(getKeys(batch), func(key ids.FileKey) bool { return origins[key].IsConfirmed() || slices.Contains(failedKeys, key) })
	failedKeys = append(failedKeys, peer.confirmFetchedFiles(ctx, storedKeys, false)...)
	return slices.DeleteFunc(slices.Clone(batch), func(file ids.FileInfo) bool { return !slices.Contains(failedKeys, file.Key) })
}
