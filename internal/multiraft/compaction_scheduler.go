package multiraft

import "github.com/cockroachdb/pebble/v2"

// compactionScheduler is Pebble's default scheduler without its 100 ms ticker, which an idle node cannot
// afford. It grants compactions when a flush or a compaction ends, which is when the need for them changes.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
}

func newCompactionScheduler() pebble.CompactionScheduler {
	return compactionScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// UpdateGetAllowedWithoutPermission follows each flush. Pebble's version only signals the ticker's
// goroutine, so a raised limit would stay unused until a running compaction ends. Returning an unused
// grant starts the waiting compactions. That takes the DB's mutex, which the caller holds.
func (s compactionScheduler) UpdateGetAllowedWithoutPermission() {
	go func() {
		if isGranted, grant := s.TrySchedule(); isGranted {
			grant.Done()
		}
	}()
}
