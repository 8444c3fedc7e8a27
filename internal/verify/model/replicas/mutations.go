package replicas

// mutation names one weakened rule. The empty string is the protocol as implemented.
type mutation string

const (
	restartIsTrusted             mutation = "restart-is-trusted"
	answerWithoutNonce           mutation = "answer-without-nonce"
	resumeKeepsTerm              mutation = "resume-keeps-term"
	resumeAllowsVote             mutation = "resume-allows-vote"
	voteIgnoresFloor             mutation = "vote-ignores-floor"
	verifiedWithoutBestLog       mutation = "verified-without-best-log"
	coldStartKeepsEpoch          mutation = "cold-start-keeps-epoch"
	missingVoterCountsAsVerified mutation = "missing-voter-counts-as-verified"
	epochIsReused                mutation = "epoch-is-reused"
	logsAreNotCompared           mutation = "logs-are-not-compared"
	unprovenLogIsNotCopied       mutation = "unproven-log-is-not-copied"
	lastTermSkipsComparison      mutation = "last-term-skips-comparison"
	epochsAreUnordered           mutation = "epochs-are-unordered"
	inheritedPromotionIsIgnored  mutation = "inherited-promotion-is-ignored"
	missedPromotionIsIgnored     mutation = "missed-promotion-is-ignored"
	restartProvesOldDisk         mutation = "restart-proves-old-disk"
	majorityReplacesMissingVoter mutation = "majority-replaces-missing-voter"
	answersAreUnordered          mutation = "answers-are-unordered"
	onlyThirdVoterIsMissed       mutation = "only-third-voter-is-missed"
	learnerIgnoresLeader         mutation = "learner-ignores-leader"
	halfOfFourVotersSuffices     mutation = "half-of-four-voters-suffices"
)

// mutations must each violate an invariant.
var mutations = []mutation{
	restartIsTrusted, answerWithoutNonce, resumeKeepsTerm, resumeAllowsVote, voteIgnoresFloor, verifiedWithoutBestLog,
	coldStartKeepsEpoch, missingVoterCountsAsVerified, epochIsReused, logsAreNotCompared, unprovenLogIsNotCopied, lastTermSkipsComparison,
	epochsAreUnordered, restartProvesOldDisk,
}

// promotionMutations need a budget with a promotion.
var promotionMutations = []mutation{missedPromotionIsIgnored, inheritedPromotionIsIgnored}
