package pack

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
)

// Names in the store's directory.
const (
	lockFile           = "LOCK"
	rebuildFile        = "REBUILD"
	checkpointFile     = "checkpoint.tmp"
	restoreFile        = "restore.tmp"
	indexDirectory     = "index"
	logDirectory       = "log"
	streamedDirectory  = "streamed"
	pendingDirectory   = "pending"
	damagedDirectory   = "damaged"
	truncatedDirectory = "truncated"

	logPackNameFormat = "%010d-%016x.pack"
	// packsPerDirectory keeps the directory listings at start-up short.
	packsPerDirectory = 4096
)

// disk is the store's directory: its file names, its free space and its fatal error state.
type disk struct {
	fs         vfs.FS
	directory  string
	onFatal    func(error)
	fatalError atomic.Pointer[error]
	// chargedBytes is the total length of the running writes of RunChargedWrite.
	chargedBytes atomic.Int64
	// compactionBytes, if positive, is the space outside the reserve that the running compaction still needs.
	compactionBytes atomic.Int64
}

func (d *disk) getPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.directory}, names...)...)
}

// getPackPath uses key only for a streamed pack.
func (d *disk) getPackPath(id packID, key ids.FileKey) string {
	if id.isStreamed() {
		return d.getPath(streamedDirectory, strconv.Itoa(int(key.GetGroup())), getStreamedName(key, id.marker)+".pack")
	}
	return d.getPath(logDirectory, strconv.Itoa(int(id.number/packsPerDirectory)), getLogPackName(id))
}

func getLogPackName(id packID) string { return fmt.Sprintf(logPackNameFormat, id.number, id.marker) }

func parseLogPackName(name string) (id packID, isValid bool) {
	_, err := fmt.Sscanf(name, logPackNameFormat, &id.number, &id.marker)
	return id, err == nil && id.number > 0 && name == getLogPackName(id)
}

func getStreamedName(key ids.FileKey, marker uint64) string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(key[:], marker))
}

func parseStreamedName(name string) (key ids.FileKey, marker uint64, isValid bool) {
	data, err := hex.DecodeString(name)
	if err != nil || len(data) != len(key)+8 {
		return key, 0, false
	}
	return ids.FileKey(data), binary.BigEndian.Uint64(data[len(key):]), true
}

func newMarker() uint64 {
	var data [8]byte
	_, _ = rand.Read(data[:]) // documented never to fail
	return binary.LittleEndian.Uint64(data[:]) | 1
}

// listLogPacks returns the log packs from number firstNumber on, in order.
func (d *disk) listLogPacks(firstNumber uint32) ([]packID, error) {
	subdirectories, err := d.fs.List(d.getPath(logDirectory))
	if err != nil {
		return nil, err
	}
	var packs []packID
	for _, subdirectory := range subdirectories {
		if number, err := strconv.Atoi(subdirectory); err != nil || number < int(firstNumber/packsPerDirectory) {
			continue
		}
		names, err := d.fs.List(d.getPath(logDirectory, subdirectory))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if id, isValid := parseLogPackName(name); isValid && id.number >= firstNumber {
				packs = append(packs, id)
			}
		}
	}
	slices.SortFunc(packs, comparePacks)
	return packs, nil
}

// makeDirectory durably creates path and its missing ancestors.
func (d *disk) makeDirectory(path string) error {
	parent := d.fs.PathDir(path)
	if _, err := d.fs.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := d.makeDirectory(parent); err != nil {
			return err
		}
	}
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return describeWriteError(path, err)
	}
	return d.syncDirectory(parent)
}

// syncDirectory treats a failed fsync as fatal, but not a directory that cannot be opened.
func (d *disk) syncDirectory(path string) error {
	err := atomicfile.SyncPath(d.fs, path)
	if errors.Is(err, atomicfile.ErrSyncFailed) {
		return d.checkSync(path, err)
	}
	return err
}

// createFile creates an empty file whose directory entry is durable.
func (d *disk) createFile(path string) (*diskFile, error) {
	if err := d.makeDirectory(d.fs.PathDir(path)); err != nil {
		return nil, err
	}
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, describeWriteError(path, err)
	}
	if err := d.syncDirectory(d.fs.PathDir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return d.wrapFile(path, file)
}

func (d *disk) createEmptyFile(path string) error {
	file, err := d.createFile(path)
	if err != nil {
		return err
	}
	return file.Close()
}

func (d *disk) openFile(path string) (*diskFile, error) {
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	return d.wrapFile(path, file)
}

// removeFile succeeds if path does not exist.
func (d *disk) removeFile(path string) error {
	if err := d.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// checkSync makes the failure of a sync fatal. The kernel may have dropped the dirty pages, so a
// repeated sync would prove nothing.
func (d *disk) checkSync(path string, err error) error {
	if err != nil {
		return d.reportFatal(fmt.Errorf("sync %s: %w", path, err))
	}
	return nil
}

// reportFatal makes all later writes fail, and returns err.
func (d *disk) reportFatal(err error) error {
	if d.fatalError.CompareAndSwap(nil, &err) && d.onFatal != nil {
		d.onFatal(err)
	}
	return err
}

func (d *disk) getFatalError() error {
	if err := d.fatalError.Load(); err != nil {
		return *err
	}
	return nil
}

func describeWriteError(path string, err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: write %s: %w", ErrDiskFull, path, err)
	}
	return fmt.Errorf("write %s: %w", path, err)
}
