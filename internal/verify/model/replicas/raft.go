package replicas

// This file models Raft. A request and its effect on the receiver are one action; the reply takes effect later.

func (st *state) appendEntry(leader *replica) {
	leader.log[leader.length] = entry{term: leader.term, id: 1 << st.entryCount}
	leader.length++
	st.entryCount++
}

func (m model) requestVote(candidate, voter *replica) {
	voter.observeTerm(candidate.term)
	floor := voter.floor
	if m.mutation == voteIgnoresFloor {
		floor = 0
	}
	if !voter.hasVoted && candidate.getLogEnd() >= max(voter.getLogEnd(), floor) {
		voter.hasVoted, candidate.role = true, roleElected
	}
}

// replicateLog takes two entries for equal if they have one index and term, or lie at or below the follower's commit index.
func (m model) replicateLog(st *state, leader *replica, followerIndex uint8) {
	follower := &st.replicas[followerIndex]
	if !m.compareLogs(st, leader, follower) {
		return
	}
	follower.observeTerm(leader.term)
	follower.role = roleFollower
	previous, index := follower.getEntries(follower.length), follower.commitIndex
	for index < min(leader.length, follower.length) && leader.log[index].term == follower.log[index].term {
		index++
	}
	if index < leader.length {
		copy(follower.log[index:], leader.log[index:])
		follower.length = leader.length
	}
	follower.commitIndex = max(follower.commitIndex, leader.commitIndex)
	if followerIndex < leader.countVoters() {
		leader.matchIndex = leader.length
	}
	st.hasDeletedEntry = previous&st.committed&^follower.getEntries(follower.length)&^st.quarantined != 0
	m.updateCondition(follower)
}

func (st *state) commitEntries(leader *replica) {
	leader.commitIndex = leader.matchIndex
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
