package audit

import (
	"math/rand/v2"
	"time"
)

// verification is the leader's state of the request that all live nodes read their copies. A pass reads only indexes,
// from which that request has removed the damaged copies.
type verification struct {
	id                         uint64
	startTime, lastRequestTime time.Time
	// endTime is zero unless all live nodes have answered since then that they are done.
	endTime time.Time
}

// requestVerification returns the id of a verification that began after notBefore. A pause in the requests starts a new one if it
// exceeds proofLifetime and the time before it, so a short fault does not restart the reads of a large site.
func (v *verification) requestVerification(now, notBefore time.Time) uint64 {
	if v.id == 0 || v.startTime.Before(notBefore) || now.Sub(v.lastRequestTime) > max(proofLifetime, v.lastRequestTime.Sub(v.startTime)) {
		*v = verification{id: rand.Uint64() | 1, startTime: now}
	}
	v.lastRequestTime = now
	return v.id
}

// recordReplies reports whether the verification with id is the current one, and is complete.
func (v *verification) recordReplies(now time.Time, id uint64, areCopiesVerified bool) bool {
	switch {
	case id != v.id:
		return false
	case !areCopiesVerified:
		v.endTime = time.Time{}
	case v.endTime.IsZero():
		v.endTime = now
	}
	return areCopiesVerified
}
