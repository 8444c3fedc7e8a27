package replicas

import "math/bits"

// This file models Raft. A request and its effect on the receiver are one action; the reply takes effect later.

func (st *state) appendEntry(leader *replica) {
	leader.log[leader.length] = entry{term: leader.term, id: 1 << st.entryCount, voterCount: leader.log[leader.length-1].voterCount}
	leader.length++
	st.entryCount++
}

func (m model) requestVote(st *state, candidate *replica, voterIndex uint8) {
	voter := &st.replicas[voterIndex]
	voter.observeTerm(candidate.term)
	floor := voter.floor
	if m.mutation == voteIgnoresFloor {
		floor = 0
	}
	if !voter.hasVoted && candidate.getLogEnd() >= max(voter.getLogEnd(), floor) {
		voter.hasVoted, candidate.votes = true, candidate.votes|1<<voterIndex
	}
	if 1+uint8(bits.OnesCount8(uint8(candidate.votes))) >= getQuorum(candidate.countVoters()) {
		candidate.role, candidate.votes = roleElected, 0
	}
}

// replicateLog takes two entries for equal if they have one index and term, or lie at or below the follower's commit index.
// It sends the first length entries.
func (m model) replicateLog(st *state, leader *replica, followerIndex, length uint8) {
	follower := &st.replicas[followerIndex]
	if !m.compareLogs(st, leader, follower) {
		return
	}
	follower.observeTerm(leader.term)
	follower.role, follower.votes = roleFollower, 0
	previous, index := follower.getEntries(follower.length), follower.commitIndex
	for index < min(length, follower.length) && leader.log[index].term == follower.log[index].term {
		index++
	}
	if index < length {
		copy(follower.log[index:], leader.log[index:length])
		follower.length = length
		clear(follower.log[length:])
	}
	follower.commitIndex = max(follower.commitIndex, min(leader.commitIndex, length))
	if length > leader.commitIndex {
		leader.matchIndexes[followerIndex] = max(leader.matchIndexes[followerIndex], length)
	}
	overwritten := previous & st.committed &^ follower.getEntries(follower.length) &^ st.quarantined
	if m.size.replicaCount > 3 && leader.term < st.confirmedTerm {
		// As in plain Raft, a deposed leader can overwrite a copy that was no part of the entry's quorum.
		overwritten &^= st.confirmed
	}
	st.hasDeletedEntry = overwritten != 0
	m.updateCondition(follower)
}

func (st *state) commitEntries(self uint8) {
	leader := &st.replicas[self]
	leader.commitIndex = leader.findQuorumIndex(self)
	for index, matchIndex := range leader.matchIndexes {
		if matchIndex <= leader.commitIndex {
			leader.matchIndexes[index] = 0
		}
	}
	entries, epochBit := leader.getEntries(leader.commitIndex), uint8(1)<<leader.term.getEpoch()
	st.committed |= entries
	switch {
	case st.checkedEpochs&epochBit == 0:
		st.checkedEpochs |= epochBit
	case leader.term < st.confirmedTerm && leader.term.getEpoch() == st.confirmedTerm.getEpoch():
		// A deposed leader has received a late acknowledgement.
		st.hasLostEntry = entries&^st.confirmed != 0
		return
	case leader.term < st.confirmedTerm:
		return
	default:
		st.hasLostEntry = st.confirmed&^entries != 0
	}
	st.confirmed, st.confirmedTerm = entries, leader.term
}
