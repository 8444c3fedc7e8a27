package pack

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"serafin.example/store/internal/base/ids"
)

// The redo can extend a truncated log pack to its full length, with zeros in place of the lost records.
// An empty file in truncatedDirectory then stands for the short length, until compaction has removed the pack.

// recordTruncation must precede the write that extends the pack.
func (d *disk) recordTruncation(id packID) error {
	slog.Error("a pack is shorter than its records in the write-ahead log imply", "path", d.getPackPath(id, ids.FileKey{}))
	return d.createEmptyFile(d.getPath(truncatedDirectory, getLogPackName(id)))
}

// markTruncatedPacks makes the scrub verify the files of the packs that were passed to recordTruncation.
func (s *Store) markTruncatedPacks() error {
	names, err := s.disk.fs.List(s.disk.getPath(truncatedDirectory))
	if err != nil {
		return fmt.Errorf("list truncated packs: %w", err)
	}
	for _, name := range names {
		id, isValid := parseLogPackName(name)
		if !isValid {
			continue
		}
		if _, err := s.disk.statPath(s.disk.getPackPath(id, ids.FileKey{})); !errors.Is(err, fs.ErrNotExist) {
			s.index.packs.markDamaged(id)
		} else if err := s.disk.removeFile(s.disk.getPath(truncatedDirectory, name)); err != nil {
			return err
		}
	}
	return nil
}
