package datadir

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/disk/space"
)

const (
	// compactionCategory is what Pebble passes to Create for the output of a compaction, but not of a flush.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// A compaction leaves 1/compactionFloorDivisor of the reserve to the logs, whose failed writes stop the node.
	compactionFloorDivisor = 8
	// spaceCheckBytes is the amount of a table that is written per reading of the free space.
	spaceCheckBytes = 128 << 10
	// compactionRetryDelay follows a lack of space. Pebble itself would repeat the compaction at once.
	compactionRetryDelay = 10 * time.Second
)

// compactionLimitFS fails a compaction before it fills the disk. A compaction frees its input only after it has
// written all of its output, which can exceed the reserve. Pebble removes the output of one that fails.
type compactionLimitFS struct {
	vfs.FS
	scheduler *pausableScheduler
}

func (f *compactionLimitFS) Unwrap() vfs.FS { return f.FS }

func (f *compactionLimitFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return &compactionOutput{File: file, fileSystem: f, directory: f.PathDir(path)}, nil
}

// checkFreeSpace pauses the compactions if it returns an error. A file system that cannot report its usage counts as unlimited.
func (f *compactionLimitFS) checkFreeSpace(directory string, byteCount int) error {
	usage, err := f.GetDiskUsage(directory)
	floorBytes := space.GetReserveBytes(usage.TotalBytes) / compactionFloorDivisor
	if err == nil && usage.AvailBytes < floorBytes+uint64(byteCount) {
		time.AfterFunc(compactionRetryDelay, f.scheduler.pauseGrants())
		return fmt.Errorf("compactions pause for %s: %d bytes are available, and %d must stay free", compactionRetryDelay, usage.AvailBytes, floorBytes)
	}
	return nil
}

type compactionOutput struct {
	vfs.File
	fileSystem     *compactionLimitFS
	directory      string
	uncheckedBytes int
}

func (o *compactionOutput) Write(data []byte) (int, error) {
	if o.uncheckedBytes += len(data); o.uncheckedBytes >= spaceCheckBytes {
		if err := o.fileSystem.checkFreeSpace(o.directory, len(data)+spaceCheckBytes); err != nil {
			return 0, err
		}
		o.uncheckedBytes = 0
	}
	return o.File.Write(data)
}
