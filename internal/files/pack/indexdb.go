package pack

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/ids"
)

// Key prefixes of the index, in sort order.
const (
	checkpointPrefix = 'c' // format version, the end of the indexed log and the progress
	entryPrefix      = 'f' // followed by the file key
	packPrefix       = 'p' // followed by the number and the marker of a log pack
	summaryPrefix    = 's' // followed by the file group
)

const (
	indexCacheBytes    = 32 << 20
	indexMaxOpenFiles  = 256
	indexMemTableBytes = 64 << 10 // never written: checkpoints are ingested
	filterBitsPerKey   = 10
)

// checkpoint is the set of index changes that the log up to logEnd has caused since the previous one.
type checkpoint struct {
	logEnd   location
	progress []byte
	groups   []groupCheckpoint
	// packs holds nil for a removed pack.
	packs map[packID]*packState
	// finished is closed once the first attempt to write the checkpoint has set err.
	finished chan struct{}
	err      error
}

type groupCheckpoint struct {
	group     ids.FileGroup
	entries   map[ids.FileKey]entry
	summaries []byte
}

// indexDB is the durable part of the index. Each checkpoint is one atomically ingested table, so
// entries, summaries and log position always agree.
type indexDB struct {
	disk    *disk
	options *pebble.Options
	// mutex protects the use of db against close.
	mutex   sync.RWMutex
	db      *pebble.DB
	lookups iteratorPool
}

// openIndexDB opens or creates the index. onCorruption is called when Pebble reads a damaged table.
func openIndexDB(d *disk, onCorruption func(error)) (*indexDB, error) {
	options := &pebble.Options{
		FS:                 d.fs,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		CacheSize:          indexCacheBytes,
		MemTableSize:       indexMemTableBytes,
		MaxOpenFiles:       indexMaxOpenFiles,
		Logger:             pebbleLogger{disk: d},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { onCorruption(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// The default scheduler wakes every 100 ms only to notice a changed concurrency limit. The limit
	// is constant here, and an idle store must not wake.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.EnsureDefaults()
	db, err := pebble.Open(d.getPath(indexDirectory), options)
	if err != nil {
		return nil, fmt.Errorf("open index: %w", err)
	}
	if err := checkSequenceNumbers(db); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &indexDB{disk: d, options: options, db: db}, nil
}

// checkSequenceNumbers fails if the manifest has lost the record with the last sequence number, which Pebble
// takes for a torn write. Earlier checkpoints would then hide later ones.
func checkSequenceNumbers(db *pebble.DB) error {
	snapshot := db.NewSnapshot()
	next := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next {
			err = fmt.Errorf("index table %s has sequence number %d, expected less than %d", table.FileNum, table.LargestSeqNum, next)
		}
	}
	return errors.Join(err, snapshot.Close())
}

func (x *indexDB) close() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.lookups.invalidateIterators()
	db := x.db
	x.db = nil
	return db.Close()
}

// useIterator calls use with an iterator that is closed afterwards.
func (x *indexDB) useIterator(options *pebble.IterOptions, use func(*pebble.Iterator) error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.db == nil {
		return ErrClosed
	}
	iterator, err := x.db.NewIter(options)
	if err != nil {
		return fmt.Errorf("read index: %w", err)
	}
	if err := errors.Join(use(iterator), iterator.Close()); err != nil {
		return fmt.Errorf("read index: %w", err)
	}
	return nil
}

// getEntry returns the zero entry for an absent file.
func (x *indexDB) getEntry(key ids.FileKey) (e entry, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.db == nil {
		return entry{}, ErrClosed
	}
	iterator, generation := x.lookups.takeIterator()
	if iterator == nil {
		// Most lookups are for new files. DB.Get would skip the Bloom filters of the largest level.
		if iterator, err = x.db.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return entry{}, fmt.Errorf("read index: %w", err)
		}
	}
	if iterator.SeekPrefixGE(appendEntryKey(nil, key)) {
		e, err = parseEntry(iterator.Value())
	}
	if err := errors.Join(err, x.lookups.returnIterator(iterator, generation)); err != nil {
		return entry{}, fmt.Errorf("read index: %w", err)
	}
	return e, nil
}

