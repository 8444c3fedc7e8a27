package replicas

import (
	"math/bits"
	"slices"
)

// answerSummary is what the answers so far allow a suspended replica to conclude.
type answerSummary struct {
	voterCount, missingCount, runningCount, verifiedCount uint8
	isLearner                                             bool
	highestTerm                                           term
	bestLog                                               logEnd
}

func (s answerSummary) hasQuorum() bool {
	return s.verifiedCount >= quorumSize || !s.isLearner && s.runningCount >= quorumSize
}

func (m model) describeReplica(r *replica) answer {
	described := answer{r.condition, r.term, r.getLogEnd(), r.commitIndex, r.countVoters()}
	mayHaveMissedPromotion := slices.ContainsFunc(r.log[r.commitIndex:r.length], func(logged entry) bool {
		return logged.isPromotion && (r.role != roleLeader || logged.term != r.term && m.mutation != inheritedPromotionIsIgnored)
	})
	if mayHaveMissedPromotion && m.mutation != missedPromotionIsIgnored {
		described.condition = min(r.condition, conditionUnverified)
	}
	return described
}

func (m model) summarizeAnswers(st *state, self uint8) (summary answerSummary) {
	answers := st.replicas[self].answers
	answers[self] = m.describeReplica(&st.replicas[self])
	newest := answers[self]
	for _, given := range answers {
		if given.commitIndex > newest.commitIndex {
			newest = given
		}
		if given.condition != conditionQuarantined {
			summary.highestTerm = max(summary.highestTerm, given.term)
		}
	}
	summary.voterCount, summary.isLearner = newest.voterCount, self >= newest.voterCount
	for _, given := range answers[:summary.voterCount] {
		switch given.condition {
		case conditionMissing:
			summary.missingCount++
			continue
		case conditionQuarantined:
			continue
		case conditionVerified:
			summary.verifiedCount++
		case conditionUnverified:
		}
		summary.runningCount++
		summary.bestLog = max(summary.bestLog, given.logEnd)
	}
	if summary.missingCount > 0 && st.replicas[self].isDiskProven && !summary.isLearner && answers[self].condition == conditionUnverified {
		summary.verifiedCount++
	}
	return summary
}

func (m model) isColdStart(summary answerSummary) bool {
	switch m.mutation {
	case coldStartKeepsEpoch:
		return false
	case missingVoterCountsAsVerified:
		return summary.voterCount-summary.verifiedCount-summary.missingCount >= quorumSize
	default:
		return summary.voterCount-summary.verifiedCount >= quorumSize
	}
}

// listEpochs returns the possible epochs of a resumption, with 0 for no cold start. The wall clock puts a new epoch above all earlier ones.
func (m model) listEpochs(st *state, summary answerSummary) (epochs []uint8) {
	next := summary.highestTerm.getEpoch() + 1
	switch {
	case !m.isColdStart(summary):
		return []uint8{0}
	case m.mutation == epochIsReused:
		return []uint8{next}
	case m.mutation != epochsAreUnordered:
		return []uint8{max(uint8(bits.Len8(st.usedEpochs)), 1)}
	}
	for ; next <= maxEpoch && len(epochs) < 2; next++ {
		if st.usedEpochs&(1<<next) == 0 {
			epochs = append(epochs, next)
		}
	}
	return epochs
}

func (m model) restartReplica(r *replica, usesBackup, hasAnchor bool) {
	restarted := replica{disk: r.disk, backup: r.backup, condition: conditionUnverified, role: roleSuspended}
	// A disk that was old stays unproven until its replica is verified.
	isDiskCurrent := !usesBackup && (r.isDiskProven || r.condition == conditionVerified)
	restarted.isDiskProven = hasAnchor && (isDiskCurrent || m.mutation == restartProvesOldDisk)
	if usesBackup {
		restarted.disk = r.backup
	}
	switch m.mutation {
	case restartIsTrusted:
		restarted.condition, restarted.role = conditionVerified, roleFollower
	case answerWithoutNonce:
		restarted.answers = r.answers
	default:
	}
	*r = restarted
}

// resumeReplica takes the epoch of a cold start, or 0.
func (m model) resumeReplica(st *state, self, epoch uint8) {
	r, summary := &st.replicas[self], m.summarizeAnswers(st, self)
	if summary.missingCount > 0 {
		st.remaining.waivers--
	}
	switch {
	case epoch != 0:
		r.term, st.usedEpochs = term(epoch)<<epochShift, st.usedEpochs|1<<epoch
	case m.mutation != resumeKeepsTerm:
		r.term = summary.highestTerm
	}
	r.hasVoted, r.role, r.floor = m.mutation != resumeAllowsVote, roleFollower, summary.bestLog
	if m.mutation != answerWithoutNonce {
		r.answers = [voterCount]answer{}
	}
	m.updateCondition(r)
}

func (m model) updateCondition(r *replica) {
	if r.getLogEnd() >= r.floor || m.mutation == verifiedWithoutBestLog {
		r.condition, r.isDiskProven = conditionVerified, false
	}
}

// compareLogs reports whether follower may follow a leader, which can be of another restart epoch.
func (m model) compareLogs(st *state, leader, follower *replica) bool {
	hasEntry := func(length uint8) bool {
		return length <= leader.length && leader.log[length-1].term == follower.log[length-1].term
	}
	followedTerm := follower.log[follower.commitIndex-1].term
	if m.mutation == lastTermSkipsComparison {
		followedTerm = follower.getLastTerm()
	}
	if leader.term.getEpoch() == followedTerm.getEpoch() || hasEntry(follower.length) || m.mutation == logsAreNotCompared {
		return true
	}
	isRefuted := !hasEntry(follower.commitIndex)
	if isRefuted || m.mutation != unprovenLogIsNotCopied {
		st.quarantined |= follower.getEntries(follower.length)
	}
	if isRefuted {
		follower.condition, follower.role = conditionQuarantined, roleFollower
	}
	return !isRefuted
}
