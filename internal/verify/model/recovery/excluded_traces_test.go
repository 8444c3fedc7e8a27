package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/test/knownbug"
)

func TestCreateWhoseWithdrawalWasDestroyedIsNotRestored(t *testing.T) {
	knownbug.ExpectFailure(t, "FN1", "the key has a second envelope")
	w := loseWithdrawal(t, true)
	w.healShard()
	require.False(t, w.sites[ids.SiteA].getStoredSteps().hasAll(createOfSiteB), "the key has a second envelope")
}

func TestOlderSourceIsMergedOnlyAfterAFormerVoterHasReturned(t *testing.T) {
	w := model{budget: newBudget(2, 0)}.NewInitialState()
	for _, next := range []action{
		{actionDetach, ids.SiteB, 0}, {actionCreate, ids.SiteB, 0}, {actionInjectFault, ids.SiteB, uint8(faultOneDiskDamaged)}, {actionStep, ids.SiteB, 0},
		{actionInjectFault, ids.SiteB, uint8(faultTwoDisksEmpty)}, {actionStopSourceNode, ids.SiteB, 0}, {actionSeed, ids.SiteB, 0}, {actionDetach, ids.SiteB, 0},
		{actionGetGrant, ids.SiteB, 0},
	} {
		require.Contains(t, w.listActions(nil), next)
		w.applyAction(next)
	}
	require.NotContains(t, w.listActions(nil), action{actionMergeHere, ids.SiteB, 0})
	require.NotContains(t, w.listActions(nil), action{actionReleaseSource, ids.SiteB, 0})
	w.healShard()
	require.NoError(t, w.violation)
	require.Len(t, w.sites[ids.SiteB].envelopes[0].chain, 2)
}

func TestGivingUpAMissingVoterBesideUnrefutedDisksReportsALoss(t *testing.T) {
	w := copiedBeforeCut.NewInitialState()
	for _, next := range []action{
		{actionInjectFault, ids.SiteB, uint8(faultTwoDisksOld)}, {actionWaiveDisk, ids.SiteB, 0},
		{actionCompare, ids.SiteB, isPeerSilent | isWitnessSilent | isStopUnobserved | areMachinesRebooted}, {actionCompare, ids.SiteB, areCountersUnknown | areMachinesRebooted},
		{actionCommitDecision, ids.SiteB, 0}, {actionRequestRecovery, ids.SiteB, 0}, {actionHeal, ids.SiteA, 0},
	} {
		require.Contains(t, w.listActions(nil), next)
		w.applyAction(next)
		require.NoError(t, w.violation)
	}
	require.True(t, w.isLossReported)
}

// forgottenConfirmation ends once site a has shown a step of site b, forgotten it in a restore, and been confirmed.
var forgottenConfirmation = []action{
	{actionCreate, ids.SiteB, 0}, {actionDetach, ids.SiteA, 0}, {actionIngest, ids.SiteA, 0}, {actionBackUp, ids.SiteA, 0},
	{actionStep, ids.SiteB, 0}, {actionIngest, ids.SiteA, 0},
	{actionInjectFault, ids.SiteB, uint8(faultPowerLoss)}, {actionInjectFault, ids.SiteA, uint8(faultAllDisksOld)},
	{actionCompare, ids.SiteA, areMachinesRebooted}, {actionCommitDecision, ids.SiteA, 0},
}

func TestReadDoesNotGoBackwardsAfterTheTakeoverOfARestoredSite(t *testing.T) {
	w := replayWithRestoredMachines(t, forgottenConfirmation)
	require.NotContains(t, w.listActions(nil), action{actionTakeOver, ids.SiteA, 0})
}
