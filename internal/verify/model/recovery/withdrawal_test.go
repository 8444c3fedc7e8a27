package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/verify/model/modeltest"
	"serafin.example/store/internal/verify/model/search"
)

// runScript requires that each of actions is enabled.
func runScript(t *testing.T, actions ...action) *world {
	m := model{budget: newBudget(2, 0), reportsWithdrawals: true}
	w := m.NewInitialState()
	for _, next := range actions {
		require.Contains(t, w.listActions(nil), next)
		m.ApplyAction(&w, next)
	}
	return w
}

func TestLoggedWithdrawalBeforeAGrantBarsAnOlderDisk(t *testing.T) {
	w := runScript(t,
		action{actionCreate, ids.SiteA, 1}, action{actionCreate, ids.SiteB, 1}, action{actionBackUp, ids.SiteA, 0}, action{actionDetach, ids.SiteB, 0},
		action{actionIngest, ids.SiteA, 0}, action{actionDetach, ids.SiteA, 0}, action{actionGetGrant, ids.SiteA, 0},
		action{actionInjectFault, ids.SiteA, uint8(faultTwoDisksEmpty)}, action{actionSeed, ids.SiteA, 0},
		action{actionInjectFault, ids.SiteA, uint8(faultOneDiskOld)}, action{actionReleaseSource, ids.SiteA, 0}, action{actionHeal, ids.SiteA, 0},
	)
	require.NoError(t, w.violation)
}

const createOfSiteB stepSet = 1 << 1

// loseWithdrawal destroys the disks of site b after it has withdrawn its create, or kept and acknowledged it. An older disk remains.
func loseWithdrawal(t *testing.T, isWithdrawn bool) *world {
	actions := []action{{actionCreate, ids.SiteA, 1}, {actionCreate, ids.SiteB, 1}, {actionBackUp, ids.SiteB, 0}}
	if isWithdrawn {
		actions = append(actions, action{actionIngest, ids.SiteB, 0})
	}
	return runScript(t, slices.Concat(actions, []action{
		{actionDetach, ids.SiteB, 0}, {actionGetGrant, ids.SiteB, 0},
		{actionInjectFault, ids.SiteB, uint8(faultOneDiskOld)}, {actionInjectFault, ids.SiteB, uint8(faultAllDisksEmpty)},
	})...)
}

func TestDestroyedWithdrawalLeavesTheStateOfAnAcknowledgedCreate(t *testing.T) {
	withdrawn, acknowledged := loseWithdrawal(t, true), loseWithdrawal(t, false)
	require.True(t, withdrawn.voidedCreates.hasAll(createOfSiteB))
	require.True(t, acknowledged.everShown.hasAll(createOfSiteB))
	listRemainingState := func(w *world) []any { return []any{w.sites, w.granted, w.takeover, w.barredBy, w.unboundedTakeover} }
	require.Equal(t, listRemainingState(acknowledged), listRemainingState(withdrawn))
	acknowledged.healShard()
	require.NoError(t, acknowledged.violation)
	require.True(t, acknowledged.sites[ids.SiteA].getStoredSteps().hasAll(createOfSiteB))
}

func TestWithdrawalRecordedAheadOfTheMirrorBarsAnOlderDisk(t *testing.T) {
	w := runScript(t,
		action{actionCreate, ids.SiteA, 1}, action{actionCreate, ids.SiteB, 1}, action{actionBackUp, ids.SiteB, 0}, action{actionIngest, ids.SiteB, 0},
		action{actionRecordWithdrawals, ids.SiteA, 0}, action{actionDetach, ids.SiteB, 0}, action{actionGetGrant, ids.SiteB, 0},
		action{actionInjectFault, ids.SiteB, uint8(faultOneDiskOld)}, action{actionInjectFault, ids.SiteB, uint8(faultAllDisksEmpty)},
	)
	w.healShard()
	require.NoError(t, w.violation)
	require.False(t, w.sites[ids.SiteA].getStoredSteps().hasAll(createOfSiteB), "the key has a second envelope")
}

// The walks start once site a has recorded a withdrawal that the backup of site b lacks.
func TestInvariantsHoldWithReportedWithdrawals(t *testing.T) {
	prefix := []action{
		{actionCreate, ids.SiteA, 1}, {actionCreate, ids.SiteB, 1}, {actionBackUp, ids.SiteB, 0}, {actionIngest, ids.SiteB, 0}, {actionRecordWithdrawals, ids.SiteA, 0},
	}
	for name, scenario := range map[string]model{
		"reported withdrawal":           {budget: newBudget(2, 0)},
		"reported withdrawal, rollback": {budget: newBudget(2, 4)},
		"reported withdrawal, restores": {budget: newBudget(2, 0), restoresWholeMachines: true},
	} {
		scenario.prefix, scenario.reportsWithdrawals = prefix, true
		modeltest.RequireNoViolation(t, name, func() search.Result { return modeltest.WalkRandomly(scenario, walkCount) })
	}
}
