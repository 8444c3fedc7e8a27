package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// newDetachedGroup returns site a after it has acknowledged a create alone.
func newDetachedGroup(t *testing.T) *instantGroup {
	group := newSitePair(t).groups[ids.SiteA]
	group.isPeerGone = true
	group.postEvent(func() {})
	group.pair.runEvents()
	group.frozenTime = time.Now().Add(time.Minute) // The peer's lease has expired.
	receipt := submitCreate(t, group, 0).Receipt
	require.NotNil(t, receipt)
	require.False(t, receipt.IsTwoSite)
	return group
}

func submitCreate(t *testing.T, group *instantGroup, envelopeIndex int) *Result {
	results := group.pair.submitCall(group.site, encodeWriteCall(newLifecycleAppend(envelopeIndex, 0)))
	require.Len(t, results, 1)
	return results[0]
}

func TestFencedLeaderOrdersNoStep(t *testing.T) {
	group := newDetachedGroup(t)
	group.isFenced = true
	commandCount := group.pair.commandCount
	require.EqualValues(t, problem.ReasonFenced, submitCreate(t, group, 1).GetProblem().GetReason())
	require.EqualValues(t, problem.ReasonFenced, submitCreate(t, group, 0).GetProblem().GetReason(), "a repeat")
	require.Equal(t, commandCount, group.pair.commandCount)
}

func TestStepInFlightAtAFenceGetsNoReceipt(t *testing.T) {
	group := newDetachedGroup(t)
	// The innermost event runs after the leader has proposed the create, and before that applies.
	group.postEvent(func() { group.postEvent(func() { group.isFenced = true }) })
	require.EqualValues(t, problem.ReasonOutcomeUnknown, submitCreate(t, group, 1).GetProblem().GetReason())
}
