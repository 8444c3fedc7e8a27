package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
)

// readAheadCount is the number of chunks that are read while the current one is consumed.
const readAheadCount = 2

// maxFetchWait is the time for which a download waits for the fetch of a large file. It leaves time to answer within the API's 4 s.
const maxFetchWait = 3 * time.Second

// Downloader reads whole files, from either site.
type Downloader struct {
	*environment
	selector *NodeSelector
	quorum   *QuorumClient
	peer     *PeerReplicator
	backlog  *BacklogFetcher

	readAheadSlots *admission.Budget
	downloads      downloadCounter
	popularChunks  chunkCache
}

// Open returns a reader that verifies bytes before it returns them, and the file's size. It falls back
// to other replicas and then to the peer site. The error is problem.NotFound only if the file is
// certainly at neither site. The reader uses ctx until it is closed.
func (d *Downloader) Open(ctx context.Context, key ids.FileKey) (storeapi.FileReader, int64, error) {
	return exportReader(d.openFile(ctx, key, approveEveryFetch))
}

func approveEveryFetch() error { return nil }

func exportReader(reader *fileReader, err error) (storeapi.FileReader, int64, error) {
	if err != nil {
		return nil, 0, err
	}
	return reader, reader.file.Size, nil
}

// openFile calls approveFetch before it turns to the peer site.
func (d *Downloader) openFile(ctx context.Context, key ids.FileKey, approveFetch func() error) (*fileReader, error) {
	first, fetchDeadline := newChunkRead(key, 0), time.Now().Add(maxFetchWait)
	source, fetch, err := d.readFirstChunk(ctx, first, approveFetch)
	if err != nil {
		return nil, err
	}
	reader, err := d.newFileReader(ctx, first, source)
	if err == nil {
		reader.fetch, reader.fetchDeadline = fetch, fetchDeadline
	}
	return reader, err
}

// newFileReader takes over first, which holds the first chunk.
func (d *Downloader) newFileReader(ctx context.Context, first *chunkRead, source chunkSource) (*fileReader, error) {
	file := ids.FileInfo{Key: first.key, Size: int64(first.answer)}
	memory := newDownloadReservation(d.options.Admission.Memory, file)
	if err := memory.acquireAmount(); err != nil {
		first.releaseData()
		return nil, err
	}
	return &fileReader{downloader: d, ctx: ctx, file: file, source: source, memory: memory, current: first}, nil
}

// reserveFirstChunk assumes a full chunk. It asks for the file's size only if that does not fit.
func (d *Downloader) reserveFirstChunk(ctx context.Context, key ids.FileKey) (reservation, error) {
	memory := newDownloadReservation(d.options.Admission.Memory, ids.FileInfo{Key: key, Size: pack.ChunkSize})
	refusal := memory.acquireAmount()
	if refusal == nil {
		return memory, nil
	}
	locations, err := d.quorum.runQuery(ctx, queryOptions{mode: modeStat, keys: []ids.FileKey{key}})
	if err != nil || locations[0].holderCount == 0 {
		return reservation{}, refusal
	}
	memory = newDownloadReservation(d.options.Admission.Memory, ids.FileInfo{Key: key, Size: locations[0].size})
	return memory, memory.acquireAmount()
}

// readFirstChunk returns the source of the further chunks, and the file's fetch if this site lacks it.
func (d *Downloader) readFirstChunk(ctx context.Context, first *chunkRead, approveFetch func() error) (chunkSource, *flight, error) {
	memory, err := d.reserveFirstChunk(ctx, first.key)
	if err != nil {
		return nil, nil, err
	}
	requestTime := time.Now()
	d.quorum.readFromSite(ctx, transport.ChannelBulk, []*chunkRead{first})
	if memory.releaseAmount(); first.answer.isHeld() {
		return d.readLiveChunk, nil, nil
	}
	if err := approveFetch(); err != nil {
		return nil, nil, err
	}
	if memory, err = d.reserveFirstChunk(ctx, first.key); err != nil {
		return nil, nil, err
	}
	defer memory.releaseAmount()
	if source := d.openCollected(ctx, first); source != nil {
		return source, nil, nil
	}
	reportSiteMiss(ctx, first.key)
	var fetch *flight
	err = d.peer.fetchForRequest(ctx, first.key, requestTime, func(state *flight) error {
		fetch = state
		return state.shareFirstChunk(ctx, first)
	})
	if errors.Is(err, errAbsent) {
		err = NewNotFoundError(first.key)
	}
	return d.readLiveChunk, fetch, err
}

