package auditlog

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/syncutil"
)

const (
	// SpoolFileName is the file in each of Options.SpoolDirectories.
	SpoolFileName = "audit-spool.json"
	// The spool is full at maxSpooledCount records, or at maxSpooledDetailSize bytes of their details.
	maxSpooledCount      = 1000
	maxSpooledDetailSize = 1 << 20
	// maxAttemptAge bounds the time by which a record precedes a later attempt that shares it.
	maxAttemptAge = 10 * time.Minute
)

// spool keeps records on this node until both sites have them.
type spool struct {
	fileSystem vfs.FS
	copies     []*spoolCopy
	// mutex guards entries and their fields, and is never held during I/O.
	mutex   sync.Mutex
	entries map[string]*spoolEntry
}

type spoolCopy struct {
	path  string
	mutex syncutil.ChannelMutex
}

type spoolEntry struct {
	record Record
	// requestCount counts the running requests, which may still set the outcome.
	requestCount int
	// hasUnknownAttempt means that a request of this record may have taken effect, whatever a later one gets.
	hasUnknownAttempt bool
	// changed wakes the delivery. nextAttempt is closed when a delivery attempt with the present record has ended.
	changed, nextAttempt chan struct{}
}

func openSpool(fileSystem vfs.FS, directories []string) *spool {
	s := &spool{fileSystem: fileSystem, entries: map[string]*spoolEntry{}}
	for _, directory := range directories {
		path := filepath.Join(directory, SpoolFileName)
		s.copies = append(s.copies, &spoolCopy{path: path})
		var records []Record
		if err := atomicfile.ReadChecked(fileSystem, path, &records); err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Error("cannot read a copy of the spooled audit records", "error", err)
		}
		for _, record := range records {
			if s.entries[record.ID] == nil || record.Outcome != Unknown {
				s.entries[record.ID] = newSpoolEntry(record)
			}
		}
	}
	return s
}

func newSpoolEntry(record Record) *spoolEntry {
	return &spoolEntry{record: record, changed: make(chan struct{}, 1), nextAttempt: make(chan struct{})}
}

func (s *spool) listEntries() []*spoolEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.entries))
}

// beginRequest returns a nil entry only if the spool is full and needsShards is set. Any other request may be the one that
// lets the spool drain, so a full spool takes it, but once for all its attempts. firstAttempt is nil unless the entry is new.
func (s *spool) beginRequest(record Record, needsShards bool) (entry *spoolEntry, firstAttempt <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry = s.entries[record.ID]; entry == nil && s.isFull() {
		if needsShards {
			return nil, nil
		}
		if entry = s.findFailedAttempt(record); entry != nil {
			entry.hasUnknownAttempt = true
		}
	}
	if entry == nil {
		entry = newSpoolEntry(record)
		s.entries[record.ID], firstAttempt = entry, entry.nextAttempt
	}
	entry.requestCount++
	return entry, firstAttempt
}

func (s *spool) isFull() bool {
	detailSize := 0
	for _, entry := range s.entries {
		detailSize += len(entry.record.Detail)
	}
	return len(s.entries) >= maxSpooledCount || detailSize >= maxSpooledDetailSize
}

// findFailedAttempt returns the entry of a recent equal request that has ended with an unknown outcome, or nil.
func (s *spool) findFailedAttempt(record Record) *spoolEntry {
	for _, entry := range s.entries {
		if r := entry.record; entry.requestCount == 0 && r.Outcome == Unknown && record.Time.Sub(r.Time) < maxAttemptAge &&
			r.TokenID == record.TokenID && r.Operation == record.Operation && r.Target == record.Target && r.Detail == record.Detail {
			return entry
		}
	}
	return nil
}

func (s *spool) getRecord(entry *spoolEntry) Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return entry.record
}

func (s *spool) finishRequest(entry *spoolEntry, outcome Outcome) (nextAttempt <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.requestCount--; outcome == Succeeded || outcome == Refused && !entry.hasUnknownAttempt {
		entry.record.Outcome = outcome
	}
	syncutil.Notify(entry.changed)
	return entry.nextAttempt
}

// beginAttempt returns the record to deliver, and the channel that the caller closes afterwards.
func (s *spool) beginAttempt(entry *spoolEntry) (record Record, attempt chan<- struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attempt, entry.nextAttempt = entry.nextAttempt, make(chan struct{})
	return entry.record, attempt
}

// removeIfFinal removes entry if delivered is its last state.
func (s *spool) removeIfFinal(entry *spoolEntry, delivered Record) (isRemoved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.requestCount > 0 || entry.record.Outcome != delivered.Outcome {
		return false
	}
	delete(s.entries, delivered.ID)
	close(entry.nextAttempt)
	return true
}

// writeCopy makes the present entries durable in target.
func (s *spool) writeCopy(target *spoolCopy) error {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	var records []Record
	s.mutex.Lock()
	for _, entry := range s.entries {
		records = append(records, entry.record)
	}
	s.mutex.Unlock()
	return atomicfile.WriteChecked(s.fileSystem, target.path, records)
}
