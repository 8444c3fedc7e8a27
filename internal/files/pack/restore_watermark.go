package pack

// A restored disk holds copies that cleanup has deleted since the backup, with the origins that they had then. So a copy
// whose upload time is not after the watermark, the store's clock when that disk was opened, counts as unconfirmed.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
)

const (
	watermarkFile = "restore-watermark"
	// watermarkLength includes the checksum.
	watermarkLength = 8 + ids.FileKeyLength + 8
)

var _, maxFileKey = GetBucketRange(ids.FileGroupCount-1, BucketCount-1)

// watermark is the content of watermarkFile.
type watermark struct {
	unixMicro int64
	// nextKey is the first key that cleanup has not examined since the restore, or maxFileKey.
	nextKey ids.FileKey
}

func (w watermark) isBefore(other watermark) bool {
	return w.unixMicro < other.unixMicro || w.unixMicro == other.unixMicro && ids.CompareFileKeys(w.nextKey, other.nextKey) < 0
}

func encodeWatermark(w watermark) []byte {
	data := append(binary.LittleEndian.AppendUint64(nil, uint64(w.unixMicro)), w.nextKey[:]...)
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

func parseWatermark(data []byte) (watermark, error) {
	if len(data) != watermarkLength || binary.LittleEndian.Uint64(data[watermarkLength-8:]) != xxh3.Hash(data[:watermarkLength-8]) {
		return watermark{}, fmt.Errorf("restore watermark has %d bytes, expected %d with a matching checksum", len(data), watermarkLength)
	}
	return watermark{int64(binary.LittleEndian.Uint64(data)), ids.FileKey(data[8:])}, nil
}

// restoreState is what a Store knows about restores of its disk.
type restoreState struct {
	// openUnixMicro is the store's clock at Open, which no earlier upload time exceeds.
	openUnixMicro int64
	isSuspected   atomic.Bool
	saved         atomic.Pointer[watermark]
	// saveSlot has capacity 1, and serializes the writes of watermarkFile.
	saveSlot chan struct{}
}

// loadWatermark must follow the replay. It replaces an unreadable file by a watermark that covers all copies.
func (s *Store) loadWatermark() {
	clock, loaded := s.index.progress, watermark{nextKey: maxFileKey}
	data, err := atomicfile.ReadFile(s.disk.fs, s.disk.getPath(watermarkFile))
	if err == nil {
		loaded, err = parseWatermark(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the restore watermark; all copies count as restored", "directory", s.disk.directory, "error", err)
		loaded = watermark{unixMicro: clock.startUnixMicro}
	}
	clock.raiseClock(loaded.unixMicro + 1) // A rebuild of the index sets the clock back.
	s.restore.openUnixMicro, s.restore.saveSlot = clock.startUnixMicro, make(chan struct{}, 1)
	s.restore.saved.Store(&loaded)
}

// advanceWatermark saves next, unless the saved watermark has reached it.
func (s *Store) advanceWatermark(next watermark) error {
	s.restore.saveSlot <- struct{}{}
	defer func() { <-s.restore.saveSlot }()
	if !s.restore.saved.Load().isBefore(next) {
		return nil
	}
	if err := atomicfile.WriteTo(s.disk.fs, s.disk.getPath(watermarkFile), encodeWatermark(next), atomicfile.Sync); err != nil {
		return fmt.Errorf("save the restore watermark: %w", err)
	}
	s.restore.saved.Store(&next)
	return nil
}

// MarkRestored durably makes each copy that the store held at Open unconfirmed, until it is uploaded or confirmed again.
func (s *Store) MarkRestored() error {
	return s.advanceWatermark(watermark{unixMicro: s.restore.openUnixMicro})
}

// SetRestoreSuspected has the effect of MarkRestored on origins while isSuspected is true. It saves nothing.
func (s *Store) SetRestoreSuspected(isSuspected bool) { s.restore.isSuspected.Store(isSuspected) }

// IsRestoreSuspected returns the last argument of SetRestoreSuspected.
func (s *Store) IsRestoreSuspected() bool { return s.restore.isSuspected.Load() }

// applyWatermark returns e with the origin as which it counts.
func (s *Store) applyWatermark(e entry) entry {
	if e.uploadUnixMicro <= s.restore.saved.Load().unixMicro || s.IsRestoreSuspected() && e.uploadUnixMicro <= s.restore.openUnixMicro {
		e.origin = max(e.origin, OriginUncertain)
	}
	return e
}

func (s *Store) describeEntry(e entry) Info {
	info := s.applyWatermark(e).getInfo()
	info.StoredOrigin = e.origin
	return info
}

// AddRestoredCandidates extends a result of ListCandidates by the restored copies among the next limit index entries,
// once the watermark is before queuedBefore. Cleanup then confirms or deletes them.
func (s *Store) AddRestoredCandidates(page *CandidatePage, queuedBefore time.Time, limit int) error {
	saved := s.restore.saved.Load()
	if saved.nextKey == maxFileKey || saved.unixMicro >= queuedBefore.UnixMicro() {
		return nil
	}
	files, err := s.index.listFiles(saved.nextKey, maxFileKey, limit+1, entry.hasCopy)
	if err != nil {
		return err
	}
	next := watermark{saved.unixMicro, maxFileKey}
	if len(files) > limit {
		page.HasMore, next.nextKey, files = true, files[limit].key, files[:limit]
	}
	for _, file := range files {
		if file.uploadUnixMicro <= saved.unixMicro {
			page.Keys, page.UnconfirmedKeys = append(page.Keys, file.key), append(page.UnconfirmedKeys, file.key)
		}
	}
	page.Cursor = append(page.Cursor, encodeWatermark(next)...)
	return nil
}
