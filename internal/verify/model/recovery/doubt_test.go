package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// The backup is from an unconfirmed run, whose Detach the peer grants later. 100,000 random walks miss this trace.
func TestDoubtCoversThePeerGrantForADetachOfAnUnconfirmedRun(t *testing.T) {
	w := model{budget: newBudget(2, 0), restoresWholeMachines: true}.NewInitialState()
	for _, next := range []action{
		{actionCreate, ids.SiteA, 0}, {actionIngest, ids.SiteB, 0}, {actionConfirm, ids.SiteA, 0},
		{actionInjectFault, ids.SiteA, uint8(faultPowerLoss)}, {actionDetach, ids.SiteA, 0}, {actionCompare, ids.SiteA, 0},
		{actionBackUp, ids.SiteA, 0}, {actionCommitDecision, ids.SiteA, 0},
		{actionIngest, ids.SiteB, 0}, {actionConfirm, ids.SiteA, 0}, {actionGetGrant, ids.SiteA, grantFromPeer}, {actionStep, ids.SiteA, 0},
		{actionInjectFault, ids.SiteA, uint8(faultAllDisksOld)}, {actionCompare, ids.SiteA, 0}, {actionCommitDecision, ids.SiteA, 0},
		{actionGetGrant, ids.SiteA, 0},
	} {
		require.Contains(t, w.listActions(nil), next)
		w.applyAction(next)
		require.NoError(t, w.violation)
	}
	require.True(t, w.sites[ids.SiteA].protocol.HasDoubtedBirths())
}
