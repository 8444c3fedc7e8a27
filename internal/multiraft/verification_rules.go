package multiraft

import (
	"cmp"
	"slices"
	"time"
)

// Raft assumes that a replica remembers its votes and entries. A disk that was restored from a copy does
// not, and nothing on it shows that. So every restarted replica is suspended until the other voters have
// described their logs. Whatever it has forgotten involved one of them: it takes their highest term, casts
// no vote in it, and supports no log that is worse than their best.
//
// If a majority of the voters is unverified or missing at once, all holders of a committed entry may have
// forgotten it. That is a cold start. The term then jumps into a new restart epoch, which tells the state
// machine to seek evidence elsewhere, and keeps forgotten terms from being used again.
//
// With four or more voters, a leader or candidate can hold a forgotten reply in a partial quorum, and complete that
// after the other voters have answered. So a majority of answers does not replace a missing one, and answers count
// only if they were requested after those of the other restarted voters.
// See journal/replica-verification.md and journal/five-replicas.md.
const (
	// restartEpochShift is the position of the restart epoch in a term.
	restartEpochShift = 20
	// restartEpochJitter separates the epochs of two cold starts even if the wall clock does not.
	restartEpochJitter = 1 << 10
)

func getRestartEpoch(term uint64) uint64 { return term >> restartEpochShift }

// getColdStartTerm returns the first term of a restart epoch above that of term. The wall clock puts it
// above the epochs that the disks have forgotten too, so that no returning voter leads the group back into one.
func getColdStartTerm(term uint64, now time.Time, random uint64) uint64 {
	return (max(getRestartEpoch(term)+1, uint64(max(now.UnixMilli(), 0))) + random%restartEpochJitter) << restartEpochShift
}

// logPosition is the end of a log.
type logPosition struct{ term, index uint64 }

// isBefore is the order by which Raft compares the logs of candidates.
func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

// hasLog reports whether the answer, which may be nil, comes from a running replica.
func (a *ReplicaAnswer) hasLog() bool {
	return a.GetCondition() >= ReplicaCondition_REPLICA_CONDITION_UNVERIFIED
}

func (a *ReplicaAnswer) isVerified() bool {
	return a.GetCondition() == ReplicaCondition_REPLICA_CONDITION_VERIFIED
}

// answerSummary is what the answers so far allow a suspended replica to conclude.
type answerSummary struct {
	// missingVoters have not answered, or have answered from another disk.
	missingVoters []uint64
	// restartedVoters must have answered as such before the other answers were requested, or else isProven does not count.
	restartedVoters []uint64
	// isProven means that the replica may resume. isWaivable means that it may if the missing voters are waived.
	isProven, isWaivable bool
	// awaitsLeader means that a learner has the answers of a quorum, but none from its leader.
	awaitsLeader bool
	// isColdStartOnCurrentDisk is isColdStart for a replica whose own disk is proven to have all its writes.
	isColdStart, isColdStartOnCurrentDisk bool
	highestTerm                           uint64
	// bestLog is the best log of a voter. bestCandidateLog leaves out the voters that cannot campaign,
	// because they have not applied their own promotion.
	bestLog, bestCandidateLog logPosition
}

