package blob

// This file reads the files that have no hot copy from the archives of both sites. See docs/archive.md.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

const (
	// archiveHedgeDelay is the wait for this site's archive after which the peer site is asked too.
	archiveHedgeDelay = 500 * time.Millisecond
	// maxPeerArchiveReads chunks and maxFetchBytes together stay within the transport's queue limit.
	maxPeerArchiveReads = 8
	// maxArchiveReadsPerBatch bounds the concurrent requests for one batch of small files.
	maxArchiveReadsPerBatch = 16
	// archiveBatchTimeout covers a search of the shards and a read.
	archiveBatchTimeout = 6 * time.Second
)

// ErrNotInArchive means that a file's bundle is known to be missing or damaged, and that a read has confirmed it.
var ErrNotInArchive = errors.New("the bundle of the file is missing or damaged")

// Archive is this site's archive.
type Archive interface {
	// IsAttached does not block. If it is false, this site has evicted no file.
	IsAttached() bool
	// IsAwaited reports whether the site owes files, and has not attached the archive that it had before its rebuild.
	IsAwaited() bool
	// FindFiles returns one element per key, which is nil if no locator has the file. With an error, a nil element is uncertain.
	// hint is an envelope that probably lists the files, or the zero value. FindFiles sends no request to the object store.
	FindFiles(ctx context.Context, hint ids.EnvelopeKey, keys []ids.FileKey) ([]ArchivedFile, error)
}

// ArchivedFile is a file in a bundle of this site.
type ArchivedFile interface {
	GetSize() int64
	// IsDamaged reports whether the bundle has failed a verification.
	IsDamaged() bool
	// ReadRange returns verified bytes. It has its own timeout.
	ReadRange(ctx context.Context, offset, length int64) ([]byte, error)
}

func (e *environment) hasArchive() bool {
	return e.options.Archive != nil && e.options.Archive.IsAttached()
}

func (e *environment) awaitsArchive() bool {
	return e.options.Archive != nil && e.options.Archive.IsAwaited()
}

// mayHaveBundles is true if a miss in the hot tier does not prove that this site lacks a file.
func (e *environment) mayHaveBundles() bool { return e.hasArchive() || e.awaitsArchive() }

func (e *environment) findArchivedFiles(ctx context.Context, hint ids.EnvelopeKey, keys []ids.FileKey) ([]ArchivedFile, error) {
	if len(keys) == 0 || !e.hasArchive() {
		return make([]ArchivedFile, len(keys)), nil
	}
	return e.options.Archive.FindFiles(ctx, hint, keys)
}

// FindArchived reports for each file whether an undamaged locator of any shard of this site has its bytes.
// With an error, a false element is uncertain.
func (e *environment) FindArchived(ctx context.Context, files []ids.FileInfo) ([]bool, error) {
	found, err := e.findArchivedFiles(ctx, ids.EnvelopeKey{}, getKeys(files))
	isArchived := make([]bool, len(found))
	for index, file := range found {
		isArchived[index] = file != nil && !file.IsDamaged()
	}
	return isArchived, err
}

// readArchivedChunk gives read its chunk, answerAbsent or answerArchiveFailed.
func readArchivedChunk(ctx context.Context, file ArchivedFile, read *chunkRead) {
	offset := int64(read.index) * pack.ChunkSize
	switch data, err := file.ReadRange(ctx, offset, min(file.GetSize()-offset, pack.ChunkSize)); {
	case err == nil:
		read.answer, read.data = answer(file.GetSize()), data
	case errors.Is(err, ErrNotInArchive):
		read.answer = answerAbsent
	default:
		slog.Debug("read from the archive failed", "error", err)
		read.answer = answerArchiveFailed
	}
}

// readMissesFromArchive takes reads with the answers of the hot tier. It keeps such an answer only if it is a chunk, or if
// the archive certainly lacks the file.
func (e *environment) readMissesFromArchive(ctx context.Context, hint ids.EnvelopeKey, reads []*chunkRead) {
	ctx, cancel := context.WithTimeout(ctx, archiveBatchTimeout)
	defer cancel()
	misses := slices.DeleteFunc(slices.Clone(reads), func(read *chunkRead) bool { return read.answer.isHeld() })
	keys := make([]ids.FileKey, len(misses))
	for index, read := range misses {
		keys[index] = read.key
	}
	files, err := e.findArchivedFiles(ctx, hint, keys)
	var running errgroup.Group
	running.SetLimit(maxArchiveReadsPerBatch)
	var byteCount int64
	for index, read := range misses {
		switch file, hotAnswer := files[index], read.answer; {
		case file == nil:
			if hotAnswer == answerAbsent && (err != nil || e.awaitsArchive()) {
				read.answer = answerArchiveFailed
			}
		case byteCount > transfer.MaxExportSize/4:
			read.answer = answerUnknown
		default:
			byteCount += min(file.GetSize(), pack.ChunkSize)
			running.Go(func() error {
				if readArchivedChunk(ctx, file, read); read.answer == answerAbsent {
					read.answer = hotAnswer
				}
				return nil
			})
		}
	}
	_ = running.Wait() // No task fails.
}

