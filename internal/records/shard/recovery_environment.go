package shard

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

// Source is a quarantined replica of a shard.
type Source struct {
	Node ids.NodeID
	// Protocol is nil if the replica is empty or its header is unreadable.
	Protocol            *crosssite.State
	IsDamaged, IsMerged bool
	// LastTerm is the Raft term of the replica's last log entry.
	LastTerm uint64
	// AreVoidedCreatesMerged means that the live shard has the replica's records of voided creates, ahead of its envelopes.
	AreVoidedCreatesMerged bool
	// IsDeferred means that the replica has had a first pass, and gets another after the sources that have had none.
	IsDeferred bool
	// IsNodeDown, which is set with IsMerged, stands for the unknown quarantine of a node that was not asked.
	IsNodeDown bool
	// Generation and Incarnation identify the Raft member that the replica was.
	Generation  uint64
	Incarnation uint32
	// IsDiskCompared means that the disk counters show no write that the replica lacks.
	IsDiskCompared bool
	// IsTailCopy means that the replica stayed in its group, and was copied only because a leader overwrote its last entries.
	IsTailCopy bool
}

// GroupInspection describes the disks of a shard at this site.
type GroupInspection struct {
	Voters  crosssite.VoterCounts
	Sources *crosssite.Sources
	// DownNodes holds the nodes of the site whose quarantines Sources omits.
	DownNodes []ids.NodeID
	// LostDetachNumber is the highest result of Replica.GetBacklogDetachNumber on a disk that its node no longer has.
	LostDetachNumber uint64
	// IsPastUnknown means that the leader's node has lost its anchor file too, and that a site map of release 0.3 has recorded no former voters.
	IsPastUnknown bool
	// VoterWait covers the voters of earlier groups and configurations, and the present ones if Replica.AwaitsVoters.
	VoterWait failover.VoterWait
	// FollowsDeclaration means that the group is the first since this site was declared destroyed, which gave up all earlier
	// disks. It is false after a cold start, because the group may then be an old copy.
	FollowsDeclaration bool
}

// Recovery is the evidence and the actions with which a group recovers from old or lost disks.
type Recovery interface {
	// GetRestartEpoch changes whenever a majority of the voters has been stopped at once, but never during a leadership.
	GetRestartEpoch() uint64
	InspectGroup(done func(GroupInspection, error))
	QueryGrants(done func(failover.GrantState, error))
	// RetireGroup asks the site to quarantine all replicas and create an empty group. It may be repeated.
	RetireGroup()
	// IsRecoveryRequested reports whether `serafin site recover` runs for this site. A change causes a Flush.
	IsRecoveryRequested() bool
	// GetOperatorConfirmation returns the statement of that command, and failover.ConfirmsNothing while none runs.
	GetOperatorConfirmation() failover.OperatorConfirmation
	// IsPeerDeclaredDestroyed reports whether an operator has declared so since the peer site was last
	// reachable. A change causes a Flush.
	IsPeerDeclaredDestroyed() bool
}
