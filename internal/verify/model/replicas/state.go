// Package replicas is an explicit-state model of one Raft group whose three replicas restart on current or old disks.
// Each mutation removes or weakens one rule of package multiraft. docs/model.md lists the invariants.
package replicas

import "slices"

const (
	voterCount = 3
	// quorumSize is the majority of both two and three voters.
	quorumSize   = 2
	maxLogLength = 8
	// A term has its restart epoch above epochShift. Cold starts draw the epochs from 1 to maxEpoch.
	epochShift = 4
	maxEpoch   = 7
	// learnerIndex is the replica that is a learner until its promotion is committed.
	learnerIndex = 2
)

type term uint8

func (t term) getEpoch() uint8 { return uint8(t >> epochShift) }

// entrySet has one bit for each entry that was ever appended.
type entrySet uint8

type entry struct {
	term        term
	id          entrySet
	isPromotion bool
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

func (d *disk) hasPromotion(length uint8) bool {
	return slices.ContainsFunc(d.log[:length], func(logged entry) bool { return logged.isPromotion })
}

// countVoters returns the size of the applied configuration, whose voters are the replicas with a lower index.
func (d *disk) countVoters() uint8 {
	if d.hasPromotion(d.commitIndex) {
		return voterCount
	}
	return learnerIndex
}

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
	answers [voterCount]answer
	floor   logEnd
	// matchIndex is the highest index that a follower has acknowledged to this leader.
	matchIndex uint8
}

func (r *replica) isActive() bool {
	return r.role != roleSuspended && r.condition != conditionQuarantined
}

func (r *replica) observeTerm(observed term) {
	if observed > r.term {
		r.term, r.hasVoted, r.role, r.matchIndex = observed, false, roleFollower, 0
	}
}

// budget counts the bounded events.
type budget struct{ appends, elections, backups, restarts, waivers, repeatedQueries, promotions uint8 }

type state struct {
	replicas   [voterCount]replica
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
