package datadir

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/multiraft"
)

const (
	// quarantinePause exceeds the usual interval between the retirements of the shards of a restored site.
	quarantinePause = 30 * time.Second
	// maxPausedSublevels is half of the L0 depth at which Pebble stops writes. Each quarantine may add a sublevel.
	maxPausedSublevels = 100
)

// QuarantineReplicas is Quarantine.AddReplicas for DB. The quarantine links the tables, so a compaction frees none, and the
// next call would link its output too. If the disk has no room for two more copies of DB, none starts for quarantinePause.
func (d *Directory) QuarantineReplicas(groups []multiraft.GroupID, reason string, isOldCopy bool) error {
	d.pauseCompactionsForSpace(d.DB)
	return d.Quarantine.AddReplicas(d.DB, groups, reason, isOldCopy)
}

// openDB starts with the pause of QuarantineReplicas, because the admission may quarantine the whole disk.
func (d *Directory) openDB(fileSystem vfs.FS) (*pebble.DB, error) {
	d.compactions = new(pausableScheduler)
	endPause := d.compactions.pauseGrants()
	db, err := multiraft.OpenDB(&compactionLimitFS{fileSystem, d.compactions}, d.options.getPath(dbName), d.options.getCacheBytes(), d.observeDB, d.compactions.wrapScheduler)
	if err == nil {
		d.pauseCompactionsForSpace(db)
		endPause()
	}
	return db, err
}

func (d *Directory) pauseCompactionsForSpace(db *pebble.DB) {
	metrics := db.Metrics()
	d.compactions.isPauseIgnored.Store(metrics.Levels[0].Sublevels >= maxPausedSublevels)
	if usage, err := d.options.FS.GetDiskUsage(d.options.Path); err == nil && usage.AvailBytes < 2*metrics.DiskSpaceUsage() {
		time.AfterFunc(quarantinePause, d.compactions.pauseGrants())
	}
}

// pausableScheduler grants no compaction during a pause. Pebble deletes whole tables without a grant.
type pausableScheduler struct {
	pebble.CompactionScheduler
	pauseCount     atomic.Int32
	isPauseIgnored atomic.Bool
}

func (s *pausableScheduler) wrapScheduler(options *pebble.Options) {
	s.CompactionScheduler, options.Experimental.CompactionScheduler = options.Experimental.CompactionScheduler, s
}

func (s *pausableScheduler) Register(goroutinesPerCompaction int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutinesPerCompaction, pausableDB{db, s})
}

func (s *pausableScheduler) pauseGrants() (endPause func()) {
	s.pauseCount.Add(1)
	return func() {
		s.pauseCount.Add(-1)
		s.UpdateGetAllowedWithoutPermission()
	}
}

type pausableDB struct {
	pebble.DBForCompaction
	scheduler *pausableScheduler
}

func (db pausableDB) GetAllowedWithoutPermission() int {
	if db.scheduler.pauseCount.Load() > 0 && !db.scheduler.isPauseIgnored.Load() {
		return 0
	}
	return db.DBForCompaction.GetAllowedWithoutPermission()
}
