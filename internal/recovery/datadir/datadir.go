// Package datadir opens the records DB and the write-ahead log of a node. They either hold all that they
// have acknowledged, or move to the quarantine, after which the node goes on with empty ones. See
// journal/damaged-files.md.
package datadir

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/inventory"
	"serafin.example/store/internal/disk/monitor"
	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/recovery/quarantine"
)

const (
	dbName        = "records"
	logName       = "commit.log"
	inventoryName = "inventory"
	// damageMarkerName is in the DB's directory, so that it moves to the quarantine with it.
	damageMarkerName = "DAMAGED"

	maxReasonLength = 1000
)

// LockPath is the file in the directory that Pebble locks in a running node of any release.
const LockPath = dbName + "/LOCK"

// Options configures a Directory.
type Options struct {
	FS        vfs.FS
	Path      string
	ClusterID string
	Node      ids.NodeID
	// CacheBytes is the size of the cache of DB, or 0 for multiraft.DefaultCacheBytes.
	CacheBytes int64
	// CheckIdentity returns an error only if a DB of release 05315de names another node or cluster.
	CheckIdentity func(*pebble.DB) error
	// OnLoss is called once a file in use was deleted, replaced or truncated. The node must then stop, and
	// Close saves what it has acknowledged. OnLoss must not block.
	OnLoss func(error)
	// OnFatal must end the process.
	OnFatal func(error)
}

func (o *Options) getCacheBytes() int64 { return cmp.Or(o.CacheBytes, multiraft.DefaultCacheBytes) }

func (o *Options) getPath(names ...string) string {
	return o.FS.PathJoin(o.Path, o.FS.PathJoin(names...))
}

// Directory is the open data directory of a node.
type Directory struct {
	DB         *pebble.DB
	Log        *wal.Log
	Quarantine *quarantine.Store

	options Options
	// handle is the directory itself, and holds its lock.
	handle    vfs.File
	inventory *inventory.Inventory
	watcher   *monitor.FileWatcher

	damageReport sync.Once
	compactions  *pausableScheduler
	hasFlushed   atomic.Bool
	stopSignal   chan struct{}
	monitor      sync.WaitGroup
}

// Open creates the directory if it is missing. It changes nothing in that of another node or cluster.
func Open(options Options) (*Directory, error) {
	d := &Directory{options: options, watcher: monitor.NewFileWatcher(options.OnLoss), stopSignal: make(chan struct{})}
	if err := d.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", options.Path, err), d.Close())
	}
	d.monitor.Go(d.runMonitor)
	return d, nil
}

func (d *Directory) open() (err error) {
	o := &d.options
	if err := d.lockDirectory(); err != nil {
		return err
	}
	found, err := o.inspectFiles()
	if err != nil {
		return err
	}
	if d.Quarantine, err = quarantine.Open(o.FS, o.Path); err != nil {
		return err
	}
	if !d.Quarantine.IsDiskPrepared(o.getPath(dbName)) {
		if found.getDamage() == nil {
			if found.dbDamage = d.openStores(found); !atomicfile.IsDamage(found.dbDamage) {
				return found.dbDamage
			}
		}
		if err := d.prepareQuarantine(found); err != nil {
			return err
		}
	}
	// The log stays, because the packs need its records. The new DB ignores those of another store id.
	empty := &inspection{}
	err = d.Quarantine.MoveDisk(o.getPath(dbName), func(logSalt uint64) error {
		empty.progress.Salt = cmp.Or(logSalt, found.log.FindSalt())
		return inventory.Reset(d.getInventoryOptions(), empty.progress.Salt)
	})
	if err != nil {
		return err
	}
	return d.openStores(empty)
}

// lockDirectory keeps a second process from taking the changing files of a running node for damage.
func (d *Directory) lockDirectory() (err error) {
	if err := atomicfile.CreateDirectory(d.options.FS, d.options.Path); err != nil {
		return err
	}
	if d.handle, err = d.options.FS.OpenDir(d.options.Path); err != nil || d.handle.Fd() == vfs.InvalidFd {
		return err
	}
	// A file system that cannot lock a directory leaves that to Pebble's lock file.
	if err := unix.Flock(int(d.handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("another process holds the lock of the directory: %w", err)
	}
	return nil
}

func (d *Directory) getInventoryOptions() inventory.Options {
	o := &d.options
	return inventory.Options{FS: o.FS, Path: o.getPath(inventoryName), DBDirectory: o.getPath(dbName), Owner: o.getOwner(), Watcher: d.watcher}
}

func (d *Directory) prepareQuarantine(found *inspection) error {
	o := &d.options
	reason := fmt.Sprintf("%.*s", maxReasonLength, strings.ReplaceAll(found.getDamage().Error(), "\n", "; "))
	slog.Error("the records are damaged, so they move to the quarantine and this node rejoins as an empty disk", "directory", o.Path, "damage", reason)
	return d.Quarantine.PrepareDisk(quarantine.DamagedDisk{
		DBDirectory: o.getPath(dbName), LogPath: o.getPath(logName), LogSalt: found.progress.Salt,
		Reason: reason, UnusableFiles: found.findings.UnusableFiles, IngestedSequences: found.findings.IngestedSequences, IsDBIntact: found.dbDamage == nil,
	})
}

// openStores leaves nothing open if it fails.
func (d *Directory) openStores(found *inspection) (err error) {
	o := &d.options
	if err := atomicfile.CreateDirectory(o.FS, o.getPath(dbName)); err != nil {
		return err
	}
	listed, err := inventory.Create(d.getInventoryOptions(), found.listed, found.progress)
	if err != nil {
		return err
	}
	db, err := d.openDB(listed.WrapFS(d.ReportDamage))
	if err != nil {
		return errors.Join(err, listed.Close())
	}
	// Without the random bytes, the new log could be a prefix of another node's.
	if err = errors.Join(found.checkLogGap(db), db.LogData([]byte(rand.Text()), pebble.Sync)); err == nil {
		d.Log, err = wal.Open(wal.Options{
			FS: o.FS, Path: o.getPath(logName), Streams: []wal.StreamID{wal.StreamRaft, wal.StreamPack}, Owner: o.getOwner(), Progress: listed, Watcher: d.watcher,
		})
	}
	if err != nil {
		return errors.Join(err, db.Close(), listed.Close())
	}
	d.DB, d.inventory = db, listed
	return nil
}

// Close follows that of all users of the DB and the log. It moves all writes into tables, so that the
// next start needs no log, and restores the files that were lost during the run.
func (d *Directory) Close() (err error) {
	if d.DB != nil {
		close(d.stopSignal)
		d.monitor.Wait()
		err = d.closeStores()
	}
	if d.handle != nil {
		err = errors.Join(err, d.handle.Close())
	}
	return err
}

func (d *Directory) closeStores() error {
	d.checkLocation()
	logErr := errors.Join(d.watcher.RestoreFiles(), d.Log.CloseWithCheckpoint())
	err := errors.Join(d.flushDB(), d.DB.Close())
	if err == nil {
		err = d.inventory.ReleaseClosedLogs()
	}
	return errors.Join(logErr, err, d.watcher.RestoreFiles(), d.inventory.Close())
}
