package replicas

import (
	"math/bits"
	"slices"
)

// answerSummary is what the answers so far allow a suspended replica to conclude.
type answerSummary struct {
	voterCount, missingCount, runningCount, verifiedCount uint8
	hasQuorum, isColdStart, needsNewAnswers               bool
	restartedVoters                                       replicaSet
	highestTerm                                           term
	bestLog                                               logEnd
}

func (m model) describeReplica(r *replica) answer {
	described := answer{r.condition, r.term, r.getLogEnd(), r.commitIndex, r.countVoters(), r.role == roleLeader && m.size.replicaCount > 3}
	mayHaveMissedPromotion := slices.ContainsFunc(r.log[r.commitIndex:r.length], func(logged entry) bool {
		return logged.voterCount > r.countVoters() && (r.role != roleLeader || logged.term != r.term && m.mutation != inheritedPromotionIsIgnored)
	})
	if mayHaveMissedPromotion && m.mutation != missedPromotionIsIgnored && (m.mutation != onlyThirdVoterIsMissed || r.countVoters() == 2) {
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
	summary.voterCount = newest.voterCount
	var leaderTerm, verifiedTerm term
	for index, given := range answers[:summary.voterCount] {
		switch {
		case given.condition == conditionMissing:
			summary.missingCount++
		case given.condition == conditionVerified:
			summary.verifiedCount, verifiedTerm = summary.verifiedCount+1, max(verifiedTerm, given.term)
		case uint8(index) != self:
			summary.restartedVoters |= 1 << index
		}
		if given.condition >= conditionUnverified {
			summary.runningCount, summary.bestLog = summary.runningCount+1, max(summary.bestLog, given.logEnd)
		}
		if given.isLeader {
			leaderTerm = max(leaderTerm, given.term)
		}
	}
	quorum, isLearner := getQuorum(summary.voterCount), self >= summary.voterCount
	usesDiskProof := summary.missingCount > 0 && st.replicas[self].isDiskProven && !isLearner
	if usesDiskProof && answers[self].condition == conditionUnverified {
		summary.verifiedCount++
	}
	// A leader or candidate may hold a forgotten reply, and complete its quorum after the answers.
	mayHavePartialQuorum := quorum > 2 && !usesDiskProof
	isHolderMissing := mayHavePartialQuorum && summary.missingCount > 0
	if isLearner {
		summary.hasQuorum = summary.verifiedCount >= quorum && (!isHolderMissing || leaderTerm >= verifiedTerm || m.mutation == learnerIgnoresLeader)
	} else {
		summary.hasQuorum = summary.runningCount >= quorum
		summary.isColdStart = m.hasUnverifiedQuorum(summary) || isHolderMissing && m.mutation != majorityReplacesMissingVoter
	}
	summary.needsNewAnswers = mayHavePartialQuorum && summary.hasQuorum && !summary.isColdStart &&
		summary.restartedVoters&^st.replicas[self].restartedVoters != 0 && m.mutation != answersAreUnordered
	return summary
}

func (m model) hasUnverifiedQuorum(summary answerSummary) bool {
	unverifiedCount := summary.voterCount - summary.verifiedCount
	if m.mutation == missingVoterCountsAsVerified {
		unverifiedCount -= summary.missingCount
	}
	if summary.voterCount == 4 && m.mutation != halfOfFourVotersSuffices {
		// Two may be the quorum of the previous configuration.
		unverifiedCount++
	}
	return unverifiedCount >= getQuorum(summary.voterCount) && m.mutation != coldStartKeepsEpoch
}

// listEpochs returns the possible epochs of a resumption, with 0 for no cold start. The wall clock puts a new epoch above all earlier ones.
func (m model) listEpochs(st *state, summary answerSummary) (epochs []uint8) {
	next := summary.highestTerm.getEpoch() + 1
	switch {
	case !summary.isColdStart:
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
		r.answers, r.restartedVoters = [maxReplicaCount]answer{}, 0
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
