package recovery

import (
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/merge"
)

// mutation names one weakened rule. The empty string is the protocol as implemented.
type mutation string

const (
	coldStartIsTrusted        mutation = "cold-start-is-trusted"
	purgeIsNotMerged          mutation = "purge-is-not-merged"
	purgeIsFinalAtOnce        mutation = "purge-is-final-at-once"
	countersMissARollback     mutation = "counters-miss-a-rollback"
	idWithoutEpoch            mutation = "id-without-epoch"
	ownLogIsNotCompared       mutation = "own-log-is-not-compared"
	mirrorIsNotCompared       mutation = "mirror-is-not-compared"
	grantsAreNotChecked       mutation = "grants-are-not-checked"
	grantedNumbersAreIgnored  mutation = "granted-numbers-are-ignored"
	missingVoterIsIgnored     mutation = "missing-voter-is-ignored"
	waiverIgnoresGrants       mutation = "waiver-ignores-grants"
	trustBeforeCatchUp        mutation = "trust-before-catch-up"
	leaseDuringDoubt          mutation = "lease-during-doubt"
	leaseIsAlwaysComplete     mutation = "lease-is-always-complete"
	retiredGroupIsDeleted     mutation = "retired-group-is-deleted"
	seedFromUnconfirmedGroup  mutation = "seed-from-unconfirmed-group"
	ownHoldIsIgnored          mutation = "own-hold-is-ignored"
	peerHoldIsIgnored         mutation = "peer-hold-is-ignored"
	takeoverDuringHold        mutation = "takeover-during-hold"
	mergeAwayFromHome         mutation = "merge-away-from-home"
	releaseBeforeFinality     mutation = "release-before-finality"
	forkIsDiscarded           mutation = "fork-is-discarded"
	forkIsServed              mutation = "fork-is-served"
	skippedForkIsNotRepeated  mutation = "skipped-fork-is-not-repeated"
	holdEndsBeforeCatchUp     mutation = "hold-ends-before-catch-up"
	mergeAlwaysAwaitsBacklog  mutation = "merge-always-awaits-backlog"
	discardIsNotCompared      mutation = "discard-is-not-compared"
	recoverIgnoresNewerPeer   mutation = "recover-ignores-newer-peer"
	keptPositionIsNotCompared mutation = "kept-position-is-not-compared"
	voidedIDIsReused          mutation = "voided-id-is-reused"
	unobservedStopIsTrusted   mutation = "unobserved-stop-is-trusted"
	restoredMachineIsTrusted  mutation = "restored-machine-is-trusted"
	destroyedTermIsTrusted    mutation = "destroyed-term-is-trusted"

	holdIgnoresDownNode         mutation = "hold-ignores-down-node"
	seedIgnoresDownNode         mutation = "seed-ignores-down-node"
	declarationDuringCut        mutation = "declaration-during-cut"
	declarationKeepsMirrorOpen  mutation = "declaration-keeps-mirror-open"
	declarationHidesLoss        mutation = "declaration-hides-loss"
	seedHidesLoss               mutation = "seed-hides-loss"
	recoverHidesLoss            mutation = "recover-hides-loss"
	unconfirmedPeerGivesUp      mutation = "unconfirmed-peer-gives-up"
	missedTakeoverIsIgnored     mutation = "missed-takeover-is-ignored"
	takeoverIsAlwaysDoubtful    mutation = "takeover-is-always-doubtful"
	voidedStepIsTentative       mutation = "voided-step-is-tentative"
	tentativeStepIsFinal        mutation = "tentative-step-is-final"
	loggedStepIsFinal           mutation = "logged-step-is-final"
	mergeIgnoresLoss            mutation = "merge-ignores-loss"
	mergeIgnoresReplacement     mutation = "merge-ignores-replacement"
	damagedSourceIsMergedLast   mutation = "damaged-source-is-merged-last"
	damagedCreateIsTrusted      mutation = "damaged-create-is-trusted"
	voidedCreateIsNotRecorded   mutation = "voided-create-is-not-recorded"
	duplicateCreateIsDropped    mutation = "duplicate-create-is-dropped"
	voidedCreateIsNotMerged     mutation = "voided-create-is-not-merged"
	emptyPeerOmitsDownNode      mutation = "empty-peer-omits-down-node"
	restartForgetsMissingVoter  mutation = "restart-forgets-missing-voter"
	mergeIgnoresMissingVoter    mutation = "merge-ignores-missing-voter"
	missedTakeoverVoidsOldLog   mutation = "missed-takeover-voids-old-log"
	recordOverridesLoggedCreate mutation = "record-overrides-logged-create"
	unprovenRunIsNotRecorded    mutation = "unproven-run-is-not-recorded"
	oldDeclarationIsTrusted     mutation = "old-declaration-is-trusted"
	sourceOrderIgnoresTerm      mutation = "source-order-ignores-term"
	originIgnoresPeerMerge      mutation = "origin-ignores-peer-merge"
	unservedDetachKeepsCreate   mutation = "unserved-detach-keeps-create"
	voidedCreateIsMergedLate    mutation = "voided-create-is-merged-late"
	emptyMirrorHasNoHash        mutation = "empty-mirror-has-no-hash"
	seedIgnoresLostTakeover     mutation = "seed-ignores-lost-takeover"
	mergePrecedesTakeover       mutation = "merge-precedes-takeover"

	peerDoubtIsIgnored   mutation = "peer-doubt-is-ignored"
	doubtIgnoresTakeover mutation = "doubt-ignores-takeover"
	doubtIgnoresTransfer mutation = "doubt-ignores-transfer"
	doubtIgnoresCut      mutation = "doubt-ignores-cut"

	rebootedSiteTakesOver mutation = "rebooted-site-takes-over"

	revokedTakeoverIsKept            mutation = "revoked-takeover-is-kept"
	attachedSourceSkipsVoidedCreates mutation = "attached-source-skips-voided-creates"

	takeoverExcludesLaterGrant  mutation = "takeover-excludes-later-grant"
	trustIgnoresPeerGrant       mutation = "trust-ignores-peer-grant"
	waiverIgnoresPeerGrant      mutation = "waiver-ignores-peer-grant"
	seedIgnoresPeerGrant        mutation = "seed-ignores-peer-grant"
	declarationIgnoresPeerGrant mutation = "declaration-ignores-peer-grant"

	trustIgnoresAnchor      mutation = "trust-ignores-anchor"
	retirementIgnoresAnchor mutation = "retirement-ignores-anchor"
	seedIgnoresAnchor       mutation = "seed-ignores-anchor"

	takeoverIsNeverDoubtful mutation = "takeover-is-never-doubtful"
	missedTakeoverIsTrusted mutation = "missed-takeover-is-trusted"
	doubtEndsWithComparison mutation = "doubt-ends-with-comparison"
	doubtExemptsNoEnvelope  mutation = "doubt-exempts-no-envelope"
	voidedStepIsNotRetained mutation = "voided-step-is-not-retained"

	replacedVoterIsForgotten mutation = "replaced-voter-is-forgotten"
	lostDiskIsForgotten      mutation = "lost-disk-is-forgotten"
	outdatedDiskIsUnrefuted  mutation = "outdated-disk-is-unrefuted"
	uncomparedDiskIsTrusted  mutation = "uncompared-disk-is-trusted"
	mergeIgnoresFormerVoter  mutation = "merge-ignores-former-voter"
	requestIsConfirmation    mutation = "request-is-confirmation"

	partialChainIsServed mutation = "partial-chain-is-served"

	keptCreateIsReleased           mutation = "kept-create-is-released"
	mirroredCreateIsReleased       mutation = "mirrored-create-is-released"
	doubtfulTakeoverReleasesCreate mutation = "doubtful-takeover-releases-create"
)

