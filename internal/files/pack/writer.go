package pack

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/admission"
)

// A store has at most writebackCount writes of writebackLength bytes from streamed files in the
// disk's queue, where every sync of the log waits behind them. See journal/pack-streamed-files.md.
const (
	writebackLength = 256 << 10
	writebackCount  = 2
)

var errWriterFinished = errors.New("the writer is already committed or aborted")

// Writer streams one file into a pack of its own, so that the syncs of the log never include its
// bytes. It is not safe for concurrent use. Every Writer needs a call of Commit or Abort.
type Writer struct {
	store *Store
	key   ids.FileKey
	id    packID
	// file is nil before the first chunk and after Commit or Abort.
	file       *diskFile
	size       int64
	chunkCount int
	// err is returned by all further calls.
	err error
}

// NewWriter returns a Writer for a file whose hash the caller verifies before Commit.
func (s *Store) NewWriter(key ids.FileKey) *Writer {
	return &Writer{store: s, key: key, id: packID{marker: newMarker()}}
}

// Write appends one chunk, and blocks while the disk is behind. Every chunk but the last must have
// ChunkSize bytes. An error aborts the Writer.
func (w *Writer) Write(chunk []byte) error {
	if w.err == nil && len(chunk) > 0 {
		if err := w.writeChunk(chunk); err != nil {
			w.finishWriting(err, false)
		}
	}
	return w.err
}

// Commit makes the file durable and visible. It replaces a copy that is already held.
func (w *Writer) Commit(uploadTime time.Time, origin Origin) (isNew bool, err error) {
	if w.err != nil {
		return false, w.err
	}
	isNew, err = w.commitPack(uploadTime, origin)
	w.finishWriting(errWriterFinished, err == nil)
	return isNew, err
}

// Abort frees the space of an uncommitted file. It has no effect after Commit.
func (w *Writer) Abort() { w.finishWriting(errWriterFinished, false) }

func (w *Writer) writeChunk(chunk []byte) error {
	if len(chunk) > ChunkSize || w.size%ChunkSize != 0 {
		return fmt.Errorf("chunk of %d bytes at offset %d: every chunk but the last must have %d bytes, and the last no more",
			len(chunk), w.size, ChunkSize)
	}
	if err := w.store.checkWritable(); err != nil {
		return err
	}
	return w.store.runChargedWrite(w.key, len(chunk), func() error { return w.appendChunk(chunk) })
}

func (w *Writer) appendChunk(chunk []byte) error {
	var prefix []byte
	if w.file == nil {
		if err := w.createPack(); err != nil {
			return err
		}
		prefix = appendPreamble(prefix, w.id)
	}
	offset := getChunkOffset(w.chunkCount)
	prefix = appendHeader(prefix, w.id.marker, offset, &header{kind: kindChunk, key: w.key, size: int64(len(chunk))}, chunk)
	chunkOffset := offset + headerLength
	prefixOffset := chunkOffset - int64(len(prefix))
	if err := w.file.writeBytes(prefix, prefixOffset); err != nil {
		return err
	}
	for slice := range slices.Chunk(chunk, writebackLength) {
		if err := w.writeSlice(slice, chunkOffset); err != nil {
			return err
		}
		chunkOffset += int64(len(slice))
	}
	w.size += int64(len(chunk))
	w.chunkCount++
	return nil
}

func (w *Writer) writeSlice(slice []byte, offset int64) error {
	if err := w.file.writeBytes(slice, offset); err != nil {
		return err
	}
	w.store.writebackSlots <- struct{}{}
	defer func() { <-w.store.writebackSlots }()
	return w.file.completeWriteback(offset + int64(len(slice)))
}

func (w *Writer) getAccount() admission.Account {
	return admission.Account{Tenant: w.key.GetTenant(), Class: admission.ClassReplica}
}

// createPack first creates the pending file, by which the next start finds an uncommitted pack.
func (w *Writer) createPack() (err error) {
	s := w.store
	if s.writerSlots.ReserveAmount(w.getAccount(), 1) != nil {
		return fmt.Errorf("%w: %d files are being streamed", ErrBusy, s.limits.writerCount)
	}
	if err = s.disk.createEmptyFile(s.disk.getPath(pendingDirectory, getStreamedName(w.key, w.id.marker))); err == nil {
		w.file, err = s.disk.createFile(s.disk.getPackPath(w.id, w.key))
	}
	if err != nil {
		s.writerSlots.ReleaseAmount(w.getAccount(), 1)
		s.resolvePendingPack(w.key, w.id, false)
	}
	return err
}

func (w *Writer) commitPack(uploadTime time.Time, origin Origin) (isNew bool, err error) {
	if w.chunkCount == 0 {
		if err := w.writeChunk(nil); err != nil {
			return false, err
		}
	}
	if err := w.file.makeDurable(getStreamedLength(w.size)); err != nil {
		return false, err
	}
	info, err := w.file.Stat()
	if err != nil {
		return false, err
	}
	w.store.recentChecks.Add(w.id, recentCheck{checkTime: time.Now(), modificationTime: info.ModTime()})
	r := new(request)
	r.header = header{kind: kindStreamed, key: w.key, size: w.size, uploadUnixMicro: uploadTime.UnixMicro(), origin: origin, streamedMarker: w.id.marker}
	err = w.store.commitAndWait(r)
	return r.result && err == nil, err
}

// finishWriting releases the Writer's resources and makes further calls return err.
func (w *Writer) finishWriting(err error, isCommitted bool) {
	if w.err == nil {
		w.err = err
	}
	if w.file == nil {
		return
	}
	_ = w.file.Close() // the data is either synced or about to be removed
	w.file = nil
	w.store.writerSlots.ReleaseAmount(w.getAccount(), 1)
	// After a fatal error the index may refer to the pack, so the next start decides.
	if w.store.disk.getFatalError() == nil {
		w.store.resolvePendingPack(w.key, w.id, isCommitted)
	}
}

// resolvePendingPack removes a streamed pack's pending file, and an uncommitted pack before it.
// A failure only delays the removal until the next start.
func (s *Store) resolvePendingPack(key ids.FileKey, id packID, isCommitted bool) {
	if !isCommitted && !s.removeStreamedPack(key, id) {
		return
	}
	if err := s.disk.removeFile(s.disk.getPath(pendingDirectory, getStreamedName(key, id.marker))); err != nil {
		slog.Warn("cannot remove a pending file", "error", err)
	}
}

// removeStreamedPack frees the space of a copy that is not in the index, if id is a streamed pack.
func (s *Store) removeStreamedPack(key ids.FileKey, id packID) (isRemoved bool) {
	if !id.isStreamed() || id.marker == 0 {
		return false
	}
	defer s.files.evictFile(id)
	path := s.disk.getPackPath(id, key)
	err := s.disk.fs.Remove(path)
	if err == nil {
		err = s.disk.syncDirectory(s.disk.fs.PathDir(path))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot remove a streamed pack", "error", err)
		return false
	}
	return true
}
