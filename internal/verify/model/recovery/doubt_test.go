package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// The backup is from an unconfirmed run, whose Detach the peer grants later. 100,000 random walks miss this trace.
func TestDoubtCoversThePeerGrantForADetachOfAnUnconfirmedRun(t *testing.T) {
	w := replayWithRestoredMachines(t, []action{
		{actionCreate, ids.SiteA, 0}, {actionIngest, ids.SiteB, 0}, {actionConfirm, ids.SiteA, 0},
		{actionInjectFault, ids.SiteA, uint8(faultPowerLoss)}, {actionDetach, ids.SiteA, 0}, {actionCompare, ids.SiteA, 0},
		{actionBackUp, ids.SiteA, 0}, {actionCommitDecision, ids.SiteA, 0},
		{actionIngest, ids.SiteB, 0}, {actionConfirm, ids.SiteA, 0}, {actionGetGrant, ids.SiteA, grantFromPeer}, {actionStep, ids.SiteA, 0},
		{actionInjectFault, ids.SiteA, uint8(faultAllDisksOld)}, {actionCompare, ids.SiteA, 0}, {actionCommitDecision, ids.SiteA, 0},
		{actionGetGrant, ids.SiteA, 0},
	})
	require.True(t, w.sites[ids.SiteA].protocol.HasDoubtedBirths())
}

// Site b has mirrored the Resync that the first restore has forgotten. It does not end the Detach under which the restored group creates an envelope.
func TestGroupThatIsRestoredTwiceDoesNotRetireUnaided(t *testing.T) {
	w := replayWithRestoredMachines(t, []action{
		{actionDetach, ids.SiteA, 0}, {actionIngest, ids.SiteB, 0}, {actionConfirm, ids.SiteA, 0}, {actionBackUp, ids.SiteA, 0},
		{actionResync, ids.SiteA, 0}, {actionIngest, ids.SiteB, 0}, {actionInjectFault, ids.SiteA, uint8(faultAllDisksOld)},
		{actionCreate, ids.SiteA, 0}, {actionBackUp, ids.SiteA, 0}, {actionStep, ids.SiteA, 0},
		{actionInjectFault, ids.SiteA, uint8(faultAllDisksOld)}, {actionCompare, ids.SiteA, 0}, {actionCompare, ids.SiteA, 0},
	})
	require.False(t, w.sites[ids.SiteA].hasRetired)
}

func replayWithRestoredMachines(t *testing.T, trace []action) *world {
	w := model{budget: newBudget(2, 0), restoresWholeMachines: true}.NewInitialState()
	for _, next := range trace {
		require.Contains(t, w.listActions(nil), next)
		w.applyAction(next)
		require.NoError(t, w.violation)
	}
	return w
}
