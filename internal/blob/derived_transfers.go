package blob

// This file holds the parts of fetches, pushes and the backlog in which only appended bytes cross the link.

import (
	"context"
	"slices"
	"sync"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/iobuffer"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transport"
)

// storeFetchedBytes stores a file that the peer site has sent in derived form, and publishes its first chunk in
// state. It reports whether it could.
func (p *PeerReplicator) storeFetchedBytes(ctx context.Context, file ids.FileInfo, read *chunkRead, state *flight) bool {
	base := read.form.GetBase(read.key)
	if missing, _ := p.quorum.derived.resolver.findUnpinned(ctx, []ids.FileInfo{base}); len(missing) > 0 {
		// A download, which knows no size, would get its first byte only after the last of the base.
		if file.Size == UnknownSize && base.Size > pack.ChunkSize || p.startFetch(base).waitUntilFinished(ctx) != nil {
			return false
		}
	}
	first := newChunkRead(file.Key, 0)
	if p.quorum.derived.storeRead(ctx, transport.ChannelBulk, read) == nil {
		p.quorum.readFromSite(ctx, transport.ChannelBulkStream, []*chunkRead{first})
	}
	if first.answer.isHeld() {
		state.firstChunk = first
		close(state.located)
	}
	return first.answer.isHeld()
}

// pushAppendedBytes sends a file that was read in derived form. partner fetches the base if its site lacks it.
func (p *PeerReplicator) pushAppendedBytes(ctx context.Context, partner ids.NodeID, read *chunkRead) error {
	stream, err := p.openPeerWrite(ctx, partner, read.key, read.form)
	if err == nil {
		_, err = commitSink(ctx, stream, iobuffer.Shared{Data: read.data})
	}
	return err
}

// storeDerivedReads first drains the missing bases of reads from source, so that they cross at the backlog's pace.
// The caller must hold no claim, because another batch may need that file as a base. It returns the failed files.
func (f *BacklogFetcher) storeDerivedReads(ctx context.Context, reads []*chunkRead, source batchSource) []ids.FileInfo {
	if len(reads) == 0 {
		return nil
	}
	var bases, failedBases []ids.FileInfo
	for _, read := range reads {
		if base := read.form.GetBase(read.key); !slices.Contains(bases, base) {
			bases = append(bases, base)
		}
	}
	missingBases, _ := f.resolver.findUnpinned(ctx, bases)
	for _, batch := range splitBatches(missingBases) {
		failedBases = append(failedBases, f.drainBatch(ctx, batch, source)...)
	}
	var failures failureList
	var writing sync.WaitGroup
	for _, read := range reads {
		file, cost := ids.FileInfo{Key: read.key, Size: int64(read.answer)}, getWriteCost(read)
		if slices.Contains(failedBases, read.form.GetBase(read.key)) || f.drainWrites.Acquire(ctx, cost) != nil {
			failures.addFiles(file)
			continue
		}
		writing.Go(func() {
			defer f.drainWrites.Release(cost)
			if f.quorum.derived.storeRead(ctx, transport.ChannelBulkBacklog, read) != nil {
				failures.addFiles(file)
			}
		})
	}
	writing.Wait()
	return failures.files
}