// shareFirstChunk waits until a fetch has found its source, which is before it has stored the file.
func (f *flight) shareFirstChunk(ctx context.Context, read *chunkRead) error {
	select {
	case <-f.located:
	case <-f.finished:
		if f.firstChunk == nil {
			return f.err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	read.answer, read.data = f.firstChunk.answer, f.firstChunk.data
	return nil
}

// chunkSource sets the result of a read. Without an error the chunk may still be missing.
type chunkSource func(context.Context, *chunkRead) error

// fileReader reads a file by chunks, with read-ahead. It is not safe for concurrent use.
type fileReader struct {
	downloader *Downloader
	ctx        context.Context
	file       ids.FileInfo
	source     chunkSource
	// fetch, unless nil, is storing the file at this site.
	fetch         *flight
	fetchDeadline time.Time
	// memory covers current.
	memory  reservation
	offset  int64
	current *chunkRead
	// pending holds the started reads of consecutive chunks, which cancelPending stops.
	pending       []pendingRead
	pendingCtx    context.Context
	cancelPending context.CancelFunc
	running       sync.WaitGroup
}

type pendingRead struct {
	read   *chunkRead
	result chan error
	// Only a read ahead of the requested chunk holds reservations.
	slot, memory reservation
}

func (p pendingRead) releaseReservations() {
	p.slot.releaseAmount()
	p.memory.releaseAmount()
}

// getChunk returns bytes that are valid until its next call, unless they are retained.
func (r *fileReader) getChunk(index int) (iobuffer.Shared, error) {
	if r.current != nil && r.current.index == index {
		return r.current.getShared(), nil
	}
	r.releaseCurrent()
	if len(r.pending) == 0 || r.pending[0].read.index != index {
		r.discardPending()
		r.pendingCtx, r.cancelPending = context.WithCancel(r.ctx)
		r.startRead(pendingRead{read: newChunkRead(r.file.Key, index)})
	}
	awaited := r.pending[0]
	r.pending = slices.Delete(r.pending, 0, 1)
	awaited.releaseReservations()
	r.startReadAhead(index)
	if err := <-awaited.result; err != nil {
		return iobuffer.Shared{}, err
	}
	if awaited.read.answer != answer(r.file.Size) {
		return iobuffer.Shared{}, newFileUnavailableError(r.file.Key, r.ctx.Err())
	}
	watchdog.ReportProgress(r.ctx)
	r.current = awaited.read
	return r.current.getShared(), nil
}

// startReadAhead starts the chunks after index for which the budgets have room.
func (r *fileReader) startReadAhead(index int) {
	slot := reservation{r.downloader.readAheadSlots, r.memory.account, 1}
	for next := index + 1 + len(r.pending); next <= index+readAheadCount && next < pack.GetChunkCount(r.file.Size); next++ {
		if slot.acquireAmount() != nil {
			return
		}
		if r.memory.acquireAmount() != nil {
			slot.releaseAmount()
			return
		}
		r.startRead(pendingRead{read: newChunkRead(r.file.Key, next), slot: slot, memory: r.memory})
	}
}

func (r *fileReader) startRead(started pendingRead) {
	started.result = make(chan error, 1)
	r.pending = append(r.pending, started)
	r.running.Go(func() { started.result <- r.source(r.pendingCtx, started.read) })
}

func (r *fileReader) releaseCurrent() {
	if r.current != nil {
		r.current.releaseData()
		r.current = nil
	}
}

func (r *fileReader) discardPending() {
	if r.cancelPending != nil {
		r.cancelPending()
		r.running.Wait()
	}
	for _, discarded := range r.pending {
		discarded.read.releaseData()
		discarded.releaseReservations()
	}
	r.pending = nil
}

// waitForFetch keeps downloads from reading their own copies across the link, ahead of the fetch. If the
// fetch fails, as on full disks, they do read from the peer site.
func (r *fileReader) waitForFetch() error {
	ctx, cancel := context.WithDeadline(r.ctx, r.fetchDeadline)
	defer cancel()
	if err := r.fetch.waitUntilFinished(ctx); err != nil && ctx.Err() != nil {
		return newFileUnavailableError(r.file.Key, nil)
	}
	r.fetch = nil
	return nil
}

func (r *fileReader) ReadSlice(maxLength int64) ([]byte, error) {
	if r.offset >= r.file.Size {
		return nil, io.EOF
	}
	if r.fetch != nil && r.offset+min(maxLength, r.file.Size-r.offset) > pack.ChunkSize {
		if err := r.waitForFetch(); err != nil {
			return nil, err
		}
	}
	chunk, err := r.getChunk(int(r.offset / pack.ChunkSize))
	if err != nil {
		return nil, err
	}
	rest := chunk.Data[r.offset%pack.ChunkSize:]
	length := min(int64(len(rest)), maxLength)
	r.offset += length
	return rest[:length], nil
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	data, err := r.ReadSlice(int64(len(buffer)))
	return copy(buffer, data), err
}

func (r *fileReader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.file.Size
	}
	if offset < 0 {
		return 0, fmt.Errorf("seek to negative offset %d", offset)
	}
	r.offset = offset
	return offset, nil
}

func (r *fileReader) Close() error {
	r.discardPending()
	r.releaseCurrent()
	r.memory.releaseAmount()
	r.memory = reservation{}
	return nil
}

// copyLargeFile writes all chunks from source to a new sink, and commits it.
func (d *Downloader) copyLargeFile(ctx context.Context, file ids.FileInfo, source chunkSource, openSink func() transfer.Sink) error {
	memory := newDownloadReservation(d.options.Admission.Memory, file)
	memory.account = admission.Account{Class: admission.ClassBulk}
	if err := memory.waitForAmount(ctx); err != nil {
		return err
	}
	reader := &fileReader{downloader: d, ctx: ctx, file: file, source: source, memory: memory}
	defer reader.Close()
	sink := openSink()
	for index := 0; ; index++ {
		chunk, err := reader.getChunk(index)
		if err == nil && index >= pack.GetChunkCount(file.Size)-1 {
			_, err = commitSink(ctx, sink, chunk)
			return err
		}
		if err == nil {
			err = sink.WriteSegment(ctx, chunk)
		}
		if err != nil {
			sink.Abort()
			return err
		}
	}
}
