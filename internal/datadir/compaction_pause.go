package datadir

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/multiraft"
)

// quarantinePause exceeds the usual interval between the retirements of the shards of a restored site.
const quarantinePause = 5 * time.Second

// QuarantineReplicas is Quarantine.AddReplicas for DB. The quarantine links the tables, so a compaction frees none, and the
// next call would link its output too. If the disk has no room for two more copies of DB, none starts for quarantinePause.
func (d *Directory) QuarantineReplicas(groups []multiraft.GroupID, reason string, isOldCopy bool) error {
	if usage, err := d.options.FS.GetDiskUsage(d.options.Path); err == nil && usage.AvailBytes < 2*d.DB.Metrics().DiskSpaceUsage() {
		d.compactions.pauseGrants(quarantinePause)
	}
	return d.Quarantine.AddReplicas(d.DB, groups, reason, isOldCopy)
}

// pausableScheduler grants no compaction during a pause. Pebble deletes whole tables without a grant.
type pausableScheduler struct {
	pebble.CompactionScheduler
	pauseCount atomic.Int32
}

func (s *pausableScheduler) wrapScheduler(options *pebble.Options) {
	s.CompactionScheduler, options.Experimental.CompactionScheduler = options.Experimental.CompactionScheduler, s
}

func (s *pausableScheduler) Register(goroutinesPerCompaction int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutinesPerCompaction, pausableDB{db, s})
}

func (s *pausableScheduler) pauseGrants(duration time.Duration) {
	s.pauseCount.Add(1)
	time.AfterFunc(duration, func() {
		s.pauseCount.Add(-1)
		s.UpdateGetAllowedWithoutPermission()
	})
}

type pausableDB struct {
	pebble.DBForCompaction
	scheduler *pausableScheduler
}

func (db pausableDB) GetAllowedWithoutPermission() int {
	if db.scheduler.pauseCount.Load() > 0 {
		return 0
	}
	return db.DBForCompaction.GetAllowedWithoutPermission()
}
