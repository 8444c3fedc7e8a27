package blob

import (
	"context"
	"maps"
	"slices"
	"sync"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

// DrainHot is Drain for the hot copies of the peer site. A file which starts with its base pulls only the further bytes. Missing bases are
// drained first, at the same priority. The call holds no claim between its rounds, so no two calls wait for each other.
func (f *BacklogFetcher) DrainHot(ctx context.Context, files []ids.FileInfo, bases storeapi.Bases) []storeapi.DrainFailure {
	failures, _ := f.drainHotFiles(ctx, files, bases)
	return failures
}

// drainHotFiles also returns the failed files that an archive may hold.
func (f *BacklogFetcher) drainHotFiles(ctx context.Context, files []ids.FileInfo, bases storeapi.Bases) (failures []storeapi.DrainFailure, misses []ids.FileInfo) {
	selected, furtherBases := selectBases(files, bases, func(tenant ids.Tenant) bool {
		return f.supportsExtensions() && f.baseMisses.getCounter(tenant).admitSearch()
	})
	// Drain would restart the grace period of a base that is not owed.
	missingBases, _ := f.resolver.findUnpinned(ctx, furtherBases)
	for _, round := range splitRounds(slices.Concat(files, missingBases), selected) {
		source := &extensionSource{peerSource: peerSource{fetcher: f}, bases: selected}
		failed := f.drainFromSource(ctx, round, source.pullChunks)
		// A matching checksum does not prove that the base was a prefix.
		joined := slices.DeleteFunc(slices.Clone(failed), func(file ids.FileInfo) bool { return !source.hasOmittedBytes(file) })
		failed = append(slices.DeleteFunc(failed, source.hasOmittedBytes), f.drainFromSource(ctx, joined, source.peerSource.pullChunks)...)
		failed = f.losses.dropAcceptedLosses(ctx, failed)
		failures = append(failures, source.classifyFailures(failed)...)
		for _, file := range failed {
			if source.mayBeArchived(file) && !slices.Contains(missingBases, file) {
				misses = append(misses, file)
			}
		}
	}
	return failures, misses
}

// selectBases keeps the chain of bases of each file that admitSearch accepts. furtherBases are its members outside files.
func selectBases(files []ids.FileInfo, bases storeapi.Bases, admitSearch func(ids.Tenant) bool) (selected storeapi.Bases, furtherBases []ids.FileInfo) {
	selected, isListed := storeapi.Bases{}, make(map[ids.FileKey]bool, len(files))
	for _, file := range files {
		isListed[file.Key] = true
	}
	for _, file := range files {
		if bases[file.Key].Size == 0 || !admitSearch(file.Key.GetTenant()) {
			continue
		}
		for base := bases[file.Key]; base.Size > 0 && base.Size < file.Size && selected[file.Key].Size == 0; file, base = base, bases[base.Key] {
			if selected[file.Key] = base; !isListed[base.Key] {
				isListed[base.Key], furtherBases = true, append(furtherBases, base)
			}
		}
	}
	return selected, furtherBases
}

// splitRounds puts each file into the round after that of its base, if that is among files, and otherwise keeps their order.
func splitRounds(files []ids.FileInfo, bases storeapi.Bases) (rounds [][]ids.FileInfo) {
	if len(bases) == 0 {
		return [][]ids.FileInfo{files}
	}
	roundNumbers, roundCount := make(map[ids.FileKey]int, len(files)), 0
	for _, file := range slices.SortedFunc(slices.Values(files), compareFileSizes) {
		roundNumbers[file.Key] = roundNumbers[bases[file.Key].Key] + 1
		roundCount = max(roundCount, roundNumbers[file.Key])
	}
	rounds = make([][]ids.FileInfo, roundCount)
	for _, file := range files {
		index := roundNumbers[file.Key] - 1
		rounds[index] = append(rounds[index], file)
	}
	return rounds
}

// extensionSource is a peerSource that offers, for each chunk, the same chunk of the file's base as a knownPrefix.
type extensionSource struct {
	peerSource
	bases storeapi.Bases
	// joinedKeys is the set of the ids.FileKey of which the peer site has omitted bytes.
	joinedKeys sync.Map
}

func (e *extensionSource) hasOmittedBytes(file ids.FileInfo) bool {
	_, isFound := e.joinedKeys.Load(file.Key)
	return isFound
}

// pullChunks takes reads of one chunk index. A base that this site cannot read is not offered.
func (e *extensionSource) pullChunks(ctx context.Context, reads []*chunkRead) error {
	baseReads := map[ids.FileKey]*chunkRead{}
	for _, read := range reads {
		if base := e.bases[read.key]; int64(read.index)*pack.ChunkSize < base.Size {
			baseReads[base.Key] = newChunkRead(base.Key, read.index)
		}
	}
	e.fetcher.quorum.readFromSite(ctx, transport.ChannelBulkBacklog, slices.Collect(maps.Values(baseReads)))
	for _, read := range reads {
		if baseRead := baseReads[e.bases[read.key].Key]; baseRead != nil && baseRead.answer.isHeld() {
			read.prefix = newKnownPrefix(baseRead.getShared())
		}
	}
	err := e.peerSource.pullChunks(ctx, reads)
	for _, read := range reads {
		if read.prefix.isOmitted {
			e.joinedKeys.Store(read.key, true)
		}
		if read.index == 0 && read.prefix.length > 0 && read.answer.isHeld() {
			e.fetcher.baseMisses.getCounter(read.key.GetTenant()).recordSearch(read.prefix.isOmitted)
		}
	}
	for _, baseRead := range baseReads {
		baseRead.releaseData()
	}
	return err
}
