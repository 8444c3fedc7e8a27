package pack

import (
	"errors"
	"log/slog"

	"serafin.example/store/internal/ids"
)

const (
	// paddingLength zeros follow a batch that extends the pack. The next batches then overwrite
	// allocated blocks, and their syncs write no file metadata. See journal/pack-sync-strategy.md.
	paddingLength = 256 << 10
	// maxPaddedBatchLength is the batch length above which writing the bytes twice costs more than
	// the metadata.
	maxPaddedBatchLength = paddingLength / 2
	// writeLength is the length at which a part of a batch is sent to the disk while the next is encoded.
	writeLength = 1 << 20
	// maxAppendAttempts limits how often one batch is rewritten because its pack was detached.
	maxAppendAttempts = 3
)

var padding [paddingLength]byte

// logRecord is a record to append. appendBatch sets location.
type logRecord struct {
	header
	payload  []byte
	location location
}

// logWriter appends batches of records to the active log pack. A pack is never written again after
// it is full, after an error or after a restart.
type logWriter struct {
	disk      *disk
	packBytes int64
	// onFailedBatch receives a pack that may hold records which never reach the index.
	onFailedBatch func(packID)
	id            packID
	// file is nil if the next batch starts a pack.
	file *diskFile
	// syncedLength is the end of the last batch; fileLength includes the padding.
	syncedLength, fileLength int64
	buffer                   []byte
}

// appendBatch makes records durable with one sync. It returns the end of the log and the number of
// bytes by which the log has grown.
func (w *logWriter) appendBatch(records []*logRecord) (logEnd location, byteCount int64, err error) {
	for range maxAppendAttempts {
		if byteCount, err = w.writeBatch(records); err == nil {
			logEnd = location{pack: w.id, offset: uint32(w.syncedLength)}
			if w.syncedLength >= w.packBytes {
				w.sealPack()
			}
			return logEnd, byteCount, nil
		}
		if w.file != nil && w.syncedLength > 0 {
			w.onFailedBatch(w.id)
		}
		// Overwriting the failed batch could leave some of its records after newer ones.
		w.sealPack()
		if !errors.Is(err, errDetached) {
			break
		}
		slog.Error("the active pack is lost; writing the batch to a new pack", "error", err)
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
		w.syncedLength, w.fileLength = 0, 0
		w.buffer = appendPreamble(w.buffer, w.id)
	}
	endOffset, err := w.writeRecords(records)
	if err != nil {
		return 0, err
	}
	byteCount = endOffset - w.syncedLength
	if endOffset > w.fileLength {
		w.fileLength = endOffset
		if byteCount <= maxPaddedBatchLength && endOffset < w.packBytes {
			length := min(paddingLength, w.packBytes-endOffset)
			if err := w.file.writeBytes(padding[:length], endOffset); err != nil {
				return 0, err
			}
			w.fileLength += length
		}
	}
	if err := w.file.makeDurable(w.fileLength); err != nil {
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
		payload := record.payload[:record.getPayloadLength()]
		w.buffer = append(appendHeader(w.buffer, w.id.marker, offset, &record.header, payload), payload...)
	}
	return bufferOffset + int64(len(w.buffer)), w.file.writeBytes(w.buffer, bufferOffset)
}

// sealPack ends the active pack. A pack without a durable batch is removed, so that repeated
// failures do not accumulate files.
func (w *logWriter) sealPack() {
	if w.file == nil {
		return
	}
	err := w.file.Close()
	if w.syncedLength == 0 {
		err = errors.Join(err, w.disk.removeFile(w.file.path))
	}
	if err != nil {
		slog.Warn("cannot close a pack", "path", w.file.path, "error", err)
	}
	w.file = nil
}
