package pack

import (
	"errors"
	"log/slog"

	"serafin.example/store/internal/base/ids"
)

const (
	// maxLoggedBatchLength is the batch length above which writing the bytes twice costs more than a sync
	// of the pack. See journal/write-ahead-log.md.
	maxLoggedBatchLength = 64 << 10
	// writeLength is the length at which a part of a batch is sent to the disk while the next is encoded.
	writeLength = 1 << 20
	// maxAppendAttempts limits how often one batch is rewritten because its pack was detached.
	maxAppendAttempts = 3
)

// logRecord is a record to append. appendBatch sets location.
type logRecord struct {
	header
	// payload is in consecutive parts. A file that has become a renewal keeps it, but does not write it.
	payload  [][]byte
	location location
}

func (r *logRecord) getHeldLength() (length int) {
	for _, part := range r.payload {
		length += len(part)
	}
	return length
}

// appendEncoding requires location.
func (r *logRecord) appendEncoding(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, headerLength)...)
	if r.getPayloadLength() > 0 {
		for _, part := range r.payload {
			buffer = append(buffer, part...)
		}
	}
	appendHeader(buffer[:start], r.location.pack.marker, int64(r.location.offset), &r.header, buffer[start+headerLength:])
	return buffer
}

// logWriter appends batches of records to the active log pack. A pack is never written again after
// it is full, after an error or after a restart.
type logWriter struct {
	disk      *disk
	redo      *redoStore
	packBytes int64
	// onFailedBatch receives a pack that may hold records which never reach the index.
	onFailedBatch func(packID)
	// publishFile receives each new value of file.
	publishFile func(*diskFile)
	id          packID
	// file is nil if the next batch starts a pack.
	file *diskFile
	// syncedLength is the end of the last durable batch.
	syncedLength int64
	buffer       []byte
	redoRecord   []byte
}

// appendBatch makes records durable with one sync. It returns the end of the log and the number of
// bytes by which the log has grown.
func (w *logWriter) appendBatch(records []*logRecord) (logEnd location, byteCount int64, err error) {
	for range maxAppendAttempts {
		if byteCount, err = w.writeBatch(records); err == nil {
			return w.finishBatch(), byteCount, nil
		}
		w.abandonBatch()
		if !errors.Is(err, errDetached) {
			break
		}
		slog.Error("the active pack was deleted, replaced or truncated; writing the batch to a new pack", "error", err)
	}
	return location{}, 0, err
}

// finishBatch returns the end of the log.
func (w *logWriter) finishBatch() location {
	if w.syncedLength >= w.packBytes {
		w.sealPack()
	}
	return location{pack: w.id, offset: uint32(w.syncedLength)}
}

func (w *logWriter) abandonBatch() {
	if w.file != nil && w.syncedLength > 0 {
		w.onFailedBatch(w.id)
	}
	// Overwriting the failed batch could leave some of its records after newer ones.
	w.sealPack()
}

// canLogBatch reports whether records may go through the write-ahead log. Starting or ending a pack needs a sync.
func (w *logWriter) canLogBatch(records []*logRecord) bool {
	var length int64
	for _, record := range records {
		length += record.getRecordLength()
	}
	return w.file != nil && length <= maxLoggedBatchLength && w.syncedLength+length < w.packBytes
}

// beginLoggedBatch writes records without a sync, and returns the record for the write-ahead log.
// An error must be passed to retryIfDetached.
func (w *logWriter) beginLoggedBatch(records []*logRecord) (redo []byte, err error) {
	w.buffer = w.buffer[:0]
	if _, err = w.writeRecords(records); err != nil {
		return nil, err
	}
	w.redo.setUnsynced(w.file)
	w.redoRecord = append(appendRedoHeader(w.redoRecord[:0], w.id, w.syncedLength), w.buffer...)
	return w.redoRecord, nil
}

// finishLoggedBatch is the rest of appendBatch, once the write-ahead log has answered with logErr.
func (w *logWriter) finishLoggedBatch(records []*logRecord, logErr error) (logEnd location, byteCount int64, err error) {
	byteCount = int64(len(w.buffer))
	if err = w.disk.checkSync(w.file.path, logErr); err == nil {
		err = w.file.checkAttached(w.syncedLength + byteCount)
	}
	if err == nil {
		w.syncedLength += byteCount
		return w.finishBatch(), byteCount, nil
	}
	return w.retryIfDetached(records, err)
}

// retryIfDetached abandons a logged batch that has failed with err. After errDetached it appends records to a new pack.
func (w *logWriter) retryIfDetached(records []*logRecord, err error) (logEnd location, byteCount int64, _ error) {
	if w.abandonBatch(); errors.Is(err, errDetached) {
		return w.appendBatch(records)
	}
	return location{}, 0, err
}

func (w *logWriter) writeBatch(records []*logRecord) (byteCount int64, err error) {
	w.buffer = w.buffer[:0]
	if w.file == nil {
		w.id = packID{number: w.id.number + 1, marker: newMarker()}
		if w.file, err = w.disk.createFile(w.disk.getPackPath(w.id, ids.FileKey{})); err != nil {
			return 0, err
		}
		w.publishFile(w.file)
		w.syncedLength = 0
		w.buffer = appendPreamble(w.buffer, w.id)
	}
	endOffset, err := w.writeRecords(records)
	if err != nil {
		return 0, err
	}
	byteCount = endOffset - w.syncedLength
	if err := w.file.makeDurable(endOffset); err != nil {
		return 0, err
	}
	w.syncedLength = endOffset
	return byteCount, nil
}

func (w *logWriter) writeRecords(records []*logRecord) (endOffset int64, err error) {
	bufferOffset := w.syncedLength
	for _, record := range records {
		if len(w.buffer) >= writeLength {
			if err := w.file.writeBytes(w.buffer, bufferOffset); err != nil {
				return 0, err
			}
			bufferOffset += int64(len(w.buffer))
			w.buffer = w.buffer[:0]
			if err := w.file.startWriteback(bufferOffset); err != nil {
				return 0, err
			}
		}
		offset := bufferOffset + int64(len(w.buffer))
		record.location = location{pack: w.id, offset: uint32(offset)}
		record.syncedLength = uint32(w.syncedLength)
		w.buffer = record.appendEncoding(w.buffer)
	}
	return bufferOffset + int64(len(w.buffer)), w.file.writeBytes(w.buffer, bufferOffset)
}

// sealPack ends the active pack. A pack without a durable batch is removed, so that repeated
// failures do not accumulate files.
func (w *logWriter) sealPack() {
	if w.file == nil {
		return
	}
	err := errors.Join(w.redo.Checkpoint(), w.file.restoreIfUnlinked(w.syncedLength), w.file.Close())
	if w.syncedLength == 0 {
		err = errors.Join(err, w.disk.removeFile(w.file.path))
	}
	if err != nil {
		slog.Warn("cannot close a pack", "path", w.file.path, "error", err)
	}
	w.file = nil
	w.publishFile(nil)
}