// summarizeAnswers takes the answers by Raft id, with the replica's own under self.
func summarizeAnswers(self uint64, answers map[uint64]*ReplicaAnswer) (summary answerSummary) {
	newest := answers[self]
	for _, answer := range answers {
		if answer.AppliedIndex > newest.AppliedIndex {
			newest = answer
		}
		summary.highestTerm = max(summary.highestTerm, answer.Term)
	}
	runningCount, verifiedCount := 0, 0
	for _, voter := range newest.Voters {
		answer := answers[voter]
		position := logPosition{answer.GetLastTerm(), answer.GetLastIndex()}
		if summary.bestLog.isBefore(position) {
			summary.bestLog = position
		}
		if summary.bestCandidateLog.isBefore(position) && slices.Contains(answer.GetVoters(), voter) {
			summary.bestCandidateLog = position
		}
		switch answer.GetCondition() {
		case ReplicaCondition_REPLICA_CONDITION_VERIFIED:
			runningCount, verifiedCount = runningCount+1, verifiedCount+1
		case ReplicaCondition_REPLICA_CONDITION_UNVERIFIED:
			runningCount++
		case ReplicaCondition_REPLICA_CONDITION_QUARANTINED:
		default:
			summary.missingVoters = append(summary.missingVoters, voter)
		}
	}
	quorum, isVoterMissing := len(newest.Voters)/2+1, len(summary.missingVoters) > 0
	allowsPartialQuorum := quorum > 2
	if slices.Contains(newest.Voters, self) {
		summary.isWaivable = runningCount >= quorum
		summary.isProven = summary.isWaivable && !isVoterMissing
		summary.isColdStart = !includesHolder(verifiedCount, len(newest.Voters)) || allowsPartialQuorum && isVoterMissing
		if !answers[self].isVerified() {
			verifiedCount++
		}
		summary.isColdStartOnCurrentDisk = !includesHolder(verifiedCount, len(newest.Voters))
	} else if verifiedCount >= quorum {
		summary.awaitsLeader = allowsPartialQuorum && isVoterMissing && !hasLeaderAnswered(newest.Voters, answers)
		summary.isProven = !summary.awaitsLeader
	}
	// Beside a verified voter, an unverified one may have resumed since its answer. A cold start would then restart a running group.
	isOtherVoterVerified := slices.ContainsFunc(newest.Voters, func(voter uint64) bool { return voter != self && answers[voter].isVerified() })
	if allowsPartialQuorum && !summary.isColdStart || isOtherVoterVerified && summary.isColdStart {
		summary.restartedVoters = slices.DeleteFunc(slices.Clone(newest.Voters), func(voter uint64) bool {
			return voter == self || answers[voter].isVerified() || slices.Contains(summary.missingVoters, voter)
		})
	}
	return summary
}

// isHistoryForgotten reports whether a quorum of the voters runs in terms below that of the last entry of self. A quorum has
// elected that entry's leader, so its disks were restored since. The term of self must not reach them: it can be in a
// later restart epoch, where its log would win an election, or be followed without a comparison.
func isHistoryForgotten(self uint64, answers map[uint64]*ReplicaAnswer) bool {
	own, behindCount := answers[self], 0
	for _, voter := range own.Voters {
		if answer := answers[voter]; answer.isVerified() && answer.Term < own.LastTerm {
			behindCount++
		}
	}
	return 2*behindCount > len(own.Voters)
}

// includesHolder reports whether any count of voterCount voters include a holder of each committed entry. Half of
// four or six do not: the other half may be a quorum of the previous configuration.
func includesHolder(count, voterCount int) bool {
	return 2*count > voterCount || count == 1 && voterCount == 2
}

// hasLeaderAnswered reports whether one of the verified voters leads the highest of their terms.
func hasLeaderAnswered(voters []uint64, answers map[uint64]*ReplicaAnswer) bool {
	var highestTerm, leaderTerm uint64
	for _, voter := range voters {
		if answer := answers[voter]; answer.isVerified() {
			if highestTerm = max(highestTerm, answer.Term); answer.IsLeader {
				leaderTerm = max(leaderTerm, answer.Term)
			}
		}
	}
	return leaderTerm == highestTerm
}

// prefixVerdict compares a replica's log with that of a leader of another restart epoch.
type prefixVerdict uint8

const (
	// prefixProven means that the leader has the whole log.
	prefixProven prefixVerdict = iota
	// prefixUnproven means that Raft can repair the replica, but may overwrite entries that were committed.
	prefixUnproven
	// prefixRefuted means that the leader lacks an entry that the replica knows to be committed.
	prefixRefuted
)

// comparePrefix takes the leader's answer to a query for the indexes of committed and last.
func comparePrefix(committed, last logPosition, leader *ReplicaAnswer) prefixVerdict {
	committedTerm, hasCommittedTerm := leader.Terms[committed.index]
	switch {
	case leader.Terms[last.index] == last.term:
		return prefixProven
	case committed.index > leader.LastIndex || hasCommittedTerm && committedTerm != committed.term:
		return prefixRefuted
	default:
		return prefixUnproven
	}
}