// visitEntries calls visit for the keys from start to end inclusive, until it returns false.
func (x *indexDB) visitEntries(start, end ids.FileKey, visit func(ids.FileKey, entry) bool) error {
	bounds := &pebble.IterOptions{LowerBound: appendEntryKey(nil, start), UpperBound: append(appendEntryKey(nil, end), 0)}
	return x.useIterator(bounds, func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			e, err := parseEntry(iterator.Value())
			if err != nil || !visit(ids.FileKey(iterator.Key()[1:]), e) {
				return err
			}
		}
		return nil
	})
}

// loadCheckpoint loads the summaries into target and returns the end of the indexed log, which is
// the zero location for a new index.
func (x *indexDB) loadCheckpoint(target *index) (logEnd location, err error) {
	err = x.useIterator(nil, func(iterator *pebble.Iterator) (err error) {
		if !iterator.First() {
			return nil
		}
		value := iterator.Value()
		if !bytes.Equal(iterator.Key(), []byte{checkpointPrefix}) {
			return fmt.Errorf("the first key %x is not that of a checkpoint", iterator.Key())
		}
		if len(value) != 1+locationLength+progressLength || value[0] != formatVersion {
			return fmt.Errorf("%w: checkpoint %x is not of version %d", errUnsupportedVersion, value, formatVersion)
		}
		logEnd = parseLocation(value[1:])
		target.progress.restoreState(value[1+locationLength:])
		for isValid := iterator.SeekGE([]byte{summaryPrefix}); isValid && err == nil; isValid = iterator.Next() {
			group := binary.BigEndian.Uint16(iterator.Key()[1:])
			target.groups[group].buckets, err = parseBucketSummaries(iterator.Value())
		}
		return err
	})
	return logEnd, err
}

// writeCheckpoint may be repeated after ErrDiskFull. Any other error is fatal.
func (x *indexDB) writeCheckpoint(c *checkpoint) error {
	if err := x.disk.getFatalError(); err != nil {
		return err
	}
	path := x.disk.getPath(checkpointFile)
	err := x.writeTable(path, c)
	if err == nil {
		err = x.db.Ingest(context.Background(), []string{path})
		x.lookups.invalidateIterators()
	}
	if err == nil {
		return nil
	}
	_ = x.disk.fs.Remove(path) // frees space only; the next checkpoint replaces the file
	if err = describeWriteError(path, err); errors.Is(err, ErrDiskFull) {
		return err
	}
	return x.disk.reportFatal(err)
}

func (x *indexDB) writeTable(path string, c *checkpoint) (err error) {
	file, err := x.disk.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackLength})
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), x.options.MakeWriterOptions(0, x.db.TableFormat()))
	defer func() { err = errors.Join(err, table.Close()) }()
	if err := table.Set([]byte{checkpointPrefix}, append(appendLocation([]byte{formatVersion}, c.logEnd), c.progress...)); err != nil {
		return err
	}
	for _, group := range c.groups {
		if err := writeEntries(table, group.entries); err != nil {
			return err
		}
	}
	if err := writePackStates(table, c.packs); err != nil {
		return err
	}
	for _, group := range c.groups {
		if err := table.Set(binary.BigEndian.AppendUint16([]byte{summaryPrefix}, uint16(group.group)), group.summaries); err != nil {
			return err
		}
	}
	return nil
}

func writeEntries(table *sstable.Writer, entries map[ids.FileKey]entry) (err error) {
	var encodedKey, encodedEntry []byte
	for _, key := range slices.SortedFunc(maps.Keys(entries), ids.CompareFileKeys) {
		encodedKey = appendEntryKey(encodedKey[:0], key)
		if e := entries[key]; e.hasCopy() {
			encodedEntry = appendEntry(encodedEntry[:0], e)
			err = table.Set(encodedKey, encodedEntry)
		} else {
			err = table.Delete(encodedKey)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func appendEntryKey(buffer []byte, key ids.FileKey) []byte {
	return append(append(slices.Grow(buffer, 1+len(key)), entryPrefix), key[:]...)
}

type pebbleLogger struct{ disk *disk }

func (pebbleLogger) Infof(format string, arguments ...any) {
	slog.Debug("pack index", "message", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Errorf(format string, arguments ...any) {
	slog.Error("pack index", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would continue as if the operation had succeeded.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(l.disk.reportFatal(fmt.Errorf("pack index: %s", fmt.Sprintf(format, arguments...))))
}
