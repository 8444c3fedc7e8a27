package multiraft

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/logqueue"
)

const (
	// The block cache includes the memtables, for which Pebble reserves space in the cache. If they leave
	// none, every lookup reads its Bloom filters and index blocks from the file system again.
	memTablesPerCache = 8
	// A flush takes a memtable's size at once. That must be a small part of the disk's reserve of 5%.
	minMemTablesPerDisk = 320
	minMemTableSize     = 1 << 20
	// bloomBitsPerKey gives about 1% false positives.
	bloomBitsPerKey = 10
	// readOnlyCacheBytes fits the smallest machine. A read-only DB is only inspected.
	readOnlyCacheBytes = 64 << 20
)

// DefaultCacheBytes suits a node with at least 4 GiB of memory.
const DefaultCacheBytes = 512 << 20

// OpenDB opens or creates a node's records DB. A failed write or fsync of its WAL or manifest, and
// detected corruption, end the process with exit status 1: after a failed fsync the kernel may have
// dropped the dirty pages, so a retry would prove nothing.
func OpenDB(fs vfs.FS, directory string, cacheBytes int64, adjustments ...func(*pebble.Options)) (*pebble.DB, error) {
	options := newDBOptions(fs, cacheBytes)
	if usage, err := fs.GetDiskUsage(directory); err == nil {
		options.MemTableSize = min(options.MemTableSize, max(usage.TotalBytes/minMemTablesPerDisk, minMemTableSize))
	}
	for _, adjust := range adjustments {
		adjust(options)
	}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open records DB in %q: %w", directory, err)
	}
	return db, nil
}

// OpenReadOnlyDB opens a records DB without changing it. Its reads return a damaged or missing table as an error.
func OpenReadOnlyDB(fs vfs.FS, directory string) (*pebble.DB, error) {
	return OpenDB(fs, directory, readOnlyCacheBytes, func(options *pebble.Options) {
		options.ReadOnly, options.DisableConsistencyCheck = true, true
		options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {}
	})
}

func newDBOptions(fs vfs.FS, cacheBytes int64) *pebble.Options {
	memTableSize := cacheBytes / memTablesPerCache
	options := &pebble.Options{
		FS:                  nonPreallocatingFS{fs},
		FormatMajorVersion:  pebble.FormatTableFormatV6,
		Cleaner:             deletingCleaner{pebble.DeleteCleaner{}, recyclingSwitch{}},
		Logger:              pebbleLogger{},
		CacheSize:           memTablesPerCache * memTableSize,
		MemTableSize:        uint64(memTableSize),
		MaxManifestFileSize: manifestRotationBytes,
		// A write stall stops every group of the node, so these limits are far above the defaults of 2
		// and 12. Installing a snapshot alone adds two entries to the memtable queue.
		MemTableStopWritesThreshold: 6,
		L0StopWritesThreshold:       200,
		LBaseMaxBytes:               8 * memTableSize,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, 3 },
	}
	options.TargetFileSizes[0] = memTableSize / 8
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	}
	options.Experimental.CompactionScheduler = newCompactionScheduler()
	options.EnsureDefaults()
	return options
}

type pebbleLogger struct{}

func (pebbleLogger) Infof(format string, arguments ...any) {
	slog.Debug("records DB", "event", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Errorf(format string, arguments ...any) {
	slog.Error("records DB", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would report the failed commit as successful.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	slog.Error("records DB failed, so the node stops", "error", fmt.Sprintf(format, arguments...))
	logqueue.ExitProcess()
}

// record is a protobuf message that is stored as a value.
type record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// putRecord encodes value directly into batch.
func putRecord(batch *pebble.Batch, key []byte, value record) error {
	operation := batch.SetDeferred(len(key), value.SizeVT())
	copy(operation.Key, key)
	if _, err := value.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// getRecord returns an error that wraps pebble.ErrNotFound if key is absent.
func getRecord(db *pebble.DB, key []byte, value record) error {
	encoded, closer, err := db.Get(key)
	if err == nil {
		err = errors.Join(value.UnmarshalVT(encoded), closer.Close())
	}
	if err != nil {
		return fmt.Errorf("read key %x: %w", key, err)
	}
	return nil
}

// commitBatch commits the writes that fill adds to a new batch.
func commitBatch(db *pebble.DB, options *pebble.WriteOptions, fill func(*pebble.Batch) error) error {
	batch := db.NewBatch()
	err := fill(batch)
	if err == nil {
		err = batch.Commit(options)
	}
	return errors.Join(err, batch.Close())
}

func newIterator(db *pebble.DB, keys pebble.KeyRange) (*pebble.Iterator, error) {
	return db.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
}

// scanRange calls visit for each key in keys, until visit returns false or an error.
func scanRange(db *pebble.DB, keys pebble.KeyRange, visit func(key, value []byte) (bool, error)) error {
	iterator, err := newIterator(db, keys)
	if err != nil {
		return err
	}
	for hasNext := iterator.First(); hasNext; hasNext = hasNext && err == nil && iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			hasNext, err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

func deleteRange(batch *pebble.Batch, keys pebble.KeyRange) error {
	return batch.DeleteRange(keys.Start, keys.End, nil)
}