// readForPeer answers a read of the peer site. Only one that asks for the archive waits for it.
func (c *QuorumClient) readForPeer(ctx context.Context, channel transport.Channel, reads []*chunkRead) {
	if c.readFromSite(ctx, channel, reads); !c.mayHaveBundles() {
		return
	}
	if hint := getArchiveHint(reads); hint != nil {
		c.readMissesFromArchive(ctx, *hint, reads)
		return
	}
	for _, read := range reads {
		if !read.answer.isHeld() {
			read.answer = answerNotHot
		}
	}
}

func getArchiveHint(reads []*chunkRead) *ids.EnvelopeKey {
	if len(reads) == 0 {
		return nil
	}
	return reads[0].archiveHint
}

// includeArchive makes the peer site serve read from its archive too. No site has one before cluster version 5.
func (e *environment) includeArchive(read *chunkRead, hint ids.EnvelopeKey) {
	if e.hasOrigins() {
		read.archiveHint = &hint
	}
}

// readFromPeerArchive is readFromPeer for the hot tier and the archive. It shares no limit with the reads of hot files.
func (p *PeerReplicator) readFromPeerArchive(ctx context.Context, hint ids.EnvelopeKey, read *chunkRead) error {
	if err := p.archiveReadSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.archiveReadSlots.Release(1)
	p.includeArchive(read, hint)
	return p.readFromPeer(ctx, transport.ChannelBulk, read)
}

// hedgedSource reads the chunks of one file from this site and, after a miss or archiveHedgeDelay, from the peer site.
type hedgedSource struct {
	readHere   func(context.Context, *chunkRead)
	readAtPeer chunkSource
	// skipsDelay is set once the peer site has delivered a chunk first.
	skipsDelay atomic.Bool
}

// readChunk is a chunkSource. Without a chunk, the answer is the result of combineMisses.
func (h *hedgedSource) readChunk(ctx context.Context, read *chunkRead) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own, peer, finished := newChunkRead(read.key, read.index), newChunkRead(read.key, read.index), make(chan *chunkRead, 2)
	missed := make(chan struct{})
	var peerErr error
	go func() {
		if h.readHere(ctx, own); !own.answer.isHeld() {
			close(missed)
		}
		finished <- own
	}()
	go func() {
		if !h.skipsDelay.Load() {
			select {
			case <-missed:
			case <-time.After(archiveHedgeDelay):
			case <-ctx.Done():
			}
		}
		if peerErr = ctx.Err(); peerErr == nil {
			peerErr = h.readAtPeer(ctx, peer)
		}
		finished <- peer
	}()
	for range cap(finished) {
		if result := <-finished; result.answer.isHeld() {
			h.skipsDelay.Store(result == peer)
			read.answer, read.data, read.buffer = result.answer, result.data, result.buffer
			return nil
		}
	}
	read.answer = combineMisses(own.answer, peer.answer)
	if own.answer == answerArchiveFailed {
		return nil // An unreachable peer site must not make the file suspect.
	}
	return peerErr
}

// combineMisses takes the answers of the two sites, each for its hot tier and its archive.
func combineMisses(own, peer answer) answer {
	switch {
	case own == answerAbsent && peer == answerAbsent:
		return answerAbsent
	case peer == answerArchiveFailed, peer == answerAbsent && own == answerArchiveFailed:
		return answerArchiveFailed
	default:
		return answerUnknown
	}
}

// readFromBothTiers reads from this site's hot tier, and then from its archive.
func (c *QuorumClient) readFromBothTiers(ctx context.Context, channel transport.Channel, hint ids.EnvelopeKey, read *chunkRead) {
	c.readFromSite(ctx, channel, []*chunkRead{read})
	c.readMissesFromArchive(ctx, hint, []*chunkRead{read})
}

// newArchiveSource returns a source at live priority for a file that the hot tiers have missed. It reads the hot tier again
// after the archive, because a promotion and a purge in between move the file from one to the other.
func (p *PeerReplicator) newArchiveSource() *hedgedSource {
	return &hedgedSource{
		readHere: func(ctx context.Context, read *chunkRead) {
			read.answer = answerAbsent
			p.readMissesFromArchive(ctx, ids.EnvelopeKey{}, []*chunkRead{read})
			if archiveAnswer := read.answer; !archiveAnswer.isHeld() {
				if p.quorum.readFromSite(ctx, transport.ChannelBulkStream, []*chunkRead{read}); read.answer == answerAbsent {
					read.answer = archiveAnswer
				}
			}
		},
		readAtPeer: func(ctx context.Context, read *chunkRead) error {
			return p.readFromPeerArchive(ctx, ids.EnvelopeKey{}, read)
		},
	}
}
