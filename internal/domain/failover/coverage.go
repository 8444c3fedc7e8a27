package failover

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// CoverageLevel is the strength of the evidence. None covers the private envelopes of a detachment of which no copy is left.
type CoverageLevel uint8

// The levels, from the weakest to the strongest.
const (
	// CoverageNone means that no replica at the peer site has answered with a state.
	CoverageNone CoverageLevel = iota
	// CoveragePartial means that the peer has the shard, but this site may have gone on under a grant.
	CoveragePartial
	// CoverageDetached means that the witness shows no open grant, but the peer lacks a detachment, in which this
	// site may have created private envelopes.
	CoverageDetached
	// CoveragePresumed means that the witness shows no open grant, but has restarted on a disk that may be old.
	CoveragePresumed
	// CoverageProven means that the peer has mirrored the end of every grant of this site.
	CoverageProven
	// CoverageDeclared means that an operator has declared this site destroyed, which gives up all its disks.
	CoverageDeclared
)

func (l CoverageLevel) String() string {
	return [...]string{
		"the other site has not answered with a copy",
		"the witness has not confirmed that the other site has every acknowledged step",
		"this site may have accepted envelopes in isolation that the other site lacks",
		"the witness has restarted, and may have forgotten a grant",
		"the other site has every acknowledged step",
		"this site has been declared destroyed",
	}[l]
}

// Mirror is what a replica has applied of the other site's log. A follower's may lag.
type Mirror struct {
	Shard ids.Shard `json:"shard"`
	// Closed is the number of the last Resync.
	Closed uint64 `json:"closed"`
	// IsOpen means that a Detach follows that Resync. Its confirmation counts as a grant.
	IsOpen bool `json:"is_open"`
	// HasTakeover means that the replica's site holds a takeover grant now, which excludes any grant of the other site.
	HasTakeover bool `json:"has_takeover"`
	// IsDeclaredDestroyed means that an operator has given up the other site's group, and no new one has been seeded.
	IsDeclaredDestroyed bool `json:"is_declared_destroyed"`
	// QueryNumber is that of the latest query of a witness that the replica's group has answered.
	QueryNumber uint64 `json:"query_number,omitzero"`
}

// CombineMirrors is DecideCoverage for all replicas of one shard. It ignores those that lag behind an open mirror.
func CombineMirrors(site ids.Site, mirrors []Mirror, grants *GrantState, detachNumber uint64) (level CoverageLevel) {
	for index := 0; index < len(mirrors) && grants != nil; index++ {
		grants = new(grants.CheckQueryNumber(mirrors[index].QueryNumber))
	}
	for _, mirror := range mirrors {
		mirror.IsOpen = slices.ContainsFunc(mirrors, func(other Mirror) bool { return other.IsOpen && other.Closed >= mirror.Closed })
		level = max(level, DecideCoverage(site, mirror, grants, detachNumber))
	}
	return level
}

// DecideCoverage takes the peer's mirror of site. grants is nil if the witness has not answered. detachNumber
// is the highest that a replica at site is known to have.
func DecideCoverage(site ids.Site, mirror Mirror, grants *GrantState, detachNumber uint64) CoverageLevel {
	if mirror.IsDeclaredDestroyed {
		return CoverageDeclared
	}
	level := judgeGrants(site, mirror, grants)
	if detachNumber > mirror.Closed {
		return min(level, CoverageDetached)
	}
	return level
}

func judgeGrants(site ids.Site, mirror Mirror, grants *GrantState) CoverageLevel {
	switch {
	case mirror.HasTakeover && !mirror.IsOpen:
		return CoverageProven
	case mirror.IsOpen || grants == nil || grants.Trust == TrustNone || grants.Granted[site] > mirror.Closed:
		return CoveragePartial
	case grants.Trust == TrustDisk:
		return CoveragePresumed
	default:
		return CoverageProven
	}
}

// CoverageEvidence holds the answers of the witness and of the peer site's replicas, by shard.
type CoverageEvidence struct {
	// Grants has nil for a query that failed.
	Grants  map[ids.Shard]*GrantState
	Mirrors map[ids.Shard][]Mirror
}

// DecideLevel takes the highest detachNumber that a replica of shard at site is known to have.
func (e CoverageEvidence) DecideLevel(site ids.Site, shard ids.Shard, detachNumber uint64) CoverageLevel {
	return CombineMirrors(site, e.Mirrors[shard], e.Grants[shard], detachNumber)
}

// IsDeclaredDestroyed reports whether the peer site has recorded that this site's group of shard is destroyed. It ignores a replica
// that lags behind a later seeding, which raises Closed.
func (e CoverageEvidence) IsDeclaredDestroyed(shard ids.Shard) bool {
	closed := e.GetClosedDetachNumber(shard)
	return slices.ContainsFunc(e.Mirrors[shard], func(mirror Mirror) bool { return mirror.IsDeclaredDestroyed && mirror.Closed == closed })
}

// GetClosedDetachNumber returns the highest Mirror.Closed of shard, or 0 if no replica has answered.
func (e CoverageEvidence) GetClosedDetachNumber(shard ids.Shard) (number uint64) {
	for _, mirror := range e.Mirrors[shard] {
		number = max(number, mirror.Closed)
	}
	return number
}
