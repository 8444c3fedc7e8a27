package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/clock"
)

// This file notices a disk whose calls no longer return. Pebble's health checks would not do: they
// omit reads, and count the time in which the process was paused.

const (
	probeInterval = time.Second
	tickInterval  = 250 * time.Millisecond
	slowThreshold = 2 * time.Second
	stallTimeout  = 10 * time.Second
	blockSize     = 4096
	probeFileName = ".disk-probe"
)

// WatchDisk calls onStall once a probe of the disk of directory has taken stallTimeout. It returns then, or when ctx ends.
// isSlow is true from when a probe has taken slowThreshold until a faster one completes.
func WatchDisk(ctx context.Context, directory string, probeDisk func() error, isSlow *atomic.Bool, onStall func(error)) {
	if waitForStall(ctx, probeDisk, isSlow) {
		onStall(fmt.Errorf("the disk of %s has not completed a write and a read within %s", directory, stallTimeout))
	}
}

// waitForStall counts ticks instead of reading a clock, so that a pause of the process counts as one tick.
func waitForStall(ctx context.Context, probeDisk func() error, isSlow *atomic.Bool) (isStalled bool) {
	var completedCount atomic.Int64
	go func() {
		for clock.Sleep(ctx, probeInterval) == nil {
			if err := probeDisk(); err != nil {
				slog.Debug("a probe of the disk failed", "error", err) // The stores handle a full or failing disk.
			}
			completedCount.Add(1)
		}
	}()
	for lastCount, elapsed := int64(0), time.Duration(0); clock.Sleep(ctx, tickInterval) == nil; elapsed += tickInterval {
		count, isLate := completedCount.Load(), elapsed >= probeInterval+slowThreshold
		if isLate || count != lastCount {
			isSlow.Store(isLate)
		}
		if count != lastCount {
			lastCount, elapsed = count, 0
		}
		if elapsed >= probeInterval+stallTimeout {
			return true
		}
	}
	return false
}

// NewDiskProbe returns the probeDisk of WatchDisk for a directory of the operating system.
func NewDiskProbe(directory string) func() error { return (&prober{directory: directory}).probeDisk }

// prober overwrites one block of an unnamed file, which needs neither free space nor a commit of the file system's journal.
type prober struct {
	directory string
	file      *os.File
}

func (p *prober) probeDisk() (err error) {
	if p.file == nil {
		// Not every file system has O_TMPFILE. A file that a crash leaves here is reused and removed.
		if p.file, err = os.OpenFile(filepath.Join(p.directory, probeFileName), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return err
		}
		if err = os.Remove(p.file.Name()); err != nil {
			return err
		}
	}
	block, descriptor := make([]byte, blockSize), int(p.file.Fd())
	_, err = p.file.WriteAt(block, 0)
	err = errors.Join(err, unix.Fdatasync(descriptor), unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED))
	_, readErr := p.file.ReadAt(block, 0)
	return errors.Join(err, readErr)
}
