package shard

import "time"

// seedSnapshot is a replica's state right after its latest Reseed. All replicas take one, so a new leader can
// continue the seeding of the peer's group. It is volatile, and Command.SeedSnapshotId renews or releases it.
type seedSnapshot struct {
	// id is SeedRequest.SeedId, or 0.
	id uint64
	// rows is nil from the Reseed until the next command or Flush, when its writes are readable.
	rows Snapshot
	// expiry is zero from the Reseed or a renewal until the next Flush.
	expiry time.Time
}

// replaceRows releases the rows. Unless id is 0, captureRows takes new ones.
func (s *seedSnapshot) replaceRows(id uint64) {
	if s.rows != nil {
		s.rows.Close()
	}
	*s = seedSnapshot{id: id}
}

func (s *seedSnapshot) captureRows(storage Storage) {
	if s.id != 0 && s.rows == nil {
		s.rows = storage.NewSnapshot()
	}
}

func (s *seedSnapshot) applyRenewal(id uint64) {
	if s.expiry = (time.Time{}); id != s.id {
		s.replaceRows(0)
	}
}

// expireRows returns when to call it again, or the zero time if there are no rows.
func (s *seedSnapshot) expireRows(now time.Time) time.Time {
	if s.id != 0 && s.expiry.IsZero() {
		s.expiry = now.Add(seedIdleTimeout)
	} else if !now.Before(s.expiry) {
		s.replaceRows(0)
	}
	return s.expiry
}

// flushSeedSnapshot is for a replica without a leader role, which has no other use for ScheduleFlush.
func (r *Replica) flushSeedSnapshot() {
	if snapshot := &r.machine.seedSnapshot; snapshot.id != 0 {
		snapshot.captureRows(r.environment)
		now := r.environment.GetTime()
		if expiry := snapshot.expireRows(now); !expiry.IsZero() {
			r.environment.ScheduleFlush(expiry.Sub(now))
		}
	}
}

// Close ends the leadership, and releases what the replica holds of its Storage.
func (r *Replica) Close() {
	r.SetLeader(false)
	r.machine.seedSnapshot.replaceRows(0)
}
