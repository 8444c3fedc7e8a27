package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/progress"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// readAheadCount is the number of chunks that are read while the current one is consumed.
const readAheadCount = 2

// Open returns a reader that verifies bytes before it returns them, and the file's size. It falls back
// to other replicas and then to the peer site. The error is problem.NotFound only if the file is
// certainly at neither site. The reader uses ctx until it is closed.
func (s *Service) Open(ctx context.Context, key ids.FileKey) (io.ReadSeekCloser, int64, error) {
	requestTime, first := time.Now(), newChunkRead(key, 0)
	s.readFromSite(ctx, transport.ChannelBulk, []*chunkRead{first})
	if reader, size := s.openCollected(ctx, first); reader != nil {
		return reader, size, nil
	}
	if !first.answer.isHeld() {
		err := s.fetchForRequest(key, requestTime, func(state *flight) error { return state.copyFirstChunk(ctx, first) })
		if errors.Is(err, errAbsent) {
			return nil, 0, problem.Errorf(problem.NotFound, "file %s does not exist", key.GetHash())
		}
		if err != nil {
			return nil, 0, err
		}
	}
	file := ids.FileInfo{Key: key, Size: int64(first.answer)}
	reader, err := s.newFileReader(ctx, file, s.readLiveChunk)
	if err != nil {
		return nil, 0, err
	}
	reader.current = first
	return reader, file.Size, nil
}

// copyFirstChunk waits until a fetch has found its source, which is before it has stored the file.
func (f *flight) copyFirstChunk(ctx context.Context, read *chunkRead) error {
	select {
	case <-f.located:
	case <-f.finished:
		if f.firstChunk == nil {
			return f.err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	read.answer, read.data = f.firstChunk.answer, append(read.data[:0], f.firstChunk.data...)
	return nil
}

// chunkSource sets the result of a read. Without an error the chunk may still be missing.
type chunkSource func(context.Context, *chunkRead) error

// fileReader reads a file by chunks, with read-ahead. It is not safe for concurrent use.
type fileReader struct {
	service *Service
	ctx     context.Context
	file    ids.FileInfo
	source  chunkSource
	// reservedBytes is this reader's share of the download budget.
	reservedBytes int64
	offset        int64
	current       *chunkRead
	// pending holds the started reads of consecutive chunks, which cancelPending stops.
	pending       []pendingRead
	pendingCtx    context.Context
	cancelPending context.CancelFunc
	running       sync.WaitGroup
}

type pendingRead struct {
	read   *chunkRead
	result chan error
}

func (s *Service) newFileReader(ctx context.Context, file ids.FileInfo, source chunkSource) (*fileReader, error) {
	reservedBytes := min(file.Size, (1+readAheadCount)*pack.ChunkSize)
	if err := reserveBudget(ctx, s.downloadBudget, reservedBytes); err != nil {
		return nil, err
	}
	return &fileReader{service: s, ctx: ctx, file: file, source: source, reservedBytes: reservedBytes}, nil
}

// getChunk returns bytes that are valid until its next call.
func (r *fileReader) getChunk(index int) ([]byte, error) {
	var buffer []byte
	if r.current != nil {
		if r.current.index == index {
			return r.current.data, nil
		}
		buffer, r.current = r.current.data, nil
	}
	if len(r.pending) == 0 || r.pending[0].read.index != index {
		r.discardPending()
		r.pendingCtx, r.cancelPending = context.WithCancel(r.ctx)
	}
	for next := index + len(r.pending); next <= index+readAheadCount && next < pack.GetChunkCount(r.file.Size); next++ {
		started := pendingRead{newChunkRead(r.file.Key, next), make(chan error, 1)}
		started.read.data, buffer = buffer, nil
		r.pending = append(r.pending, started)
		r.running.Go(func() { started.result <- r.source(r.pendingCtx, started.read) })
	}
	awaited := r.pending[0]
	r.pending = r.pending[1:]
	if err := <-awaited.result; err != nil {
		return nil, err
	}
	if awaited.read.answer != answer(r.file.Size) {
		return nil, newFileUnavailableError(r.file.Key, r.ctx.Err())
	}
	progress.Report(r.ctx)
	r.current = awaited.read
	return r.current.data, nil
}

func (r *fileReader) discardPending() {
	if r.cancelPending != nil {
		r.cancelPending()
		r.running.Wait()
	}
	r.pending = nil
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	if r.offset >= r.file.Size {
		return 0, io.EOF
	}
	chunk, err := r.getChunk(int(r.offset / pack.ChunkSize))
	if err != nil {
		return 0, err
	}
	count := copy(buffer, chunk[r.offset%pack.ChunkSize:])
	r.offset += int64(count)
	return count, nil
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
	r.service.downloadBudget.Release(r.reservedBytes)
	r.reservedBytes = 0
	return nil
}

// copyLargeFile writes all chunks from source to a new sink, and commits it.
func (s *Service) copyLargeFile(ctx context.Context, file ids.FileInfo, source chunkSource, openSink func() transfer.Sink) error {
	reader, err := s.newFileReader(ctx, file, source)
	if err != nil {
		return err
	}
	defer reader.Close()
	sink := openSink()
	for index := range pack.GetChunkCount(file.Size) {
		chunk, err := reader.getChunk(index)
		if err == nil {
			err = sink.WriteChunk(ctx, chunk)
		}
		if err != nil {
			sink.Abort()
			return err
		}
	}
	_, err = decodeWriteResult(sink.Commit(ctx))
	return err
}
