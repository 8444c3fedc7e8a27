package datadir

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/atomicfile"
)

const (
	// pollInterval bounds the time for which a node writes to a deleted file without noticing.
	pollInterval = 250 * time.Millisecond
	// flushTimeout ends the wait for a flush that Pebble would retry forever, as on a full disk.
	flushTimeout = 10 * time.Second
)

var errMoved = errors.New("the data directory was moved or unmounted")

func (d *Directory) observeDB(options *pebble.Options) {
	options.EventListener.FlushEnd = func(pebble.FlushInfo) { d.hasFlushed.Store(true) }
	options.EventListener.TableIngested = func(info pebble.TableIngestInfo) {
		for _, table := range info.Tables {
			if err := d.inventory.SetIngestedSequence(table.FileNum.String()+".sst", uint64(table.SmallestSeqNum)); err != nil {
				d.options.OnFatal(err)
			}
		}
	}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		d.ReportDamage(fmt.Errorf("%s: %w", info.Path, info.Details))
	}
}

// ReportDamage ends the process, and makes the next start move the DB to the quarantine.
func (d *Directory) ReportDamage(damage error) {
	d.damageReport.Do(func() {
		o := &d.options
		d.checkLocation()
		err := errors.Join(d.watcher.RestoreFiles(), atomicfile.ReplaceFile(o.FS, o.getPath(dbName, damageMarkerName), []byte(damage.Error())))
		o.OnFatal(errors.Join(fmt.Errorf("the records are damaged, and the next start will move them to the quarantine: %w", damage), err))
	})
}

func (d *Directory) runMonitor() {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-d.stopSignal:
			return
		case <-ticker.C:
		}
		d.checkLocation()
		d.watcher.PollFiles()
		if d.hasFlushed.Swap(false) {
			d.releaseFlushedLogs()
		}
	}
}

func (d *Directory) releaseFlushedLogs() {
	if err := d.inventory.ReleaseFlushedLogs(func() int { return int(d.DB.Metrics().WAL.Files) }); err != nil {
		d.options.OnFatal(err)
	}
}

// checkLocation ends the process if the directory was moved or unmounted. It holds all that was
// acknowledged, and any further file would be created in the wrong one.
func (d *Directory) checkLocation() {
	var opened, named unix.Stat_t
	if d.handle.Fd() == vfs.InvalidFd || unix.Fstat(int(d.handle.Fd()), &opened) != nil {
		return
	}
	err := unix.Stat(d.options.Path, &named)
	isElsewhere := errors.Is(err, unix.ENOENT) || err == nil && (named.Dev != opened.Dev || named.Ino != opened.Ino)
	// A deleted directory has no links, and is restored like its files.
	if isElsewhere && unix.Fstat(int(d.handle.Fd()), &opened) == nil && opened.Nlink > 0 {
		d.options.OnFatal(fmt.Errorf("%w: %s", errMoved, d.options.Path))
	}
}

func (d *Directory) flushDB() error {
	flushed, err := d.DB.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-time.After(flushTimeout):
		return fmt.Errorf("the flush of the records DB took more than %s", flushTimeout)
	}
}