// mutations must each violate an invariant.
var mutations = []mutation{
	takeoverExcludesLaterGrant, trustIgnoresPeerGrant, waiverIgnoresPeerGrant, seedIgnoresPeerGrant, declarationIgnoresPeerGrant,
	coldStartIsTrusted, countersMissARollback, idWithoutEpoch, ownLogIsNotCompared, mirrorIsNotCompared, grantsAreNotChecked,
	grantedNumbersAreIgnored, missingVoterIsIgnored, waiverIgnoresGrants, trustBeforeCatchUp, leaseDuringDoubt, leaseIsAlwaysComplete,
	retiredGroupIsDeleted, seedFromUnconfirmedGroup, ownHoldIsIgnored, peerHoldIsIgnored, takeoverDuringHold, mergeAwayFromHome,
	releaseBeforeFinality, forkIsDiscarded, forkIsServed, skippedForkIsNotRepeated, holdEndsBeforeCatchUp, mergeAlwaysAwaitsBacklog,
	discardIsNotCompared, recoverIgnoresNewerPeer, keptPositionIsNotCompared, voidedIDIsReused, unobservedStopIsTrusted,
	holdIgnoresDownNode, seedIgnoresDownNode, declarationDuringCut, declarationKeepsMirrorOpen, declarationHidesLoss, seedHidesLoss,
	recoverHidesLoss, unconfirmedPeerGivesUp, missedTakeoverIsIgnored, takeoverIsAlwaysDoubtful, voidedStepIsTentative, tentativeStepIsFinal,
	loggedStepIsFinal, mergeIgnoresLoss, mergeIgnoresReplacement, damagedCreateIsTrusted, voidedCreateIsNotRecorded, duplicateCreateIsDropped,
	emptyPeerOmitsDownNode, voidedCreateIsNotMerged, unprovenRunIsNotRecorded, oldDeclarationIsTrusted,
	missedTakeoverVoidsOldLog, recordOverridesLoggedCreate, mergeIgnoresMissingVoter, restartForgetsMissingVoter,
	sourceOrderIgnoresTerm, originIgnoresPeerMerge, unservedDetachKeepsCreate, voidedCreateIsMergedLate, seedIgnoresLostTakeover,
	mergePrecedesTakeover, restoredMachineIsTrusted, partialChainIsServed,
}

