// Package replicas is an explicit-state model of one Raft group whose two to five voters restart on current or old disks.
// Each mutation removes or weakens one rule of package multiraft. journal/model-checks.md lists the invariants.
package replicas

import "slices"

const (
	maxReplicaCount = 5
	maxLogLength    = 8
	// A term has its restart epoch above epochShift. Cold starts draw the epochs from 1 to maxEpoch.
	epochShift = 4
	maxEpoch   = 7
)

type term uint8

func (t term) getEpoch() uint8 { return uint8(t >> epochShift) }

// entrySet has one bit for each entry that was ever appended.
type entrySet uint8

type entry struct {
	term term
	id   entrySet
	// voterCount exceeds that of the previous entry in a promotion.
	voterCount uint8
}

// logEnd orders logs as Raft does: by their last term, then by their length.
type logEnd uint16

// disk is a replica's durable state.
type disk struct {
	term term
	// hasVoted is set if the replica casts no further vote in term.
	hasVoted            bool
	log                 [maxLogLength]entry
	length, commitIndex uint8
}

func (d *disk) getLastTerm() term { return d.log[d.length-1].term }

func (d *disk) getLogEnd() logEnd { return logEnd(d.getLastTerm())<<8 | logEnd(d.length) }

func (d *disk) getEntries(length uint8) (entries entrySet) {
	for _, logged := range d.log[:length] {
		entries |= logged.id
	}
	return entries
}

// countVoters returns the size of the applied configuration, whose voters are the replicas with a lower index.
func (d *disk) countVoters() uint8 { return d.log[d.commitIndex-1].voterCount }

func getQuorum(voterCount uint8) uint8 { return voterCount/2 + 1 }

// replicaSet has one bit for each replica index.
type replicaSet uint8

type condition uint8

const (
	conditionMissing condition = iota
	conditionQuarantined
	conditionUnverified
	conditionVerified
)

type answer struct {
	condition               condition
	term                    term
	logEnd                  logEnd
	commitIndex, voterCount uint8
	isLeader                bool
}

type role uint8

const (
	roleFollower role = iota
	roleCandidate
	// roleElected is a candidate to which a vote is in flight.
	roleElected
	roleLeader
	roleSuspended
)

type replica struct {
	disk
	backup    disk
	condition condition
	role      role
	// isDiskProven means that the anchor file shows that an unverified replica has forgotten nothing.
	isDiskProven bool
	// answers belongs to a suspended replica, and floor is the best log among them.
	answers [maxReplicaCount]answer
	floor   logEnd
	// restartedVoters had answered as unverified or quarantined before any of answers was requested.
	restartedVoters replicaSet
	// votes holds the other voters that have voted for this candidate.
	votes replicaSet
	// matchIndexes holds what each follower has acknowledged to this leader, or 0 if that is committed.
	matchIndexes [maxReplicaCount]uint8
}

// findQuorumIndex returns the highest index that a quorum has acknowledged to the leader with the index self.
func (r *replica) findQuorumIndex(self uint8) uint8 {
	indexes, voterCount := r.matchIndexes, r.countVoters()
	indexes[self] = r.length
	slices.Sort(indexes[:voterCount])
	return indexes[voterCount-getQuorum(voterCount)]
}

func (r *replica) canCommit(self uint8) bool {
	index := r.findQuorumIndex(self)
	return index > r.commitIndex && r.log[index-1].term == r.term
}

func (r *replica) isActive() bool {
	return r.role != roleSuspended && r.condition != conditionQuarantined
}

func (r *replica) observeTerm(observed term) {
	if observed > r.term {
		r.term, r.hasVoted, r.role, r.votes, r.matchIndexes = observed, false, roleFollower, 0, [maxReplicaCount]uint8{}
	}
}

// budget counts the bounded events.
type budget struct{ appends, elections, backups, restarts, waivers, repeatedQueries, promotions uint8 }

type state struct {
	replicas   [maxReplicaCount]replica
	remaining  budget
	entryCount uint8
	// usedEpochs and checkedEpochs have one bit per epoch. The shard checks its state at the first commit of an epoch.
	usedEpochs, checkedEpochs uint8
	// committed holds all committed entries, and confirmed those that the shard relies on since its last check.
	committed, confirmed          entrySet
	confirmedTerm                 term
	quarantined                   entrySet
	hasLostEntry, hasDeletedEntry bool
}
