// Package anchor keeps a few numbers about a process's data directory in a file outside it, so that a start on an old or
// empty directory is detected without any other process. journal/anchor-file.md gives the reasons and the limits.
//
// No failure of the file is fatal. A record that is missing, damaged or another process's reads as zeros, and a
// StampedFile that has missed a write counts as a restored copy.
package anchor

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/syncutil"
)

const (
	// The file is an array of slots: a Record and its checksum, in little-endian order. No slot spans two sectors.
	recordSize = 24
	slotSize   = recordSize + 8
	// syncInterval is the least time between two syncs, and bounds the writes that a power loss can undo.
	syncInterval = time.Second
)

// Record is the unit that is written and verified.
type Record [3]uint64

// File is safe for concurrent use.
type File struct {
	// file is a nil *os.File if it could not be opened. Its methods then return errors.
	file interface {
		io.ReaderAt
		io.WriterAt
		io.Closer
		Sync() error
	}
	readIdentity func() Identity
	// remove durably deletes the file, unless it could not be opened.
	remove     func() error
	ownerHash  uint64
	wakeSyncer chan struct{}
	stop       context.CancelFunc
	syncer     sync.WaitGroup
	hasFailed  atomic.Bool
	// onSyncFailure may be nil, and may write to the file.
	onSyncFailure atomic.Pointer[func()]
}

// Open is OpenOn for the operating system.
func Open(path, owner string) *File { return OpenOn(vfs.Default, ReadSystemIdentity, path, owner) }

// OpenOn creates the file if necessary. owner identifies the process among those of all clusters.
func OpenOn(fileSystem vfs.FS, identify Identifier, path, owner string) *File {
	file, err := atomicfile.OpenPrivate(fileSystem, path)
	ctx, stop := context.WithCancel(context.Background())
	f := &File{file: file, ownerHash: xxh3.HashString(owner), wakeSyncer: make(chan struct{}, 1), stop: stop}
	f.readIdentity = func() Identity { return identify(file) }
	f.remove = func() error {
		return errors.Join(fileSystem.Remove(path), atomicfile.SyncPath(fileSystem, filepath.Dir(path)))
	}
	if err != nil {
		f.file, f.readIdentity, f.remove = (*os.File)(nil), func() Identity { return Identity{} }, func() error { return nil }
	}
	f.recordError(err)
	f.syncer.Go(func() { f.runSyncer(ctx) })
	return f
}

// Close makes all records durable.
func (f *File) Close() {
	f.stop()
	f.syncer.Wait()
	f.syncFile()
	f.recordError(f.file.Close())
}

// ReadRecord returns zeros unless the slot at index is intact.
func (f *File) ReadRecord(index int) (record Record) {
	var slot [slotSize]byte
	if _, err := f.file.ReadAt(slot[:], int64(index)*slotSize); err != nil || binary.LittleEndian.Uint64(slot[recordSize:]) != f.computeChecksum(index, &slot) {
		return Record{}
	}
	for field := range record {
		record[field] = binary.LittleEndian.Uint64(slot[8*field:])
	}
	return record
}

// WriteRecord does not wait for the disk. The record survives the end of the process at once.
func (f *File) WriteRecord(index int, record Record) { f.recordError(f.writeSlot(index, record)) }

func (f *File) writeSlot(index int, record Record) error {
	var slot [slotSize]byte
	for field, value := range record {
		binary.LittleEndian.PutUint64(slot[8*field:], value)
	}
	binary.LittleEndian.PutUint64(slot[recordSize:], f.computeChecksum(index, &slot))
	_, err := f.file.WriteAt(slot[:], int64(index)*slotSize)
	syncutil.Notify(f.wakeSyncer)
	return err
}

func (f *File) computeChecksum(index int, slot *[slotSize]byte) uint64 {
	return xxh3.HashSeed(slot[:recordSize], f.ownerHash+uint64(index))
}

func (f *File) runSyncer(ctx context.Context) {
	for ; ; _ = clock.Sleep(ctx, syncInterval) {
		select {
		case <-ctx.Done():
			return
		case <-f.wakeSyncer:
			f.syncFile()
		}
	}
}

func (f *File) syncFile() {
	err := f.file.Sync()
	f.recordError(err)
	if handler := f.onSyncFailure.Load(); err != nil && handler != nil {
		(*handler)()
		f.recordError(f.file.Sync())
	}
}

func (f *File) recordError(err error) {
	if err != nil && !f.hasFailed.Swap(true) {
		slog.Warn("cannot write the anchor file, so only other processes can detect an old data directory", "error", err)
	}
}