// rollbackMutations need a budget with stale verdicts.
var rollbackMutations = []mutation{takeoverIsNeverDoubtful, missedTakeoverIsTrusted, doubtEndsWithComparison, doubtExemptsNoEnvelope, voidedStepIsNotRetained}

// anchorMutations need a model with anchors.
var anchorMutations = []mutation{trustIgnoresAnchor, retirementIgnoresAnchor, seedIgnoresAnchor, emptyMirrorHasNoHash}

// downgradeSuspectFiles returns the state by which requests are admitted.
func (m mutation) downgradeSuspectFiles(protocol *crosssite.State) *crosssite.State {
	switch m {
	case ownHoldIsIgnored:
		protocol = cloneProtocol(protocol)
		protocol.Recovery.OwnHold = crosssite.Hold_HOLD_NONE
	case peerDoubtIsIgnored:
		protocol = cloneProtocol(protocol)
		protocol.Recovery.PeerDoubts = nil
	case peerHoldIsIgnored:
		protocol = cloneProtocol(protocol)
		protocol.Recovery.PeerHold = crosssite.Hold_HOLD_NONE
	default:
	}
	return protocol
}

// weakenSurvivor returns the state in which a re-seeding looks for a missed Takeover.
func (m mutation) weakenSurvivor(protocol *crosssite.State) *crosssite.State {
	if m == missedTakeoverVoidsOldLog {
		protocol = cloneProtocol(protocol)
		protocol.Recovery = nil
	}
	return protocol
}

func (m mutation) weakenFinality(finality shard.Finality) shard.Finality {
	switch {
	case m == voidedStepIsTentative:
		return max(finality, shard.FinalityTentative)
	case m == tentativeStepIsFinal && finality == shard.FinalityTentative, m == loggedStepIsFinal && finality == shard.FinalityLogged:
		return shard.FinalityFinal
	default:
		return finality
	}
}

func (m mutation) weakenMergeInputs(live *shard.Comparison, changes *merge.ShardChanges) {
	changes.HasNewLoss = changes.HasNewLoss && m != mergeIgnoresLoss
	changes.IsReplaced = changes.IsReplaced && m != mergeIgnoresReplacement && (!live.IsCreateVoided || m != recordOverridesLoggedCreate)
	live.IsCreateVoided = live.IsCreateVoided && m != voidedCreateIsNotRecorded || live.HasOtherId && m == duplicateCreateIsDropped
}

func (m mutation) weakenHomeEvidence(evidence *crosssite.HomeEvidence) {
	if m == doubtIgnoresTakeover {
		evidence.TakeoverNumber = new(uint64)
	}
	if m == doubtIgnoresTransfer {
		evidence.Peer = cloneProtocol(evidence.Peer)
		evidence.Peer.OwnWatermark = 0
	}
}
