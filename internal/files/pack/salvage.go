package pack

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"serafin.example/store/internal/base/ids"
)

// packReplay applies the records of one log pack to the index.
type packReplay struct {
	*Store
	checkpointer *checkpointer
	file         *diskFile
	id           packID
	// isRebuild means that the lost index may have listed any record, so none counts as a torn write.
	isRebuild bool
	// skipped holds the damaged ranges that no later record has yet proven to have been durable.
	skipped []skippedRange
}

func (r *packReplay) visitRecord(h *header, offset int64, _ []byte) error {
	if err := r.keepSkippedRanges(int64(h.syncedLength)); err != nil {
		return err
	}
	if err := r.replayRecord(h, location{pack: r.id, offset: uint32(offset)}); err != nil {
		return err
	}
	length := h.getRecordLength()
	r.checkpointer.advanceLog(location{pack: r.id, offset: uint32(offset + length)}, length)
	return r.checkpointer.startIfDue()
}

func (r *packReplay) keepSkippedRanges(syncedLength int64) error {
	for ; len(r.skipped) > 0 && (r.isRebuild || r.skipped[0].offset < syncedLength); r.skipped = r.skipped[1:] {
		if err := r.keepSkippedRange(r.file, r.id, r.skipped[0]); err != nil {
			return err
		}
	}
	return nil
}

// keepSkippedRange keeps compaction from dropping bytes that the replay could not verify, which may be
// the last copy of a file.
func (s *Store) keepSkippedRange(file *diskFile, id packID, skipped skippedRange) error {
	if skipped.header != nil && skipped.header.kind == kindFile {
		s.index.packs.extendPack(location{pack: id, offset: uint32(skipped.endOffset)})
		return s.indexDamagedCopy(skipped.header, location{pack: id, offset: uint32(skipped.offset)})
	}
	// Without a header no index entry can name the bytes.
	saved, err := s.disk.createFile(s.disk.getPath(damagedDirectory, fmt.Sprintf(logPackNameFormat+".%d", id.number, id.marker, skipped.offset)))
	if err != nil {
		return err
	}
	slog.Error("saving the bytes of records with damaged headers", "pack", s.disk.getPackPath(id, ids.FileKey{}), "path", saved.path)
	_, err = io.Copy(saved, io.LimitReader(&sectorReader{file: file, offset: skipped.offset}, skipped.endOffset-skipped.offset))
	return errors.Join(err, saved.Sync(), saved.Close())
}

// indexDamagedCopy does nothing if the index has another copy of the file.
func (s *Store) indexDamagedCopy(h *header, recordLocation location) error {
	previous, err := s.index.getEntry(h.key)
	if err != nil || previous.hasCopy() {
		return err
	}
	s.index.applyRecord(h, recordLocation, previous)
	_, err = s.index.setDamaged(h.key, previous.applyRecord(h, recordLocation).location, true)
	return err
}
