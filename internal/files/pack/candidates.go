package pack

// The log is also the queue of cleanup candidates: every upload, renewal and repair appends a record,
// in order of time, so a cursor finds them all at no cost to the write.

import (
	"errors"
	"fmt"
	"time"

	"serafin.example/store/internal/base/ids"
)

// recordsPerCandidate bounds the records that a page reads, relative to its limit.
const recordsPerCandidate = 4

var errScanStopped = errors.New("scan stopped")

// CandidatePage holds keys that cleanup has not examined since they were written.
type CandidatePage struct {
	Keys []ids.FileKey
	// UnconfirmedKeys holds those of Keys whose copy has an unconfirmed origin.
	UnconfirmedKeys []ids.FileKey
	// DamagedKeys holds those of Keys whose copy is damaged.
	DamagedKeys []ids.FileKey
	// Cursor is the argument of AdvanceCandidates that removes Keys from the queue. It is valid until Close.
	Cursor  []byte
	HasMore bool
}

// ListCandidates returns the first limit candidates. It stops at the first record whose time is not
// before queuedBefore, and reads only record headers.
func (s *Store) ListCandidates(queuedBefore time.Time, limit int) (page CandidatePage, err error) {
	if err := s.index.packs.loadStates(); err != nil {
		return page, err
	}
	cursor := s.index.progress.getCleanupCursor()
	for recordCount := 0; ; recordCount++ {
		if page.HasMore = len(page.Keys) >= limit || recordCount >= recordsPerCandidate*limit; page.HasMore {
			break
		}
		var h *header
		if h, cursor, err = s.findNextRecord(cursor); err != nil {
			return CandidatePage{}, err
		}
		isQueued := h != nil && !h.isExamined && h.kind != kindDelete && h.kind != kindObsolete
		if h == nil || isQueued && h.uploadUnixMicro >= queuedBefore.UnixMicro() {
			break
		}
		if isQueued {
			current, err := s.index.getEntry(h.key)
			if err != nil {
				return CandidatePage{}, err
			}
			if current.hasCopy() || h.kind == kindCandidate {
				page.Keys = append(page.Keys, h.key)
			}
			if current.isDamaged {
				page.DamagedKeys = append(page.DamagedKeys, h.key)
			}
			if !current.origin.IsConfirmed() {
				page.UnconfirmedKeys = append(page.UnconfirmedKeys, h.key)
			}
		}
		cursor.offset += uint32(h.getRecordLength())
	}
	expeditedKeys, _ := s.expeditedKeys.takeKeys(limit - len(page.Keys))
	page.Keys = append(page.Keys, expeditedKeys...)
	page.HasMore = page.HasMore || len(page.Keys) >= limit
	page.Cursor = appendLocation(nil, cursor)
	return page, nil
}

// ExpediteCandidates makes ListCandidates return keys once, without waiting for the earlier records of the queue. It is not durable, and may drop keys.
func (s *Store) ExpediteCandidates(keys []ids.FileKey) { s.expeditedKeys.addKeys(keys...) }

// findNextRecord returns the first intact header at or after start and its location, or nil and the end of the log.
func (s *Store) findNextRecord(start location) (*header, location, error) {
	for {
		state, _ := s.index.packs.getState(start.pack)
		if int64(start.offset) < state.length {
			h, offset, err := s.findHeader(start)
			if err != nil || h != nil && offset < state.length {
				return h, location{pack: start.pack, offset: uint32(offset)}, err
			}
			start.offset = uint32(state.length)
		}
		later := s.index.packs.listPacks(start.pack)
		if len(later) == 0 {
			return nil, start, nil
		}
		// The pack may have grown before its successor was created.
		if state, _ = s.index.packs.getState(start.pack); int64(start.offset) >= state.length {
			start = location{pack: later[0], offset: preambleLength}
		}
	}
}

func (s *Store) readHeader(start location) (h header, isValid bool) {
	offset := int64(start.offset)
	data, err := s.files.readBytes(start.pack, ids.FileKey{}, offset, headerLength)
	if err != nil {
		return h, false
	}
	return parseHeader(data.Data, start.pack.marker, offset)
}

// findHeader returns nil if the pack is missing or has no intact record from start on.
func (s *Store) findHeader(start location) (found *header, foundOffset int64, err error) {
	if h, isValid := s.readHeader(start); isValid {
		return &h, int64(start.offset), nil
	}
	file, err := s.disk.openFile(s.disk.getPackPath(start.pack, ids.FileKey{}))
	if err == nil {
		defer file.Close()
		_, err = scanRecords(file, start.pack.marker, int64(start.offset), func(h *header, offset int64, _ []byte) error {
			found, foundOffset = h, offset
			return errScanStopped
		})
	}
	if errors.Is(err, errScanStopped) || isDamage(err) {
		err = nil
	}
	return found, foundOffset, err
}

// AdvanceCandidates removes the candidates before cursor from the queue. A crash may bring them back.
func (s *Store) AdvanceCandidates(cursor []byte) error {
	if len(cursor) != locationLength && len(cursor) != locationLength+watermarkLength {
		return fmt.Errorf("candidate cursor has %d bytes, expected %d or %d", len(cursor), locationLength, locationLength+watermarkLength)
	}
	s.index.progress.advanceCleanupCursor(parseLocation(cursor))
	if len(cursor) == locationLength {
		return nil
	}
	next, err := parseWatermark(cursor[locationLength:])
	if err != nil {
		return err
	}
	return s.advanceWatermark(next)
}

// AddCandidates durably appends keys to the queue, whether or not their files are held.
func (s *Store) AddCandidates(keys []ids.FileKey, queueTime time.Time) error {
	records := make([]*logRecord, len(keys))
	for index, key := range keys {
		records[index] = &logRecord{header: header{kind: kindCandidate, key: key, uploadUnixMicro: queueTime.UnixMicro()}}
	}
	return s.runTask(func(c *committer) error { return c.appendRecords(records, func(*logRecord) error { return nil }) })
}

// UnconfirmCopies durably gives OriginUncertain to those of copies that are confirmed and still have the listed upload time,
// and queues them as candidates.
func (s *Store) UnconfirmCopies(copies []Copy) error {
	if len(copies) == 0 {
		return nil
	}
	return s.runTask(func(c *committer) error {
		var records []*logRecord
		for _, held := range copies {
			current, err := s.index.getEntry(held.Key)
			if err != nil {
				return err
			}
			if current.hasCopy() && current.origin.IsConfirmed() && current.uploadUnixMicro == held.UploadTime.UnixMicro() {
				records = append(records, &logRecord{header: header{kind: kindRenewal, key: held.Key, size: current.size, uploadUnixMicro: current.uploadUnixMicro, origin: OriginUncertain}})
			}
		}
		return c.appendRecords(records, s.applyAppendedRecord)
	})
}

// ConfirmFiles durably gives the unconfirmed copies of keys OriginConfirmed. It queues no candidate, and raises
// an upload time only to just after the restore watermark.
func (s *Store) ConfirmFiles(keys []ids.FileKey) error {
	requests := make([]*request, len(keys))
	for index, key := range keys {
		requests[index] = new(request)
		requests[index].header = header{kind: kindRenewal, key: key, uploadUnixMicro: s.restore.saved.Load().unixMicro + 1, origin: OriginConfirmed, isExamined: true}
	}
	return s.commitAndWait(requests...)
}
